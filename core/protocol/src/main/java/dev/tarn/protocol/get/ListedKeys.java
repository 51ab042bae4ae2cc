package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.LittleEndian;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the distinct keys that begin with one prefix, for one thread, which reuses it. Directories and replies hold each key in
 * the form that this does: {@code length:2 bytes}, little-endian.
 */
public final class ListedKeys {
    private static final int RETAINED_BYTES = 1 << 20;

    /** With the comma that ends it. */
    private byte[] prefix = {};

    /** Set if the prefix is known by its {@link #hash} alone. */
    private @Nullable KeyPlacement byHash;

    private long hash;
    private byte[] bytes = {};

    /** Where each key's length lies, and then where the next would. */
    private int[] starts = new int[1];

    private int count;

    /** Open addressing over the keys, each as its number plus one. Empty until a key may be a repeat. */
    private char[] table = {};

    private boolean mayRepeat;

    public void begin(byte[] request, int start, int length) {
        prefix = Arrays.copyOfRange(request, start, start + length + 1);
        prefix[length] = ',';
        byHash = null;
        bytes = bytes.length > RETAINED_BYTES ? new byte[0] : bytes;
        clear();
    }

    /** For a prefix of which only the hash is known. */
    public void begin(KeyPlacement placement, long prefixHash) {
        byHash = placement;
        hash = prefixHash;
        clear();
    }

    public void clear() {
        count = 0;
        mayRepeat = false;
    }

    /** The prefix, and the comma that ends it. */
    public byte[] prefix() {
        return prefix;
    }

    public long prefixHash() {
        return byHash != null ? hash : KeyHash.of(prefix, 0, prefix.length - 1);
    }

    /** Until this is called, the caller vouches that no key is offered twice. */
    public void expectRepeats() {
        if (!mayRepeat) {
            mayRepeat = true;
            rehash();
        }
    }

    /** Whether the key whose length lies at that index has the prefix. */
    public boolean matches(byte[] from, int at) {
        int key = at + Short.BYTES;
        if (byHash != null) {
            return byHash.prefixHash(from, key, LittleEndian.getUnsignedShort(from, at)) == hash;
        }
        return LittleEndian.getUnsignedShort(from, at) >= prefix.length
                && Arrays.equals(from, key, key + prefix.length, prefix, 0, prefix.length);
    }

    /** Takes a key that {@link #matches}. Throws TOO_LARGE past the limit. */
    public void add(byte[] from, int at) {
        int size = Short.BYTES + LittleEndian.getUnsignedShort(from, at);
        int slot = mayRepeat ? slotOf(from, at, size) : -1;
        if (slot >= 0 && table[slot] != 0) {
            return;
        }
        int end = starts[count];
        if (count + 1 == starts.length || end + size > bytes.length) {
            grow(end + size);
        }
        System.arraycopy(from, at, bytes, end, size);
        starts[++count] = end + size;
        if (slot >= 0) {
            table[slot] = (char) count;
            if (2 * count > table.length) {
                rehash();
            }
        }
    }

    private void grow(int neededBytes) {
        if (count == Limits.KEYS_PER_REQUEST) {
            throw TarnException.remote(
                    ErrorCode.TOO_LARGE,
                    "The prefix has more than " + Limits.KEYS_PER_REQUEST
                            + " keys, counting those deleted since the last full push. Get its rows by their keys");
        }
        starts = count + 1 < starts.length
                ? starts
                : Arrays.copyOf(starts, Math.min(2 * starts.length, Limits.KEYS_PER_REQUEST + 1));
        bytes = neededBytes <= bytes.length ? bytes : Arrays.copyOf(bytes, 2 * neededBytes);
    }

    private void rehash() {
        table = new char[8 * Integer.highestOneBit(count + 1)];
        for (int key = 0; key < count; key++) {
            table[slotOf(bytes, starts[key], starts[key + 1] - starts[key])] = (char) (key + 1);
        }
    }

    private int slotOf(byte[] from, int at, int size) {
        int mask = table.length - 1;
        int slot = (int) KeyHash.of(from, at, size) & mask;
        while (table[slot] != 0
                && !Arrays.equals(from, at, at + size, bytes, starts[table[slot] - 1], starts[table[slot]])) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    public int count() {
        return count;
    }

    public byte[] bytes() {
        return bytes;
    }

    /** Where a key's length lies in the {@link #bytes}. For {@link #count}, where the last key ends. */
    public int start(int key) {
        return starts[key];
    }

    public int offset(int key) {
        return starts[key] + Short.BYTES;
    }

    public int length(int key) {
        return starts[key + 1] - offset(key);
    }

    public byte[] copyOf(int key) {
        return Arrays.copyOfRange(bytes, offset(key), starts[key + 1]);
    }
}
