package dev.tarn.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Manifest;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.store.base.Base;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.lookup.LookupBatch.Result;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Keys, values and stores for tests. Answers are compared as text: the value, or the result's name. */
public final class Fixtures {
    public static final long ATTEMPT = 7;
    public static final String ABSENT = Result.ABSENT.name();
    public static final String CORRUPT = Result.CORRUPT.name();
    public static final String CLOSED = Result.CLOSED.name();

    private Fixtures() {}

    public static byte[] key(int number) {
        return ("key-" + number).getBytes(UTF_8);
    }

    public static String baseValue(int number) {
        return "base-" + number;
    }

    public static StreamEntry put(int key, long offset, String value) {
        return new StreamEntry(key(key), offset, Kind.PUT, value.getBytes(UTF_8));
    }

    /** Applies one put, at the store's position. */
    public static void applyPut(StreamStore store, int key, String value) {
        long offset = store.state().position();
        store.apply(
                new StreamChunkBuilder(offset).add(put(key, offset, value)).finish(offset + 1, 1, LogClock.at(offset)));
    }

    /** A block of the keys {@code [first, end)}. */
    public static byte[] block(long attempt, int first, int end) {
        BlockBuilder builder = new BlockBuilder(attempt);
        IntStream.range(first, end)
                .forEach(i -> builder.add(key(i), baseValue(i).getBytes(UTF_8)));
        return builder.finish();
    }

    public static void append(Base base, byte[]... blocks) {
        BaseReply.Builder feed = BaseReply.newBuilder().setTo(base.position() + blocks.length);
        for (int i = 0; i < blocks.length; i++) {
            feed.addBlocksBuilder().setOffset(base.position() + i).setBlock(ByteString.copyFrom(blocks[i]));
        }
        assertThat(base.append(base.position(), feed.build())).isTrue();
    }

    public static Manifest manifest(long endOffset, byte[]... counted) {
        BlockTotals totals = Arrays.stream(counted)
                .map(block -> Block.parse(block).totals())
                .reduce(BlockTotals.NONE, BlockTotals::plus);
        return Manifest.newBuilder()
                .addAttempts(ATTEMPT)
                .addPartitions(totals.toManifest(endOffset))
                .build();
    }

    public static Base sealedBase(Path directory, int keys) {
        Base base = Base.open(directory);
        byte[][] blocks = {block(ATTEMPT, 0, keys / 2), block(ATTEMPT, keys / 2, keys)};
        append(base, blocks);
        base.seal(manifest(2, blocks), 0);
        return base;
    }

    /** A batch of the keys {@code [0, keys)}, not yet run. */
    public static LookupBatch batch(StreamStore stream, Base base, long cut, int keys) {
        LookupBatch batch = new LookupBatch();
        for (int i = 0; i < keys; i++) {
            byte[] key = key(i);
            batch.add(key, 0, key.length, KeyHash.of(key), stream, base, cut);
        }
        return batch;
    }

    public static List<String> read(StreamStore stream, Base base, long cut, int keys) {
        LookupBatch batch = batch(stream, base, cut, keys);
        batch.run();
        return IntStream.range(0, keys).mapToObj(i -> answer(batch, i)).toList();
    }

    public static String answer(LookupBatch batch, int key) {
        Result result = batch.read(key);
        return switch (result) {
            case FOUND -> new String(batch.value(), UTF_8);
            case DELTA -> "delta " + new String(batch.value(), UTF_8);
            default -> result.name();
        };
    }

    /** Each key's last entry at or above the trim mark, from the whole feed. */
    public static List<StreamEntry> lastEntries(StreamStore store) {
        List<StreamEntry> last = new ArrayList<>();
        for (StreamChunk chunk = store.readChunk(0, 500); chunk != null; chunk = store.readChunk(chunk.to(), 500)) {
            last.addAll(store.lastEntries(chunk));
        }
        return last;
    }

    public static List<String> baseAnswers(int present, int keys) {
        return IntStream.range(0, keys)
                .mapToObj(i -> i < present ? baseValue(i) : ABSENT)
                .toList();
    }

    public static void scrub(Base base) {
        long cursor = 0;
        while (cursor != Base.SCRUBBED) {
            cursor = base.scrub(cursor, 100);
        }
    }

    public static void compactFully(StreamStore store) {
        for (int steps = 0; store.compact(); steps++) {
            assertThat(steps).isLessThan(10_000);
        }
    }

    public static void flip(Path file, long position) throws IOException {
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.seek(position);
            int old = access.read();
            access.seek(position);
            access.write(old ^ 1 << position % 8);
        }
    }

    public static void truncate(Path file, long size) throws IOException {
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.setLength(size);
        }
    }

    public static void assertFails(ErrorCode code, Runnable action) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        TarnException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
