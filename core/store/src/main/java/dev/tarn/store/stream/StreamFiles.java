package dev.tarn.store.stream;

import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.migrate.Format1Upgrade;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names a stream store's files, and recovers from them. Any unbroken chain of chunks from offset 0 is a valid store, so
 * recovery follows the chain as far as it goes, and deletes the rest: what compaction had replaced, and what lies
 * beyond a torn or damaged chunk. Files of other names are left alone.
 */
final class StreamFiles {
    private static final Logger LOG = LoggerFactory.getLogger(StreamFiles.class);

    private final Path directory;
    private final boolean inexact;
    private final AtomicLong lastSerial = new AtomicLong();

    record Recovered(StreamTable table, StreamState state) {}

    StreamFiles(Path directory) {
        this.directory = directory;
        inexact = Format1Upgrade.wasInexact(directory);
    }

    boolean inexact() {
        return inexact;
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

    /** The segments that count, by their first offsets. */
    static Map<Long, Path> newestByFrom(List<Path> files) {
        Map<Long, Path> newest = new HashMap<>();
        for (Path file : files) {
            if (Segment.Name.fits(file)) {
                Segment.Name name = Segment.Name.of(file);
                newest.merge(name.from(), file, (a, b) -> Segment.Name.of(a).serial() > name.serial() ? a : b);
            }
        }
        return newest;
    }

    /** @param limit the chain ends before the first chunk that reaches past this, or is complete only past it */
    Recovered recover(long limit) {
        while (true) {
            Optional<Recovered> recovered = new Recovery(limit).run();
            if (recovered.isPresent()) {
                return recovered.get();
            }
        }
    }

    private final class Recovery {
        private final long limit;
        private final List<Path> unused = new ArrayList<>();
        private final Map<Long, Path> chain;
        private final Map<Path, SegmentHints> hints = new HashMap<>();
        private final StreamTable table;
        private StreamState state = StreamState.START;

        Recovery(long limit) {
            this.limit = limit;
            List<Path> files = StoreFiles.openDirectory(directory);
            chain = newestByFrom(files);
            SegmentHints newest = null;
            for (Path file : files) {
                if (Segment.Name.fits(file)) {
                    lastSerial.accumulateAndGet(Segment.Name.of(file).serial(), Math::max);
                    unused.add(file);
                    SegmentHints found = SegmentHints.open(file);
                    if (found != null) {
                        hints.put(file, found);
                        newest = found;
                    }
                } else if (file.toString().endsWith(SegmentHints.SUFFIX)) {
                    unused.add(file);
                }
            }
            table = newest == null
                    ? new StreamTable(new IndexHasher(), new StreamIndex(0))
                    : new StreamTable(new IndexHasher(newest.seed()), new StreamIndex(newest.keys()));
        }

        /** Empty if it has met damaged hints and deleted them. The table may hold some of those, and is of no use. */
        Optional<Recovered> run() {
            boolean done = false;
            try {
                for (Path file = chain.remove(0L); file != null; file = chain.remove(state.position())) {
                    SegmentHints saved = usableHints(file);
                    if (saved == null) {
                        scan(file);
                    } else if (!load(file, saved)) {
                        StoreFiles.delete(saved.path());
                        return Optional.empty();
                    }
                }
                discardUnused();
                table.shrink();
                done = true;
                return Optional.of(new Recovered(table, state));
            } finally {
                if (!done) {
                    table.close();
                }
            }
        }

        private @Nullable SegmentHints usableHints(Path file) {
            SegmentHints saved = hints.get(file);
            return saved != null
                            && saved.seed() == table.hasher.seed
                            && isWithinLimit(saved.summary().end())
                    ? saved
                    : null;
        }

        private boolean isWithinLimit(StreamState end) {
            return end.position() <= limit && end.completeAt() <= limit;
        }

        private boolean load(Path path, SegmentHints saved) {
            StreamState end = saved.summary().end();
            FrameFile file = new FrameFile(path, saved.directory(), saved.size(), end.position());
            Segment segment = table.register(state.position(), file, saved.summary());
            segment.syncedBytes = saved.size();
            adopt(segment);
            unused.remove(saved.path());
            return saved.load(segment, table);
        }

        private void scan(Path path) {
            long from = state.position();
            Segment segment = table.register(from, new FrameFile(path, from), Segment.Summary.EMPTY);
            segment.file.recover(
                    frame -> frame.format() == StreamChunk.FORMAT && isWithinLimit(new StreamChunk(frame).end()),
                    (frame, position) -> {
                        StreamChunk chunk = new StreamChunk(frame);
                        table.reserve(chunk);
                        table.add(chunk, segment, position);
                    });
            if (segment.file.size() == 0) {
                table.unregister(segment);
            } else {
                adopt(segment);
            }
        }

        private void adopt(Segment segment) {
            segment.map(segment.file.size());
            table.addLast(segment);
            state = state.then(segment.summary.end());
            unused.remove(segment.file.path());
        }

        private void discardUnused() {
            StoreFiles.delete(draft());
            if (chain.keySet().stream().anyMatch(from -> from > state.position())) {
                LOG.warn("{} has a gap at offset {}; all after it will be fetched again", directory, state.position());
            }
            if (!unused.isEmpty()) {
                unused.forEach(StoreFiles::delete);
                StoreFiles.sync(directory);
            }
        }
    }
}
