package dev.tarn.store.stream;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.protocol.get.ListedKeys;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;

/**
 * The keys that a stream store has writes of, by the hash of their prefix. It may list too much, but never too little: a key is here before
 * a look-up can find its write. Nothing of it is stored. What the store held when this began is read by {@link #catchUp}.
 *
 * <p>It is a table of byte arrays that grows a bucket at a time (linear hashing). A write is appended as {@code offset:8 key}, and a bucket
 * loses its repeats when it is full. Changes take a lock, and any thread reads without one.
 */
public final class StreamedPrefixes implements AutoCloseable {
    private static final int BYTES_PER_BUCKET = 512;

    /** Of one prefix. With so many from a cut on, a list is refused whatever older keys there are. */
    private static final int MOST_KEYS = Limits.KEYS_PER_REQUEST + 1;

    private static final int STEP_BYTES = 4 << 20;
    private static final int KEY_AT = Long.BYTES + Short.BYTES;
    private static final Bucket EMPTY = new Bucket(new byte[0], 0);

    private final StreamStore store;
    private final KeyPlacement placement;
    private final long datasetId;
    private final PrefixHeap heap;
    private final long listenedFrom;
    private volatile AtomicReferenceArray<Bucket> buckets = new AtomicReferenceArray<>(new Bucket[] {EMPTY});
    private volatile int count = 1;
    private volatile long readTo;
    private volatile boolean dropped;

    /** Once it has been dropped, what it had then. */
    private volatile long takenBytes;

    /** The bytes below the size never change. */
    private record Bucket(byte[] bytes, int size) {
        int keyLength(int at) {
            return LittleEndian.getUnsignedShort(bytes, at + Long.BYTES);
        }

        int next(int at) {
            return at + KEY_AT + keyLength(at);
        }

        long offset(int at) {
            return LittleEndian.getLong(bytes, at);
        }
    }

    /** It takes the place of any that the store had. */
    public StreamedPrefixes(StreamStore store, KeyPlacement placement, long datasetId) {
        this(store, placement, datasetId, PrefixHeap.OF_PROCESS);
    }

    StreamedPrefixes(StreamStore store, KeyPlacement placement, long datasetId, PrefixHeap heap) {
        this.store = store;
        this.placement = placement;
        this.datasetId = datasetId;
        this.heap = heap;
        heap.add(this);
        listenedFrom = store.listen(this::add);
    }

    /** Whether it has all of the store's keys, or has given up for lack of memory. */
    public boolean isCaughtUp() {
        return readTo >= listenedFrom || dropped;
    }

    /** Whether it has given up for lack of memory. A new one may fit once the stream has been trimmed. */
    public boolean isDropped() {
        return dropped;
    }

    /** Whether it has given up, and others have since freed enough for a new one. */
    public boolean wouldFitAgain() {
        return dropped && heap.hasRoomForDropped(datasetId);
    }

    long datasetId() {
        return datasetId;
    }

    long sizeBytes() {
        return takenBytes;
    }

    /** Reads the next few megabytes of what the store held at the start. It blocks, and throws what {@link StreamStore#readChunk} does. */
    public void catchUp() {
        StreamChunk chunk = isCaughtUp() ? null : store.readChunk(readTo, STEP_BYTES);
        if (chunk != null) {
            add(chunk);
            readTo = chunk.to();
        }
    }

    /**
     * Adds the keys with the prefix that were written from the cut on. Call it after noting the stream's position, once it
     * {@link #isCaughtUp}.
     *
     * @return false, with nothing added, if that would go through more than {@code maxBytes}
     */
    public boolean addTo(ListedKeys keys, long cut, long maxBytes) {
        Bucket bucket = bucketOf(keys.prefixHash());
        if (dropped) {
            throw TarnException.remote(
                    ErrorCode.TOO_LARGE,
                    "The dataset's streamed keys are too many for this server's heap, so it can't list them until the"
                            + " next checkpoint or push, or until other datasets free some");
        }
        if (bucket.size > maxBytes) {
            return false;
        }
        for (int at = 0; at < bucket.size; at = bucket.next(at)) {
            if (bucket.offset(at) >= cut && keys.matches(bucket.bytes, at + Long.BYTES)) {
                keys.expectRepeats();
                keys.add(bucket.bytes, at + Long.BYTES);
            }
        }
        return true;
    }

    /** A split may move the prefix between finding its bucket and reading that. */
    private Bucket bucketOf(long hash) {
        while (true) {
            int index = index(hash, count);
            Bucket bucket = buckets.get(index);
            if (index == index(hash, count)) {
                return bucket;
            }
        }
    }

    private static int index(long hash, int count) {
        int mask = 2 * Integer.highestOneBit(count) - 1;
        int index = (int) hash & mask;
        return index < count ? index : index & (mask >> 1);
    }

