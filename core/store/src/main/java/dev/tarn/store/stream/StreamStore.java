package dev.tarn.store.stream;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.Residence;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.migrate.Format1Upgrade;
import dev.tarn.store.stream.StreamEntry.Identity;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stream chunks in offset-ordered segments, under an index of each key's last entry. A replica has one for its streamed
 * writes, shared by all versions, and one for the deltas that it derives for each version. Nothing is synced as it is
 * applied; after a crash the store reopens at some earlier position.
 *
 * <p>One thread applies and trims, another may compact, and any read without a lock, through a {@link LookupBatch}. A
 * reader that sees a position sees every entry below it, and never sees a key go back. Damage is reported as CORRUPT; a
 * failed write or a closed store as UNAVAILABLE, and a failed write changes nothing.
 */
public final class StreamStore implements AutoCloseable {
    /** Also the most that is allowed. */
    public static final int DEFAULT_SEGMENT_BYTES = 64 << 20;

    private static final int MAX_SNAPSHOTS = 4;
    private static final long PURGE_PAUSE_NANOS = 1_000_000;

    private final StreamFiles files;
    private final CompactionPolicy policy;
    private final StreamTable table;
    private final Compactor compactor;
    /** Set if this is a snapshot of that store. */
    private final @Nullable StreamStore original;

    /** Ahead of {@link #state} between {@link #store} and {@link #show}. Guarded by the table's lock. */
    private StreamState stored;

    private volatile StreamState state;
    /** That of the last chunk, from before the index shows any of it. */
    private volatile long completeAt;

    private volatile boolean closed;
    private volatile boolean retired;
    /** The segment to append to. None after opening, since the recovered ones are mapped without room. */
    private @Nullable Segment tail;

    /** Sees each chunk before any look-up can. Guarded by the table's lock. */
    private Consumer<StreamChunk> listener = _ -> {};

    private StreamStore(
            StreamFiles files,
            CompactionPolicy policy,
            StreamTable table,
            StreamState state,
            @Nullable StreamStore original) {
        this.files = files;
        this.policy = policy;
        this.table = table;
        this.state = state;
        this.original = original;
        stored = state;
        completeAt = state.completeAt();
        compactor = new Compactor(files, policy, table);
    }

    /**
     * Creates a store, or reopens one at the end of its last intact chunk. One in format 1 is rewritten first.
     *
     * @param segmentBytes the most that a segment grows to, unless one chunk is larger
     */
    public static StreamStore open(Path directory, int segmentBytes) {
        Format1Upgrade.runIfNeeded(directory, segmentBytes);
        return openUpTo(directory, segmentBytes, Long.MAX_VALUE);
    }

