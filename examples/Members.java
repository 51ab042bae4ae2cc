import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Scores;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.get.View;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Usage: {@code java -cp 'build/lib/*' Members.java CLUSTER_FILE REGION DATASET}, on a dataset of members.avsc. */
public class Members {
    public static void main(String[] args) {
        try (TarnClient client = TarnClient.connect(Path.of(args[0]), args[1])) {
            RecordDataset members = client.records(args[2]);
            Session session = new Session();
            List<RecordWrite> writes = List.of(
                    RecordWrite.put(17, Map.of("connections", 3, "embedding", new float[] {1, 0})),
                    RecordWrite.put(18, Map.of("connections", 4, "embedding", new float[] {0, 1})),
                    RecordWrite.set(17, Map.of("connections", 5)));
            TarnClient.await(members.writeAsync(writes, session)).requireSaved();

            ReadOptions options = ReadOptions.in(session);
            System.out.println(members.select("connections").getAll(List.of(17, 99), options).values());

            Scores scores = TarnClient.await(
                    members.scoreAsync(List.of(17, 18), "embedding", View.Metric.COSINE, new float[] {0, 2}, options));
            System.out.println(scores.top(1));
        }
    }
}
