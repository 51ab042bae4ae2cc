package dev.tarn.upgrade;

import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Reads "patched" through an embedded reader until its input ends, and dies of a row that doesn't hold its version's number. */
final class EmbeddedPatched {
    private EmbeddedPatched() {}

    static void main(String[] args) throws Exception {
        try (TarnClient tarn = TarnClient.connect(Path.of(System.getenv("TARN_CLUSTER")), "west");
                EmbeddedReader reader = EmbeddedReader.open(
                        tarn, EmbeddedOptions.of("patched", Path.of(args[0])), Duration.ofMinutes(1))) {
            System.out.println();
            long reads = 0;
            for (InputEnd end = new InputEnd(); !end.comesWithin(100); reads++) {
                var read = reader.records().getAll(List.of(1));
                if (!read.values().getFirst().get("n").equals(read.version())) {
                    throw new AssertionError("Version " + read.version() + " read as " + read.values());
                }
            }
            System.out.println(reads);
        }
    }
}
