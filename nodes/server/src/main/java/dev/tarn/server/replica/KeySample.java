package dev.tarn.server.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import dev.tarn.proto.HotKey;
import dev.tarn.protocol.get.RequestCodec;
import java.nio.ByteBuffer;
import java.util.List;

/** A random sample of the keys that were read, or written, in one window, of about the same size at any rate. Thread-safe. */
final class KeySample {
    private static final int WANTED = 1_000;
    private static final int BYTES = 64 << 10;
    private static final int LISTED = 5;
    /** Fewer could be chance. */
    private static final int FEWEST_HITS = 4;

    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int FULL = Integer.MAX_VALUE;
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

    /** One key in so many is taken. */
    private volatile int interval = 1;
    /** Each key after its length. A dataset that is never read has no buffer. */
    private ByteBuffer taken = EMPTY;

    /** @param seed differs from one request to the next */
    void offer(RequestCodec request, long seed) {
        int step = interval;
        for (long key = below(step, seed); key < request.count(); key += step) {
            if (!take(request.keyBytes(), request.keyOffset((int) key), request.keyLength((int) key))) {
                return;
            }
        }
    }

    void offer(ByteString key, long seed) {
        if (below(interval, seed) == 0) {
            take(key.toByteArray(), 0, key.size());
        }
    }

    private static long below(int bound, long seed) {
        return (((seed * GOLDEN_RATIO) >>> Integer.SIZE) * bound) >>> Integer.SIZE;
    }

    private synchronized boolean take(byte[] bytes, int offset, int length) {
        if (taken.capacity() == 0) {
            taken = ByteBuffer.allocate(BYTES);
        }
        if (taken.remaining() < Integer.BYTES + length) {
            interval = FULL;
            return false;
        }
        taken.putInt(length).put(bytes, offset, length);
        return true;
    }

    /** Starts the next window. Its rate of sampling follows from the number of keys that this one had. */
    List<HotKey> takeHottest(long keysRead, double seconds) {
        ByteBuffer keys;
        synchronized (this) {
            keys = ByteBuffer.allocate(taken.position());
            if (keys.capacity() > 0) {
                keys.put(taken.flip()).flip();
                taken.clear();
            }
            interval = Math.clamp(keysRead / WANTED, 1, FULL);
        }
        Multiset<ByteString> hits = HashMultiset.create();
        while (keys.hasRemaining()) {
            hits.add(ByteString.copyFrom(keys, keys.getInt()));
        }
        Multiset<ByteString> hot = Multisets.filter(hits, key -> hits.count(key) >= FEWEST_HITS);
        return Multisets.copyHighestCountFirst(hot).entrySet().stream()
                .limit(LISTED)
                .map(key -> HotKey.newBuilder()
                        .setKey(key.getElement())
                        .setPerSecond(keysRead / seconds * key.getCount() / hits.size())
                        .build())
                .toList();
    }
}
