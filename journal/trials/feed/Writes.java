import dev.tarn.client.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** For each line "RATE BYTES SECONDS" it streams skewed puts to the dataset d, and times a probe key from its save until it is read. */
public class Writes {
    public static void main(String[] args) throws Exception {
        System.setProperty("tarn.client.cacheBytes", "0");
        RawDataset set = TarnClient.connect(Path.of(args[0].substring(8)), "east").raw("d");
        RawDataset other = TarnClient.connect(Path.of(args[0].substring(8)), "east").raw("d");
        byte[] pool = new byte[4 << 20];
        Random random = new Random();
        random.nextBytes(pool);
        for (Scanner in = new Scanner(System.in); in.hasNextInt(); ) {
            int rate = in.nextInt(), size = in.nextInt(), batch = Math.max(1, rate / 500);
            long start = System.nanoTime(), end = start + in.nextInt() * 1_000_000_000L;
            AtomicLong saved = new AtomicLong(), failed = new AtomicLong();
            List<Long> seenMs = new ArrayList<>();
            Thread probe = Thread.ofPlatform().start(() -> {
                while (System.nanoTime() < end) {
                    byte[] key = ("probe" + random.nextLong()).getBytes();
                    set.writeAsync(List.of(Write.put(key, key))).join().requireSaved();
                    long savedAt = System.nanoTime();
                    while (!Arrays.equals(other.get(key).value(), key)) LockSupport.parkNanos(10_000_000);
                    seenMs.add((System.nanoTime() - savedAt) / 1_000_000);
                    LockSupport.parkNanos(random.nextInt(400_000_000));
                }
            });
            for (long n = 0; System.nanoTime() < end; n += batch) {
                LockSupport.parkNanos(start + n * 1_000_000_000 / rate - System.nanoTime());
                List<Write> writes = new ArrayList<>();
                for (int i = 0; i < batch; i++) {
                    int at = random.nextInt(pool.length - size);
                    writes.add(Write.put(("" + (long) Math.pow(1e6, random.nextDouble())).getBytes(), Arrays.copyOfRange(pool, at, at + size)));
                }
                set.room().join();
                set.writeAsync(writes).thenAccept(WriteResult::requireSaved).whenComplete((_, e) -> (e == null ? saved : failed).addAndGet(batch));
            }
            probe.join();
            Collections.sort(seenMs);
            System.out.println(saved + " saved, " + failed + " failed; saved to read: median " + seenMs.get(seenMs.size() / 2) + " ms, most " + seenMs.getLast());
        }
        System.exit(0);
    }
}
