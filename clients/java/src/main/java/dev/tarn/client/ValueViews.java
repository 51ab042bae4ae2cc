package dev.tarn.client;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.read.Answers;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a batch-get, with its values where they arrived. Close it when you have used them, so that the next reply
 * can go to the same memory. That happens only if {@link #get} has shown none of it. One that is never closed is ordinary garbage.
 * One thread may use it at a time.
 */
public final class ValueViews implements AutoCloseable {
    private final Answers answers;
    private final int @Nullable [] order;
    private final long lagMs;
    private final long streamLagMs;
    private final Dataset dataset;
    private final Coding coding;
    /** By distinct key, the values that are compressed. Null if none is. */
    private final byte @Nullable [] @Nullable [] frames;

    private boolean closed;
    /** Nothing can take a buffer back, or tell when its last slice is gone. */
    private boolean shown;

    /** Throws TOO_LARGE if the values are past the limit, counting each repeat, and uncompressed. */
    @Internal
    public ValueViews(
            Answers answers, int @Nullable [] order, Coding coding, long lagMs, long streamLagMs, Dataset dataset) {
        this.answers = answers;
        this.order = order;
        this.coding = coding;
        this.lagMs = lagMs;
        this.streamLagMs = streamLagMs;
        this.dataset = dataset;
        int[] sizes = answers.lengths;
        byte[][] found = null;
        boolean coded = coding.dictionary().isPresent();
        for (int key = 0; key < sizes.length; key++) {
            if (answers.isPacked(key) || (coded && answers.mayBeCompressed(key))) {
                if (found == null) {
                    sizes = sizes.clone();
                    found = new byte[sizes.length][];
                }
                found[key] = requireNonNull(answers.copyOf(key));
                sizes[key] = coding.decodedBytes(found[key]);
            }
        }
        frames = found;
        long bytes = 0;
        for (int index = 0; index < size(); index++) {
            bytes += sizes[keyAt(index)];
        }
        checkSize(bytes);
    }

    @Internal
    public static void checkSize(long valueBytes) {
        Limits.check("The size in bytes of a batch-get's values", valueBytes, Limits.REQUEST_BYTES);
    }

    /** Over the arrays of a result. */
    static ValueViews of(ReadResult<byte[]> result) {
        Answers answers = new Answers(result.version(), result.values().size());
        for (int key = 0; key < answers.arrays.length; key++) {
            byte[] whole = result.values().get(key);
            byte[] value = whole == null ? null : PackedValues.escape(whole);
            answers.arrays[key] = value;
            answers.lengths[key] = value == null ? 0 : value.length;
        }
        answers.label = result.label();
        return new ValueViews(answers, null, Coding.PLAIN, result.lagMs(), result.streamLagMs(), result.dataset());
    }

    /** As {@link ReadResult#label}. */
    public @Nullable String label() {
        return answers.label;
    }

    /** The number of keys that were asked for. */
    public int size() {
        return order == null ? answers.arrays.length : order.length;
    }

    /**
     * The value of the key at this index as a read-only buffer, or null if it is absent. A compressed one is decoded anew.
     * The buffer stays right after {@link #close}, so its memory isn't used again, as it is after {@link #copyTo}.
     */
    public @Nullable ByteBuffer get(int index) {
        checkOpen();
        int key = keyAt(Objects.checkIndex(index, size()));
        if (frames != null && frames[key] != null) {
            return ByteBuffer.wrap(coding.decode(frames[key])).asReadOnlyBuffer();
        }
        byte[] array = answers.arrays[key];
        shown |= array != null;
        return array == null
                ? null
                : ByteBuffer.wrap(array).asReadOnlyBuffer().slice(answers.starts[key], answers.lengths[key]);
    }

    /** The size in bytes of the value at this index, or -1 if it is absent. */
    public int length(int index) {
        checkOpen();
        int key = keyAt(Objects.checkIndex(index, size()));
        if (frames != null && frames[key] != null) {
            return coding.decodedBytes(frames[key]);
        }
        return answers.arrays[key] == null ? -1 : answers.lengths[key];
    }

    /** Puts the value at this index into the buffer, which needs room for its {@link #length}. False if it is absent. */
    public boolean copyTo(int index, ByteBuffer target) {
        checkOpen();
        int key = keyAt(Objects.checkIndex(index, size()));
        byte[] array = answers.arrays[key];
        if (frames != null && frames[key] != null) {
            target.put(coding.decode(frames[key]));
        } else if (array != null) {
            target.put(array, answers.starts[key], answers.lengths[key]);
        }
        return array != null;
    }

    /** The one version that all values come from. A held push has 0. */
    public long version() {
        return Math.max(0, answers.version);
    }

    /** As in {@link ReadResult}. */
    public long lagMs() {
        return lagMs;
    }

    public long streamLagMs() {
        return streamLagMs;
    }

    /** As in {@link ReadResult}. */
    public Dataset dataset() {
        return dataset;
    }

    @Override
    public void close() {
        closed = true;
        if (!shown) {
            answers.recycle();
        }
    }

    /** Gives each value an array of its own, and closes this. Those that are compressed are decoded when first taken. */
    public ReadResult<byte[]> toArrays() {
        checkOpen();
        byte[][] copies = new byte[size()][];
        for (int index = 0; index < copies.length; index++) {
            int key = keyAt(index);
            copies[index] = frames != null && frames[key] != null ? null : answers.copyOf(key);
        }
        close();
        List<byte @Nullable []> values = frames == null
                ? Collections.unmodifiableList(Arrays.asList(copies))
                : new LazyValues<>(copies.length, decoder(copies, frames, order, coding));
        return new ReadResult<>(
                values,
                version(),
                lagMs,
                streamLagMs,
                dataset,
                label(),
                answers.listedKeys == null ? List.of() : List.of(answers.listedKeys));
    }

    /** Static, so that it doesn't keep the replies' bodies on the heap. */
    private static IntFunction<byte @Nullable []> decoder(
            byte[][] plain, byte[][] frames, int @Nullable [] order, Coding coding) {
        return index -> {
            byte[] frame = frames[order == null ? index : order[index]];
            return frame == null ? plain[index] : coding.decode(frame);
        };
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("The values were closed");
        }
    }

    private int keyAt(int index) {
        return order == null ? index : order[index];
    }
}
