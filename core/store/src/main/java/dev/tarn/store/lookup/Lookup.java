package dev.tarn.store.lookup;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.store.base.Base;
import dev.tarn.store.io.NativeMemory;
import dev.tarn.store.lookup.LookupBatch.Result;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.lang.foreign.Arena;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads one entry of one store at a time, for one thread. It throws {@link Failed} and {@link Cold}. */
public final class Lookup {
    /** No stream entry reaches this cut. */
    private static final long NO_STREAM = Long.MAX_VALUE;

    private final LookupBatch batch = new LookupBatch();
    private final ColdPagePolicy coldPages;
    private final IntConsumer beforeCopying;

    /** What to do about an entry whose file is not in memory. */
    public enum ColdPagePolicy {
        /** Read it through the mapping, and keep it out of the cache. */
        MAP,
        /** Take it from the cache, and never wait. */
        SKIP,
        /** Take it from the cache, or else wait for the disk. */
        LOAD
    }

    /** Thrown by a look-up under {@link ColdPagePolicy#SKIP} that would have to wait for the disk. */
    public static final class Cold extends RuntimeException {
        private static final long serialVersionUID = 1;

        Cold() {
            super(null, null, false, false);
        }
    }

    /** CORRUPT for damage, or UNAVAILABLE if the store is closed or trimmed past the cut. */
    public static final class Failed extends TarnException {
        private static final long serialVersionUID = 1;

        private final transient @Nullable Base damagedBase;

        Failed(ErrorCode code, String message, @Nullable Base damagedBase) {
            super(code, message);
            this.damagedBase = damagedBase;
        }

        /** Null if a stream store is damaged, or nothing is. */
        public @Nullable Base damagedBase() {
            return damagedBase;
        }
    }

    public Lookup(ColdPagePolicy coldPages) {
        this(coldPages, _ -> {});
    }

    /** @param beforeCopying is told the size of each entry before that is read, and may wait or throw */
    public Lookup(ColdPagePolicy coldPages, IntConsumer beforeCopying) {
        this.beforeCopying = beforeCopying;
        this.coldPages = coldPages;
    }

    /** Throws unless what was looked up since the store had this state was derived from all of its writes. */
    public static void requireNoGapsSince(StreamStore stream, StreamState earlier) {
        if (stream.hasHadGapsSince(earlier)) {
            throw new Failed(ErrorCode.UNAVAILABLE, "The replica is catching up with a compacted stream", null);
        }
    }

    /** The key's last put, delete or delta, if that is at or above the cut. */
    public @Nullable StreamEntry last(StreamStore store, byte[] key, long cut) {
        read(key, new LookupSource(store, null, cut));
        return batch.streamOffset() < 0 ? null : batch.entry(0);
    }

    public @Nullable StreamEntry part(StreamStore deltas, byte[] key, int number) {
        read(key, new LookupSource(deltas, null, null, null, 0, OptionalLong.of(number)));
        return batch.streamOffset() < 0 ? null : batch.entry(0);
    }

    /** As the base stores it. The stream is that of the base's replica. */
    public byte @Nullable [] inBase(StreamStore stream, Base base, byte[] key) {
        return read(key, new LookupSource(stream, base, NO_STREAM)) == Result.FOUND ? batch.value() : null;
    }

    /** From the base's index alone, and so wrong for about one absent key in a billion. */
    public boolean seemsInBase(StreamStore stream, Base base, byte[] key) {
        locate(key, new LookupSource(stream, base, NO_STREAM));
        return batch.probe(0).atEntry() || checked(batch.read(0)) != Result.ABSENT;
    }

    private void locate(byte[] key, LookupSource source) {
        batch.clear();
        batch.add(key, 0, key.length, KeyHash.of(key), source);
        batch.locate();
    }

    private Result read(byte[] key, LookupSource source) {
        locate(key, source);
        beforeCopying.accept(batch.locatedBytes(0));
        ColdEntry cold = coldPages == ColdPagePolicy.MAP ? null : ColdEntry.of(batch.probe(0));
        return checked(cold == null ? batch.read(0) : read(cold));
    }

    private Result checked(Result result) {
        return switch (result) {
            case FOUND, ABSENT, DELTA -> result;
            case CLOSED -> throw new Failed(ErrorCode.UNAVAILABLE, "The version's files are closed", null);
            case CORRUPT -> throw new Failed(ErrorCode.CORRUPT, "An entry is damaged", batch.damagedBase(0));
        };
    }

    private Result read(ColdEntry entry) {
        try (Arena arena = Arena.ofConfined()) {
            if (!entry.fetchFromMemory(NativeMemory.allocate(entry.bufferBytes(), arena), 0)) {
                if (coldPages == ColdPagePolicy.SKIP) {
                    throw new Cold();
                }
                entry.fetchFromDisk();
            }
            entry.remember();
            return batch.read(0);
        }
    }
}
