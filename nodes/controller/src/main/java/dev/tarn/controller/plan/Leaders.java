package dev.tarn.controller.plan;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Orders the lines of one dataset: the fit before the unfit, and about as many leaders on each server. */
final class Leaders {
    private static final int FIT = 0;

    private final DraftPlacement layout;
    private final int[] led;

    Leaders(DraftPlacement layout, int nodes) {
        this.layout = layout;
        this.led = new int[nodes];
    }

    void moveUnfitBack() {
        for (Line line : layout.lines) {
            line.replicas.sort(Comparator.comparingInt(node -> unfitness(line, node)));
            if (!line.replicas.isEmpty()) {
                count(line.replicas.getFirst(), 1);
            }
        }
    }

    void balance() {
        boolean moved = true;
        while (moved) {
            moved = false;
            for (Line line : layout.lines) {
                moved |= handOver(line);
            }
        }
        if (layout.lines.stream().allMatch(Line::isNew)) {
            int fewest = layout.lines.stream()
                    .flatMap(line -> line.replicas.stream())
                    .mapToInt(node -> led[node.index])
                    .min()
                    .orElse(0);
            layout.lines.forEach(line -> passOn(line, fewest));
        }
    }

    /**
     * Between slices, leads can be evened out only through a server that is in both: it takes this lead, and hands one
     * of its own to a third.
     */
    private void passOn(Line line, int fewest) {
        for (Node middle : List.copyOf(line.replicas)) {
            Node from = line.replicas.getFirst();
            if (led[from.index] > fewest + 1 && led[from.index] > led[middle.index]) {
                lead(line, middle);
                boolean passed = layout.lines.stream()
                        .filter(other ->
                                !other.equals(line) && other.replicas.getFirst().equals(middle))
                        .anyMatch(this::handOver);
                if (!passed) {
                    lead(line, from);
                }
            }
        }
    }

    private boolean handOver(Line line) {
        Optional<Node> idlest = line.replicas.stream()
                .filter(node -> unfitness(line, node) == FIT)
                .min(Comparator.<Node>comparingInt(node -> led[node.index]).thenComparingInt(node -> node.leaders));
        if (idlest.isEmpty()) {
            return false;
        }
        Node from = line.replicas.getFirst();
        Node to = idlest.get();
        int gap = led[from.index] - led[to.index];
        if (gap < 1 || (gap == 1 && from.leaders - to.leaders < 2)) {
            return false;
        }
        lead(line, to);
        return true;
    }

    private void lead(Line line, Node leader) {
        count(line.replicas.getFirst(), -1);
        count(leader, 1);
        line.replicas.remove(leader);
        line.replicas.addFirst(leader);
    }

    private void count(Node node, int change) {
        led[node.index] += change;
        node.leaders += change;
    }

    private static int unfitness(Line line, Node node) {
        if (line.isNew() || line.serving(node)) {
            // A cold leader holds its followers back, and sessions' reads then crowd on the replica that is ahead.
            return node.host.drained() || (!line.isNew() && line.warming(node)) ? FIT + 1 : FIT;
        }
        return node.up() ? FIT + 2 : FIT + 3;
    }
}
