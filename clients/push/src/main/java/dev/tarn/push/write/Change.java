package dev.tarn.push.write;

import dev.tarn.client.Write;
import dev.tarn.proto.FieldUpdates;
import org.jspecify.annotations.Nullable;

/**
 * One write that a row asks for, with what a batch must know of it.
 *
 * @param write without its id
 * @param bytes about its size
 */
public record Change(
        Kind kind,
        byte[] key,
        Write write,
        long bytes,
        @Nullable String id) {
    public enum Kind {
        /** A put or a delete. */
        WHOLE,
        SET,
        ADD,
        APPEND
    }

    public static Change put(byte[] key, byte[] value) {
        return new Change(Kind.WHOLE, key, Write.put(key, value), (long) key.length + value.length, null);
    }

    public static Change delete(byte[] key) {
        return new Change(Kind.WHOLE, key, Write.delete(key), key.length, null);
    }

    static Change tombstone(byte[] key, long highestOrder) {
        return new Change(Kind.WHOLE, key, Write.tombstone(key, highestOrder), key.length, null);
    }

    static Change delete(byte[] key, long order) {
        return new Change(Kind.WHOLE, key, Write.delete(key, order), key.length, null);
    }

    static Change merge(Kind kind, byte[] key, Write write, FieldUpdates fields) {
        return new Change(kind, key, write, (long) key.length + fields.getSerializedSize(), null);
    }

    public static Change set(byte[] key, FieldUpdates fields) {
        return new Change(Kind.SET, key, Write.set(key, fields), (long) key.length + fields.getSerializedSize(), null);
    }

    Change withLabel(@Nullable String label) {
        return label == null ? this : new Change(kind, key, write.withLabel(label), bytes, id);
    }

    /** The same change, made by another write. */
    public Change with(Write other) {
        return new Change(kind, key, other, bytes, id);
    }

    public Change withId(String other) {
        return new Change(kind, key, write, bytes, other);
    }

    public Write toWrite() {
        return id == null ? write : write.withId(id);
    }
}
