package dev.tarn.cli.push;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.cli.push.SpillFiles.RankedRow;
import dev.tarn.client.TarnClient;
import dev.tarn.input.Place;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Picks the latest row of each key in bounded memory. Rows go to temporary files by key. A file whose winners fit in
 * memory is settled there, and any other is split again.
 */
final class LatestRows implements Closeable {
    private static final int ROW_OVERHEAD_BYTES = 300;

    private final DatasetCodec codec;
    private final String column;
    private final RowRank rank;
    private final long bytesPerThread;
    private final Path folder;
    private final SpillFiles spill;

    /** A key's latest row so far, and where a different row ties with it. */
    private record Winner(RankedRow row, @Nullable Place tie) {
        Winner against(Winner other) {
            int order = row.rank().compareTo(other.row.rank());
            if (order != 0) {
                return order > 0 ? this : other;
            }
            return Arrays.equals(row.value(), other.row.value()) ? this : new Winner(row, other.row.place());
        }

        long bytes() {
            return ROW_OVERHEAD_BYTES + (long) row.key().length + row.value().length;
        }
    }

    LatestRows(DatasetCodec codec, String column, long bytesPerThread) throws IOException {
        this.codec = codec;
        this.column = column;
        this.rank = new RowRank(codec, column);
        this.bytesPerThread = bytesPerThread;
        this.folder = Files.createTempDirectory("tarn-latest");
        this.spill = new SpillFiles(folder, 0);
    }

    /** Any thread may add. */
    void add(byte[] key, byte[] value, Place place) {
        try {
            spill.add(new RankedRow(key, value, rank.of(value), place));
        } catch (IOException e) {
            throw noRoom(e);
        }
    }

    /** Gives each key and its latest value to one of the outputs, each on a thread of its own. */
    void drainTo(List<BiConsumer<byte[], byte[]>> outputs) throws IOException {
        Queue<Path> files = new ConcurrentLinkedQueue<>(spill.finish());
        try (ExecutorService threads = Executors.newFixedThreadPool(outputs.size())) {
            TarnClient.await(CompletableFuture.allOf(outputs.stream()
                    .map(output -> CompletableFuture.runAsync(() -> settleAll(files, output), threads))
                    .toArray(CompletableFuture[]::new)));
        }
    }

    private void settleAll(Queue<Path> files, BiConsumer<byte[], byte[]> output) {
        try {
            for (Path file = files.poll(); file != null; file = files.poll()) {
                settle(file, 0, output);
            }
        } catch (IOException e) {
            throw noRoom(e);
        } finally {
            // After a failure, the other threads needn't go on.
            files.clear();
        }
    }

    private void settle(Path file, int level, BiConsumer<byte[], byte[]> output) throws IOException {
        List<Path> parts = settleInMemory(file, level == SpillFiles.MAX_LEVEL, output) ? List.of() : split(file, level);
        Files.delete(file);
        for (Path part : parts) {
            settle(part, level + 1, output);
        }
    }

    private boolean settleInMemory(Path file, boolean must, BiConsumer<byte[], byte[]> output) throws IOException {
        Map<ByteBuffer, Winner> winners = new HashMap<>();
        long[] bytes = {0};
        boolean fits = SpillFiles.read(file, row -> {
            ByteBuffer key = ByteBuffer.wrap(row.key());
            Winner before = winners.get(key);
            bytes[0] +=
                    winners.merge(key, new Winner(row, null), Winner::against).bytes()
                            - (before == null ? 0 : before.bytes());
            return must || bytes[0] <= bytesPerThread || winners.size() == 1;
        });
        if (fits) {
            for (Winner winner : winners.values()) {
                checkUntied(winner);
                output.accept(winner.row.key(), winner.row.value());
            }
        }
        return fits;
    }

    private List<Path> split(Path file, int level) throws IOException {
        try (SpillFiles parts = new SpillFiles(folder, level + 1)) {
            SpillFiles.read(file, row -> {
                parts.add(row);
                return true;
            });
            return parts.finish();
        }
    }

    private void checkUntied(Winner winner) {
        if (winner.tie != null) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Key " + codec.keys().toJson(winner.row.key()) + " has different rows that tie for the latest "
                            + column + ", at " + winner.row.place() + " and at " + winner.tie);
        }
    }

    private TarnException noRoom(IOException cause) {
        return new TarnException(
                ErrorCode.INTERNAL, "--latest-by can't keep its rows in " + folder + ": " + cause.getMessage(), cause);
    }

    @Override
    public void close() throws IOException {
        try {
            spill.close();
        } finally {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
