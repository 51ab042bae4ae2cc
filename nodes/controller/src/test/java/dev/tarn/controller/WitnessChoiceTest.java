package dev.tarn.controller;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.rules.WitnessRules.Panel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class WitnessChoiceTest {
    private final ClusterState.Builder state =
            ClusterState.newBuilder().setLogId(1).setRaisedFormat(4);

    /** A list's offset is its index. */
    private final List<WitnessList> lists = new ArrayList<>(List.of(WitnessList.getDefaultInstance()));

    private final Map<String, Long> knows = new HashMap<>();
    private final Map<String, Long> notes = new HashMap<>();

    @Test
    void aSmallRegionHasNoList() {
        addServers(31);
        settle();
        assertThat(lists).hasSize(1);
    }

    @Test
    void witnessesAreSpreadOverTheZonesAlsoAfterOneWasDown() {
        addServers(60);
        settle();
        assertThat(lists).extracting(WitnessList::getAlone).containsExactly(false, false, true);
        assertThat(byZone()).containsExactly(5L, 5L, 5L);
        for (int n = 0; n < 60; n += 3) {
            set(n, false);
        }
        settle();
        assertThat(byZone()).containsExactlyInAnyOrder(7L, 8L);
        addServers(60);
        settle();
        assertThat(byZone()).containsExactly(5L, 5L, 5L);
    }

    @Test
    void aRegionThatShrinksGivesItsListUp() {
        addServers(40);
        settle();
        Servers.removeIf(state, server -> Integer.parseInt(server.getName()) < 30);
        settle();
        assertThat(lists.getLast().getServersList()).isEmpty();
    }

    /** The log nodes are as far behind as the servers let them be, and get the answers that tell least. */
    @Test
    void everyNoteThatWasKeptIsHeardWhileServersFailAndLag() {
        addServers(40);
        Random random = new Random(1);
        long kept = 0;
        int heard = 0;
        for (int turn = 0; turn < 20_000; turn++) {
            set(random.nextInt(40), random.nextInt(6) > 0);
            for (int learning = random.nextInt(8); learning > 0; learning--) {
                knows.put("" + random.nextInt(40), lists.getLast().getOffset());
            }
            step();
            WitnessList view = lists.get(Math.max(0, lists.size() - 1 - random.nextInt(5)));
            if (random.nextInt(100) == 0) {
                List<String> keepers = answering(view, Panel::toKeep, random);
                kept += keepers.isEmpty() ? 0 : 1;
                for (String keeper : keepers) {
                    notes.put(keeper, kept);
                }
            } else {
                List<String> answers = answering(view, Panel::toHear, random);
                if (!answers.isEmpty()) {
                    heard++;
                    assertThat(answers.stream()
                                    .mapToLong(this::note)
                                    .reduce(view.getNote().getMetadataEnd(), Math::max))
                            .isEqualTo(kept);
                }
            }
        }
        assertThat(List.of(heard, lists.size(), (int) kept)).allMatch(count -> count > 30);
    }

    /** Empty if too few know of no later list. */
    private List<String> answering(WitnessList view, ToIntFunction<Panel> needed, Random random) {
        List<String> chosen = new ArrayList<>();
        for (Panel panel :
                WitnessRules.panels(view, List.copyOf(Servers.of(state.build()).values()))) {
            List<String> names = new ArrayList<>(panel.servers().stream()
                    .map(Server::getName)
                    .filter(name -> knows.getOrDefault(name, 0L) <= view.getOffset())
                    .toList());
            if (names.size() < needed.applyAsInt(panel)) {
                return List.of();
            }
            Collections.shuffle(names, random);
            names.sort(Comparator.comparingLong(this::note));
            chosen.addAll(names.subList(0, needed.applyAsInt(panel)));
        }
        return chosen;
    }

    private long note(String server) {
        return notes.getOrDefault(server, 0L);
    }

    private void addServers(int count) {
        for (int n = 0; n < count; n++) {
            set(n, true);
        }
    }

    private void set(int n, boolean up) {
        Servers.put(
                state,
                "" + n,
                Server.newBuilder()
                        .setName("" + n)
                        .setRegion("east")
                        .setZone("z" + n % 3)
                        .setUp(up)
                        .build());
    }

    private void settle() {
        do {
            Servers.of(state.build())
                    .keySet()
                    .forEach(name -> knows.put(name, lists.getLast().getOffset()));
        } while (step());
    }

    private boolean step() {
        ClusterState now = state.build();
        var next = WitnessChoice.next(
                now,
                "east",
                () -> Servers.of(now).values().stream()
                        .filter(Server::getUp)
                        .map(server -> ServerReport.newBuilder()
                                .setServer(server)
                                .setSavedControlOffset(knows.getOrDefault(server.getName(), 0L) + 1)
                                .setLogNote(LogNote.newBuilder().setMetadataEnd(note(server.getName())))
                                .build()));
        next.ifPresent(list -> {
            lists.add(list.toBuilder().setRegion("east").setOffset(lists.size()).build());
            state.clearWitnessLists().addWitnessLists(lists.getLast());
        });
        return next.isPresent();
    }

    private List<Long> byZone() {
        return List.copyOf(lists.getLast().getServersList().stream()
                .collect(groupingBy(Server::getZone, counting()))
                .values());
    }
}
