package dev.tarn.controller.plan;

import java.util.Comparator;
import java.util.Optional;

/** Orders the lines of one dataset: the fit before the unfit, and about as many leaders on each server. */
final class Leaders {
    private static final int FIT = 0;

    private final Layout layout;
    private final int[] led;

    Leaders(Layout layout, int nodes) {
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
        line.replicas.remove(to);
        line.replicas.addFirst(to);
        count(from, -1);
        count(to, 1);
        return true;
    }

    private void count(Node node, int change) {
        led[node.index] += change;
        node.leaders += change;
    }

    private static int unfitness(Line line, Node node) {
        if (line.isNew() || line.serving(node)) {
            return node.host.drained() ? FIT + 1 : FIT;
        }
        return node.up() ? FIT + 2 : FIT + 3;
    }
}
