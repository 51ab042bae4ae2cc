package dev.tarn.broker;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.broker.kafka.BrokerSettings;
import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.utils.Time;

/** One log node of a {@link LogCluster}, as a process that ends with its parent. */
final class BrokerMain {
    private BrokerMain() {}

    /** Runs nothing while the file exists. */
    private static Executor stalledBy(Path file) {
        Executor threads = Executors.newCachedThreadPool();
        return task -> threads.execute(() -> {
            while (Files.exists(file)) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
            }
            task.run();
        });
    }

    /** Has as many bytes free as the file says, while there is one. */
    @SuppressWarnings("serial")
    private static final class ShrinkableDisk extends File {
        private final Path free;

        ShrinkableDisk(String dir, Path free) {
            super(dir);
            this.free = free;
        }

        @Override
        public long getTotalSpace() {
            return 100L << 30;
        }

        @Override
        public long getUsableSpace() {
            try {
                return Long.parseLong(Files.readString(free));
            } catch (IOException | NumberFormatException none) {
                return getTotalSpace();
            }
        }
    }

    public static void main(String[] args) throws IOException, InterruptedException {
        Path root = Path.of(args[0]);
        ClusterConfig logNodes = LogCluster.config(root, Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        ClusterConfig cluster = (Boolean.getBoolean("server") ? LogCluster.withAServer(logNodes) : logNodes)
                .withVotersPerRegion(Integer.getInteger("voters"));
        ProcessHandle.current()
                .parent()
                .orElseThrow()
                .onExit()
                .thenRun(() -> Runtime.getRuntime().halt(1));
        NodeConfig self = cluster.node(args[3]);
        if (Boolean.getBoolean("unguarded")) {
            Path dir = new KafkaFiles(cluster, self).dir();
            new KafkaRaftServer(
                            BrokerSettings.of(
                                            new KafkaLayout(cluster),
                                            self,
                                            dir,
                                            null,
                                            LogAuthorizer.class,
                                            cluster.voters(),
                                            false)
                                    .toConfig(),
                            Time.SYSTEM)
                    .startup();
        } else {
            BrokerNode node = BrokerNode.start(
                    cluster,
                    self,
                    new SimpleMeterRegistry(),
                    stalledBy(root.resolve(args[3] + ".stalled")),
                    new ShrinkableDisk(self.dir(), root.resolve(args[3] + ".free")));
            Runtime.getRuntime().addShutdownHook(new Thread(node::close));
            while (!node.ready()) {
                Thread.sleep(20);
            }
        }
        Files.createFile(root.resolve(args[3] + ".ready"));
        Thread.currentThread().join();
    }
}
