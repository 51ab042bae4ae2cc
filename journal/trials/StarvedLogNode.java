import dev.tarn.log.*;
import dev.tarn.protocol.config.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Starts three log nodes alone, takes a share of the first one's time away in each 100 ms, and prints how saves fare.
 * java -cp 'build/lib/*' StarvedLogNode.java LAUNCHER EMPTY_DIR PORT PARTITIONS PERCENT...
 * The last share also has west killed, unless -Dspare=true.
 */
public class StarvedLogNode {
    static final String STEAL = """
            import os, signal, sys, time
            pid, share = int(sys.argv[1]), int(sys.argv[2]) / 1000
            for _ in range(400):
                os.kill(pid, signal.SIGSTOP); time.sleep(share)
                os.kill(pid, signal.SIGCONT); time.sleep(0.1 - share)
            """;
    static List<Process> nodes = new ArrayList<>();
    static AtomicLong slowest = new AtomicLong(), failed = new AtomicLong();

    static org.apache.kafka.clients.admin.Admin kafka;
    static String topic;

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
        Topic stream = Topic.stream(1);
        Thread.sleep(12_000);
        while (admin.create(stream, count).handle((_, failure) -> failure).join() != null) Thread.sleep(1_000);
        kafka = new KafkaClients(config).admin();
        topic = new KafkaLayout(config).name(stream);
        while (outOfSync() != 0) Thread.sleep(1_000);
        KafkaLog log = new KafkaLog(config, "central");
        // The brokers make the logs only after the topic is there.
        while (java.util.stream.IntStream.range(0, count).mapToObj(partition -> log.append(stream, partition, new byte[1]).handle((_, failure) -> failure))
                .toList().stream().anyMatch(end -> end.join() != null)) Thread.sleep(1_000);
        Thread.ofPlatform().daemon().start(() -> {
            for (; ; java.util.concurrent.locks.LockSupport.parkNanos(5_000_000)) {
                long sent = System.nanoTime();
                log.append(stream, ThreadLocalRandom.current().nextInt(count), new byte[200]).whenComplete((_, failure) -> {
                    if (failure != null) failed.incrementAndGet();
                    slowest.accumulateAndGet((System.nanoTime() - sent) / 1_000_000, Math::max);
                });
            }
        });
        watch("warming up", 3);
        boolean kills = !Boolean.getBoolean("spare");
        for (int i = 4; i < args.length; i++) {
            Process thief = new ProcessBuilder("python3", "-c", STEAL, "" + nodes.getFirst().pid(), args[i]).start();
            boolean last = kills && i == args.length - 1;
            if (last) nodes.getLast().destroyForcibly();
            watch(args[i] + "% stolen" + (last ? ", and west killed" : ""), 8);
            thief.waitFor();
        }
        watch("healed", kills ? 3 : 12);
        System.exit(0);
    }

    /** Or -1 if no broker tells. */
    static long outOfSync() {
        try {
            return kafka.describeTopics(List.of(topic)).allTopicNames().get(4, TimeUnit.SECONDS).get(topic).partitions().stream()
                    .mapToLong(partition -> 3 - partition.isr().size()).sum();
        } catch (Exception failure) {
            return -1;
        }
    }

    static void watch(String what, int windows) throws InterruptedException {
        List<Long> worst = new ArrayList<>(), behind = new ArrayList<>();
        for (int i = 0; i < windows; i++) {
            Thread.sleep(5_000);
            behind.add(outOfSync());
            worst.add(slowest.getAndSet(0));
        }
        System.out.println(what + ": slowest ms in each 5 s " + worst + ", copies out of sync " + behind + ", failed " + failed.getAndSet(0));
    }
}
