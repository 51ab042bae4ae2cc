package dev.tarn.verify.chaos.bed;

import static java.util.Comparator.comparingLong;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Tools;
import dev.tarn.local.LocalNode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Does damage to nodes' files. */
final class Disks {
    private static final int MOST_TORN_BYTES = 2_000;

    private Disks() {}

    static void wipe(LocalNode node) {
        delete(dir(node));
    }

    /** The node must be paused or down. */
    static void backUp(LocalNode node) {
        delete(backup(node));
        // A controller keeps no files.
        Tools.run("mkdir", "-p", dir(node).toString());
        Tools.run("cp", "-a", dir(node).toString(), backup(node).toString());
    }

    static void restore(LocalNode node) {
        wipe(node);
        Tools.run("cp", "-a", backup(node).toString(), dir(node).toString());
    }

    /** Every write to a file fails from now on, or works again. */
    static void setFull(LocalNode node, boolean full) {
        node.process()
                .ifPresent(process ->
                        Tools.run("prlimit", "--pid=" + process.pid(), full ? "--fsize=0:" : "--fsize=unlimited:"));
    }

    /** Flips a bit in the middle half of the store's largest file. */
    static void flipBit(Path store, RandomGenerator random) {
        try (RandomAccessFile file = largest(store)) {
            long place = file.length() / 4 + random.nextLong(file.length() / 2);
            file.seek(place);
            int flipped = file.read() ^ (1 << random.nextInt(Byte.SIZE));
            file.seek(place);
            file.write(flipped);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void tearTail(Path store, RandomGenerator random) {
        try (RandomAccessFile file = largest(store)) {
            file.setLength(Math.max(0, file.length() - 1 - random.nextInt(MOST_TORN_BYTES)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void delete(Path tree) {
        try {
            if (Files.exists(tree)) {
                MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Path dir(LocalNode node) {
        return Path.of(node.config().dir());
    }

    private static RandomAccessFile largest(Path store) throws IOException {
        try (Stream<Path> files = Files.list(store)) {
            List<Path> all =
                    files.sorted(comparingLong(file -> file.toFile().length())).toList();
            return new RandomAccessFile(all.getLast().toFile(), "rw");
        }
    }

    private static Path backup(LocalNode node) {
        return dir(node).resolveSibling(node.name() + ".old");
    }
}
