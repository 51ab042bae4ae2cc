package dev.tarn.store;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names a stream store's files, and recovers from them. Any unbroken chain of chunks from offset 0 is a valid store, so
 * recovery follows the chain as far as it goes, and deletes the rest: what compaction had replaced, and what lies
 * beyond a torn or damaged chunk.
 */
final class StreamFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StreamFiles.class);

    private final Path directory;
    private final AtomicLong lastSerial = new AtomicLong();
    private StreamState recovered = StreamState.START;

    StreamFiles(Path directory) {
        this.directory = directory;
    }

    Path directory() {
        return directory;
    }

    Path newSegment(long from) {
        return new Segment.Name(from, lastSerial.incrementAndGet()).in(directory);
    }

    Path draft() {
        return directory.resolve("compaction.tmp");
    }

    /** Fills an empty table from the disk. */
    StreamState recover(StreamTable table) {
        List<Path> unused = new ArrayList<>();
        Map<Long, Path> newestByFrom = new HashMap<>();
        for (Path file : Disk.openDirectory(directory)) {
            if (file.getFileName().toString().matches(Segment.Name.PATTERN)) {
                Segment.Name name = Segment.Name.of(file);
                lastSerial.accumulateAndGet(name.serial(), Math::max);
                newestByFrom.merge(
                        name.from(), file, (a, b) -> Segment.Name.of(a).serial() > name.serial() ? a : b);
                unused.add(file);
            }
        }
        for (Path file = newestByFrom.remove(0L); file != null; file = newestByFrom.remove(recovered.position())) {
            if (load(file, table)) {
                unused.remove(file);
            }
        }
        discard(unused);
        return recovered;
    }

    private boolean load(Path path, StreamTable table) {
        long from = recovered.position();
        Segment segment = table.register(from, new FrameFile(path, from));
        segment.file.recover((frame, position) -> {
            FeedChunk chunk = new FeedChunk(frame);
            table.reserve(chunk);
            table.add(chunk, segment, position);
            recovered = recovered.then(chunk.end());
        });
        if (segment.file.size() == 0) {
            table.unregister(segment);
            return false;
        }
        segment.map(segment.file.size());
        table.addLast(segment);
        return true;
    }

    private void discard(List<Path> unused) {
        Disk.delete(draft());
        if (unused.isEmpty()) {
            return;
        }
        if (Segment.Name.of(unused.getLast()).from() > recovered.position()) {
            LOG.warn("{} has a gap at offset {}; all after it will be fetched again", directory, recovered.position());
        }
        unused.forEach(Disk::delete);
        Disk.sync(directory);
    }
}
