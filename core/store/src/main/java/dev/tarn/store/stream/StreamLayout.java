package dev.tarn.store.stream;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.stream.StreamEntry.Identity;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A stream entry's bytes: an {@link EntryLayout} with the further header fields {@code kind:1 offset:8}. */
public final class StreamLayout {
    public static final EntryLayout ENTRY = EntryLayout.STREAM;

    private static final @Nullable Kind[] KINDS = new Kind[1 << Byte.SIZE];

    static {
        for (Kind kind : Kind.values()) {
            KINDS[kind.code] = kind;
        }
    }

    private StreamLayout() {}

    /** Whether the entry is of a known kind, and long enough for it. */
    static boolean isWellFormed(byte[] bytes, int entry) {
        Kind kind = kindIfKnown(bytes, entry);
        return kind != null
                && (kind.identity != Identity.QUALIFIED_KEY || EntryLayout.valueLength(bytes, entry) >= Long.BYTES);
    }

    public static Kind kind(byte[] bytes, int entry) {
        return Objects.requireNonNull(kindIfKnown(bytes, entry));
    }

    /** A set of kinds in one number. */
    public static int mask(Set<Kind> kinds) {
        return kinds.stream().mapToInt(kind -> 1 << kind.code).sum();
    }

    public static long offset(byte[] bytes, int entry) {
        return EntryLayout.streamOffset(bytes, entry);
    }

    static int keyStart(int entry) {
        return entry + ENTRY.headerBytes();
    }

    static int valueStart(byte[] bytes, int entry) {
        return keyStart(entry) + EntryLayout.keyLength(bytes, entry);
    }

    static void write(byte[] bytes, int entry, ByteString key, long offset, Kind kind, ByteString value) {
        bytes[entry + EntryLayout.KIND_AT] = kind.code;
        LittleEndian.putLong(bytes, entry + EntryLayout.OFFSET_AT, offset);
        ENTRY.write(bytes, entry, key, value);
    }

    public static StreamEntry read(byte[] bytes, int entry) {
        return new StreamEntry(key(bytes, entry), offset(bytes, entry), kind(bytes, entry), value(bytes, entry));
    }

    public static byte[] key(byte[] bytes, int entry) {
        return Arrays.copyOfRange(bytes, keyStart(entry), valueStart(bytes, entry));
    }

    public static byte[] value(byte[] bytes, int entry) {
        int start = valueStart(bytes, entry);
        return Arrays.copyOfRange(bytes, start, start + EntryLayout.valueLength(bytes, entry));
    }

    private static @Nullable Kind kindIfKnown(byte[] bytes, int entry) {
        return KINDS[Byte.toUnsignedInt(bytes[entry + EntryLayout.KIND_AT])];
    }
}
