package dev.tarn.store;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Pause;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's streamed writes, shared by all versions: feed chunks in offset-ordered segments, under an index in
 * memory. Nothing is synced as it is applied; after a crash the store reopens at some earlier position.
 *
 * <p>One thread applies and trims, another may compact, and any read without a lock, through a {@link LookupBatch}. A
 * reader that sees a position sees every entry below it, and never sees a key go back. Damage is reported as CORRUPT; a
 * failed write or a closed store as UNAVAILABLE, and a failed write changes nothing.
 */
public final class StreamStore implements AutoCloseable {
    public static final int DEFAULT_SEGMENT_BYTES = 64 << 20;

    private static final int MAX_SEGMENT_BYTES = 1 << 30;
    private static final int SCAN_BYTES = 1 << 20;
    /** How many keys compaction moves while the writer waits. */
    private static final int RELOCATIONS_AT_ONCE = 1024;

    private final StreamFiles files;
    private final CompactionPolicy policy;
    private final StreamTable table;
    /** Taken before the table's lock. */
    private final Object compactionLock = new Object();

    private volatile StreamState state;
    private volatile boolean closed;
    private volatile long compactedBytes;
    /** The segment to append to. None after opening, since the recovered ones are mapped without room. */
    private @Nullable Segment tail;

    private StreamStore(StreamFiles files, CompactionPolicy policy, StreamTable table) {
        this.files = files;
        this.policy = policy;
        this.table = table;
        this.state = files.recover(table);
    }

    /**
     * Creates a store, or reopens one at the end of its last intact chunk.
     *
     * @param segmentBytes the most that a segment grows to, unless one chunk is larger
     */
    public static StreamStore open(Path directory, int segmentBytes) {
        Preconditions.checkArgument(segmentBytes > 0 && segmentBytes <= MAX_SEGMENT_BYTES, "Bad segment size");
        StreamTable table = new StreamTable();
        try {
            StreamStore store = new StreamStore(new StreamFiles(directory), new CompactionPolicy(segmentBytes), table);
            store.trim(store.state.trim());
            return store;
        } catch (RuntimeException e) {
            table.segments().forEach(Segment::close);
            throw e;
        }
    }

    public StreamState state() {
        return state;
    }

    /**
     * Stores a chunk and its position in one step. If the chunk's trim mark is past its end, the store jumps there.
     *
     * @return false if the chunk doesn't continue the position
     */
    public boolean apply(FeedChunk chunk) {
        synchronized (table) {
            checkOpen();
            if (chunk.from() != state.position()) {
                return false;
            }
            StreamState next = state.then(chunk.end());
            if (next.trim() > next.position()) {
                jump(next.trimmedTo(next.trim()));
            } else {
                append(chunk);
            }
            return true;
        }
    }

    /**
     * Lets the entries below an offset go, and jumps there if the position is below it. The mark reaches the disk no
     * later than entries leave it, so a restart may show a lower one.
     */
    public void trim(long mark) {
        synchronized (table) {
            checkOpen();
            StreamState next = state.trimmedTo(mark);
            if (next.position() > state.position()) {
                jump(next);
            } else {
                state = next;
            }
        }
    }

    /**
     * What a replica at any position needs next, with checksums checked. It ends with the stored chunk that passes
     * {@code maxBytes}. Reading the whole feed is also how the store is scrubbed.
     *
     * @return null if there is nothing from that offset on
     */
    public @Nullable FeedChunk readFeed(long from, int maxBytes) {
        Preconditions.checkArgument(from >= 0, "Negative offset");
        while (true) {
            checkOpen();
            StreamState seen = state;
            if (from >= seen.position()) {
                return null;
            }
            ImmutableList<Segment> segments = table.segments();
            try {
                return FeedReader.read(segments, seen, from, maxBytes);
            } catch (TarnException e) {
                boolean compactedMeanwhile = !table.segments().containsAll(segments);
                if (!compactedMeanwhile && !closed) {
                    throw e;
                }
            }
        }
    }

    /** The key's last entry at or above the trim mark, if any. */
    public @Nullable StreamEntry get(byte[] key) {
        LookupBatch batch = new LookupBatch();
        while (true) {
            checkOpen();
            batch.clear();
            batch.add(key, 0, key.length, KeyHash.of(key), this, null, state.trim());
            batch.locate();
            LookupBatch.Result result = batch.read(0);
            if (result == LookupBatch.Result.CORRUPT) {
                throw Failures.damaged(files.directory());
            }
            if (result != LookupBatch.Result.CLOSED) {
                return batch.streamOffset() < 0 ? null : StreamLayout.read(batch.buffer(), 0);
            }
        }
    }

