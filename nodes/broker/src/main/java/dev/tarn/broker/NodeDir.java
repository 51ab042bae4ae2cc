package dev.tarn.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.utils.Utils;

/** What a log node keeps beside its stamp and Kafka's directory. */
record NodeDir(Path root) {
    /** An operator has given up the saved writes that the node waits for. It lasts until the broker starts. */
    static final String OVERRIDE_FILE = "trust-this-disk";

    boolean isOverridden() {
        return Files.exists(root.resolve(OVERRIDE_FILE));
    }

    void override() throws IOException {
        Files.write(root.resolve(OVERRIDE_FILE), new byte[0]);
    }

    void endOverride() throws IOException {
        Files.deleteIfExists(root.resolve(OVERRIDE_FILE));
    }

    Spare spare() {
        return new Spare(root);
    }

    /** Damaged copies and their unfinished replacements. It is emptied once the node is in sync. */
    Path repairs() {
        return root.resolve("repairs");
    }

    void moveToRepairs(Path dir) throws IOException {
        move(dir, repairs());
    }

    /** For records that an operator has given up. Only an operator deletes them. */
    void moveToKept(Path dir) throws IOException {
        move(dir, kept());
    }

    void copyToKept(String name, List<Path> files) throws IOException {
        Path target = Files.createTempDirectory(Files.createDirectories(kept()), name + ".");
        for (Path file : files) {
            Utils.flushFileIfExists(Files.copy(file, target.resolve(file.getFileName())));
        }
        Utils.flushDir(target);
        Utils.flushDir(kept());
    }

    Path kept() {
        return root.resolve("kept");
    }

    private static void move(Path dir, Path parent) throws IOException {
        if (Files.exists(dir)) {
            Path unique = Files.createTempDirectory(Files.createDirectories(parent), dir.getFileName() + ".");
            Utils.atomicMoveWithFallback(dir, unique);
            Utils.flushDir(dir.getParent());
        }
    }
}
