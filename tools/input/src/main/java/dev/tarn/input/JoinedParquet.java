package dev.tarn.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Refuses Parquet files that were joined into one. A reader takes the last footer, whose offsets count from the start of
 * its own part. If the parts are laid out alike, those offsets fit the first part, and that alone is read.
 *
 * <p>So the last part begins within as many bytes as its footer doesn't account for. A whole file has few or none.
 */
final class JoinedParquet {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final byte[] SEAM = Bytes.concat(MAGIC, MAGIC);
    private static final int WINDOW_BYTES = 1 << 20;

    private JoinedParquet() {}

    static void refuse(String name, InputFile content, FileMetaData footer) throws IOException {
        long lengthAt = content.length() - MAGIC.length - Integer.BYTES;
        int footerBytes = ByteBuffer.wrap(read(content, lengthAt, Integer.BYTES))
                .order(ByteOrder.LITTLE_ENDIAN)
                .getInt();
        long spare = lengthAt - footerBytes - describedBytes(footer);
        if (spare > 0 && (Arrays.equals(read(content, spare, MAGIC.length), MAGIC) || hasSeam(content, spare))) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    name + " is several Parquet files that were joined, as by cat, and that format can't be joined."
                            + " Load the parts as files, or their folder");
        }
    }

    private static long describedBytes(FileMetaData footer) {
        long end = MAGIC.length;
        for (RowGroup group : footer.rowGroups()) {
            for (ColumnChunk chunk : group.columns()) {
                ColumnMetaData column = chunk.metaData();
                end = Math.max(end, chunk.chunkStartOffset() + column.totalCompressedSize());
                end = Math.max(end, end(chunk.columnIndexOffset(), chunk.columnIndexLength()));
                end = Math.max(end, end(chunk.offsetIndexOffset(), chunk.offsetIndexLength()));
                end = Math.max(end, end(column.bloomFilterOffset(), column.bloomFilterLength()));
            }
        }
        return end;
    }

    private static long end(@Nullable Long offset, @Nullable Integer length) {
        return offset == null ? 0 : offset + (length == null ? 0 : length);
    }

    /** Whether one file ends and another begins at or before this position. It looks from there backward. */
    private static boolean hasSeam(InputFile content, long last) throws IOException {
        for (long end = last + MAGIC.length; end >= SEAM.length; end -= WINDOW_BYTES) {
            long start = Math.max(0, end - WINDOW_BYTES - SEAM.length);
            if (Bytes.indexOf(read(content, start, (int) (end - start)), SEAM) >= 0) {
                return true;
            }
        }
        return false;
    }

    private static byte[] read(InputFile content, long start, int length) throws IOException {
        byte[] bytes = new byte[length];
        content.readRange(start, length).get(bytes);
        return bytes;
    }
}
