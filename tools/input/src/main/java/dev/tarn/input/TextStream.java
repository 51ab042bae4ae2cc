package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** A text file's content: decompressed, in UTF-8, and without a byte order mark. */
record TextStream(BufferedInputStream text, CountingInputStream stored, boolean isCompressed, boolean isPipe) {
    private static final Set<String> CODECS = Set.of(
            CompressorStreamFactory.GZIP,
            CompressorStreamFactory.ZSTANDARD,
            CompressorStreamFactory.BZIP2,
            CompressorStreamFactory.XZ,
            CompressorStreamFactory.LZ4_FRAMED,
            CompressorStreamFactory.SNAPPY_FRAMED);
    /** Reads every member of a file, each with a dictionary of at most half the heap. */
    private static final CompressorStreamFactory COMPRESSORS =
            new CompressorStreamFactory(true, (int) (Runtime.getRuntime().maxMemory() / 1024 / 2));

    private static final int BUFFER_BYTES = 64 << 10;

    static TextStream of(Path file) throws IOException {
        return of(Files.newInputStream(file), false);
    }

    static TextStream of(InputStream file, boolean isPipe) throws IOException {
        CountingInputStream stored = new CountingInputStream(file);
        BufferedInputStream buffered = new BufferedInputStream(stored, BUFFER_BYTES);
        InputStream plain = decompress(buffered);
        BOMInputStream marked = BOMInputStream.builder()
                .setInputStream(plain)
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
        return new TextStream(new BufferedInputStream(text, BUFFER_BYTES), stored, !plain.equals(buffered), isPipe);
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
        String codec;
        try {
            codec = CompressorStreamFactory.detect(in);
        } catch (CompressorException plain) {
            return in;
        }
        if (codec.equals(CompressorStreamFactory.DEFLATE)) {
            return new JoinedZlib(in);
        }
        return CODECS.contains(codec) ? COMPRESSORS.createCompressorInputStream(codec, in) : in;
    }

    /** The library would end with the first of joined streams, as {@code cat} makes them of Hadoop's parts. */
    private static final class JoinedZlib extends InflaterInputStream {
        JoinedZlib(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] into, int start, int length) throws IOException {
            int read;
            while ((read = super.read(into, start, length)) < 0) {
                if (inf.needsDictionary()) {
                    throw new ZipException("The zlib stream needs a dictionary");
                }
                int left = inf.getRemaining();
                if (left == 0) {
                    left = in.read(buf);
                    if (left < 0) {
                        return -1;
                    }
                    len = left;
                }
                inf.reset();
                inf.setInput(buf, len - left, left);
            }
            return read;
        }
    }
}
