import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.*;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Arguments: the cluster file, and `large` or `session`. It raises the load in steps, and gives what was answered in each. */
public class Tiers {
    static final List<TarnClient> CLIENTS = new ArrayList<>();
    static volatile String token;
    static boolean large;
    static List<byte[]> keys;

    static CompletableFuture<?> read(int n) {
        ReadOptions options = large ? ReadOptions.DEFAULT : ReadOptions.in(Session.fromToken(token));
        // A client would reuse the answers of keys that are in most of its reads.
        int from = large ? ThreadLocalRandom.current().nextInt(10) * 600 : 0;
        return CLIENTS.get(n % CLIENTS.size()).raw("loud").getAllAsync(large ? keys.subList(from, from + 600) : keys, options.withTimeout(Duration.ofMillis(large ? 1000 : 300)));
    }

    /** The outcomes of the reads of all but the first 2 s. */
    static Map<String, Integer> offer(double rate, double seconds, java.util.function.IntFunction<CompletableFuture<?>> read) {
        Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
        long began = System.nanoTime();
        for (int n = 0; n < rate * seconds; n++) {
            LockSupport.parkNanos(began + (long) (n / rate * 1e9) - System.nanoTime());
            int counts = n > 2 * rate ? 1 : 0;
            read.apply(n).whenComplete((_, failure) -> outcomes.merge(failure == null ? "answered" : TarnException.from(failure).code().name(), counts, Integer::sum));
        }
        LockSupport.parkNanos(1_100_000_000);
        return outcomes;
    }

    public static void main(String[] args) throws Exception {
        large = args[1].equals("large");
        for (int i = 0; i < 41; i++) CLIENTS.add(TarnClient.connect(ClusterFile.read(Path.of(args[0])), "east", 1));
        TarnClient own = CLIENTS.removeLast();
        keys = IntStream.range(0, large ? 6000 : 100).mapToObj(k -> ("k" + k).getBytes()).toList();
        byte[] value = new byte[large ? 15_000 : 100];
        new Random(1).nextBytes(value);
        Session session = new Session();
        for (var some : com.google.common.collect.Lists.partition(keys, 100)) await(own.raw("loud").writeAsync(some.stream().map(key -> Write.put(key, value)).toList(), session));
        token = session.token();
        if (!large) {
            Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(
                    () -> own.raw("loud").writeAsync(List.of(Write.put(keys.getFirst(), value)), session).thenRun(() -> token = session.token()), 0, 5, TimeUnit.MILLISECONDS);
        }
        Thread.sleep(2000);
        offer(large ? 40 : 2000, 8, Tiers::read);
        System.out.println("ready");
        new Scanner(System.in).next();
        StringBuilder said = new StringBuilder();
        for (double rate = large ? 15 : 1000, step = 0; step < 4; rate *= 2, step++) {
            var quiet = CompletableFuture.supplyAsync(() -> offer(20, 8, _ -> own.raw("items").getAllAsync(List.of("p1".getBytes()), ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(300)))));
            var loud = offer(rate, 8, Tiers::read);
            said.append(String.format("%.0f offered: %.0f a second %s quiet %s | ", rate, loud.getOrDefault("answered", 0) / 6.0, loud, quiet.join()));
        }
        System.out.println(said);
        Runtime.getRuntime().halt(0);
    }
}
