import dev.tarn.log.*;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.*;
import dev.tarn.protocol.config.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * Starts three log nodes alone, and prints each step's time, their CPU, and the greatest age of the first one's proofs.
 * java -cp 'build/lib/*' LogCost.java LAUNCHER EMPTY_DIR PORT PARTITIONS [moves]
 */
public class LogCost {
    static List<Process> nodes = new ArrayList<>();
    static AtomicLong oldest = new AtomicLong(), slowest = new AtomicLong();

    public static void main(String[] args) throws Exception {
        Path dir = Files.createDirectories(Path.of(args[1]));
        int count = Integer.parseInt(args[3]);
        List<String> regions = List.of("east", "central", "west");
        String text = "format = 1\nid = \"" + UUID.randomUUID() + "\"\n";
        for (String r : regions) {
            text += "[[nodes]]\nname=\"%1$s-log-1\"\nrole=\"log\"\nregion=\"%1$s\"\nzone=\"a\"\nhost=\"127.0.0.1\"\nlisten=\"127.0.0.1\"\nport=%2$d\ndir=\"%1$s\"\n"
                    .formatted(r, Integer.parseInt(args[2]) + 4 * regions.indexOf(r));
        }
        Path file = Files.writeString(dir.resolve("cluster.toml"), text);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> nodes.forEach(Process::destroyForcibly)));
        for (String r : regions) {
            nodes.add(new ProcessBuilder(args[0], "log", r + "-log-1", "--cluster", "" + file)
                    .redirectErrorStream(true).redirectOutput(dir.resolve(r + ".log").toFile()).start());
        }
        ClusterConfig config = ClusterFile.read(file);
        LogAdmin admin = new KafkaLogAdmin(config);
        Thread.sleep(12_000);
        create(admin, Topic.stream(1), 1);
        List<KafkaLog> logs = regions.stream().map(r -> new KafkaLog(config, r)).toList();
        Thread.ofPlatform().daemon().start(() -> watchProofs(config));
        Topic stream = Topic.stream(2);
        step("create", () -> fill(admin, logs, stream, count));
        step("settle", () -> pause(6_000));
        step("idle", () -> pause(8_000));
        step("60 writes/s", () -> {
            for (int i = 0; i < 480; i++, pause(16)) {
                logs.get(i % 3).append(stream, ThreadLocalRandom.current().nextInt(count), new byte[200]);
            }
        });
        if (args.length > 4) {
            for (int push = 1; push <= 2; push++) fill(admin, logs, Topic.batch(2, push), count).forEach(Log.Cursor::close);
            Thread.ofPlatform().daemon().start(() -> {
                for (; ; pause(3)) {
                    long sentMs = nowMs();
                    logs.get(1).append(stream, ThreadLocalRandom.current().nextInt(count), new byte[200])
                            .whenComplete((_, failure) -> slowest.accumulateAndGet(failure == null ? nowMs() - sentMs : 99_999, Math::max));
                }
            });
            step("writes", () -> pause(3_000));
            step("lead from west", () -> {
                for (Topic topic : List.of(Topic.batch(2, 1), stream)) admin.leadFrom(topic, "west").join();
                pause(40_000);
            });
            step("west dies", () -> { nodes.get(2).destroyForcibly(); pause(20_000); });
            System.exit(0);
        }
        for (int push = 1; push <= 2; push++) {
            Topic topic = Topic.batch(2, push);
            step("push", () -> fill(admin, logs, topic, count).forEach(Log.Cursor::close));
            step("delete", () -> { admin.delete(topic).join(); pause(5_000); });
        }
        System.exit(0);
    }

    static void create(LogAdmin admin, Topic topic, int count) {
        while (admin.create(topic, count).handle((_, failure) -> failure != null).join()) pause(300);
    }

    /** Until each region has read a record of each partition. */
    static List<Log.Cursor> fill(LogAdmin admin, List<KafkaLog> logs, Topic topic, int count) {
        long startMs = nowMs();
        create(admin, topic, count);
        var saves = IntStream.range(0, count).mapToObj(p -> logs.get(0).append(topic, p, new byte[2000])).toList();
        var cursors = logs.stream().flatMap(log -> IntStream.range(0, count).mapToObj(p -> log.open(topic, p, 0, dev.tarn.log.LogRecord.NO_EPOCH))).toList();
        var reads = cursors.stream().map(cursor -> cursor.next().thenRun(() -> readOn(cursor))).toList();
        for (int p = 0; p < count; p++) {
            if (saves.get(p).handle((_, failure) -> failure != null).join()) logs.get(0).append(topic, p, new byte[2000]);
        }
        System.out.printf("saved in %.1f s; ", (nowMs() - startMs) / 1e3);
        reads.forEach(CompletableFuture::join);
        return cursors;
    }

    static void readOn(Log.Cursor cursor) {
        cursor.next().thenRun(() -> readOn(cursor));
    }

    static void watchProofs(ClusterConfig config) {
        NettyTransport transport = new NettyTransport(config, 1);
        Call call = Call.newBuilder().setProveEnds(ProveEnds.newBuilder().addPartitions(StreamPartition.newBuilder().setDatasetId(1))).build();
        for (long provenMs = nowMs(); ; pause(100)) {
            long sentMs = nowMs();
            ProvenEnds proof = transport.call(config.nodes().get(0).guardAddress(), call, 2000)
                    .exceptionally(_ -> Reply.getDefaultInstance()).join().getProvenEnds();
            if (proof.getEndsCount() > 0 && proof.getEnds(0).hasEnd()) provenMs = sentMs + proof.getFreshMs();
            oldest.accumulateAndGet(nowMs() - provenMs, Math::max);
        }
    }

    static void step(String name, Runnable work) {
        long startMs = nowMs(), cpuMs = cpuMs();
        oldest.set(0);
        slowest.set(0);
        work.run();
        System.out.printf("%s: %.1f s, CPU %.1f s, proof %d ms, save %d ms%n", name, (nowMs() - startMs) / 1e3, (cpuMs() - cpuMs) / 1e3, oldest.get(), slowest.get());
    }

    static long cpuMs() {
        return nodes.stream().mapToLong(node -> node.info().totalCpuDuration().orElse(java.time.Duration.ZERO).toMillis()).sum();
    }

    static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }

    static void pause(long ms) {
        com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly(java.time.Duration.ofMillis(ms));
    }
}
