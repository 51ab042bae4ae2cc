package dev.tarn.protocol.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The <em>stream form</em> of a value, which it keeps from its writer through the log, the feed and the stores to its
 * reader. That is the value itself, or else it is <em>packed</em>: {@code mark:8 head:8}, then the rest of the value as a
 * zstd frame. The head is left plain to show a record's schema id. A value that starts with the mark is always packed.
 */
public final class PackedValues {
    /** Where a packed value's first bytes lie. */
    public static final int HEAD_AT = Long.BYTES;

    /** No record starts like this, and nor does any known kind of file. */
    private static final long MARK = 0x6B1D_4E9C_D7A3_E5F1L;

    private static final int HEAD_BYTES = 8;
    private static final int FRAME_AT = HEAD_AT + HEAD_BYTES;
    private static final int LEVEL = 1;

    /** Every leader unpacks each value to check it, so a few bytes may not stand for many. Padding sees to that. */
    public static final int LARGEST_RATIO = 32;

    private static final int SKIPPABLE_FRAME = 0x184D2A50;
    private static final int SKIPPABLE_HEADER_BYTES = 8;

    private PackedValues() {}

    public static boolean isPacked(byte[] bytes, int start, int length) {
        return length >= Long.BYTES && LittleEndian.getLong(bytes, start) == MARK;
    }

    /** Empty for a value that would shrink by less than an eighth, which isn't worth unpacking. */
    public static Optional<byte[]> tryPack(byte[] value) {
        return Optional.of(value)
                .filter(whole -> whole.length > FRAME_AT)
                .map(PackedValues::pack)
                .filter(packed -> packed.length < value.length - value.length / 8);
    }

    /** The stream form that takes the least work. */
    public static byte[] escape(byte[] value) {
        return isPacked(value, 0, value.length) ? pack(value) : value;
    }

    /** A stream form that reads the same in a base of any {@link Coding}. */
    public static byte[] escapeForAnyBase(byte[] value) {
        Limits.checkValue(value);
        if (!Coding.mayBeCompressed(value)) {
            return escape(value);
        }
        if (value.length < HEAD_BYTES) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "A patch can't hold a value of 4 to 7 bytes that starts like a zstd frame. Stream it instead");
        }
        return pack(value);
    }

    public static ByteString escape(ByteString value) {
        byte[] start = value.substring(0, Math.min(value.size(), Long.BYTES)).toByteArray();
        return isPacked(start, 0, start.length) ? UnsafeByteOperations.unsafeWrap(pack(value.toByteArray())) : value;
    }

    /** The value that has this stream form. Throws CORRUPT if none has. */
    public static byte[] unpack(byte[] stored) {
        return unpack(stored, null);
    }

    static byte[] unpack(byte[] stored, byte @Nullable [] dictionary) {
        if (!isPacked(stored, 0, stored.length)) {
            return stored;
        }
        byte[] value = new byte[unpackedBytes(stored)];
        System.arraycopy(stored, HEAD_AT, value, 0, HEAD_BYTES);
        int rest = value.length - HEAD_BYTES;
        try {
            Function<ZstdDecompressCtx, Integer> unpack = context ->
                    context.decompressByteArray(value, HEAD_BYTES, rest, stored, FRAME_AT, stored.length - FRAME_AT);
            int unpacked = dictionary == null
                    ? ZstdContexts.unpacking(null, unpack)
                    : ZstdContexts.unpackingOnce(dictionary, unpack);
            if (unpacked != rest) {
                throw malformed();
            }
        } catch (ZstdException e) {
            if (e.getErrorCode() == Zstd.errMemoryAllocation()) {
                // Replicas skip what is corrupt.
                throw new OutOfMemoryError("zstd has no memory to unpack a value");
            }
            throw new TarnException(ErrorCode.CORRUPT, "A compressed value is malformed", e);
        }
        return value;
    }

    /** The size of what {@link #unpack} would return. */
    public static int unpackedBytes(byte[] stored) {
        if (!isPacked(stored, 0, stored.length)) {
            return stored.length;
        }
        long rest =
                stored.length > FRAME_AT ? Zstd.getFrameContentSize(stored, FRAME_AT, stored.length - FRAME_AT) : -1;
        if (rest < 0 || rest > Math.min(Limits.REQUEST_BYTES, (long) LARGEST_RATIO * stored.length) - HEAD_BYTES) {
            throw malformed();
        }
        return HEAD_BYTES + (int) rest;
    }

    static byte[] pack(byte[] value) {
        return pack(value, LEVEL, null, 0);
    }

    static byte[] pack(byte[] value, int level, @Nullable ZstdDictCompress dictionary, int leastBytes) {
        int rest = value.length - HEAD_BYTES;
        byte[] packed =
                new byte[Math.max(leastBytes, FRAME_AT + (int) Zstd.compressBound(rest)) + SKIPPABLE_HEADER_BYTES];
        LittleEndian.putLong(packed, 0, MARK);
        System.arraycopy(value, 0, packed, HEAD_AT, HEAD_BYTES);
        Function<ZstdCompressCtx, Integer> pack = context ->
                context.compressByteArray(packed, FRAME_AT, packed.length - FRAME_AT, value, HEAD_BYTES, rest);
        int size = FRAME_AT
                + (dictionary == null
                        ? ZstdContexts.packing(level, null, pack)
                        : ZstdContexts.packingOnce(level, dictionary, pack));
        int padding = Math.max(leastBytes, value.length / LARGEST_RATIO + 1) - size;
        if (padding > 0) {
            LittleEndian.putInt(packed, size, SKIPPABLE_FRAME);
            LittleEndian.putInt(packed, size + Integer.BYTES, padding);
            size += SKIPPABLE_HEADER_BYTES;
            Arrays.fill(packed, size, size + padding, (byte) 0);
            size += padding;
        }
        return Arrays.copyOf(packed, size);
    }

    private static TarnException malformed() {
        return new TarnException(ErrorCode.CORRUPT, "A compressed value is malformed");
    }
}
