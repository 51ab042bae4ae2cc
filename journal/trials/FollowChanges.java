import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.TarnException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * FollowChanges CLUSTER PARTS [DATASET]. Without a dataset it follows the first that appears, and prints a line every 10 s. With one it
 * times three snapshots. See journal/change-feed.md.
 */
public class FollowChanges {
    static final AtomicLong rows = new AtomicLong(), bytes = new AtomicLong(), resets = new AtomicLong(), failures = new AtomicLong();
    static long[] freshMs;

    public static void main(String[] args) throws Exception {
        TarnClient client = TarnClient.connect(Path.of(args[0]), "east");
        int parts = Integer.parseInt(args[1]);
        freshMs = new long[parts];
        if (args.length > 2) {
            for (int run = 0; run < 3; run++) {
                long begun = System.nanoTime();
                rows.set(0);
                follow(client, args[2], 0, 1, false);
                System.out.printf("%.3f s (%d rows) ", (System.nanoTime() - begun) / 1e9, rows.get());
            }
            System.exit(0);
        }
        while (client.admin().state().getDatasetsCount() == 0) {
            Thread.sleep(100);
        }
        String name = client.admin().state().getDatasetsMap().keySet().iterator().next();
        for (int part = 0; part < parts; part++) {
            int own = part;
            Thread.ofPlatform().daemon().start(() -> follow(client, name, own, parts, true));
        }
        while (client.admin().state().containsDatasets(name)) {
            Thread.sleep(10_000);
            long behindMs = System.currentTimeMillis() - java.util.Arrays.stream(freshMs).min().orElseThrow();
            System.out.printf("%d rows/s %.1f MB/s lag %d ms resets %d failed %d%n", rows.getAndSet(0) / 10, bytes.getAndSet(0) / 1e7,
                    Math.min(behindMs, 999_999), resets.getAndSet(0), failures.getAndSet(0));
        }
        System.exit(0);
    }

    static void follow(TarnClient client, String name, int part, int parts, boolean forEver) {
        String token = null;
        for (boolean more = true; more || forEver; ) {
            try {
                Changes changes = client.changes(name, ChangeOptions.after(token).withPart(part, parts).withWait(Duration.ofSeconds(forEver ? 1 : 0)));
                changes.rows().forEach(row -> bytes.addAndGet(row.isGone() ? 0 : row.valueBytes().length));
                rows.addAndGet(changes.rows().size());
                resets.addAndGet(changes.reset() ? 1 : 0);
                freshMs[part] = Math.max(freshMs[part], changes.more() ? 0 : System.currentTimeMillis() - changes.lagMs());
                token = changes.next();
                more = changes.more();
            } catch (TarnException e) {
                failures.incrementAndGet();
                java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
            }
        }
    }
}
