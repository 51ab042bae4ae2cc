package dev.tarn.protocol.batch;

import com.github.luben.zstd.ZstdDictCompress;
import com.google.common.primitives.Bytes;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A zstd dictionary that is just the values of some earlier puts, so it needs no training. It takes {@linkplain PackedValues packed}
 * values to a smaller form and back. Any thread may use it.
 */
public final class PutDictionary implements AutoCloseable {
    private static final int LEVEL = 3;

    /** Budgets count the log's bytes, so a put is padded to this share of its size without the dictionary. */
    private static final int LARGEST_GAIN = 4;

    private final byte[] content;
    private @Nullable ZstdDictCompress tables;

    /** Throws CORRUPT unless each value is in its stream form. */
    public PutDictionary(List<byte[]> values) {
        // The zero keeps zstd from taking a value for a trained dictionary.
        content = Bytes.concat(
                Stream.concat(Stream.of(new byte[1]), values.stream().map(PackedValues::unpack))
                        .toArray(byte[][]::new));
    }

    /** Throws CORRUPT for a value that is packed wrongly. It keeps native memory until {@link #close}. */
    public synchronized byte[] shrink(byte[] packed) {
        if (tables == null) {
            tables = new ZstdDictCompress(content, LEVEL);
        }
        return PackedValues.pack(PackedValues.unpack(packed), LEVEL, tables, packed.length / LARGEST_GAIN);
    }

    /** A value, and its stream form. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Restored(byte[] value, byte[] packed) {}

    /** Undoes {@link #shrink}. */
    public Restored restore(byte[] shrunk) {
        byte[] value = PackedValues.unpack(shrunk, content);
        return new Restored(value, PackedValues.pack(value));
    }

    @Override
    public synchronized void close() {
        if (tables != null) {
            tables.close();
            tables = null;
        }
    }
}
