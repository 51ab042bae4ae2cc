import dev.tarn.net.*;
import dev.tarn.protocol.*;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;

/** Nine clients on four read threads, where a get sleeps for 0.3 ms. Run with -XX:ActiveProcessorCount=4, and the load as argument. */
public class Uneven {
    public static void main(String[] a) throws Exception {
        var cluster = new ClusterConfig("c", List.of());
        var none = TarnException.remote(ErrorCode.NOT_FOUND, "none");
        ThreadLocal<long[]> owed = ThreadLocal.withInitial(() -> new long[1]);
        var server = RpcServer.start(cluster, "127.0.0.1", 18900, new RpcServer.Services(_ -> new CompletableFuture<>(), (_, exchange) -> {
            long start = System.nanoTime();
            LockSupport.parkNanos(owed.get()[0] += 300_000);
            owed.get()[0] -= System.nanoTime() - start;
            exchange.fail(none);
        }, _ -> null));
        var clients = Stream.generate(new NettyTransport(cluster, 1)::sibling).limit(9).toList();
        var get = new GetRequest(1, 1, new byte[][] {{1}}, new long[1], 0, null);
        var random = new SplittableRandom();
        for (double load : new double[] {0.3, Double.parseDouble(a[0])}) {
            var micros = new ConcurrentHistogram(2);
            for (long next = System.nanoTime(), end = next + 5_000_000_000L; next < end; next += (long) (random.nextExponential() * 75_000 / load)) {
                long due = next;
                LockSupport.parkNanos(due - System.nanoTime());
                clients.get(random.nextInt(9)).get("127.0.0.1:18900", get, 60_000).whenComplete((_, _) -> micros.recordValue(Math.max(0, System.nanoTime() - due) / 1000));
            }
            Thread.sleep(1000);
            System.out.printf("load %.2f: p50 %d us, p99 %d; ", load, micros.getValueAtPercentile(50), micros.getValueAtPercentile(99));
        }
        System.out.println();
        System.exit(0);
    }
}
