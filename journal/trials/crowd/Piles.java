import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.*;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** A job that asks faster than it can be answered, for a short time and with a long timeout. Each line of input is: dataset keys rate seconds timeout. */
public class Piles {
    static String offer(RawDataset dataset, List<byte[]> keys, double rate, double seconds, int timeoutMs) {
        Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
        List<CompletableFuture<?>> reads = new ArrayList<>();
        long began = System.nanoTime();
        for (int n = 0; n < rate * seconds; n++) {
            LockSupport.parkNanos(began + (long) (n / rate * 1e9) - System.nanoTime());
            reads.add(dataset.getAllAsync(keys, ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(timeoutMs)))
                    .handle((_, failure) -> outcomes.merge(failure == null ? "answered" : TarnException.from(failure).code().name(), 1, Integer::sum)));
        }
        reads.forEach(CompletableFuture::join);
        return String.format("%s after %.1f s", outcomes, (System.nanoTime() - began) / 1e9);
    }

    public static void main(String[] args) throws Exception {
        System.setProperty("tarn.client.cacheBytes", "0");
        System.out.println("ready");
        Set<String> written = new HashSet<>();
        for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
            try (TarnClient client = TarnClient.connect(ClusterFile.read(Path.of(args[0])), "east", 1)) {
                String name = in.next();
                RawDataset dataset = client.raw(name);
                List<byte[]> keys = IntStream.range(0, in.nextInt()).mapToObj(k -> ("k" + k).getBytes()).toList();
                byte[] value = new byte[name.equals("large") ? 15_000 : 100];
                new Random(1).nextBytes(value);
                if (written.add(name)) await(dataset.writeAsync(keys.stream().map(key -> Write.put(key, value)).toList(), new Session()));
                double rate = in.nextDouble();
                offer(dataset, keys, rate / 10, 2.5, 5000);
                System.out.println(offer(dataset, keys, rate, in.nextDouble(), in.nextInt()));
            }
        }
    }
}
