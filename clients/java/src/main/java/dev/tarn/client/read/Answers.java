package dev.tarn.client.read;

import dev.tarn.client.cache.CacheEntry;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.RowsCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.RowOrder;
import dev.tarn.records.ValueCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a batch-get has found at one version, by distinct key. Each value is as the servers store it, and stays where it
 * is: in the body of a reply, or in a cache's entry. So no array here may be changed or given to a caller.
 */
public final class Answers {
    public final long version;
    /** Null if no reply has given one. */
    public @Nullable String label;

    /** Null for an absent key. */
    public final byte[] @Nullable [] arrays;

    public final int[] starts;
    public final int[] lengths;
    /** What a replica must have reached to give each answer or a later one; 0 if the base gave it. */
    public final long[] positions;

    /** They lack nothing that was saved before this time. */
    public long freshAsOfMs = Long.MAX_VALUE;

    public long streamFreshAsOfMs = Long.MAX_VALUE;

    /** Of a list: its rows' keys. Null for a batch-get. */
    public byte @Nullable [][] listedKeys;

    private long[] seen;

    private final List<GetReply> replies = new ArrayList<>();

    public Answers(long version, int keys) {
        this.version = version;
        arrays = new byte[keys][];
        starts = new int[keys];
        lengths = new int[keys];
        positions = new long[keys];
        seen = positions;
    }

    /** Takes the reply's answer at an index, which is FOUND or ABSENT. Then {@link #keep} the reply. */
    public void set(int key, GetReply reply, int index) {
        arrays[key] = reply.outcomes()[index] == Outcome.FOUND ? reply.body() : null;
        starts[key] = reply.starts()[index];
        lengths[key] = reply.lengths()[index];
        positions[key] = reply.positions()[index];
    }

    public void set(int key, CacheEntry entry) {
        arrays[key] = entry.found ? entry.keyAndValue : null;
        starts[key] = entry.keyLength;
        lengths[key] = entry.keyAndValue.length - entry.keyLength;
        positions[key] = entry.position;
    }

    /** What a session has seen, for each key of the request. A list's one key is its prefix. */
    public long[] seen() {
        return seen;
    }

    /** Under a {@link View.Rows}, the answers for the rows that the one value holds, in order. Otherwise these answers. */
    public Answers ofRows(Dataset dataset, @Nullable View view) {
        if (!(view instanceof View.Rows asked)) {
            return this;
        }
        RowsCodec.Listed listed = RowsCodec.read(Objects.requireNonNull(arrays[0]), starts[0]);
        byte[][] keys = listed.keys();
        IntStream indexes = IntStream.range(0, keys.length);
        if (!asked.isRanked() && keys.length > 1) {
            RowOrder order = new RowOrder(DatasetCodec.of(dataset), asked);
            indexes = indexes.mapToObj(index -> order.byKey(index, keys[index]))
                    .sorted(order)
                    .mapToInt(row -> row.index);
        }
        int[] inOrder = indexes.toArray();
        Answers rows = new Answers(version, keys.length);
        byte[][] sortedKeys = new byte[keys.length][];
        for (int row = 0; row < keys.length; row++) {
            rows.set(row, listed.reply(), inOrder[row]);
            sortedKeys[row] = keys[inOrder[row]];
        }
        rows.listedKeys = sortedKeys;
        rows.seen = positions;
        rows.freshAsOfMs = freshAsOfMs;
        rows.streamFreshAsOfMs = streamFreshAsOfMs;
        rows.replies.addAll(replies);
        return rows;
    }

    public void keep(GetReply reply) {
        replies.add(reply);
    }

    /** The values may be overwritten from now on. */
    public void recycle() {
        replies.forEach(GetReply::recycle);
        replies.clear();
    }

    public byte @Nullable [] copyOf(int key) {
        byte[] array = arrays[key];
        return array == null ? null : Arrays.copyOfRange(array, starts[key], starts[key] + lengths[key]);
    }

    /** One that is not affected when this is recycled. */
    Answers detached() {
        Answers copy = new Answers(version, arrays.length);
        Arrays.setAll(copy.arrays, this::copyOf);
        System.arraycopy(lengths, 0, copy.lengths, 0, lengths.length);
        System.arraycopy(positions, 0, copy.positions, 0, positions.length);
        copy.freshAsOfMs = freshAsOfMs;
        copy.streamFreshAsOfMs = streamFreshAsOfMs;
        return copy;
    }

    public boolean isPacked(int key) {
        byte[] array = arrays[key];
        return array != null && PackedValues.isPacked(array, starts[key], lengths[key]);
    }

    /** In the base's coding. */
    public boolean mayBeCompressed(int key) {
        byte[] array = arrays[key];
        return array != null && positions[key] == 0 && Coding.mayBeCompressed(array, starts[key], lengths[key]);
    }

    /** The first key that {@link #mayBeCompressed}, or -1. */
    public int firstCompressed() {
        for (int key = 0; key < arrays.length; key++) {
            if (mayBeCompressed(key)) {
                return key;
            }
        }
        return -1;
    }

    /** Replicas move to a rewrite at slightly different times, so the coding may be newer than an answer. */
    public boolean canBeDecodedBy(Coding base) {
        for (int key = 0; base.dictionary().isPresent() && key < arrays.length; key++) {
            byte[] array = arrays[key];
            if (array != null && mayBeCompressed(key) && base.lacksDictionaryOf(array, starts[key], lengths[key])) {
                return false;
            }
        }
        return true;
    }

    /** Of a dataset of records: the highest schema that a value names, but for those that the base has compressed. */
    int schemaNamed(Coding base) {
        boolean compressed = base.dictionary().isPresent();
        int highest = 0;
        for (int key = 0; key < arrays.length; key++) {
            byte[] array = arrays[key];
            if (array != null && lengths[key] > 0 && !(compressed && mayBeCompressed(key))) {
                // Ids below 128 take one byte.
                int skipped = isPacked(key) ? PackedValues.HEAD_AT : 0;
                int first = array[starts[key] + skipped];
                int id = first >= 0
                        ? first
                        : ValueCodec.schemaId(ByteBuffer.wrap(array, starts[key] + skipped, lengths[key] - skipped));
                highest = Math.max(highest, id);
            }
        }
        return highest;
    }
}