    /** Forgets the writes that the store has trimmed, which may name erased keys. It goes through all. */
    public void sweep() {
        for (int index = 0; index < count && !dropped; index++) {
            synchronized (this) {
                set(index, tidied(buckets.get(index), _ -> true, 0));
            }
            heap.makeRoom();
        }
    }

    private void add(StreamChunk chunk) {
        byte[] bytes = chunk.bytes();
        chunk.visit((start, _) -> {
            Kind kind = StreamLayout.kind(bytes, start);
            if (kind != Kind.ID && kind != Kind.ERASURE) {
                add(
                        bytes,
                        start + EntryLayout.STREAM.headerBytes(),
                        EntryLayout.keyLength(bytes, start),
                        StreamLayout.offset(bytes, start));
                heap.makeRoom();
            }
        });
    }

    private synchronized void add(byte[] bytes, int start, int length, long offset) {
        if (dropped) {
            return;
        }
        int index = index(placement.prefixHash(bytes, start, length), count);
        Bucket bucket = buckets.get(index);
        int size = KEY_AT + length;
        if (bucket.size + size > bucket.bytes.length) {
            bucket = tidied(bucket, _ -> true, size);
        }
        LittleEndian.putLong(bucket.bytes, bucket.size, offset);
        LittleEndian.putUnsignedShort(bucket.bytes, bucket.size + Long.BYTES, length);
        System.arraycopy(bytes, start, bucket.bytes, bucket.size + KEY_AT, length);
        set(index, new Bucket(bucket.bytes, bucket.size + size));
        if (takenBytes > (long) BYTES_PER_BUCKET * count) {
            split();
        }
    }

    /** The new bucket is in place before readers look for it, and they look for it before the old one loses its keys. */
    private void split() {
        int added = count;
        int from = added - Integer.highestOneBit(added);
        if (added == buckets.length()) {
            Bucket[] larger = new Bucket[2 * added];
            Arrays.setAll(larger, index -> index < added ? buckets.get(index) : EMPTY);
            buckets = new AtomicReferenceArray<>(larger);
        }
        Bucket old = buckets.get(from);
        IntPredicate moves =
                at -> index(placement.prefixHash(old.bytes, at + KEY_AT, old.keyLength(at)), added + 1) == added;
        set(added, tidied(old, moves, 0));
        count = added + 1;
        set(from, tidied(old, moves.negate(), 0));
    }

    /** A copy with the last write of each wanted key that isn't trimmed, and room to grow. */
    private Bucket tidied(Bucket bucket, IntPredicate wanted, int room) {
        long trim = store.state().trim();
        Map<ByteString, Integer> last = new LinkedHashMap<>();
        for (int at = 0; at < bucket.size; at = bucket.next(at)) {
            if (bucket.offset(at) >= trim && wanted.test(at)) {
                last.merge(
                        UnsafeByteOperations.unsafeWrap(bucket.bytes, at + KEY_AT, bucket.keyLength(at)),
                        at,
                        (one, other) -> bucket.offset(one) > bucket.offset(other) ? one : other);
            }
        }
        Collection<Integer> kept = last.size() > MOST_KEYS ? newestOfEachPrefix(bucket, last.values()) : last.values();
        int size = kept.stream().mapToInt(at -> bucket.next(at) - at).sum();
        byte[] bytes = new byte[size + size / 2 + room];
        int end = 0;
        for (int at : kept) {
            System.arraycopy(bucket.bytes, at, bytes, end, bucket.next(at) - at);
            end += bucket.next(at) - at;
        }
        return new Bucket(bytes, size);
    }

    /** A prefix with millions of keys must not take the others' memory, or hold up the stream. */
    private List<Integer> newestOfEachPrefix(Bucket bucket, Collection<Integer> writes) {
        Multiset<ByteString> taken = HashMultiset.create();
        List<Integer> kept = new ArrayList<>();
        for (int at : writes.stream()
                .sorted(Comparator.comparingLong(bucket::offset).reversed())
                .toList()) {
            int length = placement.prefixLength(bucket.bytes, at + KEY_AT, bucket.keyLength(at));
            if (taken.add(UnsafeByteOperations.unsafeWrap(bucket.bytes, at + KEY_AT, length), 1) < MOST_KEYS) {
                kept.add(at);
            }
        }
        return kept;
    }

    private synchronized void set(int index, Bucket bucket) {
        if (dropped) {
            return;
        }
        int more = bucket.bytes.length - buckets.get(index).bytes.length;
        if (more != 0) {
            heap.take(more);
            takenBytes += more;
        }
        buckets.set(index, bucket);
    }

    /** Gives its memory back. */
    synchronized void drop() {
        if (dropped) {
            return;
        }
        dropped = true;
        for (int index = 0; index < buckets.length(); index++) {
            buckets.set(index, EMPTY);
        }
        heap.take(-takenBytes);
    }

    @Override
    public void close() {
        drop();
        heap.remove(this);
    }
}
