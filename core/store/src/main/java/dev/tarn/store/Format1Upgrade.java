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
 * chain or the new one.
 */
final class Format1Upgrade {
    private static final Logger LOG = LoggerFactory.getLogger(Format1Upgrade.class);
    private static final byte COMPOSED = 2;
    private static final long FIRST_SERIAL = 1_000_000_000_000L;
    private static final int CHUNK_BYTES = 1 << 20;
    /** Each takes about 40 bytes of the heap, and several stores may be opening. */
    private static final long MAX_WRITES = Runtime.getRuntime().maxMemory() / 400;

    private final Path directory;
    private final List<Mapping> mappings = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();

    private StreamState state = StreamState.START;
    private boolean exact = true;

    /** The entry that holds the write at an offset. */
    private record Write(long offset, int segment, int position, int size) {}

    private Format1Upgrade(Path directory) {
        this.directory = directory;
    }

    static void runIfNeeded(Path directory, int segmentBytes) {
        Disk.delete(draft(directory));
        List<Path> files = Disk.openDirectory(directory);
        Path first = StreamFiles.newestByFrom(files).get(0L);
        if (first != null && isFormat1(first)) {
            files.stream().filter(Format1Upgrade::isFromEarlierTry).forEach(Disk::delete);
            Format1Upgrade upgrade = new Format1Upgrade(directory);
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
            read(file);
        }
        if (first != null && !(exact && state.complete())) {
            LOG.warn("{} can't be rewritten exactly, so its stream will be fetched again", directory);
            Disk.delete(first);
            return;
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

    private void read(Path path) {
        FrameFile file = new FrameFile(path, state.position());
        file.recover((frame, position) -> {
            FeedChunk chunk = new FeedChunk(frame);
            chunk.visit((start, size) -> note(chunk.bytes(), start, Math.toIntExact(position + start), size));
            state = state.then(chunk.end());
        });
        if (file.size() > 0) {
            mappings.add(new Mapping(path, file.size()));
        }
    }

    private void note(byte[] bytes, int entry, int position, int size) {
        exact &= writes.size() < MAX_WRITES;
        if (!exact) {
            return;
        }
        if (bytes[entry + EntryLayout.KIND_AT] != COMPOSED) {
            writes.add(new Write(StreamLayout.offset(bytes, entry), mappings.size(), position, size));
            return;
        }
        ComposedValue composed = composed(bytes, entry);
        // Format 1 skipped a set that made an entry too large, and stored an expiry as if it were a delete.
        exact &= size <= StreamLayout.ENTRY.maxValueBytes() - Limits.LOG_RECORD_BYTES
                && !(composed.hasExpiresAtMs() && composed.hasDelete());
        if (composed.hasPut() || composed.hasDelete()) {
            writes.add(new Write(composed.getWholeOffset(), mappings.size(), position, size));
        }
        composed.getUpdatesList()
                .forEach(update -> writes.add(new Write(update.getOffset(), mappings.size(), position, size)));
    }

    private void write(StreamStore store) {
        writes.sort(Comparator.comparingLong(Write::offset));
        FeedChunkBuilder chunk = new FeedChunkBuilder(0);
        long next = state.trim();
        for (Write write : writes) {
            if (write.offset() >= next) {
                if (chunk.size() >= CHUNK_BYTES) {
                    // A replica that copies up to here lacks fields that were set again later.
                    store.apply(chunk.finishDerived(next, state.position()));
                    chunk = new FeedChunkBuilder(next);
                }
                add(write, chunk);
                next = write.offset() + 1;
            }
        }
        store.apply(chunk.finish(state));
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
