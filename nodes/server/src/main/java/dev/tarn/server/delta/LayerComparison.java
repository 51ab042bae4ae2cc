package dev.tarn.server.delta;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Delta;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.store.Lookup.ColdPagePolicy;
import dev.tarn.store.StreamEntry;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a version's streamed and patched keys read as with and without a new checkpoint or merge, at one position. It blocks, is
 * for one thread at a time, and must be closed.
 */
public final class LayerComparison implements AutoCloseable {
    private static final int KEY_OVERHEAD_BYTES = 64;

    /** @param order the lowest that a write must have to bring an absent key back */
    private record Reading(@Nullable ByteString value, long order) {
        static final Reading OVERSIZED = new Reading(ByteString.EMPTY, Long.MAX_VALUE);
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
            differs |= !was.equals(read(after, readerAfter, key));
            bytes += (long) KEY_OVERHEAD_BYTES + key.length + (was.value == null ? 0 : was.value.size());
        }
        return bytes;
    }

    public boolean isDone() {
        return differs || (scans.isEmpty() && keys.isEmpty());
    }

    public boolean differs() {
        return differs;
    }

    private static Reading read(Layers layers, RowReader reader, byte[] key) {
        try {
            byte[] value = reader.read(key).value();
            return value != null
                    ? new Reading(unsafeWrap(value), 0)
                    : new Reading(null, orderOfAbsent(layers, reader, key));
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
