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

    void remove(Line line, Node node) {
        line.goal.remove(node);
        replicas[node.index]--;
        node.replicas--;
    }

    /**
     * The best server for one more replica, or for the one on {@code replaced}. Ties go round the ring, so a partition
     * lands on neighbours, and about a third of the servers cover a whole dataset.
     */
    @Nullable
    Node bestTarget(Line line, @Nullable Node replaced) {
        Node best = null;
        int bestMates = Integer.MAX_VALUE;
        for (Node node : targets) {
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