    /** The same for a store that is derived from another. It is cut back to what rests on positions up to the limit. */
    public static StreamStore openUpTo(Path directory, int segmentBytes, long limit) {
        Preconditions.checkArgument(segmentBytes > 0 && segmentBytes <= DEFAULT_SEGMENT_BYTES, "Bad segment size");
        StreamFiles files = new StreamFiles(directory);
        StreamFiles.Recovered found = files.recover(limit);
        StreamStore store =
                new StreamStore(files, new CompactionPolicy(segmentBytes), found.table(), found.state(), null);
        try {
            store.trim(found.state().trim());
            return store;
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    public StreamState state() {
        return state;
    }

    /** Whether it was rewritten from format 1, and may differ from what the log's records give. */
    public boolean wasRewrittenInexactly() {
        return files.inexact();
    }

    /** Whether it has since taken a chunk that lacks writes, which compaction dropped. Ask after a look-up. */
    public boolean hasHadGapsSince(StreamState earlier) {
        return completeAt > earlier.position();
    }

    public Residence residence() {
        return table.residence;
    }

    /** {@link #store} and {@link #show} in one. */
    public boolean apply(StreamChunk chunk) {
        boolean taken = store(chunk);
        show();
        return taken;
    }

    /**
     * Stores a chunk and its position in one step. Look-ups may find its entries from now on. If the chunk's trim mark
     * is past its end, the store jumps there.
     *
     * @return false if the chunk doesn't continue the position
     * @throws TarnException CONFLICT if it continues the position, but after another record than this store's last
     */
    public boolean store(StreamChunk chunk) {
        synchronized (table) {
            checkWritable();
            if (chunk.from() != stored.position()) {
                return false;
            }
            checkHistory(chunk.fingerprintBefore(chunk.from()));
            StreamState next = stored.then(chunk.end());
            if (next.trim() > next.position()) {
                jump(next.trimmedTo(next.trim()));
            } else {
                append(chunk);
            }
            return true;
        }
    }

    /** Replaces the listener, and returns the offset from which on that will see all. */
    long listen(Consumer<StreamChunk> next) {
        synchronized (table) {
            listener = next;
            return stored.position();
        }
    }

    /** Moves the {@link #state} to the end of what is stored, once all that is derived from that is in place. */
    public void show() {
        synchronized (table) {
            state = stored;
        }
    }

    /**
     * Lets the entries below an offset go, and jumps there if the position is below it. The mark reaches the disk no
     * later than entries leave it, so a restart may show a lower one.
     */
    public void trim(long mark) {
        synchronized (table) {
            checkWritable();
            StreamState next = stored.trimmedTo(mark);
            if (next.position() > stored.position()) {
                jump(next);
                state = stored;
            } else {
                stored = next;
                state = state.trimmedTo(next.trim());
            }
        }
    }

    /**
     * What a replica at any position needs next, with checksums checked. It ends with the stored chunk that passes
     * {@code maxBytes}. Reading the whole stream is also how the store is scrubbed.
     *
     * @return null if there is nothing from that offset on
     */
    public @Nullable StreamChunk readChunk(long from, int maxBytes) {
        Preconditions.checkArgument(from >= 0, "Negative offset");
        while (true) {
            checkOpen();
            StreamState seen = state;
            if (from >= seen.position()) {
                return null;
            }
            ImmutableList<Segment> segments = table.segments();
            try {
                return ChunkReader.read(segments, seen, from, maxBytes);
            } catch (TarnException e) {
                boolean compactedMeanwhile = !table.segments().containsAll(segments);
                if (!compactedMeanwhile && !isClosed()) {
                    throw e;
                }
            }
        }
    }

    /** Skips from an offset over the segments that have no entry of these kinds, at most to the position. */
    public long nextWith(Set<Kind> kinds, long from) {
        int mask = StreamLayout.mask(kinds);
        return nextWhere(segment -> (segment.summary.kinds() & mask) != 0, from);
    }

    /** The offset of the key's last put, delete or delta, from the index alone, or -1. It may be a trimmed one. */
    public long offsetOf(byte[] key) {
        checkOpen();
        return table.offsetOf(table.hasher.ofKey(key, 0, key.length), (int) KeyHash.of(key));
    }

    /** Those of a chunk's puts, deletes and deltas that are their key's last. */
    public List<StreamEntry> lastEntries(StreamChunk chunk) {
        List<StreamEntry> last = new ArrayList<>();
        byte[] bytes = chunk.bytes();
        chunk.visit((start, _) -> {
            if (StreamLayout.kind(bytes, start).identity == Identity.KEY
                    && offsetOf(StreamLayout.key(bytes, start)) == StreamLayout.offset(bytes, start)) {
                last.add(StreamLayout.read(bytes, start));
            }
        });
        return last;
    }

    /**
     * A store that reads as this one does now, whatever is applied or compacted later. It takes memory for each key that
     * changes meanwhile, and keeps its files on the disk until it is closed. Throws OVERLOADED while a few others are open.
     */
    public StreamStore snapshot() {
        synchronized (table) {
            checkWritable();
            if (compactor.snapshots() >= MAX_SNAPSHOTS) {
                throw new TarnException(
                        ErrorCode.OVERLOADED,
                        "This replica is being verified, exported or checkpointed " + MAX_SNAPSHOTS + " times already");
            }
            StreamStore snapshot = new StreamStore(files, policy, table.snapshot(stored.position()), stored, this);
            compactor.pin(snapshot.table);
            return snapshot;
        }
    }

    /** Whether its files have an entry below the offset. It waits for a running compaction step. */
    public boolean keepsEntriesBelow(long offset) {
        synchronized (compactor) {
            synchronized (table) {
                return compactor.keepsEntriesBelow(offset);
            }
        }
    }

    /** Whether {@link #compact} has work to do. Cheap. */
    public boolean needsCompaction() {
        synchronized (table) {
            long trim = stored.trim();
            return !isClosed()
                    && (table.needsPurge(trim) || !compactor.choose(trim).isEmpty() || compactor.hasChores());
        }
    }

    /**
     * Merges a few segments, writing at most about one, or else saves the index of one.
     *
     * @return false if there was nothing worth doing
     */
    public boolean compact() {
        // Else an overload would fill the disk.
        return policy.isOverdue(table) ? LiveSteps.call(this::compactOnce) : compactOnce();
    }

    private boolean compactOnce() {
        synchronized (compactor) {
            if (closed) {
                return false;
            }
            long trim = state.trim();
            while (table.callLocked(() -> table.purgeSome(trim))) {
                // A monitor isn't fair, so the thread that applies would never get its turn.
                LockSupport.parkNanos(PURGE_PAUSE_NANOS);
            }
            List<Segment> run = table.callLocked(() -> {
                List<Segment> chosen = compactor.choose(trim);
                tail = tail != null && chosen.contains(tail) ? null : tail;
                return chosen;
            });
            if (run.isEmpty()) {
                return compactor.doChores();
            }
            compactor.merge(run, trim);
            return true;
        }
    }

    /** Makes all that is stored survive a power loss. */
    public void sync() {
        synchronized (compactor) {
            checkWritable();
            compactor.sync(table.segments());
        }
    }

    public long diskBytes() {
        return table.segments().stream()
                .mapToLong(segment -> segment.file.size() + segment.hintBytes)
                .sum();
    }

    /** About how much of the disk compaction is due to free. Takes no lock. */
    public long surplusBytes() {
        return policy.surplusBytes(table);
    }

    /** The size of the index and of what its snapshots keep, all off the heap. */
    public long memoryBytes() {
        return table.view().bytes();
    }

    /** How many entries the index has. Deletes count, and trimmed ones until the next compaction. */
    public long keys() {
        return table.view().keys();
    }

    /** The size of the entries that compaction is not known to be able to drop. */
    public long liveBytes() {
        synchronized (table) {
            return table.liveBytes();
        }
    }

    /** What compaction has written since the store was opened. */
    public long compactedBytes() {
        return compactor.writtenBytes();
    }

    /** Has it count as closed from now on, without waiting for anything. It must still be closed. */
    public void retire() {
        retired = true;
    }

    /** Waits for a running compaction step. Look-ups that are under way end as CLOSED, those of its snapshots too. */
    @Override
    public void close() {
        synchronized (compactor) {
            synchronized (table) {
                if (closed) {
                    return;
                }
                closed = true;
                if (original == null) {
                    table.close();
                    compactor.close();
                    return;
                }
            }
        }
        Compactor pinning = original.compactor;
        original.table.runLocked(() -> {
            table.release();
            pinning.unpin(table);
        });
    }

    /** Closes the store and removes its directory. */
    public void delete() {
        close();
        StoreFiles.delete(files.directory());
    }

    public StreamTable table() {
        return table;
    }

    /** Whether a look-up that has just been made could have missed nothing at or above the cut. */
    public boolean covers(long cut) {
        return !isClosed() && state.trim() <= cut;
    }

    public long nextWhere(Predicate<Segment> wanted, long from) {
        long position = state.position();
        for (Segment segment : table.segments()) {
            if (segment.file.to() > from && wanted.test(segment)) {
                return Math.max(from, Math.min(position, segment.from));
            }
        }
        return Math.max(from, position);
    }

    private void checkHistory(int fingerprint) {
        if (fingerprint != stored.fingerprint()
                && fingerprint != StreamState.NO_FINGERPRINT
                && stored.fingerprint() != StreamState.NO_FINGERPRINT) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The source has another record at offset " + (stored.position() - 1)
                            + " than this replica applied");
        }
    }

