package dev.tarn.bench.peers;

import dev.tarn.local.LocalNode;

/** Reads a node's metrics. */
final class Meters {
    private Meters() {}

    /** Over all of a metric's labels. */
    static double sum(LocalNode node, String name) {
        return node.metrics()
                .orElseThrow()
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
