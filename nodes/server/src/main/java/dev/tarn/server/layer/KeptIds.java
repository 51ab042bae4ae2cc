package dev.tarn.server.layer;

import dev.tarn.proto.KeptKey;
import dev.tarn.protocol.KeyShare;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.ids.RecentIds;
import dev.tarn.store.ids.StoredId;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The ids that a snapshot still remembers, and whose writes its version has, as a backup keeps them. */
public final class KeptIds {
    private final StreamStore stream;
    private final RowReader reader;
    private final KeyShare share;
    private final Queue<KeptKey> next = new ArrayDeque<>();
    private long position;

    /** @param later those of the writes that continue the snapshot */
    public KeptIds(StreamStore stream, RowReader reader, KeyShare share, List<StoredId> later) {
        this.stream = stream;
        this.reader = reader;
        this.share = share;
        position = stream.state().trim();
        later.forEach(this::add);
    }

    /** Null at the end. */
    @Nullable
    KeptKey next() {
        LogClock clock = stream.state().clock();
        while (next.isEmpty()) {
            StreamChunk chunk = RecentIds.nextChunk(stream, position, clock);
            if (chunk == null) {
                return null;
            }
            StoredId.in(chunk).stream().filter(id -> id.isInWindow(clock)).forEach(this::add);
            position = chunk.to();
        }
        return next.remove();
    }

    private void add(StoredId id) {
        byte[] key = id.key().toByteArray();
        if (!share.has(key) || reader.isErased(key)) {
            return;
        }
        Layers.Beneath owner = reader.owner(key).beneath();
        if (id.origin().stream().allMatch(owner.origins()::contains)
                && !owner.discarded().contains(id.origin().orElse(id.offset()))) {
            next.add(KeptKey.newBuilder()
                    .setKey(id.key())
                    .setContinues(true)
                    .setWriteId(id.id())
                    .build());
        }
    }
}
