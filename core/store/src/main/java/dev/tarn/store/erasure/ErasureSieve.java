package dev.tarn.store.erasure;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyHash;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.memory.MemoryPins;
import dev.tarn.store.memory.Prefetcher;
import dev.tarn.store.stream.IndexTable;
import dev.tarn.store.stream.StreamTable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the indexes' tags which keys of a batch may be erased. Their cache misses overlap, as in a {@link LookupBatch}. For one
 * thread at a time, and reused: {@link #begin}, {@link #add} each key, {@link #run}. See journal/erasure.md.
 */
public final class ErasureSieve {
    /** That of the key, and that of its prefix. */
    private static final int SCREENS_PER_KEY = 2;

    private final Prefetcher prefetcher = new Prefetcher();
    private final ByteBuffer screenBytes = ByteBuffer.allocate(Long.BYTES);
    private final Lister lister = new Lister();
    private @Nullable StreamTable[] tables = {};
    private boolean[] passed = {};

    // By screen.
    private int[] keys = {};
    private long[] hashes = {};
    private int[] checks = {};
    private int screens;

    public void begin(int count) {
        if (passed.length < count) {
            passed = new boolean[count];
            tables = new StreamTable[count];
            keys = new int[SCREENS_PER_KEY * count];
            hashes = new long[keys.length];
            checks = new int[keys.length];
        }
        screens = 0;
    }

    /** The erasures' store must be no snapshot, and its position must have been noted. */
    public void add(int key, StreamErasures erasures, byte[] bytes, int start, int length, long keyHash) {
        tables[key] = erasures.store().table();
        passed[key] = false;
        lister.key = key;
        var _ = ErasedKeys.find(lister, erasures.placement(), bytes, start, length, keyHash);
    }

    public void run() {
        int pin = MemoryPins.pin();
        try {
            prefetcher.begin(screens);
            for (int i = 0; i < screens; i++) {
                prefetcher.add(indexOf(i).tagsAddress(hashes[i]));
            }
            prefetcher.load();
            for (int i = 0; i < screens; i++) {
                passed[keys[i]] |= indexOf(i).candidateAddress(hashes[i], checks[i]) != 0;
            }
        } catch (IllegalStateException _) {
            // An index has grown or was closed. The exact search tells which.
            Arrays.fill(passed, true);
        } finally {
            MemoryPins.unpin(pin);
            for (int i = 0; i < screens; i++) {
                tables[keys[i]] = null;
            }
        }
    }

    /** If so, {@link StreamErasures} has the answer. */
    public boolean mayBeErased(int key) {
        return passed[key];
    }

    private IndexTable indexOf(int screen) {
        return requireNonNull(tables[keys[screen]]).index().tableOf(hashes[screen]);
    }

    /** Notes the screens that a search asks for. */
    private final class Lister implements ErasedKeys.Index {
        int key;

        @Override
        public boolean hasScreen(long screen) {
            byte[] stored = screenBytes.putLong(0, screen).array();
            keys[screens] = key;
            hashes[screens] = StreamErasures.indexHash(requireNonNull(tables[key]), stored, 0);
            checks[screens++] = (int) KeyHash.of(stored);
            return false;
        }

        @Override
        public long find(long screen, long digest) {
            return -1;
        }
    }
}
