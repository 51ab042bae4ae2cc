package dev.tarn.bench.control;

import com.google.common.util.concurrent.RateLimiter;
import dev.tarn.bench.Cpu;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What the leaders' heartbeats cost the log, measured on a sample of partitions, without the leaders' reads.
 *
 * @param cpuMicros for one heartbeat, on all its brokers together, their idle work included
 * @param bytes for one heartbeat, on each of its brokers
 */
record HeartbeatCost(double cpuMicros, double bytes) {
    static final int PARTITIONS = 256;

    private static final Topic TOPIC = Topic.stream(Long.MAX_VALUE);
    private static final int SECONDS = 8;
    static final byte[] HEARTBEAT =
            StreamRecord.newBuilder().setFormat(1).setHeartbeat(true).build().toByteArray();

    static HeartbeatCost measure(ClusterConfig cluster, Log log, List<LocalNode> brokers) {
        try (KafkaLogAdmin admin = new KafkaLogAdmin(cluster)) {
            TarnClient.await(admin.create(TOPIC, PARTITIONS));
        }
        int perSecond = PARTITIONS * cluster.regions().size();
        send(log, perSecond);
        long cpuBefore = Cpu.nanosOf(brokers);
        long bytesBefore = streamBytes(brokers.getFirst());
        send(log, perSecond);
        double sent = (double) perSecond * SECONDS;
        return new HeartbeatCost(
                (Cpu.nanosOf(brokers) - cpuBefore) / sent / 1000,
                (streamBytes(brokers.getFirst()) - bytesBefore) / sent);
    }

    private static void send(Log log, int perSecond) {
        RateLimiter pace = RateLimiter.create(perSecond);
        List<CompletableFuture<Long>> appends = new ArrayList<>();
        for (int i = 0; i < perSecond * SECONDS; i++) {
            pace.acquire();
            appends.add(log.append(TOPIC, i % PARTITIONS, HEARTBEAT));
        }
        appends.forEach(TarnClient::await);
    }

    private static long streamBytes(LocalNode broker) {
        try (Stream<Path> files = Files.walk(Path.of(broker.config().dir(), "kafka"))) {
            return files.filter(file -> file.toString().matches(".*-stream-[^/]*/[0-9]+\\.log"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
