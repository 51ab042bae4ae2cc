package dev.tarn.verify.drill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of file that the parts of a drill leave. */
enum Records {
    HISTORY(".history.jsonl"),
    LOAD(".load.json"),
    FLOOR(".floor.json"),
    FINDINGS(".findings.json");

    private final String suffix;

    Records(String suffix) {
        this.suffix = suffix;
    }

    /** Makes the folder. */
    Path in(Path dir, String part) throws IOException {
        return Files.createDirectories(dir).resolve(part + suffix);
    }

    /** At any depth, as each machine's may have been copied into a folder of its own. */
    List<Path> under(Path dir) throws IOException {
        try (Stream<Path> files = Files.walk(dir)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }
}
