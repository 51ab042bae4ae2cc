package dev.tarn.verify.chaos.bed;

import com.google.common.io.Resources;
import dev.tarn.bench.Tools;
import dev.tarn.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Makes nodes' disks seem slow or full, through a small library that is compiled here and preloaded. It needs no root. */
final class ImitatedDisks {
    private final Path library;
    private final Path settings;
    private final boolean available;

    ImitatedDisks(Path dir) throws IOException {
        library = dir.resolve("disk.so");
        settings = dir.resolve("disks");
        Path source = Files.write(
                dir.resolve("disk.c"), Resources.toByteArray(Resources.getResource(ImitatedDisks.class, "disk.c")));
        available = Tools.tryRun("cc", "-shared", "-fPIC", "-o", "" + library, "" + source, "-ldl", "-lpthread")
                .isPresent();
    }

    boolean isAvailable() {
        return available;
    }

    /** What to start the node under. */
    List<String> wrapper(LocalNode node) {
        return available
                ? List.of(
                        "env",
                        "LD_PRELOAD=" + library,
                        "TARN_CHAOS_SYNC_MS=" + file(node, "sync"),
                        "TARN_CHAOS_FREE_BYTES=" + file(node, "free"))
                : List.of();
    }

    void setSyncMs(LocalNode node, long ms) {
        write(file(node, "sync"), ms);
    }

    void setFreeBytes(LocalNode node, long bytes) {
        write(file(node, "free"), bytes);
    }

    void heal() {
        Disks.delete(settings);
    }

    private Path file(LocalNode node, String setting) {
        return settings.resolve(node.name() + "." + setting);
    }

    private void write(Path file, long value) {
        try {
            Path next = Files.writeString(Files.createDirectories(settings).resolve("next"), value + "\n");
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
