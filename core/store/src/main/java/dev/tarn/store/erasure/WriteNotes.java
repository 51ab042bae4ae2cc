package dev.tarn.store.erasure;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tarn.proto.KeyPrint;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A stream store's notes of where erased keys were last written. Each lies under its erasure's screen. A <em>plain</em> note lies at the write's
 * offset. A <em>carried</em> one lies at a later copy of the erasure, so that it outlives a trim, and has the position in its value. For one thread at a time.
 */
public final class WriteNotes {
    private static final ByteString PLAIN = ByteString.copyFrom(new byte[1]);

    private final StreamErasures stored;
    private final Set<Long> offsetsRead = new HashSet<>();
    /** The positions in the carried notes at those offsets, by qualifier. */
    private final Map<Long, Long> carried = new HashMap<>();

    public WriteNotes(StreamErasures stored) {
        this.stored = stored;
    }

    static void add(StreamChunkBuilder chunk, long screen, long digest, long offset) {
        chunk.add(bytes(screen), offset, Kind.ERASURE, StoredWrites.numbered(~digest, PLAIN));
    }

    static void carry(StreamChunkBuilder chunk, KeyPrint print, long offset, long writtenEnd) {
        chunk.add(
                bytes(print.getScreen()),
                offset,
                Kind.ERASURE,
                StoredWrites.numbered(carriedAs(print), bytes(writtenEnd)));
    }

    /** No noted write of the erased key lies at or past this position. */
    public long writtenEnd(KeyPrint print) {
        long plain = stored.find(print.getScreen(), ~print.getDigest());
        long copy = stored.find(print.getScreen(), carriedAs(print));
        if (copy <= plain) {
            return plain + 1;
        }
        if (offsetsRead.add(copy)) {
            read(copy);
        }
        // The index may still have a note that was trimmed.
        return carried.getOrDefault(carriedAs(print), copy);
    }

    private void read(long offset) {
        StreamChunk chunk = stored.store().readChunk(offset, 1);
        if (chunk != null) {
            chunk.entries(Set.of(Kind.ERASURE)).stream()
                    .filter(entry -> entry.offset() == offset && entry.value().length == 2 * Long.BYTES)
                    .forEach(entry -> carried.merge(
                            StoredWrites.number(entry),
                            Longs.fromByteArray(StoredWrites.afterNumber(entry).toByteArray()),
                            Math::max));
        }
    }

    private static long carriedAs(KeyPrint print) {
        return print.getDigest() ^ Long.MIN_VALUE;
    }

    private static ByteString bytes(long number) {
        return ByteString.copyFrom(Longs.toByteArray(number));
    }
}
