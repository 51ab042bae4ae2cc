package dev.tarn.controller.plan;

import dev.tarn.proto.Dataset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One dataset's placement while it is being planned. Its partitions are alike in size and traffic, so each dataset is
 * balanced by itself, and a server's total only breaks ties.
 */
final class Layout {
    private static final int SMALL_RING = 15;

    final Dataset dataset;
    final List<Line> lines = new ArrayList<>();
    private final List<Node> targets;
    private final int[] replicas;

    /** @param targets those of the nodes that take replicas, in ring order */
    Layout(Dataset dataset, int nodes, List<Node> targets) {
        this.dataset = dataset;
        this.targets = targets;
        this.replicas = new int[nodes];
    }

    int replicasOn(Node node) {
        return replicas[node.index];
    }

    void add(Line line, Node node) {
        line.goal.add(node);
        replicas[node.index]++;
        node.replicas++;
    }

    void move(Line line, Node from, Node to) {
        line.goal.remove(from);
        replicas[from.index]--;
        from.replicas--;
        add(line, to);
    }

    /**
     * The best server for one more replica, or for the one on {@code replaced}. Ties go round the ring, so a partition
     * lands on neighbours, and about a third of the servers cover a whole dataset.
     */
    @Nullable
    Node bestTarget(Line line, @Nullable Node replaced) {
        Node best = null;
        int bestMates = Integer.MAX_VALUE;
        int start = ringStart(line);
        for (int i = 0; i < targets.size(); i++) {
            Node node = targets.get((start + i) % targets.size());
            boolean lighter = best == null || compareLoad(node, best) < 0;
            if (lighter || bestMates > 0) {
                int mates = line.zoneMates(node, replaced);
                boolean better = mates < bestMates || (mates == bestMates && lighter);
                if (better && !line.goal.contains(node) && !line.replicas.contains(node)) {
                    best = node;
                    bestMates = mates;
                }
            }
        }
        return best;
    }

    /**
     * A ring that splits into threes would give three servers the very same partitions, so that two of them could take
     * nothing from the third when it goes. In a small ring that costs many moves, so there each lap starts one further on.
     */
    private int ringStart(Line line) {
        int size = targets.size();
        boolean shifts = line.isNew() && size > 0 && size <= SMALL_RING && size % Planner.REPLICAS == 0;
        return shifts ? line.partition * Planner.REPLICAS / size : 0;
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
}
