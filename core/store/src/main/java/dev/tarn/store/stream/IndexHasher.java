package dev.tarn.store.stream;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.stream.StreamEntry.Identity;
import java.security.SecureRandom;

/**
 * Hashes keys for one store's {@link StreamIndex}. Anyone can make keys with the same {@link KeyHash}, so the slot comes
 * from a hash whose seed only this store knows.
 */
public final class IndexHasher {
    private static final SecureRandom SEEDS = new SecureRandom();

    final long seed;
    private final Hasher64 hasher;

    public IndexHasher() {
        this(SEEDS.nextLong());
    }

    IndexHasher(long seed) {
        this.seed = seed;
        hasher = Hashing.komihash5_0(seed);
    }

    public long ofKey(byte[] bytes, int start, int length) {
        return hasher.hashBytesToLong(bytes, start, length);
    }

    public long qualified(long ofKey, long qualifier) {
        return hasher.hashLongLongToLong(ofKey, qualifier);
    }

    long ofEntryKey(byte[] bytes, int entry) {
        return ofKey(bytes, StreamLayout.keyStart(entry), EntryLayout.keyLength(bytes, entry));
    }

    /** Of the entry's {@link Identity}, or of its key if it has none. */
    long ofEntry(byte[] bytes, int entry) {
        long hash = ofEntryKey(bytes, entry);
        return StreamLayout.kind(bytes, entry).identity == Identity.QUALIFIED_KEY
                ? qualified(hash, LittleEndian.getLong(bytes, StreamLayout.valueStart(bytes, entry)))
                : hash;
    }

    /** More bits by which the index tells keys apart. */
    static int check(byte[] bytes, int entry) {
        return (int) KeyHash.of(bytes, StreamLayout.keyStart(entry), EntryLayout.keyLength(bytes, entry));
    }
}
