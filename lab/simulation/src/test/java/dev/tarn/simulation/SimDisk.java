package dev.tarn.simulation;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A server's files. Each life has a directory of its own, so that nothing a dead one still does can reach the next. */
final class SimDisk {
    /** What a server finds when it starts again. */
    enum Fate {
        SAME,
        /** As at the last {@link #backUp}, or empty if there was none. */
        OLD,
        /** Some of its stores' files are cut short or missing. */
        TORN,
        FLIPPED_BYTE,
        EMPTY
    }

    private interface FileWork {
        void run() throws IOException;
    }

    private final Path root;
    private final RandomGenerator random;
    private int directories;
    private Path dir;
    private Path backup;

    SimDisk(Path root, RandomGenerator random) {
        this.root = root;
        this.random = random;
        dir = newDirectory();
        backup = newDirectory();
    }

    Path dir() {
        return dir;
    }

    void backUp() {
        backup = copyOf(dir);
    }

    void moveOn() {
        dir = copyOf(dir);
    }

    /** Call it while the server is down. */
    void suffer(Fate fate) {
        switch (fate) {
            case SAME -> {}
            case OLD -> dir = copyOf(backup);
            case TORN -> storeFiles().forEach(this::maybeTear);
            case FLIPPED_BYTE -> flipByte();
            case EMPTY -> dir = newDirectory();
        }
    }

    /** Works under a running server too. */
    void flipByte() {
        List<Path> files = storeFiles();
        if (files.isEmpty()) {
            return;
        }
        flipByte(files.get(random.nextInt(files.size())));
    }

    /** In the files whose names end so. */
    void flipBytes(String suffix, int each) {
        storeFiles().stream()
                .filter(file -> file.toString().endsWith(suffix))
                .forEach(file -> IntStream.range(0, each).forEach(_ -> flipByte(file)));
    }

    private void flipByte(Path file) {
        unchecked(() -> {
            try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
                long position = random.nextLong(bytes.length());
                bytes.seek(position);
                int flipped = bytes.read() ^ (1 << random.nextInt(Byte.SIZE));
                bytes.seek(position);
                bytes.write(flipped);
            }
        });
    }

    /** Of a store that has been compacted, that leaves a part which lacks its entries' successors. */
    void keepFirstSegments() {
        storeFiles().stream()
                .filter(file -> file.getFileName().toString().matches("0*[1-9]\\d*-\\d+\\.seg"))
                .forEach(file -> unchecked(() -> Files.delete(file)));
    }

    private void maybeTear(Path file) {
        int draw = random.nextInt(8);
        unchecked(() -> {
            if (draw == 0) {
                Files.delete(file);
            } else if (draw <= 2) {
                try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
                    bytes.setLength(random.nextLong(bytes.length()));
                }
            }
        });
    }

    private List<Path> storeFiles() {
        return walk(dir.resolve("replicas")).stream()
                .filter(file -> file.toFile().isFile() && file.toFile().length() > 0)
                .toList();
    }

    private Path newDirectory() {
        return root.resolve(Integer.toString(directories++));
    }

    private Path copyOf(Path source) {
        Path target = newDirectory();
        walk(source).forEach(file -> unchecked(() -> Files.copy(file, target.resolve(source.relativize(file)))));
        return target;
    }

    private static List<Path> walk(Path top) {
        if (!Files.exists(top)) {
            return List.of();
        }
        try (Stream<Path> all = Files.walk(top)) {
            return all.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void unchecked(FileWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
