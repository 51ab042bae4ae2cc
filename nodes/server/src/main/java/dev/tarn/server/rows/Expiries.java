package dev.tarn.server.rows;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.ExpiryCursor;
import dev.tarn.proto.ExpiryCursor.Stragglers;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.Deltas;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamState;
import java.util.EnumSet;
import java.util.Set;

/**
 * Proposes the keys of the writes that have expired, which later writes may have renewed. A <em>pass</em> follows the stream one time to live
 * behind its end, and halts at the first write that has yet to expire.
 *
 * <p><em>Stragglers</em> expire out of that order: they were restored, or stamped by a clock that has since gone back. A pass notes only where
 * they are and when the first is due, and a new pass then goes through them again. So the cursor stays small however many there are.
 */
record Expiries(Layers layers, StreamState state, Dataset dataset, Proposals out) {
    private static final Set<Kind> EXPIRING = EnumSet.of(Kind.EXPIRING_PUT, Kind.UPDATE);

    /** In one time to live. A pass may read a whole restored checkpoint. */
    private static final int MOST_PASSES = 100;

    /** For a consumer whose rows are no older than the stream's state. */
    static ExpiryCursor start(Layers layers, StreamState state, Dataset dataset) {
        ExpiryCursor.Builder cursor = ExpiryCursor.newBuilder()
                .setOffset(layers.lowestCut())
                .setToldBelow(state.position())
                .setToldBeforeMs(state.clock().expiry().latestMs() + 1);
        Checkpoint checkpoint = layers.beneath().checkpoint();
        if (checkpoint != null && mayHaveStragglers(checkpoint, state, dataset)) {
            cursor.getCheckpointBuilder().setFiles(Proposals.files(checkpoint.rows()));
        }
        return cursor.build();
    }

    /** A checkpoint's cut trails by a time to live, so it has some only if it is a backup's, or if expiry is late. */
    private static boolean mayHaveStragglers(Checkpoint checkpoint, StreamState state, Dataset dataset) {
        return States.push(dataset, checkpoint.mark())
                .filter(push -> PushKind.of(push) == PushKind.CHECKPOINT
                        && push.getAsOfMs() + dataset.getSpec().getTtlMs()
                                <= state.clock().expiry().latestMs())
                .isEmpty();
    }

    /** False if writes that it needs are gone. */
    boolean step(ExpiryCursor.Builder cursor) {
        if (!cursor.hasCheckpoint() && cursor.getOffset() >= cursor.getOrderedFrom() && isDue(cursor)) {
            beginPass(cursor);
        }
        return (!cursor.hasCheckpoint() || stepInCheckpoint(cursor)) && stepInStream(cursor);
    }

    private boolean isDue(ExpiryCursor.Builder cursor) {
        Stragglers waiting = cursor.getStragglers();
        return cursor.hasStragglers()
                && state.clock().expiry().highestMsSince(waiting.getSeenAt() - 1)
                        >= waiting.getDueMs() + ttlMs() / MOST_PASSES;
    }

    private static void beginPass(ExpiryCursor.Builder cursor) {
        Stragglers due = cursor.getStragglers();
        cursor.clearStragglers()
                .setOrderedFrom(cursor.getOffset())
                .setToldBelow(cursor.getOffset())
                .setToldBeforeMs(due.getDueMs());
        if (due.hasFrom()) {
            cursor.setOffset(due.getFrom());
        }
        if (due.getCheckpoint() != 0) {
            cursor.getCheckpointBuilder().setFiles(due.getCheckpoint());
        }
    }

    private boolean stepInCheckpoint(ExpiryCursor.Builder cursor) {
        Checkpoint checkpoint = layers.beneath().checkpoint();
        long files = cursor.getCheckpoint().getFiles();
        if (checkpoint == null || Proposals.files(checkpoint.rows()) != files) {
            return false;
        }
        RowReader reader = new RowReader(layers, DatasetCodec.of(dataset), ColdPagePolicy.MAP);
        boolean ended = out.walk(checkpoint.rows(), cursor.getCheckpointBuilder(), (key, stored) -> {
            if (!Checkpoint.isPartKey(checkpoint.mark(), key) && checkpoint.isMarked(stored, 0, stored.length)) {
                Delta delta = reader.delta(checkpoint.entry(key, stored));
                if (isPending(key, delta, cursor.getToldBeforeMs())) {
                    note(cursor, delta).setCheckpoint(files);
                }
            }
        });
        if (ended) {
            cursor.clearCheckpoint();
        }
        return true;
    }

    private boolean stepInStream(ExpiryCursor.Builder cursor) {
        while (out.hasRoom()) {
            long from = Math.min(layers.stream().nextWith(EXPIRING, cursor.getOffset()), state.position());
            StreamChunk chunk = from < state.position() ? out.read(layers.stream(), from) : null;
            if (cursor.getOffset() < layers.stream().state().trim()) {
                return false;
            }
            cursor.setOffset(Math.max(cursor.getOffset(), from));
            if (chunk == null || !passThrough(chunk, cursor)) {
                break;
            }
        }
        return true;
    }

    /** False if it halted in the chunk. */
    private boolean passThrough(StreamChunk chunk, ExpiryCursor.Builder cursor) {
        for (StreamEntry entry : chunk.entries(EXPIRING)) {
            long offset = entry.offset();
            if (offset >= state.position()) {
                break;
            }
            if (offset > cursor.getOffset() && out.isFull()) {
                cursor.setOffset(offset);
                return false;
            }
            cursor.setOffset(offset);
            StoredWrite update = entry.kind() == Kind.UPDATE ? StoredWrites.write(entry) : null;
            Delta delta = (update != null ? update.getDelta() : StoredWrites.delta(entry))
                    .toBuilder().setOffset(offset).build();
            if (isPending(entry.key(), delta, offset < cursor.getToldBelow() ? cursor.getToldBeforeMs() : 0)) {
                boolean restored = update != null && update.hasRestoredBy() && !update.hasRepeat();
                boolean postdated =
                        delta.getExpiresAtMs() - ttlMs() > state.clock().latestMs();
                if (!restored && !postdated && offset >= cursor.getOrderedFrom()) {
                    return false;
                }
                Stragglers.Builder waiting = note(cursor, delta);
                waiting.setFrom(waiting.hasFrom() ? waiting.getFrom() : offset);
            }
        }
        cursor.setOffset(Math.min(chunk.to(), state.position()));
        return true;
    }

    /** Whether the write has yet to expire. If it has expired untold, its key is proposed. */
    private boolean isPending(byte[] key, Delta write, long toldBeforeMs) {
        if (!write.hasExpiresAtMs() || write.getExpiresAtMs() < toldBeforeMs) {
            return false;
        }
        boolean expired = write.getOffset() < state.position() && Deltas.hasExpired(write, state.clock());
        if (expired) {
            out.addKey(key);
        }
        return !expired;
    }

    private Stragglers.Builder note(ExpiryCursor.Builder cursor, Delta write) {
        if (!cursor.hasStragglers()) {
            cursor.getStragglersBuilder().setDueMs(Long.MAX_VALUE).setSeenAt(state.position());
        }
        Stragglers.Builder waiting = cursor.getStragglersBuilder();
        return waiting.setDueMs(Math.min(waiting.getDueMs(), write.getExpiresAtMs()));
    }

    private long ttlMs() {
        return dataset.getSpec().getTtlMs();
    }
}
