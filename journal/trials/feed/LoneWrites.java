import dev.tarn.client.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** For each line "RATE SECONDS" it puts single new keys into the dataset d. At the end of its input it checks them all. */
public class LoneWrites {
    public static void main(String[] args) throws Exception {
        RecordDataset set = TarnClient.connect(Path.of(args[0].substring(8)), "east").records("d");
        List<String> keys = new ArrayList<>();
        for (Scanner in = new Scanner(System.in); in.hasNextInt(); ) {
            int rate = in.nextInt(), count = rate * in.nextInt();
            List<CompletableFuture<?>> saves = new ArrayList<>();
            for (long n = 0, start = System.nanoTime(); n < count; n++) {
                LockSupport.parkNanos(start + n * 1_000_000_000 / rate - System.nanoTime());
                keys.add("" + UUID.randomUUID());
                saves.add(set.writeAsync(List.of(RecordWrite.put(keys.getLast(), Map.of("v", keys.getLast())))).thenAccept(WriteResult::requireSaved));
            }
            saves.forEach(CompletableFuture::join);
            System.out.println("saved");
        }
        System.out.println(keys.stream().filter(key -> !key.equals("" + set.get(key).value().get("v"))).count() + " of " + keys.size() + " wrong");
        System.exit(0);
    }
}
