package dev.tarn.broker;

import dev.tarn.protocol.config.ClusterConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One log node of a {@link LogCluster}, as a process that ends with its parent. */
final class BrokerMain {
    private BrokerMain() {}

    public static void main(String[] args) throws IOException, InterruptedException {
        Path root = Path.of(args[0]);
        ClusterConfig cluster = LogCluster.config(root, Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        ProcessHandle.current()
                .parent()
                .orElseThrow()
                .onExit()
                .thenRun(() -> Runtime.getRuntime().halt(1));
        BrokerNode node = BrokerNode.start(cluster, cluster.node(args[3]), new SimpleMeterRegistry());
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
        while (!node.ready()) {
            Thread.sleep(20);
        }
        Files.createFile(root.resolve(args[3] + ".ready"));
        Thread.currentThread().join();
    }
}
