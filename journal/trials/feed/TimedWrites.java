import dev.tarn.client.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** For each line "RATE SECONDS" it puts single new keys into the dataset d, and prints how long the saves took. At the end it checks them all. */
public class TimedWrites {
    public static void main(String[] args) throws Exception {
        RecordDataset set = TarnClient.connect(Path.of(args[0]), "east").records("d");
        List<String> keys = new ArrayList<>();
        for (Scanner in = new Scanner(System.in); in.hasNextInt(); ) {
            int rate = in.nextInt(), count = rate * in.nextInt();
            List<CompletableFuture<Long>> saves = new ArrayList<>();
            for (long n = 0, start = System.nanoTime(); n < count; n++) {
                LockSupport.parkNanos(start + n * 1_000_000_000 / rate - System.nanoTime());
                keys.add("" + UUID.randomUUID());
                long sent = System.nanoTime();
                saves.add(set.writeAsync(List.of(RecordWrite.put(keys.getLast(), Map.of("v", keys.getLast()))))
                        .thenAccept(WriteResult::requireSaved)
                        .thenApply(_ -> (System.nanoTime() - sent) / 1_000_000));
            }
            long[] ms = saves.stream().mapToLong(CompletableFuture::join).sorted().toArray();
            System.out.println("saved in " + ms[count / 2] + " ms, p99 " + ms[count * 99 / 100]);
        }
        System.out.println(keys.stream().filter(key -> !key.equals("" + set.get(key).value().get("v"))).count() + " of " + keys.size() + " wrong");
        System.exit(0);
    }
}
