package dev.tarn.e2e.support;

import com.google.common.collect.ObjectArrays;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

public final class Exports {
    private Exports() {}

    /** The sorted lines of {@code tarn export}, with ' in place of ". They are only read, so they needn't have all that a restore needs. */
    public static List<String> rows(TestCluster cluster, String dataset, String... options) throws IOException {
        Path folder = Files.createTempDirectory("export");
        Path file = folder.resolve("rows.jsonl");
        try {
            cluster.tarn(ObjectArrays.concat(
                    new String[] {"export", dataset, file.toString(), "--confirm=partial-export"},
                    options,
                    String.class));
            return Files.readAllLines(file).stream()
                    .map(line -> line.stripTrailing().replace('"', '\''))
                    .sorted()
                    .toList();
        } finally {
            Files.deleteIfExists(file);
            Files.delete(folder);
        }
    }
}
