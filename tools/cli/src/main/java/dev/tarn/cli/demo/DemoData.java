package dev.tarn.cli.demo;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * The demo's recommendations. A row follows from its user and its revision, so a reader can check any answer. The
 * nightly batches are revisions 1 and 2, and streamed rows have higher ones.
 */
final class DemoData {
    static final String DATASET = "recommendations";
    static final int USERS = 20_000;
    /** Users below this number get streamed updates. */
    static final int ACTIVE_USERS = 1_000;

    static final int FIRST_STREAMED_REVISION = 100;

    private static final int ITEMS_PER_USER = 20;
    private static final int CATALOGUE_SIZE = 1_000_000;

    private DemoData() {}

    static Path writeNight(Path dir, int night) throws IOException {
        Path file = dir.resolve("night-" + night + ".jsonl");
        try (Writer out = Files.newBufferedWriter(file)) {
            for (int user = 0; user < USERS; user++) {
                out.write("{\"user_id\": " + user + ", \"revision\": " + night + ", \"items\": " + items(user, night)
                        + "}\n");
            }
        }
        return file;
    }

    static Map<String, Object> value(long user, long revision) {
        return Map.of("revision", revision, "items", items(user, revision));
    }

    /** Whether the value was written for this user, and either was streamed or belongs to the version that was read. */
    static boolean isRight(long user, long version, @Nullable GenericRecord value) {
        return value != null
                && value.get("revision") instanceof Long revision
                && (revision == version || revision >= FIRST_STREAMED_REVISION)
                && items(user, revision).equals(value.get("items"));
    }

    private static List<Long> items(long user, long revision) {
        return new SplittableRandom(revision * USERS + user)
                .longs(ITEMS_PER_USER, 0, CATALOGUE_SIZE)
                .boxed()
                .toList();
    }
}
