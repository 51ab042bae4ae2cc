import dev.tarn.log.*;
import dev.tarn.protocol.config.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * Starts log nodes alone, with the shipped flags, and prints what a lone write costs them and its writer, compilers aside. Half of the
 * writes go to a tenth of the partitions. With three regions, each has a reader of all partitions, and every record is checked.
 * java -cp 'build/lib/*' LogWrites.java LAUNCHER PORT REGIONS NODES_OF_A_REGION RATE BYTES PARTITIONS...
 */
public class LogWrites {
    static final int SECONDS = Integer.getInteger("seconds", 10);
    static List<Process> nodes = new ArrayList<>();

    public static void main(String[] args) throws Exception {
        Path dir = Files.createTempDirectory(Path.of(System.getenv().getOrDefault("TMPDIR", "/tmp")), "writes");
        List<String> regions = List.of("east", "central", "west").subList(0, Integer.parseInt(args[2])), names = new ArrayList<>();
        int rate = Integer.parseInt(args[4]), bytes = Integer.parseInt(args[5]);
        String text = "format = 1\nid = \"" + UUID.randomUUID() + "\"\n";
        for (String region : regions) {
            for (int i = 0; i < Integer.parseInt(args[3]); i++) {
                text += "[[nodes]]\nname=\"%1$s-log-%2$d\"\nrole=\"log\"\nregion=\"%1$s\"\nzone=\"z%2$d\"\nhost=\"127.0.0.1\"\nlisten=\"127.0.0.1\"\nport=%3$d\n"
                        .formatted(region, i, Integer.parseInt(args[1]) + 4 * names.size());
                names.add(region + "-log-" + i);
            }
        }
        Path file = Files.writeString(dir.resolve("cluster.toml"), text);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            nodes.forEach(node -> node.destroyForcibly().onExit().join());
            try {
                new ProcessBuilder("rm", "-rf", "" + dir).start().waitFor();
            } catch (Exception e) {
                e.printStackTrace();
            }
        }));
        for (String name : names) {
            var node = new ProcessBuilder(args[0], "log", name, "--cluster", "" + file).redirectErrorStream(true).redirectOutput(dir.resolve(name + ".log").toFile());
            node.environment().put("TARN_JAVA_OPTS", "-Xmx3g");
            nodes.add(node.start());
        }
        ClusterConfig config = ClusterFile.read(file);
        LogAdmin admin = new KafkaLogAdmin(config);
        List<String> figures = new ArrayList<>();
        for (int n = 6; n < args.length; n++) {
            int count = Integer.parseInt(args[n]);
            Topic topic = Topic.stream(n);
            KafkaLog writer = new KafkaLog(config, "east");
            retry(() -> admin.create(topic, count).join());
            retry(() -> admin.endOffsets(topic, count).join());
            for (int from = 0; from < count; from += 250) {
                IntStream.range(from, Math.min(count, from + 250)).mapToObj(i -> writer.append(topic, i, new byte[1])).toList().forEach(CompletableFuture::join);
            }
            Map<Long, Integer> read = new ConcurrentHashMap<>();
            List<KafkaLog> readers = regions.size() < 3 ? List.of() : regions.stream().map(region -> new KafkaLog(config, region)).toList();
            readers.forEach(log -> IntStream.range(0, count).forEach(i -> read(log.open(topic, i, 1, LogRecord.NO_EPOCH), read)));
            List<Long> written = new ArrayList<>();
            write(writer, topic, count, Math.max(rate, 500), bytes, SECONDS, written);
            Thread.sleep(6_000);
            double[] a = cpuMs();
            Thread.sleep(5_000);
            double[] b = cpuMs();
            long[] ms = write(writer, topic, count, rate, bytes, SECONDS, written);
            double[] c = cpuMs();
            Thread.sleep(readers.isEmpty() ? 0 : 3_000);
            long wrong = written.stream().filter(id -> read.getOrDefault(id, 0) != readers.size()).count();
            figures.add("%d partitions: writer %.3f ms a write; log nodes %.0f ms an idle second, %.0f under load; saves %d ms, p99 %d; %d wrong"
                    .formatted(count, (c[0] - b[0]) / ms.length, (b[1] - a[1]) / 5, (c[1] - b[1]) / SECONDS, ms[ms.length / 2], ms[ms.length * 99 / 100], wrong));
            writer.close();
            readers.forEach(KafkaLog::close);
        }
        System.out.println(String.join(" | ", figures));
        System.exit(0);
    }

    static void read(Log.Cursor cursor, Map<Long, Integer> read) {
        cursor.next().thenAcceptAsync(records -> {
            records.forEach(record -> read.merge(java.nio.ByteBuffer.wrap(record.value()).getLong(), 1, Integer::sum));
            cursor.keepsUp();
            read(cursor, read);
        });
    }

    static long[] write(Log log, Topic topic, int count, int rate, int bytes, int seconds, List<Long> written) {
        Random random = new Random();
        List<CompletableFuture<Long>> saves = new ArrayList<>();
        for (long n = 0, start = System.nanoTime(); n < rate * seconds; n++) {
            LockSupport.parkNanos(start + n * 1_000_000_000 / rate - System.nanoTime());
            byte[] value = new byte[bytes];
            random.nextBytes(value);
            written.add(java.nio.ByteBuffer.wrap(value).getLong());
            long sent = System.nanoTime();
            saves.add(log.append(topic, random.nextInt(random.nextBoolean() ? count : Math.max(1, count / 10)), value).thenApply(_ -> (System.nanoTime() - sent) / 1_000_000));
        }
        return saves.stream().mapToLong(save -> save.exceptionally(_ -> 99_999L).join()).sorted().toArray();
    }

    /** Of the writer's threads, and of the nodes. */
    static double[] cpuMs() {
        return new double[] {cpuMs(ProcessHandle.current().pid(), "(kafka-producer|tarn-log-append).*"), nodes.stream().mapToDouble(node -> cpuMs(node.pid(), "(?!C. Comp).*")).sum()};
    }

    static double cpuMs(long pid, String threads) {
        double ms = 0;
        for (var task : new java.io.File("/proc/" + pid + "/task").listFiles()) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).strip().matches(threads)) {
                    ms += Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]) / 1e6;
                }
            } catch (java.io.IOException ended) {
                // Its time is left out.
            }
        }
        return ms;
    }

    static void retry(Runnable step) throws InterruptedException {
        for (int tries = 0; ; tries++, Thread.sleep(1_000)) {
            try {
                step.run();
                return;
            } catch (CompletionException failure) {
                if (tries > 30) throw failure;
            }
        }
    }
}