    /**
     * Hands over each key's last entry at or above the trim mark, deletes too, in offset order. For an exact picture,
     * apply nothing meanwhile.
     */
    public void forEach(Consumer<StreamEntry> action) {
        for (FeedChunk chunk = readFeed(0, SCAN_BYTES); chunk != null; chunk = readFeed(chunk.to(), SCAN_BYTES)) {
            byte[] bytes = chunk.bytes();
            StreamIndex index = table.index();
            chunk.visit((start, _) -> {
                int slot = index.slotOf(bytes, start);
                if (slot != StreamIndex.NONE && index.offset(slot) == StreamLayout.offset(bytes, start)) {
                    action.accept(StreamLayout.read(bytes, start));
                }
            });
        }
    }

    /** Whether {@link #compact} has work to do. Cheap. */
    public boolean needsCompaction() {
        synchronized (table) {
            return !closed
                    && (table.needsPurge(state.trim()) || !policy.choose(table).isEmpty());
        }
    }

    /**
     * Merges a few segments, writing at most about one segment, and syncs the result.
     *
     * @return false if there was nothing worth merging
     */
    public boolean compact() {
        synchronized (compactionLock) {
            long trim;
            List<Segment> run;
            synchronized (table) {
                if (closed) {
                    return false;
                }
                trim = state.trim();
                table.purge(trim);
                run = policy.choose(table);
            }
            if (run.isEmpty()) {
                return false;
            }
            merge(run, trim);
            return true;
        }
    }

    public long diskBytes() {
        return table.diskBytes();
    }

    /** The size of each key's last entry, together. Trimmed entries count until the next compaction. */
    public long liveBytes() {
        synchronized (table) {
            return table.liveBytes();
        }
    }

    /** What compaction has written since the store was opened. */
    public long compactedBytes() {
        return compactedBytes;
    }

    /** Waits for a running compaction step. Look-ups that are under way end as CLOSED. */
    @Override
    public void close() {
        synchronized (compactionLock) {
            synchronized (table) {
                if (!closed) {
                    closed = true;
                    table.segments().forEach(Segment::close);
                }
            }
        }
    }

    /** Closes the store and removes its directory. */
    public void delete() {
        close();
        Disk.delete(files.directory());
    }

    StreamTable table() {
        return table;
    }

    /** Whether a look-up that has just been made could have missed nothing at or above the cut. */
    boolean covers(long cut) {
        return !closed && state.trim() <= cut;
    }

    private void jump(StreamState target) {
        append(new FeedChunkBuilder(state.position()).finish(target));
    }

    private void append(FeedChunk chunk) {
        table.reserve(chunk);
        int size = chunk.frame().size();
        long limit = policy.segmentBytes(table.liveBytes());
        Segment segment = tail;
        if (segment != null
                && segment.file.size() + size
                        <= Math.min(limit, segment.mapping().memory().byteSize())) {
            segment.file.append(chunk.frame());
        } else {
            segment = startSegment(chunk, Math.max(limit, size));
        }
        table.add(chunk, segment, segment.file.size() - size);
        state = state.then(chunk.end());
    }

    private Segment startSegment(FeedChunk chunk, long capacity) {
        Segment segment = table.register(chunk.from(), new FrameFile(files.newSegment(chunk.from()), chunk.from()));
        try {
            segment.file.append(chunk.frame());
            segment.map(capacity);
        } catch (TarnException e) {
            abandon(segment);
            throw e;
        }
        table.addLast(segment);
        tail = segment;
        return segment;
    }

    private void merge(List<Segment> run, long trim) {
        long from = run.getFirst().from;
        FrameFile draft = new FrameFile(files.draft(), from);
        Path target = files.newSegment(from);
        List<SegmentMerger.Copy> copies;
        try {
            copies = new SegmentMerger(table, draft, trim, policy.chunkBytes()).merge(run);
            Disk.publish(draft.path(), target);
        } catch (RuntimeException e) {
            Disk.delete(draft.path());
            Disk.delete(target);
            throw e;
        }
        install(run, draft.movedTo(target), copies);
    }

    private void install(List<Segment> run, FrameFile file, List<SegmentMerger.Copy> copies) {
        Segment merged;
        synchronized (table) {
            merged = table.register(run.getFirst().from, file);
        }
        try {
            merged.map(file.size());
        } catch (TarnException e) {
            abandon(merged);
            throw e;
        }
        for (List<SegmentMerger.Copy> some : Lists.partition(copies, RELOCATIONS_AT_ONCE)) {
            synchronized (table) {
                table.relocate(some, merged);
            }
            Pause.forReads();
        }
        synchronized (table) {
            table.replace(run, merged);
            compactedBytes += file.size();
        }
        run.forEach(Segment::close);
        run.forEach(segment -> Disk.delete(segment.file.path()));
    }

    private void abandon(Segment segment) {
        synchronized (table) {
            table.unregister(segment);
        }
        Disk.delete(segment.file.path());
    }

    private void checkOpen() {
        if (closed) {
            throw Failures.closed(files.directory());
        }
    }
}
