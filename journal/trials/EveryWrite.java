import dev.tarn.client.*;
import dev.tarn.proto.DatasetSpec;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * EveryWrite CLUSTER_FILE OUTCOMES write RATE SECONDS, and then EveryWrite CLUSTER_FILE OUTCOMES check.
 * Each write has a key of its own, so that no later write hides a lost one.
 */
public class EveryWrite {
    static final int BATCH = 20;

    static byte[] key(int n) { return Integer.toString(n).getBytes(); }

    static byte[] value(int n) { byte[] v = new byte[100]; new SplittableRandom(n).nextBytes(v); return v; }

    public static void main(String[] a) throws Exception {
        if (a[2].equals("write")) write(Path.of(a[0]), Path.of(a[1]), Integer.parseInt(a[3]), Integer.parseInt(a[4]));
        else for (String region : List.of("east", "central", "west")) check(Path.of(a[0]), Files.readAllBytes(Path.of(a[1])), region);
        System.exit(0);
    }

    static void write(Path cluster, Path out, int rate, int seconds) throws Exception {
        var client = TarnClient.connect(cluster, "east");
        client.admin().createDataset(DatasetSpec.newBuilder().setName("every").setPartitions(18).build(), null).join();
        var set = client.raw("every");
        set.writeAsync(List.of(Write.put(key(-1), value(-1)))).join();
        byte[] outcomes = new byte[rate * seconds];
        AtomicLong open = new AtomicLong(), last = new AtomicLong(System.nanoTime()), gap = new AtomicLong();
        long start = System.nanoTime();
        for (int n = 0; n < outcomes.length; n += BATCH) {
            LockSupport.parkNanos(start + n * 1_000_000_000L / rate - System.nanoTime());
            int first = n;
            open.incrementAndGet();
            set.writeAsync(IntStream.range(n, n + BATCH).mapToObj(i -> Write.put(key(i), value(i))).toList()).thenAccept(result -> {
                for (int i = 0; i < BATCH; i++) outcomes[first + i] = (byte) result.outcomes().get(i).name().charAt(0);
                if (result.saved()) gap.accumulateAndGet(System.nanoTime() - last.getAndSet(System.nanoTime()), Math::max);
                open.decrementAndGet();
            });
        }
        while (open.get() > 0) Thread.sleep(10);
        Files.write(out, outcomes);
        System.out.println("Longest time without a save: " + gap.get() / 1_000_000 + " ms");
    }

    static void check(Path cluster, byte[] outcomes, String region) {
        var set = TarnClient.connect(cluster, region).raw("every");
        Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();
        IntStream.range(0, outcomes.length / 1000).parallel().forEach(part -> {
            var values = set.getAll(IntStream.range(part * 1000, part * 1000 + 1000).mapToObj(EveryWrite::key).toList()).values();
            for (int i = 0, n = part * 1000; i < 1000; i++, n++) {
                String found = values.get(i) == null ? "absent" : Arrays.equals(values.get(i), value(n)) ? "right" : "WRONG";
                counts.computeIfAbsent((char) outcomes[n] + " " + found, _ -> new LongAdder()).increment();
            }
        });
        System.out.println(region + " (Saved, Refused, Unknown): " + counts);
    }
}
