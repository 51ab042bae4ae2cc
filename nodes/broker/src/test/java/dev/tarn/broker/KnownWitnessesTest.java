package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import dev.tarn.broker.kafka.NoteWaiter;
import dev.tarn.broker.kafka.Placement;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogNote;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.WitnessList;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.runtime.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.image.MetadataImage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three regions of 1,500 servers. A partition is in sync in east and central, and a server's address is its name. */
class KnownWitnessesTest implements NoteWaiter, Transport {
    private static final List<String> REGIONS = List.of("east", "central", "west");
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final LogNote BEFORE = Notes.of(-2, 0);

    private final Set<String> called = ConcurrentHashMap.newKeySet();
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private final Map<String, LogNote> kept = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> saved = new CompletableFuture<>();
    private final NodeTroubles health = new NodeTroubles("log0");
    private ClusterState ofServers = state(0);
    private ClusterConfig cluster;
    private Notes notes;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        cluster = LogNodes.cluster(root, 1000, 3);
        NodeConfig self = cluster.nodes().getFirst();
        notes = new Notes(
                Disk.open(cluster.id(), self, new KafkaFiles(cluster, self)),
                health,
                knowing(0),
                () -> Optional.of(new Placement(MetadataImage.EMPTY, 1)));
    }

    @AfterEach
    void stop() {
        notes.close();
    }

    @Test
    void onlyTheWitnessesAreCalled() {
        trySaving();
        assertThat(saved).succeedsWithin(PATIENCE);
        assertThat(objection(0)).get().asString().contains("has a note");
        assertThat(called).hasSize(45);
    }

    @Test
    void aRolledBackDiskIsCaughtThoughTheListHasChangedAndMostWhoKeptTheNoteAreDown() {
        setDown(8, 15);
        trySaving();
        assertThat(saved).succeedsWithin(PATIENCE);
        ofServers = state(1);
        setDown(0, 8);
        assertThat(objection(1)).get().asString().contains("may have a note");
        setDown(0, 7);
        assertThat(objection(1)).get().asString().contains("-7 has a note");
    }

    @Test
    @KnownBug(value = "H1401", failsWith = "a save while 1,492 of east's servers are up")
    void savesGoOnWithARegionLostAndEightWitnessesOfAnotherDown() {
        IntStream.range(0, 1500).forEach(n -> down.add("west-" + n));
        IntStream.range(0, 8).forEach(n -> down.add("east-" + n));
        trySaving();
        await().atMost(PATIENCE)
                .until(() -> saved.isDone() || !health.report().getWaiting().isEmpty());
        assertThat(saved).as("a save while 1,492 of east's servers are up").isCompleted();
    }

    @Test
    void aWriterWhoseStateIsOldFindsThePresentWitnesses() {
        ofServers = state(100);
        trySaving();
        assertThat(saved).succeedsWithin(PATIENCE);
        assertThat(kept).containsKeys("east-100", "central-114");
    }

    @Test
    void aDoubtedNodeWhoseStateIsOldHearsThePresentWitnesses() {
        ofServers = state(100);
        assertThat(objection(0)).isEmpty();
        kept.put("west-114", Notes.of(1, 1));
        assertThat(objection(0)).get().asString().contains("west-114 has a note");
    }

    @Test
    void aListCarriesTheNoteOfEarlierWitnesses() {
        ClusterState.Builder state = state(100).toBuilder();
        state.getWitnessListsBuilder(0).setNote(Notes.of(1, 1));
        ofServers = state.build();
        assertThat(objection(0)).get().asString().contains("witnesses of east has a note");
    }

    @Test
    void otherServersDontStandInForWitnessesThatAreDown() {
        setDown(0, 8);
        trySaving();
        await().atMost(PATIENCE).until(() -> health.report().getWaiting().contains("half the witnesses"));
        assertThat(saved).isNotDone();
    }

    private Optional<String> objection(int changes) {
        return knowing(changes).hear(List.of(), all -> all).objection(BEFORE);
    }

    private KnownWitnesses knowing(int changes) {
        ClusterState state = state(changes);
        return new KnownWitnesses(cluster, () -> state, this);
    }

    /** Each change has replaced the witness with the lowest number by the next server. */
    private static ClusterState state(int changes) {
        ClusterState.Builder state = ClusterState.newBuilder().setNextOffset(1000);
        for (String region : REGIONS) {
            List<Server> servers = IntStream.range(0, 1500)
                    .mapToObj(n -> Server.newBuilder()
                            .setName(region + "-" + n)
                            .setAddress(region + "-" + n)
                            .setRegion(region)
                            .build())
                    .toList();
            Servers.putAll(state, Maps.uniqueIndex(servers, Server::getName));
            state.addWitnessLists(WitnessList.newBuilder()
                    .setRegion(region)
                    .setOffset(1 + changes)
                    .setAlone(true)
                    .setNote(BEFORE)
                    .addAllServers(servers.subList(changes, changes + 15)));
        }
        return state.build();
    }

    private void setDown(int from, int to) {
        down.clear();
        REGIONS.forEach(region -> IntStream.range(from, to).forEach(n -> down.add(region + "-" + n)));
    }

    @Override
    public Set<String> regionsInSync() {
        return Set.of("east", "central");
    }

    @Override
    public void trySaving() {
        if (notes.cover(this, _ -> true)) {
            saved.complete(null);
        }
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        called.add(address);
        if (down.contains(address)) {
            return CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "It is down"));
        }
        if (call.hasKeepNote()) {
            kept.put(address, call.getKeepNote());
        }
        return CompletableFuture.completedFuture(Reply.newBuilder()
                .setWitnesses(WitnessRules.of(
                        ofServers, Servers.named(ofServers, address).getRegion()))
                .setServerReport(ServerReport.newBuilder()
                        .setControlOffset(1)
                        .setPosition(LogPosition.newBuilder().setKnownFormat(6))
                        .setLogNote(kept.getOrDefault(address, BEFORE)))
                .build());
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new UnsupportedOperationException();
    }
}
