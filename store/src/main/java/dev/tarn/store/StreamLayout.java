package dev.tarn.store;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.StreamEntry.Kind;
import java.util.Arrays;

/** A stream entry's bytes: an {@link EntryLayout} with the further header fields {@code kind:1 offset:8}. */
final class StreamLayout {
    static final EntryLayout ENTRY = EntryLayout.STREAM;
    static final byte PUT = EntryLayout.PUT;
    static final byte DELETE = 1;
    static final byte COMPOSED = 2;

    private StreamLayout() {}

    static byte kind(byte[] bytes, int entry) {
        return bytes[entry + EntryLayout.KIND_AT];
    }

    static long offset(byte[] bytes, int entry) {
        return EntryLayout.streamOffset(bytes, entry);
    }

    static long hash(byte[] bytes, int entry) {
        return KeyHash.of(bytes, entry + ENTRY.headerBytes(), EntryLayout.keyLength(bytes, entry));
    }

    static void write(byte[] bytes, int entry, ByteString key, long offset, Kind kind, ByteString value) {
        bytes[entry + EntryLayout.KIND_AT] = switch (kind) {
            case PUT -> PUT;
            case DELETE -> DELETE;
            case COMPOSED -> COMPOSED;
        };
        LittleEndian.putLong(bytes, entry + EntryLayout.OFFSET_AT, offset);
        ENTRY.write(bytes, entry, key, value);
    }

    static StreamEntry read(byte[] bytes, int entry) {
        int key = entry + ENTRY.headerBytes();
        int value = key + EntryLayout.keyLength(bytes, entry);
        Kind kind = switch (kind(bytes, entry)) {
            case PUT -> Kind.PUT;
            case DELETE -> Kind.DELETE;
            default -> Kind.COMPOSED;
        };
        return new StreamEntry(
                Arrays.copyOfRange(bytes, key, value),
                offset(bytes, entry),
                kind,
                Arrays.copyOfRange(bytes, value, value + EntryLayout.valueLength(bytes, entry)));
    }
}
