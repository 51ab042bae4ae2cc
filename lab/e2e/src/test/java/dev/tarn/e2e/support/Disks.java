package dev.tarn.e2e.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies nodes' folders, and puts the copies back. */
public final class Disks {
    private Disks() {}

    public static Path dir(LocalNode node) {
        return Path.of(node.config().dir());
    }

    /** To the folder's name plus {@code .old}. A link keeps the stamp's inode, as a snapshot of the block device would. */
    public static void snapshot(Path dir) throws Exception {
        Path old = Path.of(dir + ".old");
        copy(dir, old);
        Files.delete(old.resolve("stamp"));
        Files.createLink(old.resolve("stamp"), dir.resolve("stamp"));
    }

    public static void copy(Path from, Path to) throws Exception {
        assertThat(new ProcessBuilder("cp", "-a", from.toString(), to.toString())
                        .start()
                        .waitFor())
                .isZero();
    }

    public static void replace(Path dir, Path with) throws IOException {
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(with, dir);
    }
}
