package dev.tarn.store.migrate;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.Delta;
import dev.tarn.proto.OffsetUpdates;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.stream.SegmentChain;
import dev.tarn.store.stream.SegmentChain.Place;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamLayout;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a stream store of format 1, where a <em>composed</em> entry held a key's last put with the fields set since.
 * Each of those parts becomes an entry at its own offset again.
 *
 * <p>A store that only the log could make exact is rewritten too, as it may be the only copy.
 */
public final class Format1Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Format1Upgrade.class);
    private static final byte COMPOSED = 2;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final String INEXACT = "inexact";
    /** Each takes about 40 bytes of the heap, and several stores may be opening. */
    private static final long WRITES_AT_ONCE = Runtime.getRuntime().maxMemory() / 400;

    private final Path directory;
    private final SegmentChain chain;
    private final long writesAtOnce;
    /** Those of one pass over the segments: from {@code next} on, and below {@code passEnd}. */
    private final List<Write> writes = new ArrayList<>();

    private boolean exact = true;
    private long next;
    private long passEnd = Long.MAX_VALUE;

    /** The entry that holds the write at an offset. */
    private record Write(long offset, Place place, boolean deletes) {}

    private Format1Upgrade(Path directory, SegmentChain chain, long writesAtOnce) {
        this.directory = directory;
        this.chain = chain;
        this.writesAtOnce = writesAtOnce;
    }

    public static boolean wasInexact(Path directory) {
        return Files.exists(directory.resolve(INEXACT));
    }

    public static void runIfNeeded(Path directory, int segmentBytes) {
        runIfNeeded(directory, segmentBytes, WRITES_AT_ONCE);
    }

    static void runIfNeeded(Path directory, int segmentBytes, long writesAtOnce) {
        try (SegmentChain chain = new SegmentChain(directory)) {
            if (chain.isInFormat(1)) {
                new Format1Upgrade(directory, chain, writesAtOnce).run(segmentBytes);
            }
        }
    }

    private void run(int segmentBytes) {
        StreamState end = chain.read(this::note);
        if (!end.complete()) {
            LOG.warn("{} was only partly copied, so its stream will be fetched again", directory);
            chain.discard();
            return;
        }
        if (!exact) {
            LOG.warn("{} can't be rewritten exactly, so its stream will be fetched again if the log has it", directory);
            chain.note(INEXACT);
        }
        chain.replace(segmentBytes, store -> write(store, end));
        LOG.info("{} is now in format {}", directory, StreamChunk.FORMAT);
    }

    private void note(byte[] bytes, int entry, Place place) {
        if (bytes[entry + EntryLayout.KIND_AT] != COMPOSED) {
            keep(new Write(StreamLayout.offset(bytes, entry), place, false));
            return;
        }
        ComposedValue composed = composed(bytes, entry);
        // Format 1 skipped a set that made an entry too large, and stored an expiry as if it were a delete.
        exact &= place.size() <= StreamLayout.ENTRY.maxValueBytes() - Limits.LOG_RECORD_BYTES
                && !(composed.hasExpiresAtMs() && composed.hasDelete());
        if (composed.hasPut() || composed.hasDelete()) {
            keep(new Write(composed.getWholeOffset(), place, composed.hasDelete()));
        }
        composed.getUpdatesList().forEach(update -> keep(new Write(update.getOffset(), place, false)));
    }

    /** When there are too many, the later half is left for another pass. */
    private void keep(Write write) {
        if (write.offset() >= next && write.offset() < passEnd) {
            writes.add(write);
        }
        if (writes.size() > writesAtOnce) {
            sort();
            int kept = (int) (writesAtOnce / 2);
            if (writes.size() > kept) {
                passEnd = writes.get(kept).offset();
                writes.subList(kept, writes.size()).clear();
            }
        }
    }

    /** Of the entries that hold a write, the first has most of its fields. But an expiry has taken the last write's offset. */
    private void sort() {
        writes.sort(Comparator.comparingLong(Write::offset).thenComparing(write -> !write.deletes()));
        int distinct = 0;
        for (int i = 0; i < writes.size(); i++) {
            if (distinct == 0
                    || writes.get(i).offset() != writes.get(distinct - 1).offset()) {
                writes.set(distinct++, writes.get(i));
            }
        }
        writes.subList(distinct, writes.size()).clear();
    }

    private void write(StreamStore store, StreamState end) {
        StreamChunkBuilder chunk = new StreamChunkBuilder(0);
        next = end.trim();
        do {
            sort();
            for (Write write : writes) {
                if (write.offset() >= next) {
                    if (chunk.size() >= CHUNK_BYTES) {
                        // A replica that copies up to here lacks fields that were set again later.
                        store.apply(chunk.finishDerived(next, end.position()));
                        chunk = new StreamChunkBuilder(next);
                    }
                    add(write, chunk);
                    next = write.offset() + 1;
                }
            }
        } while (readAgain());
        store.apply(chunk.finish(end));
    }

    /** False if no write was left for another pass. */
    private boolean readAgain() {
        if (passEnd == Long.MAX_VALUE) {
            return false;
        }
        writes.clear();
        passEnd = Long.MAX_VALUE;
        chain.readAgain(this::note);
        return true;
    }

    private void add(Write write, StreamChunkBuilder chunk) {
        byte[] entry = chain.entry(write.place());
        if (entry[EntryLayout.KIND_AT] == COMPOSED) {
            add(unsafeWrap(StreamLayout.key(entry, 0)), write.offset(), composed(entry, 0), chunk);
        } else {
            chunk.copy(entry, 0, entry.length);
        }
    }

    private void add(ByteString key, long offset, ComposedValue composed, StreamChunkBuilder chunk) {
        for (OffsetUpdates update : composed.getUpdatesList()) {
            if (update.getOffset() == offset) {
                Delta.Builder delta = StoredWrites.setting(update.getUpdates(), UnaryOperator.identity());
                if (composed.hasExpiresAtMs()) {
                    delta.setExpiresAtMs(composed.getExpiresAtMs());
                }
                // Without a clock it expires nothing before it, which is so for all parts of one entry.
                StoredWrite write = StoredWrite.newBuilder()
                        .setDelta(delta.setOffset(offset))
                        .build();
                // One run will do, since a store with sets of several schemas is fetched again.
                StoredWrites.add(chunk, key, write, false, 0);
                return;
            }
        }
        if (composed.hasDelete()) {
            chunk.add(key, offset, Kind.DELETE, ByteString.EMPTY);
        } else if (composed.hasExpiresAtMs()) {
            chunk.add(
                    key,
                    offset,
                    Kind.EXPIRING_PUT,
                    StoredWrites.numbered(composed.getExpiresAtMs(), composed.getPut()));
        } else {
            chunk.add(key, offset, Kind.PUT, composed.getPut());
        }
    }

    private static ComposedValue composed(byte[] bytes, int entry) {
        return StoredWrites.parse(ComposedValue.parser(), unsafeWrap(StreamLayout.value(bytes, entry)));
    }
}
