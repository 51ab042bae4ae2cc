import dev.tarn.client.TarnClient;
import dev.tarn.embedded.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentSkipListMap;

/** Its first onSwap waits for a line before its scan, and for another after it. A third line has it print its copy. */
public class SlowListener {
    public static void main(String[] args) throws Exception {
        Scanner lines = new Scanner(System.in);
        Map<String, Object> copy = new ConcurrentSkipListMap<>();
        var swapped = new java.util.concurrent.CountDownLatch(1);
        try (TarnClient tarn = TarnClient.connect(Path.of(args[0]), "east");
                EmbeddedReader reader = EmbeddedReader.open(tarn, EmbeddedOptions.of(args[1], Path.of(args[2])), Duration.ofMinutes(1))) {
            reader.listen(new ChangeListener() {
                public void onSwap(long version) {
                    copy.clear();
                    pause("before");
                    reader.scan(row -> onChanges(List.of(row)));
                    pause("after");
                    swapped.countDown();
                }

                void pause(String where) {
                    if (swapped.getCount() > 0) {
                        System.out.println(where);
                        lines.nextLine();
                    }
                }

                public void onChanges(List<Row> rows) {
                    rows.forEach(row -> copy.compute(row.key().asText(), (_, _) -> row.record() == null ? null : row.record().get("n")));
                }
            });
            swapped.await();
            lines.nextLine();
            System.out.println(copy);
        }
    }
}
