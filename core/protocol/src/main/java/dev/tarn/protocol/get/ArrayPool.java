package dev.tarn.protocol.get;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Arrays for the bodies of replies. The one that came back last goes out first, so it is still in the processor's cache,
 * where a new one would have to be fetched from memory and cleared. Thread-safe.
 */
public final class ArrayPool {
    /** Keeps nothing. */
    public static final ArrayPool NONE = new ArrayPool(0);

    private static final int SMALLEST = 256;

    private final int maxBytes;
    /** By the logarithm of their size. */
    private final List<Deque<byte[]>> free =
            Stream.<Deque<byte[]>>generate(ArrayDeque::new).limit(Integer.SIZE).toList();

    private int bytes;

    /** @param maxBytes of the arrays that wait to be used again */
    public ArrayPool(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** At least this long, with any content. */
    public byte[] take(int length) {
        if (!keeps(length)) {
            return new byte[length];
        }
        int size = Integer.highestOneBit(Math.max(SMALLEST, length) - 1) << 1;
        synchronized (this) {
            byte[] array = free.get(Integer.numberOfTrailingZeros(size)).pollFirst();
            if (array != null) {
                bytes -= size;
                return array;
            }
        }
        return new byte[size];
    }

    public void giveBack(byte[] array) {
        if (keeps(array.length) && Integer.bitCount(array.length) == 1) {
            synchronized (this) {
                if (bytes + array.length <= maxBytes) {
                    bytes += array.length;
                    free.get(Integer.numberOfTrailingZeros(array.length)).addFirst(array);
                }
            }
        }
    }

    private boolean keeps(int length) {
        return length <= maxBytes / 8 && maxBytes > 0;
    }
}
