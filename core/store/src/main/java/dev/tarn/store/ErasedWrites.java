package dev.tarn.store;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyHash;

/**
 * Keeps the writes of erased keys out of a chunk. The log still has their bytes, so each leaves a note of its offset, by which a purge
 * knows to wait for a trim. A note lies under the erasure's screen, with the inverted digest.
 */
public final class ErasedWrites {
    private static final ByteString NOTE = ByteString.copyFrom(new byte[1]);

    private final StreamErasures stored;
    private final FeedChunkBuilder chunk;
    /** The digests of the chunk's own erasures, by screen. */
    private final SetMultimap<Long, Long> added = HashMultimap.create();

    private final Noting index = new Noting();

    public ErasedWrites(StreamErasures stored, FeedChunkBuilder chunk) {
        this.stored = stored;
        this.chunk = chunk;
    }

    /** A replica that began at a trim first meets an erasure in a later copy, and can't tell whether the key was written before that. */
    public void erase(KeyPrint print, long offset, boolean mayFollowWrites) {
        if (mayFollowWrites && !knows(print.getScreen(), print.getDigest())) {
            note(print.getScreen(), print.getDigest(), offset);
        }
        StreamErasures.add(chunk, print, offset);
        added.put(print.getScreen(), print.getDigest());
    }

    /** Whether the key is erased. If so, the chunk gets a note in place of the write. */
    public boolean keepsOut(ByteString key, long offset) {
        if (added.isEmpty() && stored.isEmpty()) {
            return false;
        }
        byte[] bytes = key.toByteArray();
        index.offset = offset;
        return ErasedKeys.find(index, stored.placement(), bytes, 0, bytes.length, KeyHash.of(bytes)) >= 0;
    }

    private boolean knows(long screen, long digest) {
        return added.containsEntry(screen, digest) || stored.find(screen, digest) >= 0;
    }

    private void note(long screen, long digest, long offset) {
        chunk.add(
                ByteString.copyFrom(Longs.toByteArray(screen)),
                offset,
                StreamEntry.Kind.ERASURE,
                StoredWrites.numbered(~digest, NOTE));
    }

    private final class Noting implements ErasedKeys.Index {
        long offset;

        @Override
        public boolean hasScreen(long screen) {
            return added.containsKey(screen) || stored.hasScreen(screen);
        }

        @Override
        public long find(long screen, long digest) {
            if (!knows(screen, digest)) {
                return -1;
            }
            note(screen, digest, offset);
            return offset;
        }
    }
}
