package dev.tarn.server.feed;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.replica.Composed;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.store.LookupBatch;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamState;
import dev.tarn.store.StreamStore;
import org.jspecify.annotations.Nullable;

/** Reads single keys of a version for jobs that go through a whole replica. It blocks, and is for one job at a time. */
final class VersionReader {
    private final StreamStore stream;
    private final HeldVersion version;
    private final LookupBatch lookup = new LookupBatch();

    VersionReader(StreamStore stream, HeldVersion version) {
        this.stream = stream;
        this.version = version;
    }

    /** What a key reads as, given its last stream entry, which lies at or above the cut, and a state from before that. */
    byte @Nullable [] value(StreamEntry entry, StreamState state, DatasetCodec codec) {
        return switch (entry.kind()) {
            case PUT -> entry.value();
            case DELETE -> null;
            case COMPOSED ->
                Composed.of(entry)
                        .resolve(version.cut(), decodedInBase(entry.key()), state, codec)
                        .value();
        };
    }

    /** The same as a checkpoint keeps it. */
    byte @Nullable [] baseValue(StreamEntry entry, StreamState state, DatasetCodec codec) {
        return entry.kind() == StreamEntry.Kind.COMPOSED
                ? Composed.of(entry).toBaseValue(version.cut(), decodedInBase(entry.key()), state, codec)
                : value(entry, state, codec);
    }

    private byte @Nullable [] decodedInBase(byte[] key) {
        byte[] stored = inBase(key);
        return stored == null ? null : version.decode(stored);
    }

    /** As the base stores it. */
    byte @Nullable [] inBase(byte[] key) {
        lookup.clear();
        lookup.add(key, 0, key.length, KeyHash.of(key), stream, version.base(), Long.MAX_VALUE);
        lookup.locate();
        return switch (lookup.read(0)) {
            case FOUND -> lookup.value();
            case ABSENT -> null;
            case CLOSED -> throw new TarnException(ErrorCode.UNAVAILABLE, "Version " + version.number() + " is gone");
            case CORRUPT, COMPOSED -> throw new TarnException(ErrorCode.CORRUPT, "An entry of a base is damaged");
        };
    }
}
