package dev.tarn.bench.peers;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads a node's metrics. */
public final class Meters {
    private static final int TRIES = 20;

    private Meters() {}

    /** Over a metric's series that have these labels. */
    public static double sum(LocalNode node, String name, String... labels) {
        // A node on a crowded core may miss the probe's short timeout.
        return Stream.generate(node::metrics)
                .limit(TRIES)
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new TarnException(ErrorCode.UNAVAILABLE, node.name() + " gives no metrics"))
                .lines()
                .filter(line -> line.startsWith(name) && Stream.of(labels).allMatch(line::contains))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }
}
