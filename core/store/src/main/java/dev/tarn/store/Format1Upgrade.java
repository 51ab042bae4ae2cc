package dev.tarn.store;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.Delta;
import dev.tarn.proto.OffsetUpdates;
import dev.tarn.proto.StoredWrite;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.StreamEntry.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites a stream store of format 1, where a <em>composed</em> entry held a key's last put with the fields set since.
 * Each of those parts becomes an entry at its own offset again.
 *
 * <p>The new segments get serials above all old ones, and the first is moved in last. So a crash leaves either the old
 * chain or the new one. A store that only the log could make exact is rewritten too, as it may be the only copy.
 */
final class Format1Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Format1Upgrade.class);
    private static final byte COMPOSED = 2;
    private static final long FIRST_SERIAL = 1_000_000_000_000L;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final String INEXACT = "inexact";
    /** Each takes about 40 bytes of the heap, and several stores may be opening. */
    private static final long WRITES_AT_ONCE = Runtime.getRuntime().maxMemory() / 400;

    private final Path directory;
    private final long writesAtOnce;
    private final List<Path> segments = new ArrayList<>();
    private final List<Mapping> mappings = new ArrayList<>();
    /** Those of one pass over the segments: from {@code next} on, and below {@code passEnd}. */
    private final List<Write> writes = new ArrayList<>();

    private StreamState state = StreamState.START;
    private boolean exact = true;
    private long next;
    private long passEnd = Long.MAX_VALUE;

    /** The entry that holds the write at an offset. */
    private record Write(long offset, int segment, int position, int size, boolean deletes) {}

    private Format1Upgrade(Path directory, long writesAtOnce) {
        this.directory = directory;
        this.writesAtOnce = writesAtOnce;
    }

    static boolean wasInexact(Path directory) {
        return Files.exists(directory.resolve(INEXACT));
    }

    static void runIfNeeded(Path directory, int segmentBytes) {
        runIfNeeded(directory, segmentBytes, WRITES_AT_ONCE);
    }

    static void runIfNeeded(Path directory, int segmentBytes, long writesAtOnce) {
        Disk.delete(draft(directory));
        List<Path> files = Disk.openDirectory(directory);
        Path first = StreamFiles.newestByFrom(files).get(0L);
        if (first != null && isFormat1(first)) {
            files.stream().filter(Format1Upgrade::isFromEarlierTry).forEach(Disk::delete);
            Format1Upgrade upgrade = new Format1Upgrade(directory, writesAtOnce);
            try {
                upgrade.run(segmentBytes);
            } finally {
                upgrade.mappings.forEach(Mapping::close);
                Disk.delete(draft(directory));
            }
        }
    }

    private static boolean isFormat1(Path segment) {
        try (FrameReader reader = new FrameReader(segment, 0, Disk.size(segment))) {
            Frame frame = reader.nextIfIntact();
            return frame != null && frame.format() == Frame.FIRST_FORMAT;
        }
    }

    private static boolean isFromEarlierTry(Path file) {
        return Segment.Name.fits(file) && Segment.Name.of(file).serial() >= FIRST_SERIAL;
    }

    private static Path draft(Path directory) {
        return directory.resolve("upgrade.tmp");
    }

    private void run(int segmentBytes) {
        Map<Long, Path> chain = StreamFiles.newestByFrom(Disk.openDirectory(directory));
        Path first = chain.get(0L);
        for (Path file = chain.remove(0L); file != null; file = chain.remove(state.position())) {
            long bytes = read(file, segments.size());
            if (bytes > 0) {
                segments.add(file);
                mappings.add(new Mapping(file, bytes));
            }
        }
        if (first != null && !state.complete()) {
            LOG.warn("{} was only partly copied, so its stream will be fetched again", directory);
            Disk.delete(first);
            return;
        }
        if (!exact) {
            noteInexact();
        }
        try (StreamStore store = StreamStore.openUpTo(draft(directory), segmentBytes, Long.MAX_VALUE)) {
            write(store);
            store.sync();
        }
        for (Path file : Disk.openDirectory(draft(directory)).reversed()) {
            Segment.Name name = Segment.Name.of(file);
            Disk.publish(file, new Segment.Name(name.from(), FIRST_SERIAL + name.serial()).in(directory));
        }
        LOG.info("{} is now in format {}", directory, FeedChunk.FORMAT);
    }

    private void noteInexact() {
        LOG.warn("{} can't be rewritten exactly, so its stream will be fetched again if the log has it", directory);
        Path note = directory.resolve(INEXACT);
        try {
            Files.write(note, new byte[0]);
        } catch (IOException e) {
            throw Failures.io("write", note, e);
        }
        Disk.sync(directory);
    }

    /** Returns the size of what is intact. */
    private long read(Path path, int segment) {
        FrameFile file = new FrameFile(path, state.position());
        file.recover((frame, position) -> {
            FeedChunk chunk = new FeedChunk(frame);
            chunk.visit((start, size) -> note(chunk.bytes(), start, segment, Math.toIntExact(position + start), size));
            state = state.then(chunk.end());
        });
        return file.size();
    }

    private void note(byte[] bytes, int entry, int segment, int position, int size) {
        if (bytes[entry + EntryLayout.KIND_AT] != COMPOSED) {
            keep(new Write(StreamLayout.offset(bytes, entry), segment, position, size, false));
            return;
        }
        ComposedValue composed = composed(bytes, entry);
        // Format 1 skipped a set that made an entry too large, and stored an expiry as if it were a delete.
        exact &= size <= StreamLayout.ENTRY.maxValueBytes() - Limits.LOG_RECORD_BYTES
                && !(composed.hasExpiresAtMs() && composed.hasDelete());
        if (composed.hasPut() || composed.hasDelete()) {
            keep(new Write(composed.getWholeOffset(), segment, position, size, composed.hasDelete()));
        }
        composed.getUpdatesList()
                .forEach(update -> keep(new Write(update.getOffset(), segment, position, size, false)));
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

    private void write(StreamStore store) {
        StreamState end = state;
        FeedChunkBuilder chunk = new FeedChunkBuilder(0);
        next = end.trim();
        do {
            sort();
            for (Write write : writes) {
                if (write.offset() >= next) {
                    if (chunk.size() >= CHUNK_BYTES) {
                        // A replica that copies up to here lacks fields that were set again later.
                        store.apply(chunk.finishDerived(next, end.position()));
                        chunk = new FeedChunkBuilder(next);
                    }
                    add(write, chunk);
                    next = write.offset() + 1;
                }
            }
        } while (readAgain(end));
        store.apply(chunk.finish(end));
    }

    /** False if no write was left for another pass. */
    private boolean readAgain(StreamState end) {
        if (passEnd == Long.MAX_VALUE) {
            return false;
        }
        writes.clear();
        passEnd = Long.MAX_VALUE;
        state = StreamState.START;
        for (int segment = 0; segment < segments.size(); segment++) {
            read(segments.get(segment), segment);
        }
        if (state.position() != end.position()) {
            throw Failures.damaged(directory);
        }
        return true;
    }

    private void add(Write write, FeedChunkBuilder chunk) {
        byte[] entry = new byte[write.size()];
        mappings.get(write.segment()).copy(write.position(), entry, 0, entry.length);
        if (StreamLayout.ENTRY.verifiedSize(entry, 0) != entry.length) {
            throw Failures.damaged(directory);
        }
        if (entry[EntryLayout.KIND_AT] == COMPOSED) {
            add(unsafeWrap(StreamLayout.key(entry, 0)), write.offset(), composed(entry, 0), chunk);
        } else {
            chunk.copy(entry, 0, entry.length);
        }
    }

    private void add(ByteString key, long offset, ComposedValue composed, FeedChunkBuilder chunk) {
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
