import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.embedded.Row;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Usage: {@code java -cp 'build/lib/*' EmbeddedMembers.java CLUSTER_FILE REGION DATASET DIR}, on Java 25. */
public class EmbeddedMembers {
    public static void main(String[] args) throws InterruptedException {
        EmbeddedOptions options = EmbeddedOptions.of(args[2], Path.of(args[3]));
        try (TarnClient client = TarnClient.connect(Path.of(args[0]), args[1]);
                EmbeddedReader reader = EmbeddedReader.open(client, options, Duration.ofMinutes(5))) {
            Connections connections = new Connections(reader);
            reader.listen(connections);

            RecordDataset members = reader.records();
            Session session = new Session();
            RecordWrite write = RecordWrite.put(19, Map.of("connections", 7, "embedding", new float[] {1, 1}));
            TarnClient.await(members.writeAsync(List.of(write), session)).requireSaved();
            System.out.println(members.select("connections").getAll(List.of(19, 99), ReadOptions.in(session)).values());

            while (!Integer.valueOf(7).equals(connections.byMember.get(19L))) {
                Thread.sleep(10);
            }
            System.out.println("The listener has " + connections.byMember);
        }
    }

    /** Stands for an index of the application's own: built anew for each version, and kept up to date in between. */
    static class Connections implements ChangeListener {
        final EmbeddedReader reader;
        volatile Map<Long, Integer> byMember = Map.of();

        Connections(EmbeddedReader reader) {
            this.reader = reader;
        }

        @Override
        public void onSwap(long version) {
            Map<Long, Integer> next = new ConcurrentHashMap<>();
            reader.scan(row -> apply(row, next));
            byMember = next;
        }

        @Override
        public void onChanges(List<Row> rows) {
            rows.forEach(row -> apply(row, byMember));
        }

        static void apply(Row row, Map<Long, Integer> index) {
            if (row.valueBytes() == null) {
                index.remove(row.key().asLong());
            } else {
                index.put(row.key().asLong(), ((Number) row.record().get("connections")).intValue());
            }
        }
    }
}
