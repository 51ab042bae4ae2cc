package dev.tarn.controller.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Lets servers trade slices where two machines share so much of a dataset that one's death would overload the other.
 *
 * <p>A trade keeps every server's count, and lowers the sum of the squares of what machines share, so trading comes to an
 * end. Nothing is urgent here, so a machine takes part in one at a time, and only while all its partitions are sound.
 */
final class Mixer {
    /** A dead machine should add no more to another's load than one part in so many. */
    private static final int PARTS = 4;

    /** A server's place in a slice. The mates are in ring order. */
    private record Seat(Node node, List<Node> mates) {
        List<String> machines() {
            return Stream.concat(Stream.of(node), mates.stream())
                    .map(Node::machine)
                    .toList();
        }
    }

    /** Of a machine with itself, the count is all that it holds. */
    private record Pair(String one, String other) {
        static Pair of(Node a, Node b) {
            return a.machine().compareTo(b.machine()) < 0
                    ? new Pair(a.machine(), b.machine())
                    : new Pair(b.machine(), a.machine());
        }
    }

    private final DraftPlacement layout;
    private final RebuildAdmission admission;
    private final Map<Seat, List<Line>> seats = new LinkedHashMap<>();
    private final Multiset<Pair> shared = HashMultiset.create();
    private final Set<String> busy = new HashSet<>();

    Mixer(DraftPlacement layout, RebuildAdmission admission) {
        this.layout = layout;
        this.admission = admission;
        for (Line line : layout.lines) {
            for (Node node : line.goal) {
                line.goal.stream()
                        .filter(mate -> mate.equals(node) || isBefore(node, mate))
                        .forEach(mate -> shared.add(Pair.of(node, mate)));
                List<Node> mates = line.goal.stream()
                        .filter(mate -> !mate.equals(node))
                        .sorted(Comparator.comparingInt(mate -> mate.index))
                        .toList();
                seats.computeIfAbsent(new Seat(node, mates), _ -> new ArrayList<>())
                        .add(line);
            }
            if (!line.settled() || line.goal.size() < layout.copies) {
                Stream.of(line.goal, line.replicas).flatMap(List::stream).forEach(node -> busy.add(node.machine()));
            }
        }
    }

    private static boolean isBefore(Node node, Node mate) {
        return node.machine().compareTo(mate.machine()) < 0;
    }

    /** Returns whether it found any trade. */
    boolean mix() {
        int busyBefore = busy.size();
        continueTrades();
        Set<List<String>> tried = new HashSet<>();
        for (Seat seat : seats.keySet()) {
            if (isFree(seat) && isCrowded(seat) && tried.add(seat.machines())) {
                bestPartner(seat, seats.keySet().stream()).ifPresent(other -> trade(seat, other));
            }
        }
        return busy.size() > busyBefore;
    }

    /** The budget admits a trade bit by bit. Meanwhile both servers have a seat in both slices. */
    private void continueTrades() {
        SetMultimap<List<Node>, Node> byMates = LinkedHashMultimap.create();
        SetMultimap<Node, Seat> byNode = LinkedHashMultimap.create();
        for (Seat seat : seats.keySet()) {
            byMates.put(seat.mates, seat.node);
            byNode.put(seat.node, seat);
        }
        for (Seat seat : seats.keySet()) {
            Stream<Seat> begun = byMates.get(seat.mates).stream()
                    .filter(node -> !node.equals(seat.node))
                    .flatMap(node -> byNode.get(node).stream())
                    .filter(other -> byMates.containsEntry(other.mates, seat.node));
            if (isFree(seat)) {
                bestPartner(seat, begun).ifPresent(other -> trade(seat, other));
            }
        }
    }

    private boolean isFree(Seat seat) {
        return seat.node.takesReplicas()
                && !busy.contains(seat.node.machine())
                && seat.mates.stream().noneMatch(mate -> busy.contains(mate.machine()));
    }

    /** That one server falls to the others of its slice is the price of a low fan-out. */
    private boolean isCrowded(Seat seat) {
        int held = shared.count(Pair.of(seat.node, seat.node));
        return seat.mates.stream()
                .filter(mate -> !mate.machine().equals(seat.node.machine()))
                .mapToInt(mate -> shared.count(Pair.of(seat.node, mate)))
                .anyMatch(count ->
                        count > layout.replicasOn(seat.node) + 1 && PARTS * count > held * (layout.copies - 1));
    }

    /** Slices of one size stay whole. */
    private Optional<Seat> bestPartner(Seat seat, Stream<Seat> candidates) {
        return candidates
                .filter(other -> fits(other.node, seat) && fits(seat.node, other) && isFree(other))
                .filter(other -> gain(seat, other) > 0)
                .max(Comparator.comparing((Seat other) ->
                                lines(other).size() == lines(seat).size())
                        .thenComparingLong(other -> gain(seat, other)));
    }

    private boolean fits(Node node, Seat seat) {
        Line line = lines(seat).getFirst();
        return line.zoneMates(node, seat.node) <= line.zoneMates(seat.node, seat.node)
                && !seat.machines().contains(node.machine());
    }

    private long gain(Seat one, Seat other) {
        int size = Math.min(lines(one).size(), lines(other).size());
        Map<Pair, Integer> changes = new HashMap<>();
        count(one, other.node, size, changes);
        count(other, one.node, size, changes);
        return changes.entrySet().stream()
                .mapToLong(change -> -change.getValue() * (2L * shared.count(change.getKey()) + change.getValue()))
                .sum();
    }

    private static void count(Seat seat, Node successor, int size, Map<Pair, Integer> changes) {
        for (Node mate : seat.mates) {
            if (!mate.machine().equals(seat.node.machine())) {
                changes.merge(Pair.of(seat.node, mate), -size, Integer::sum);
            }
            changes.merge(Pair.of(successor, mate), size, Integer::sum);
        }
    }

    private void trade(Seat one, Seat other) {
        for (int i = 0; i < Math.min(lines(one).size(), lines(other).size()); i++) {
            Line mine = lines(one).get(i);
            Line theirs = lines(other).get(i);
            if (!admission.admitsTrade(mine, other.node, theirs, one.node)) {
                break;
            }
            admission.trade(mine, one.node, other.node);
            admission.trade(theirs, other.node, one.node);
        }
        busy.addAll(one.machines());
        busy.addAll(other.machines());
    }

    private List<Line> lines(Seat seat) {
        return seats.getOrDefault(seat, List.of());
    }
}
