package dev.tarn.upgrade;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.WriteResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Puts new keys in "rows" through the Java client, and reads back all that were saved, until its input ends. It dies of
 * a read that fails or is wrong, and otherwise prints how many keys it has saved.
 */
final class JavaSession {
    private static final long FIRST_KEY = 9_000_000;

    private JavaSession() {}

    static void main() throws InterruptedException {
        try (TarnClient tarn = TarnClient.connect(Path.of(System.getenv("TARN_CLUSTER")), "west")) {
            RecordDataset rows = tarn.records("rows");
            Session session = new Session();
            List<Long> saved = new ArrayList<>();
            InputEnd end = new InputEnd();
            WriteResult result = null;
            for (long key = FIRST_KEY; !end.comesWithin(100); key++) {
                result = TarnClient.await(
                        rows.writeAsync(List.of(RecordWrite.put(key, Map.of("n", key, "text", "java"))), session));
                if (result.outcome() == WriteResult.Outcome.SAVED) {
                    saved.add(key);
                }
                List<Object> read = rows.getAll(saved, ReadOptions.in(session)).values().stream()
                        .map(row -> row.get("n"))
                        .toList();
                if (!read.equals(saved)) {
                    throw new AssertionError("It saved " + saved + ", and read " + read);
                }
            }
            // The upgrade has ended by now.
            result.requireSaved();
            System.out.println(saved.size());
        }
    }
}
