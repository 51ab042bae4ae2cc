package dev.tarn.store.stream;

import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;
import dev.tarn.store.file.Mapping;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The files of a stream store that isn't open, for a migration that reads its entries in any format and replaces them.
 *
 * <p>The new segments get serials above all old ones, and the first is moved in last. So a crash leaves either the old
 * chain or the new one.
 */
public final class SegmentChain implements AutoCloseable {
    private static final long FIRST_NEW_SERIAL = 1_000_000_000_000L;

    private final Path directory;
    private final List<Path> segments = new ArrayList<>();
    private final List<Mapping> mappings = new ArrayList<>();
    private StreamState end = StreamState.START;

    /** Where an entry is stored. */
    public record Place(int segment, int position, int size) {}

    /** Is shown the entry that starts at {@code start} in {@code bytes}. */
    public interface Visitor {
        void visit(byte[] bytes, int start, Place place);
    }

    /** Drops the draft of a replacement that a crash has left. */
    public SegmentChain(Path directory) {
        this.directory = directory;
        StoreFiles.delete(draft());
    }

    /** Whether its first segment is intact, and in that format. */
    public boolean isInFormat(int format) {
        Path first = files().get(0L);
        if (first == null) {
            return false;
        }
        try (FrameReader reader = new FrameReader(first, 0, StoreFiles.size(first))) {
            Frame frame = reader.nextIfIntact();
            return frame != null && frame.format() == format;
        }
    }

    /** Visits all entries that are intact, and returns the state after them. */
    public StreamState read(Visitor visitor) {
        StoreFiles.openDirectory(directory).stream()
                .filter(SegmentChain::isFromEarlierTry)
                .forEach(StoreFiles::delete);
        Map<Long, Path> chain = files();
        for (Path file = chain.remove(0L); file != null; file = chain.remove(end.position())) {
            long bytes = read(file, segments.size(), visitor);
            if (bytes > 0) {
                segments.add(file);
                mappings.add(new Mapping(file, bytes));
            }
        }
        return end;
    }

    /** Visits the same entries as {@link #read} did. */
    public void readAgain(Visitor visitor) {
        long position = end.position();
        end = StreamState.START;
        for (int segment = 0; segment < segments.size(); segment++) {
            read(segments.get(segment), segment, visitor);
        }
        if (end.position() != position) {
            throw StoreErrors.damaged(directory);
        }
    }

    /** Returns the size of what is intact. */
    private long read(Path path, int segment, Visitor visitor) {
        FrameFile file = new FrameFile(path, end.position());
        file.recover((frame, position) -> {
            StreamChunk chunk = new StreamChunk(frame);
            chunk.visit((start, size) ->
                    visitor.visit(chunk.bytes(), start, new Place(segment, Math.toIntExact(position + start), size)));
            end = end.then(chunk.end());
        });
        return file.size();
    }

    public byte[] entry(Place place) {
        byte[] entry = new byte[place.size()];
        mappings.get(place.segment()).copy(place.position(), entry, 0, entry.length);
        if (StreamLayout.ENTRY.verifiedSize(entry, 0) != entry.length) {
            throw StoreErrors.damaged(directory);
        }
        return entry;
    }

    /** Leaves an empty store. */
    public void discard() {
        StoreFiles.delete(files().getOrDefault(0L, draft()));
    }

    /** Saves an empty file of that name beside the segments. */
    public void note(String name) {
        Path note = directory.resolve(name);
        try {
            Files.write(note, new byte[0]);
        } catch (IOException e) {
            throw StoreErrors.io("write", note, e);
        }
        StoreFiles.sync(directory);
    }

    /** Puts in its place what {@code fill} applies to an empty store. */
    public void replace(int segmentBytes, Consumer<StreamStore> fill) {
        try (StreamStore store = StreamStore.openUpTo(draft(), segmentBytes, Long.MAX_VALUE)) {
            fill.accept(store);
            store.sync();
        }
        for (Path file : StoreFiles.openDirectory(draft()).reversed()) {
            Segment.Name name = Segment.Name.of(file);
            StoreFiles.publish(file, new Segment.Name(name.from(), FIRST_NEW_SERIAL + name.serial()).in(directory));
        }
    }

    @Override
    public void close() {
        mappings.forEach(Mapping::close);
        StoreFiles.delete(draft());
    }

    private Map<Long, Path> files() {
        return StreamFiles.newestByFrom(StoreFiles.openDirectory(directory));
    }

    private static boolean isFromEarlierTry(Path file) {
        return Segment.Name.fits(file) && Segment.Name.of(file).serial() >= FIRST_NEW_SERIAL;
    }

    private Path draft() {
        return directory.resolve("upgrade.tmp");
    }
}
