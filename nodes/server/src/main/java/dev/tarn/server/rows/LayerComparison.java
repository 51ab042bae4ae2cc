package dev.tarn.server.rows;

import dev.tarn.proto.Delta;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.Deltas;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamEntry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Compares what a version's streamed and patched keys read as with and without a new checkpoint or merge, at one position. It blocks, is
 * for one thread at a time, and must be closed.
 */
public final class LayerComparison implements AutoCloseable {
    private static final int KEY_OVERHEAD_BYTES = 64;

    /** The check runs unasked, beside gets that may take most of the heap. */
    private static final long MOST_MERGED_BYTES = LargeMerges.MOST_BYTES / 4;

    /**
     * @param bytes of the value, or -1 for an absent key
     * @param order the lowest that a write must have to bring an absent key back
     */
    private record Reading(int bytes, long hash, long order) {
        static final Reading OVERSIZED = new Reading(0, 0, Long.MAX_VALUE);
    }

    private final Layers before;
    private final Layers after;
    private final RowReader readerBefore;
    private final RowReader readerAfter;
    private final int stepBytes;
    /** Each adds some keys, and returns false once it has no more. */
    private final Queue<BooleanSupplier> scans = new ArrayDeque<>();

    private final Queue<byte[]> keys = new ArrayDeque<>();
    private boolean differs;

    /** Nothing may be applied to the version's stores during this call. */
    public LayerComparison(Layers live, Layers relaid, DatasetCodec codec, KeyShare share, int stepBytes) {
        this.stepBytes = stepBytes;
        before = live.snapshot();
        try {
            after = relaid.snapshot();
        } catch (RuntimeException e) {
            before.close();
            throw e;
        }
        readerBefore = new RowReader(before, codec, ColdPagePolicy.MAP);
        readerAfter = new RowReader(after, codec, ColdPagePolicy.MAP);
        addScan(before, readerBefore, share::has);
        addScan(after, readerAfter, key -> share.has(key) && (isMerge() || readerBefore.find(key) == null));
    }

    private boolean isMerge() {
        return after.patches().size() != before.patches().size();
    }

    private void addScan(Layers layers, RowReader reader, Predicate<byte[]> wanted) {
        Consumer<byte[]> add = key -> {
            if (wanted.test(key)) {
                keys.add(key);
            }
        };
        if (isMerge()) {
            PatchRows patched = new PatchRows(layers, reader);
            scans.add(() -> patched.step(stepBytes, (key, _) -> add.accept(key)));
        } else {
            StreamedKeys streamed = new StreamedKeys(layers, reader, stepBytes);
            scans.add(() -> streamed.step(entry -> add.accept(entry.key())));
        }
    }

    /** Does a bounded piece of the work, and returns about how many bytes that read. */
    public long step() {
        if (keys.isEmpty() && !scans.element().getAsBoolean()) {
            scans.remove();
        }
        long bytes = KEY_OVERHEAD_BYTES;
        while (bytes < Math.max(stepBytes, 2L * KEY_OVERHEAD_BYTES) && !keys.isEmpty()) {
            byte[] key = keys.remove();
            Reading was = read(before, readerBefore, key);
            Reading is = read(after, readerAfter, key);
            // The layers store a row in different forms, so it may be too large to compare in only one of them.
            differs |= (was.equals(Reading.OVERSIZED) || is.equals(Reading.OVERSIZED))
                    ? isGone(was, readerBefore, key) || isGone(is, readerAfter, key)
                    : !was.equals(is);
            bytes += (long) KEY_OVERHEAD_BYTES + key.length + Math.max(0, was.bytes);
        }
        return bytes;
    }

    public boolean isDone() {
        return differs || (scans.isEmpty() && keys.isEmpty());
    }

    public boolean differs() {
        return differs;
    }

    private static boolean isGone(Reading reading, RowReader reader, byte[] key) {
        StreamEntry entry = reader.find(key);
        return reading.bytes < 0 && (entry == null || reader.delta(entry).getChangesCount() == 0);
    }

    private static Reading read(Layers layers, RowReader reader, byte[] key) {
        try {
            return LargeMerges.inTurn(MOST_MERGED_BYTES, turn -> {
                byte[] value = reader.read(key, turn).value();
                return value != null
                        ? new Reading(value.length, KeyHash.of(value), 0)
                        : new Reading(-1, 0, orderOfAbsent(layers, reader, key));
            });
        } catch (TarnException e) {
            if (e.code() == ErrorCode.TOO_LARGE) {
                return Reading.OVERSIZED;
            }
            throw e;
        }
    }

    private static long orderOfAbsent(Layers layers, RowReader reader, byte[] key) {
        StreamEntry entry = reader.isErased(key) ? null : reader.findOrCarried(key);
        Delta found = entry == null ? Delta.getDefaultInstance() : reader.delta(entry);
        Delta delta = Deltas.hasExpired(found, layers.stream().state().clock()) ? Deltas.expired(found) : found;
        return delta.hasOrder() ? delta.getOrder() : Long.MIN_VALUE;
    }

    @Override
    public void close() {
        before.close();
        after.close();
    }
}
