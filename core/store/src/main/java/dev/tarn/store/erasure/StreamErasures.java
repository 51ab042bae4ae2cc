package dev.tarn.store.erasure;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamTable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The erasures in a stream store, which count whatever a version's cut is. They are found from the index alone, so no read waits
 * for the disk. Each is two entries under its screen: one with the qualifier 0, and one with its digest. The first may
 * also say where the same erasure lay before, since a consumer of changes that has passed that offset needs no second telling.
 */
public record StreamErasures(StreamStore store, KeyPlacement placement) implements ErasedKeys.Index {
    private static final int REPEAT_BYTES = 3 * Long.BYTES;

    /** @param earlier an offset at which the stream has had the same erasure, or -1 */
    static void add(StreamChunkBuilder chunk, KeyPrint print, long offset, long earlier) {
        ByteString key = ByteString.copyFrom(Longs.toByteArray(print.getScreen()));
        ByteString repeat = earlier < 0
                ? ByteString.EMPTY
                : ByteString.copyFrom(Bytes.concat(Longs.toByteArray(print.getDigest()), Longs.toByteArray(earlier)));
        chunk.add(key, offset, Kind.ERASURE, StoredWrites.numbered(print.getDigest(), ByteString.EMPTY));
        chunk.add(key, offset, Kind.ERASURE, StoredWrites.numbered(0, repeat));
    }

    /** For those of the entries' erasures that are known to be repeats: the offset of the one before, by the erasure's offset and digest. */
    public static Table<Long, Long, Long> repeats(List<StreamEntry> entries) {
        Table<Long, Long, Long> earlier = HashBasedTable.create();
        for (StreamEntry entry : entries) {
            if (entry.kind() == Kind.ERASURE && entry.value().length == REPEAT_BYTES) {
                ByteBuffer repeat = StoredWrites.afterNumber(entry).asReadOnlyByteBuffer();
                earlier.put(entry.offset(), repeat.getLong(), repeat.getLong());
            }
        }
        return earlier;
    }

    /** Whether an entry of the kind ERASURE is one, and not a note of a {@linkplain WriteNotes later write}. */
    public static boolean erases(StreamEntry entry) {
        return entry.value().length == Long.BYTES;
    }

    /** Reads about so many bytes from an offset on, and gives the prints that no later record repeats. Returns where to go on. */
    public long scan(long from, int maxBytes, Consumer<KeyPrint> action) {
        StreamChunk chunk = store.readChunk(store.nextWith(Set.of(Kind.ERASURE), from), maxBytes);
        if (chunk == null) {
            return store.state().position();
        }
        for (StreamEntry entry : chunk.entries(Set.of(Kind.ERASURE))) {
            long screen = Longs.fromByteArray(entry.key());
            long digest = StoredWrites.number(entry);
            if (digest != 0 && erases(entry) && find(screen, digest) == entry.offset()) {
                action.accept(KeyPrint.newBuilder()
                        .setScreen(screen)
                        .setDigest(digest)
                        .build());
            }
        }
        return chunk.to();
    }

    /** Ask after noting the stream's position. */
    public boolean isEmpty() {
        return !store.table().hasSeen(Kind.ERASURE);
    }

    public boolean contains(byte[] key) {
        return offsetOf(key) >= 0;
    }

    /** The offset of a record that erases the key, or -1. */
    public long offsetOf(byte[] key) {
        return isEmpty() ? -1 : offsetOf(key, 0, key.length, KeyHash.of(key));
    }

    public long offsetOf(byte[] bytes, int start, int length, long keyHash) {
        return ErasedKeys.find(this, placement, bytes, start, length, keyHash);
    }

    @Override
    public boolean hasScreen(long screen) {
        return find(screen, 0) >= 0;
    }

    @Override
    public long find(long screen, long digest) {
        byte[] key = Longs.toByteArray(screen);
        return store.table().offsetOf(indexHash(store.table(), key, digest), (int) KeyHash.of(key));
    }

    static long indexHash(StreamTable table, byte[] screen, long digest) {
        return table.hasher.qualified(table.hasher.ofKey(screen, 0, screen.length), digest);
    }
}
