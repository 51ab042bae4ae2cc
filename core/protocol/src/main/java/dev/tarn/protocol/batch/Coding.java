package dev.tarn.protocol.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdException;
import com.google.common.base.Suppliers;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How one push stores its values: as they are, or with zstd. Any thread may use it.
 *
 * <p>In every partition, a compressed push starts with a block that holds its dictionary. So a base itself says how it
 * is coded, wherever it is copied and whichever version it becomes. In such a base a value that starts like a zstd frame
 * is one, and any other is stored as it is. In every base a value may also be {@linkplain PackedValues packed}, as a
 * checkpoint keeps what was streamed.
 */
public final class Coding {
    public static final Coding PLAIN = new Coding(null);

    /** Four to seven times slower than zstd's default, for 8 to 28% fewer bytes. A value is packed once, and kept twelve times. */
    private static final int LEVEL = 9;

    /** Without a dictionary, higher levels gain next to nothing. See journal/compression.md. */
    private static final int LEVEL_WITHOUT_DICTIONARY = 3;

    private static final int FRAME_MAGIC = 0xFD2FB528;

    /** Of the byte after the magic number. */
    private static final int DICTIONARY_ID_BITS = 0b11;

    /** Marks the dictionary's block. No manifest counts this attempt, so whatever reads rows skips it. */
    private static final long DICTIONARY_ATTEMPT = 0x7A73_7464_6469_6374L;

    /** All of a server's replicas of a push share one dictionary. */
    private static final Interner<Coding> SHARED = Interners.newWeakInterner();

    private final @Nullable ByteString dictionary;
    private final Supplier<ZstdDictCompress> compressing;
    private final Supplier<ZstdDictDecompress> decompressing;

    private Coding(@Nullable ByteString dictionary) {
        this.dictionary = dictionary;
        compressing = Suppliers.memoize(() -> new ZstdDictCompress(dictionaryBytes(), level()));
        decompressing = Suppliers.memoize(() -> new ZstdDictDecompress(dictionaryBytes()));
    }

    /** The dictionary may be empty. */
    public static Coding zstd(ByteString dictionary) {
        return SHARED.intern(new Coding(dictionary));
    }

    /** The coding of the push whose batch log starts with this block. */
    public static Coding of(Block first) {
        if (first.attempt() != DICTIONARY_ATTEMPT) {
            return PLAIN;
        }
        List<ByteString> values = new ArrayList<>();
        first.forEach((key, value) -> values.add(ByteString.copyFrom(value)));
        return zstd(ByteString.copyFrom(values));
    }

    /** The block that each partition's batch log must start with, unless the push is plain. */
    public Optional<byte[]> firstBlock() {
        return dictionary().map(bytes -> {
            BlockBuilder block = new BlockBuilder(DICTIONARY_ATTEMPT);
            block.add(new byte[0], bytes.toByteArray());
            return block.finish();
        });
    }

    /** Empty if the push is plain. */
    public Optional<ByteString> dictionary() {
        return Optional.ofNullable(dictionary);
    }

    /** If false, the stored value reads the same in every coding, and nobody needs to find out which applies. */
    public static boolean mayBeCompressed(byte[] bytes, int start, int length) {
        return length >= Integer.BYTES && LittleEndian.getInt(bytes, start) == FRAME_MAGIC;
    }

    public static boolean mayBeCompressed(byte[] stored) {
        return mayBeCompressed(stored, 0, stored.length);
    }

    /** A value that would shrink by less than an eighth isn't worth decoding, and stays as it is. */
    public byte[] encode(byte[] value) {
        Limits.checkValue(value);
        if (dictionary == null) {
            return PackedValues.escape(value);
        }
        byte[] frame = ZstdContexts.packing(level(), compressing.get(), context -> context.compress(value));
        return frame.length < value.length - value.length / 8 || mayBeCompressed(value)
                ? frame
                : PackedValues.escape(value);
    }

    /** A dictionary is made of pieces of rows, erased ones too. What the result encodes, this coding decodes as well. */
    public Coding withoutDictionary() {
        return dictionary == null ? this : zstd(ByteString.EMPTY);
    }

    /** Whether the frame names a dictionary, and this is the coding that has dropped it. */
    public boolean lacksDictionaryOf(byte[] bytes, int start, int length) {
        return dictionary != null
                && dictionary.isEmpty()
                && length > Integer.BYTES
                && (bytes[start + Integer.BYTES] & DICTIONARY_ID_BITS) != 0;
    }

    /** A stored value as another coding stores it. */
    public byte[] recode(byte[] stored, Coding other) {
        return !equals(other) && isCompressed(stored) ? other.encode(decode(stored)) : stored;
    }

    /** The same from a value's stream form, which a plain base takes as it is. */
    public byte[] encodeStreamed(byte[] streamed) {
        return dictionary == null ? streamed : encode(PackedValues.unpack(streamed));
    }

    /** Throws CORRUPT for a frame that {@link #encode} can't have made. */
    public byte[] decode(byte[] stored) {
        if (!isCompressed(stored)) {
            return PackedValues.unpack(stored);
        }
        int bytes = decodedBytes(stored);
        try {
            return ZstdContexts.unpacking(decompressing.get(), context -> context.decompress(stored, bytes));
        } catch (ZstdException e) {
            throw new TarnException(ErrorCode.CORRUPT, "A compressed value is malformed", e);
        }
    }

    /** The size of what {@link #decode} would return. */
    public int decodedBytes(byte[] stored) {
        long bytes = isCompressed(stored) ? Zstd.getFrameContentSize(stored) : PackedValues.unpackedBytes(stored);
        if (bytes < 0 || bytes > Limits.VALUE_BYTES) {
            throw new TarnException(ErrorCode.CORRUPT, "A compressed value states no valid size");
        }
        return (int) bytes;
    }

    private boolean isCompressed(byte[] stored) {
        return dictionary != null && mayBeCompressed(stored);
    }

    private int level() {
        return dictionary().orElseThrow().isEmpty() ? LEVEL_WITHOUT_DICTIONARY : LEVEL;
    }

    private byte[] dictionaryBytes() {
        return dictionary().orElseThrow().toByteArray();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Coding coding && Objects.equals(dictionary, coding.dictionary);
    }

    @Override
    public int hashCode() {
        return Objects.hashCode(dictionary);
    }
}