    private void jump(StreamState target) {
        append(new StreamChunkBuilder(stored).finish(target));
    }

    private void append(StreamChunk chunk) {
        int size = chunk.frame().size();
        Preconditions.checkArgument(size >>> Segment.POSITION_BITS == 0, "A chunk of %s bytes is too large", size);
        table.reserve(chunk);
        long limit = policy.segmentBytes(table.liveBytes());
        Segment segment = tail;
        if (segment != null
                && segment.file.size() + size
                        <= Math.min(limit, segment.mapping().memory().byteSize())) {
            segment.file.append(chunk.frame());
        } else {
            segment = startSegment(chunk, Math.max(limit, size));
        }
        StreamState next = stored.then(chunk.end());
        completeAt = next.completeAt();
        listener.accept(chunk);
        table.add(chunk, segment, segment.file.size() - size);
        stored = next;
    }

    private Segment startSegment(StreamChunk chunk, long capacity) {
        FrameFile file = new FrameFile(files.newSegment(chunk.from()), chunk.from());
        Segment segment = table.register(chunk.from(), file, Segment.Summary.EMPTY);
        try {
            segment.file.append(chunk.frame());
            segment.map(capacity);
        } catch (TarnException e) {
            table.unregister(segment);
            segment.deleteFiles();
            throw e;
        }
        table.addLast(segment);
        tail = segment;
        return segment;
    }

    public boolean isClosed() {
        return closed || retired || (original != null && original.isClosed());
    }

    private void checkOpen() {
        if (isClosed()) {
            throw StoreErrors.closed(files.directory());
        }
    }

    private void checkWritable() {
        Preconditions.checkState(original == null, "A snapshot can only be read");
        checkOpen();
    }
}
