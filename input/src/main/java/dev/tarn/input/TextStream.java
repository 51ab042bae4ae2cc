package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.util.Arrays;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** A text file's content: decompressed, in UTF-8, and without a byte order mark. */
record TextStream(BufferedInputStream text, CountingInputStream stored) {
    private static final byte[] GZIP = {0x1f, (byte) 0x8b};
    private static final byte[] ZSTD = {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd};
    private static final int BUFFER_BYTES = 64 << 10;

    static TextStream of(InputStream file) throws IOException {
        CountingInputStream stored = new CountingInputStream(file);
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(decompress(new BufferedInputStream(stored, BUFFER_BYTES)))
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        InputStream text = !marked.hasBOM() || marked.hasBOM(ByteOrderMark.UTF_8)
                ? marked
                : ReaderInputStream.builder()
                        .setReader(new InputStreamReader(
                                marked,
                                Charset.forName(marked.getBOMCharsetName()).newDecoder()))
                        .setCharset(UTF_8)
                        .get();
        return new TextStream(new BufferedInputStream(text, BUFFER_BYTES), stored);
    }

    static boolean startsWith(BufferedInputStream in, byte[] magic) throws IOException {
        in.mark(magic.length);
        byte[] start = in.readNBytes(magic.length);
        in.reset();
        return Arrays.equals(start, magic);
    }

    /** The first byte that isn't white space, or -1. It is not consumed. */
    int peekContent() throws IOException {
        text.mark(BUFFER_BYTES);
        int next = text.read();
        for (int read = 1; read < BUFFER_BYTES && Character.isWhitespace(next); read++) {
            next = text.read();
        }
        text.reset();
        return next;
    }

    private static InputStream decompress(BufferedInputStream in) throws IOException {
        if (startsWith(in, GZIP)) {
            // The JDK's reader passes over damage between the members of a file.
            return GzipCompressorInputStream.builder()
                    .setInputStream(in)
                    .setDecompressConcatenated(true)
                    .get();
        }
        return startsWith(in, ZSTD) ? new ZstdInputStreamNoFinalizer(in) : in;
    }
}
