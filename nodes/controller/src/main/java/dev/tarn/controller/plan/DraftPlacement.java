package dev.tarn.controller.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One dataset's placement while it is being planned. Its partitions are alike in size and traffic, so each dataset is
 * balanced by itself, and a server's total only breaks ties.
 *
 * <p>As far as balance allows, servers hold either the same partitions or none in common. Such a run of partitions is a
 * slice, and a batch-get needs one message for each slice that it touches.
 */
final class DraftPlacement {
    /**
     * On six servers, slices bring a batch-get from 2.7 messages to 2. The price is that losing a server for good takes two
     * fifths more copies, as its mates can take nothing from it and are topped up from the other slice.
     */
    private static final int FEWEST_SLICES = 2;

    /** How far a server's share of a dataset with more than three replicas may be from the mean. */
    private static final double SLACK = 0.15;

    final Dataset dataset;
    /** How many replicas each partition should have. */
    final int copies;

    /** Whether an operator has asked for it to be scattered, and whether this run has found that done. */
    boolean scattering;

    boolean scattered;

    final List<Line> lines = new ArrayList<>();
    final List<Node> targets;
    private final int[] replicas;
    /** For each server, the others, once for each partition that they share. Counted when first needed. */
    private @Nullable Map<Node, Multiset<Node>> partners;

    /** @param targets those of the nodes that take replicas, in ring order */
    DraftPlacement(Dataset dataset, int nodes, List<Node> targets) {
        this.dataset = dataset;
        this.targets = targets;
        copies = States.replicas(dataset.getSpec());
        replicas = new int[nodes];
    }

    int replicasOn(Node node) {
        return replicas[node.index];
    }

    void add(Line line, Node node) {
        count(line, node, 1);
        line.goal.add(node);
    }

    void remove(Line line, Node node) {
        line.goal.remove(node);
        count(line, node, -1);
    }

    void move(Line line, Node from, Node to) {
        remove(line, from);
        add(line, to);
    }

    private void count(Line line, Node node, int change) {
        replicas[node.index] += change;
        node.replicas += change;
        if (partners != null) {
            for (Node mate : line.goal) {
                partnersOf(node).setCount(mate, partnersOf(node).count(mate) + change);
                partnersOf(mate).setCount(node, partnersOf(mate).count(node) + change);
            }
        }
    }

    private Multiset<Node> partnersOf(Node node) {
        if (partners == null) {
            partners = new HashMap<>();
            lines.forEach(line -> line.goal.forEach(member -> partnersOf(member).addAll(line.goal)));
        }
        return partners.computeIfAbsent(node, _ -> HashMultiset.create());
    }

    /** How many partitions both servers are to hold. */
    int shared(Node one, Node other) {
        return partnersOf(one).count(other);
    }

    /**
     * The servers of the partition before a new one, if the two are of one slice. Servers that are too few for a slice
     * of their own get their share when the dataset is evened out.
     */
    List<Node> sliceOf(Line line) {
        boolean continues = line.partition > 0 && sliced() && slice(line.partition) == slice(line.partition - 1);
        return continues ? lines.get(line.partition - 1).goal : List.of();
    }

    boolean sliced() {
        return copies > States.FEWEST_REPLICAS || targets.size() >= FEWEST_SLICES * copies;
    }

    private int slice(int partition) {
        // A growth's partitions make a round of their own.
        int first = dataset.hasGrowth() && partition >= Partitions.count(dataset) ? Partitions.count(dataset) : 0;
        return (int) ((long) (partition - first) * (targets.size() / copies) / (lines.size() - first));
    }

    /**
     * The best server for one more replica, or for the one on {@code replaced}. Ties go to the one that shares most with
     * the partition's other servers, and then round the ring.
     */
    @Nullable
    Node bestTarget(Line line, @Nullable Node replaced) {
        Node best = null;
        int bestMates = Integer.MAX_VALUE;
        int start = ringStart(line);
        Multiset<Node> kin = HashMultiset.create();
        if (!line.isNew()) {
            line.goal.forEach(mate -> kin.addAll(partnersOf(mate)));
        }
        for (int i = 0; i < targets.size(); i++) {
            Node node = targets.get((start + i) % targets.size());
            boolean lighter = best == null || lighter(node, best, kin);
            if (lighter || bestMates > 0) {
                int mates = line.zoneMates(node, replaced);
                boolean better = mates < bestMates || (mates == bestMates && lighter);
                if (better
                        && !line.goal.contains(node)
                        && !line.replicas.contains(node)
                        && !line.joining.contains(node)) {
                    best = node;
                    bestMates = mates;
                }
            }
        }
        return best;
    }

    private boolean lighter(Node node, Node other, Multiset<Node> kin) {
        int difference = compareLoad(node, other);
        return difference < 0 || (difference == 0 && kin.count(node) > kin.count(other));
    }

    /** Where there are no slices, each lap of the ring starts one further on, or it would make them after all. */
    private int ringStart(Line line) {
        int size = targets.size();
        boolean shifts = line.isNew() && size > 0 && !sliced() && size % copies == 0;
        return shifts ? line.partition * copies / size : 0;
    }

    /** Where the replica on {@code from} would make things more even, and crowd no zone. */
    @Nullable
    Node betterTarget(Line line, Node from) {
        Node to = bestTarget(line, from);
        return to != null && evensOut(from, to) && line.zoneMates(to, from) <= line.zoneMates(from, from) ? to : null;
    }

    @Nullable
    Node lightest() {
        return targets.stream().min(this::compareLoad).orElse(null);
    }

    int compareLoad(Node first, Node second) {
        int difference = replicasOn(first) - replicasOn(second);
        if (difference == 0) {
            difference = first.replicas - second.replicas;
        }
        return difference != 0 ? difference : first.rebuildsIn - second.rebuildsIn;
    }

    /** Whether a move makes things strictly more even, so that no run of moves can go round in a circle. */
    boolean evensOut(Node from, Node to) {
        int gap = replicasOn(from) - replicasOn(to);
        return gap > 1 || (gap == 1 && from.replicas - to.replicas > 1);
    }

    /**
     * Whether a move is worth a copy. When a server of a wide slice goes, its many mates can take nothing from it, and
     * topping them all up would cost as many copies again.
     */
    boolean worthCopying(Node from, Node to) {
        double mean = (double) lines.size() * Math.min(copies, targets.size()) / targets.size();
        boolean exact = copies == States.FEWEST_REPLICAS || lines.getFirst().isNew();
        return evensOut(from, to)
                && (exact || replicasOn(to) < (1 - SLACK) * mean || replicasOn(from) > (1 + SLACK) * mean + 1);
    }
}
