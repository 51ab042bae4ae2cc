package dev.tarn.store.erasure;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.store.stream.StreamChunkBuilder;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps the writes of erased keys out of a chunk. The log still has their bytes, so each leaves a {@linkplain WriteNotes note}, by which a purge
 * knows to wait for their deletion.
 */
public final class ErasedWrites {

    private final StreamErasures stored;
    private final StreamChunkBuilder chunk;
    /** The digests of the chunk's own erasures, by screen. */
    private final SetMultimap<Long, Long> added = HashMultimap.create();

    private final WriteNotes notes;
    /** By digest: the position after the last write that the chunk has noted. */
    private final Map<Long, Long> written = new HashMap<>();

    private final Noting index = new Noting();

    public ErasedWrites(StreamErasures stored, StreamChunkBuilder chunk) {
        this.stored = stored;
        this.chunk = chunk;
        notes = new WriteNotes(stored);
    }

    public void erase(KeyPrint print, long offset, Dataset dataset) {
        if (ErasureRules.streamMayHaveKeys(dataset)) {
            int partition = ErasedKeys.partition(print, dataset.getSpec().getPartitions());
            noteEarlierWrites(print, offset, dataset.getLedger().getDeletedBelowOrDefault(partition, 0));
        }
        // Only a prefix's erasure costs a consumer more than its id.
        long earlier = stored.placement().columns() > 0 ? stored.find(print.getScreen(), print.getDigest()) : -1;
        StreamErasures.add(chunk, print, offset, earlier);
        added.put(print.getScreen(), print.getDigest());
    }

    /**
     * Keeps the key's note until all nodes have deleted the stream below that. A replica that began at a
     * trim first meets an erasure in a later copy, and can't tell whether the key was written before that.
     */
    private void noteEarlierWrites(KeyPrint print, long offset, long deletedBelow) {
        if (!added.containsEntry(print.getScreen(), print.getDigest())
                && stored.find(print.getScreen(), print.getDigest())
                        < stored.store().state().trim()) {
            note(print.getScreen(), print.getDigest(), offset);
            return;
        }
        long end = Math.max(notes.writtenEnd(print), written.getOrDefault(print.getDigest(), 0L));
        if (end > deletedBelow) {
            WriteNotes.carry(chunk, print, offset, end);
        }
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
        WriteNotes.add(chunk, screen, digest, offset);
        written.put(digest, offset + 1);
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
