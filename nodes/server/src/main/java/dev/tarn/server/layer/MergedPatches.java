package dev.tarn.server.layer;

import com.google.common.primitives.Longs;
import dev.tarn.protocol.KeyShare;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.rows.EventNotes;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.PatchRows;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import java.util.function.BiConsumer;

/**
 * The rows and deletes of several patches, as one. A checkpoint has given them one cut, but each still has events up to a time of
 * its own. So a row whose time is not the latest gets one of the {@link EventNotes}.
 */
public final class MergedPatches implements LayerRows {
    private final long pushId;
    private final int stepBytes;
    private final boolean takesEvents;
    private final long latestEventsFromMs;
    private final RowReader reader;
    private final PatchRows rows;
    private KeyShare share = KeyShare.ALL;

    public MergedPatches(Layers merged, DatasetCodec codec, long pushId, int stepBytes) {
        this.pushId = pushId;
        this.stepBytes = stepBytes;
        takesEvents = !codec.isBytes();
        latestEventsFromMs = merged.patches().stream()
                .mapToLong(patch -> patch.beneath().eventsFromMs())
                .max()
                .orElseThrow();
        reader = new RowReader(merged, codec, ColdPagePolicy.MAP);
        rows = new PatchRows(merged, reader);
    }

    @Override
    public boolean step(BiConsumer<byte[], byte[]> output) {
        return rows.step(stepBytes, (key, stored) -> {
            if (!share.has(key)) {
                return;
            }
            output.accept(key, stored);
            long eventsFromMs = reader.eventsFromMs(key);
            if (takesEvents && eventsFromMs != latestEventsFromMs) {
                output.accept(EventNotes.key(pushId, key), Longs.toByteArray(eventsFromMs));
            }
        });
    }

    @Override
    public void limitTo(KeyShare keys) {
        share = keys;
    }

    @Override
    public long position() {
        return 0;
    }

    @Override
    public boolean readsNext() {
        return true;
    }

    @Override
    public long addedKeys() {
        return 0;
    }

    @Override
    public void close() {}
}
