package dev.tarn.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DictionaryPageHeader;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Mends the two habits of fastparquet that the library refuses: it ends each data page with eight zero bytes, and it
 * gives an empty list of row groups no type. See journal/encoding.md.
 */
final class Fastparquet {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int PADDING_BYTES = 8;
    /** In Thrift's compact form: the count of rows, 0, and the row groups, an empty list without a type. */
    private static final byte[] NO_GROUPS = {0x16, 0, 0x19, 0};

    private static final byte STRUCTS = 0x0c;
    private static final int MAX_FOOTER_BYTES = 16 << 20;

    private final InputFile content;
    private final CountingOutputStream out;
    private final HardwoodContextImpl decoders;

    private Fastparquet(InputFile content, HardwoodContext decoders, OutputStream out) {
        this.decoders = HardwoodContextImpl.of(decoders);
        this.content = content;
        this.out = new CountingOutputStream(out);
    }

    /** For a file that the library has refused. Empty unless that was for its empty list of row groups. */
    static Optional<InputFile> mendEmpty(Path file, RuntimeException refusal) throws IOException {
        if (!String.valueOf(refusal.getMessage()).contains("FileMetaData.row_groups")
                || Files.size(file) > MAX_FOOTER_BYTES) {
            return Optional.empty();
        }
        byte[] bytes = Files.readAllBytes(file);
        int at = Bytes.indexOf(bytes, NO_GROUPS);
        int footerBytes = Integer.reverseBytes(ByteBuffer.wrap(bytes).getInt(bytes.length - 2 * MAGIC.length));
        if (at < 0 || bytes.length != footerBytes + Integer.BYTES + 2 * MAGIC.length) {
            return Optional.empty();
        }
        bytes[at + NO_GROUPS.length - 1] = STRUCTS;
        return Optional.of(InputFile.of(ByteBuffer.wrap(bytes)));
    }

    /** Pages of Parquet's second kind have no padding. A file has only one kind. */
    static boolean isPadded(InputFile content, FileMetaData footer) throws IOException {
        if (footer.createdBy() == null || !footer.createdBy().startsWith("fastparquet")) {
            return false;
        }
        for (RowGroup group : footer.rowGroups()) {
            for (ByteBuffer pages = pages(content, group.columns().getFirst()); pages.hasRemaining(); ) {
                PageHeader header = Page.next(pages).header;
                if (header.dictionaryPageHeader() == null) {
                    return header.dataPageHeader() != null;
                }
            }
        }
        return false;
    }

    static void copyUnpadded(InputFile content, FileMetaData footer, HardwoodContext decoders, OutputStream out)
            throws IOException {
        Fastparquet copier = new Fastparquet(content, decoders, out);
        copier.out.write(MAGIC);
        List<RowGroup> groups = new ArrayList<>();
        for (RowGroup group : footer.rowGroups()) {
            List<ColumnChunk> columns = new ArrayList<>();
            for (ColumnChunk column : group.columns()) {
                columns.add(copier.copyColumn(column));
            }
            groups.add(new RowGroup(columns, group.totalByteSize(), group.numRows()));
        }
        ThriftCompactWriter thrift = new ThriftCompactWriter();
        FileMetaDataWriter.write(
                thrift,
                new FileMetaData(
                        footer.version(),
                        footer.schema(),
                        footer.numRows(),
                        groups,
                        footer.keyValueMetadata(),
                        footer.createdBy(),
                        List.of()));
        byte[] written = thrift.toByteArray();
        out.write(written);
        out.write(Ints.toByteArray(Integer.reverseBytes(written.length)));
        out.write(MAGIC);
    }

    private ColumnChunk copyColumn(ColumnChunk column) throws IOException {
        ColumnMetaData old = column.metaData();
        long start = out.getCount();
        long dataStart = start;
        for (ByteBuffer pages = pages(content, column); pages.hasRemaining(); ) {
            Page page = Page.next(pages);
            copyPage(page, old.codec());
            dataStart = page.header.dictionaryPageHeader() == null ? dataStart : out.getCount();
        }
        long bytes = out.getCount() - start;
        ColumnMetaData moved = new ColumnMetaData(
                old.type(),
                old.encodings(),
                old.pathInSchema(),
                CompressionCodec.UNCOMPRESSED,
                old.numValues(),
                bytes,
                bytes,
                old.keyValueMetadata(),
                dataStart,
                dataStart == start ? null : start,
                null,
                null,
                null,
                null,
                List.of(),
                null);
        return new ColumnChunk(moved, null, null, null, null, column.filePath());
    }

    private void copyPage(Page page, CompressionCodec codec) throws IOException {
        DataPageHeader data = page.header.dataPageHeader();
        DictionaryPageHeader dictionary = page.header.dictionaryPageHeader();
        int stored = page.header.uncompressedPageSize();
        byte[] body = decoders.decode(buffers -> decoders.decompressorFactory()
                .getDecompressor(codec)
                .decompress(page.body, stored, new byte[stored], buffers));
        int size = data != null && data.encoding() == Encoding.PLAIN ? stored - PADDING_BYTES : stored;
        int crc = Hashing.crc32().hashBytes(body, 0, size).asInt();
        ThriftCompactWriter header = new ThriftCompactWriter();
        if (data != null) {
            PageHeaderWriter.writeDataPageV1(header, data.numValues(), size, size, crc, data.encoding());
        } else if (dictionary != null) {
            PageHeaderWriter.writeDictionaryPageV1(
                    header, dictionary.numValues(), size, size, crc, dictionary.encoding());
        } else {
            throw new IOException("it mixes both versions of Parquet's data pages");
        }
        out.write(header.toByteArray());
        out.write(body, 0, size);
    }

    private static ByteBuffer pages(InputFile content, ColumnChunk column) throws IOException {
        return content.readRange(
                column.chunkStartOffset(), Math.toIntExact(column.metaData().totalCompressedSize()));
    }

    private record Page(PageHeader header, ByteBuffer body) {
        static Page next(ByteBuffer pages) {
            ThriftCompactReader thrift = new ThriftCompactReader(pages.slice());
            PageHeader header = PageHeaderReader.read(thrift);
            int start = pages.position() + thrift.getBytesRead();
            ByteBuffer body = pages.slice(start, header.compressedPageSize());
            pages.position(start + body.limit());
            return new Page(header, body);
        }
    }
}
