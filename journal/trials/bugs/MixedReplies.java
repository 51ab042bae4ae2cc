import dev.tarn.client.*;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/** For mixed_replies.py. Every byte of a value follows from its key and its generation. Arguments: the cluster file, the dataset, and seconds (0 fills it). */
public class MixedReplies {
    static final int KEYS = 3000, WRITTEN = 600;
    static final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();

    static byte[] key(int n) {
        return ("k" + n).getBytes();
    }

    static byte[] value(int n, long generation) {
        SplittableRandom random = new SplittableRandom(n * 1_000_003L + generation);
        byte[] value = new byte[12 + random.nextInt(n % 200 == 0 ? 3 << 20 : n % 10 == 0 ? 300_000 : n % 2 == 0 ? 100 : 40_000)];
        // A third compress alone, and better against each other.
        (n % 3 == 0 ? new SplittableRandom(0) : random).nextBytes(value);
        for (int at = 0; n % 3 == 0 && at < value.length; at++) {
            value[at] &= 7;
        }
        return ByteBuffer.wrap(value).putInt(n).putLong(generation).array();
    }

    static void count(String what) {
        counts.computeIfAbsent(what, _ -> new LongAdder()).increment();
    }

    static void check(int n, byte[] got, long oldest) {
        long generation = got == null || got.length < 12 ? -1 : ByteBuffer.wrap(got).getLong(4);
        count(generation >= oldest && Arrays.equals(got, value(n, generation)) ? "right" : "WRONG");
    }

    public static void main(String[] args) throws Exception {
        long end = System.nanoTime() + Long.parseLong(args[2]) * 1_000_000_000;
        if (args[2].equals("0")) {
            try (TarnClient client = TarnClient.connect(Path.of(args[0]), "east")) {
                for (int from = 0; from < KEYS; from += 50) {
                    client.raw(args[1]).write(IntStream.range(from, from + 50).mapToObj(n -> Write.put(key(n), value(n, 0))).toList());
                }
            }
            System.exit(0);
        }
        List<Thread> threads = IntStream.range(0, 3).mapToObj(_ -> Thread.ofPlatform().start(() -> {
            while (System.nanoTime() < end) {
                // It is closed with reads under way.
                try (TarnClient client = TarnClient.connect(Path.of(args[0]), "east")) {
                    use(client.raw(args[1]), Math.min(end, System.nanoTime() + ThreadLocalRandom.current().nextLong(20_000_000_000L)));
                } catch (TarnException | InterruptedException e) {
                    count("no client");
                }
            }
        })).toList();
        for (Thread thread : threads) {
            thread.join();
        }
        System.out.println(counts);
        System.exit(counts.keySet().stream().anyMatch(what -> what.matches("WRONG|CORRUPT|INTERNAL|INVALID")) ? 1 : 0);
    }

    static void use(RawDataset data, long end) throws InterruptedException {
        Random random = ThreadLocalRandom.current();
        Semaphore room = new Semaphore(8);
        Session session = new Session();
        while (System.nanoTime() < end) {
            List<Integer> numbers = random.ints(List.of(1, 1, 5, 100).get(random.nextInt(4)), 0, KEYS).boxed().toList();
            List<byte[]> keys = numbers.stream().map(MixedReplies::key).toList();
            ReadOptions options = ReadOptions.in(session).withTimeout(Duration.ofMillis(random.nextInt(5) == 0 ? 10 : 8000));
            try {
                switch (random.nextInt(12)) {
                    case 0 -> {
                        int n = random.nextInt(WRITTEN);
                        TarnClient.await(data.writeAsync(List.of(Write.put(key(n), value(n, random.nextLong(1, 1L << 40)))), session)).requireSaved();
                        check(n, data.getAll(List.of(key(n)), ReadOptions.in(session)).values().getFirst(), 1);
                    }
                    case 1, 2 -> {
                        try (ValueViews views = data.getViews(keys, options)) {
                            Thread.sleep(2);
                            for (int at = 0; at < keys.size(); at++) {
                                ByteBuffer copy = ByteBuffer.allocate(views.length(at));
                                views.copyTo(at, copy);
                                check(numbers.get(at), copy.array(), 0);
                            }
                        }
                    }
                    default -> {
                        room.acquire();
                        data.getAllAsync(keys, options).whenCompleteAsync((result, failure) -> {
                            if (failure != null) {
                                count(TarnException.from(failure).code().name());
                            } else {
                                IntStream.range(0, keys.size()).forEach(at -> check(numbers.get(at), result.values().get(at), 0));
                            }
                            room.release();
                        });
                    }
                }
            } catch (TarnException e) {
                count(e.code().name());
            }
        }
    }
}
