package dev.tarn.broker;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Cluster files for tests that start nothing. */
public final class LogNodes {
    private static final List<String> REGIONS = List.of("east", "central", "west");

    private LogNodes() {}

    /** Node i is named log{i}, and is in region i modulo 3. */
    public static ClusterConfig cluster(Path root, int port, int count) {
        return new ClusterConfig(
                "test" + port,
                IntStream.range(0, count)
                        .mapToObj(i -> new NodeConfig(
                                "log" + i,
                                Role.LOG,
                                REGIONS.get(i % 3),
                                "a",
                                "host" + i,
                                "host" + i,
                                port,
                                root.resolve("log" + i).toString()))
                        .toList());
    }
}
