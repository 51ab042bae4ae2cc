import dev.tarn.client.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.avro.generic.GenericRecord;

/** Additions and appends to uneven keys, beside checked reads in the east. It prints a line a second, until its input ends. */
public class Load {
    public static void main(String[] args) throws Exception {
        int rows = Integer.parseInt(args[1]), writes = Integer.parseInt(args[2]), reads = Integer.parseInt(args[3]);
        TarnClient tarn = TarnClient.connect(Path.of(args[0]), "east");
        RecordDataset data = tarn.records("d");
        TarnClient.await(tarn.prepare("d"));
        AtomicLong saved = new AtomicLong(), unsaved = new AtomicLong(), failed = new AtomicLong(), wrong = new AtomicLong(), lag = new AtomicLong();
        Queue<Long> micros = new ConcurrentLinkedQueue<>();
        long warmNanos = System.nanoTime() + Long.parseLong(args[4]) * 1_000_000_000;
        every(writes == 0 ? 0 : 20, () -> {
            List<RecordWrite> batch = new ArrayList<>();
            for (int i = 0; i < (System.nanoTime() < warmNanos ? Math.min(writes, 400) : writes) / 20; i++) {
                batch.add(i % 2 == 0 ? RecordWrite.add(key(rows), Map.of("n", 1L)) : RecordWrite.append(key(rows), Map.of("recent", List.of(System.nanoTime())), 50));
            }
            data.writeAsync(batch).whenComplete((result, failure) -> {
                try {
                    result.requireSaved();
                    saved.addAndGet(batch.size());
                } catch (RuntimeException e) {
                    unsaved.addAndGet(batch.size());
                }
            });
        });
        every(reads, () -> {
            List<Long> keys = java.util.stream.Stream.generate(() -> key(rows)).limit(10).toList();
            long start = System.nanoTime();
            data.getAllAsync(keys, ReadOptions.DEFAULT).whenComplete((result, failure) -> {
                if (failure != null) {
                    failed.incrementAndGet();
                    return;
                }
                micros.add((System.nanoTime() - start) / 1000);
                lag.accumulateAndGet(result.lagMs(), Math::max);
                for (int i = 0; i < keys.size(); i++) {
                    GenericRecord row = result.values().get(i);
                    wrong.addAndGet(row != null && row.get("pad").toString().startsWith(keys.get(i) + ":") ? 0 : 1);
                }
            });
        });
        every(1, () -> {
            List<Long> taken = new ArrayList<>();
            for (Long next; (next = micros.poll()) != null; ) taken.add(next);
            System.out.printf("{\"saved\":%d,\"unsaved\":%d,\"failed\":%d,\"wrong\":%d,\"lag\":%d,\"micros\":%s}%n",
                    saved.getAndSet(0), unsaved.getAndSet(0), failed.getAndSet(0), wrong.getAndSet(0), lag.getAndSet(0), taken);
        });
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    /** About Zipf 1. */
    static long key(int rows) {
        return (long) Math.pow(rows, ThreadLocalRandom.current().nextDouble()) - 1;
    }

    static void every(int perSecond, Runnable task) {
        if (perSecond > 0) Thread.ofPlatform().daemon().start(() -> {
            for (long due = System.nanoTime(); ; due += 1_000_000_000L / perSecond) {
                LockSupport.parkNanos(due - System.nanoTime());
                task.run();
            }
        });
    }
}
