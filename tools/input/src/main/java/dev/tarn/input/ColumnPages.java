package dev.tarn.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.Dictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/** The pages of one Parquet column in order. The library decodes a few of them ahead, on its own threads. */
final class ColumnPages implements AutoCloseable {
    /** The pool of daemon threads that decodes pages. Each keeps a buffer the size of a page. */
    static final HardwoodContextImpl DECODERS = (HardwoodContextImpl) HardwoodContext.create(Input.threads());

    private static final ThreadLocal<ByteBuffer> OFF_HEAP = ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(0));

    private static final int USUAL_HEADER_BYTES = 1 << 10;
    /** Its statistics may hold two whole values. */
    private static final int MAX_HEADER_BYTES = 64 << 20;

    /**
     * How far a column is read ahead.
     *
     * @param windowBytes of each request, or 0 for a local file
     */
    record Lead(int pages, int windowBytes) {}

    private final InputFile content;
    private final ColumnSchema column;
    private final Iterator<ColumnChunk> chunks;
    private final Lead lead;
    private final Deque<CompletableFuture<Optional<Page>>> decoding = new ArrayDeque<>();

    /** Each search for a page follows the last, so one thread at a time has the chunk. */
    private CompletableFuture<Optional<IOSupplier<Page>>> found = CompletableFuture.completedFuture(Optional.empty());

    private @Nullable OpenChunk chunk;

    ColumnPages(InputFile content, ColumnSchema column, List<ColumnChunk> chunks, Lead lead) {
        this.content = content;
        this.column = column;
        this.chunks = chunks.iterator();
        this.lead = lead;
        decodeAhead();
    }

    /** Empty at the column's end. */
    Optional<Page> next() throws IOException {
        try {
            Optional<Page> page = decoding.remove().join();
            decodeAhead();
            return page;
        } catch (CompletionException e) {
            throw new IOException("column " + column.name(), e.getCause());
        }
    }

    private void decodeAhead() {
        while (decoding.size() < lead.pages) {
            found = found.thenApplyAsync(
                    _ -> Uncheck.get(this::findPage),
                    lead.windowBytes == 0 ? Runnable::run : Thread::startVirtualThread);
            decoding.add(found.thenApplyAsync(page -> page.map(Uncheck::get), DECODERS.executor()));
        }
    }

    private Optional<IOSupplier<Page>> findPage() throws IOException {
        while (chunk == null || chunk.valuesLeft <= 0) {
            if (!chunks.hasNext()) {
                return Optional.empty();
            }
            chunk = new OpenChunk(chunks.next());
        }
        return Optional.of(chunk.nextPage());
    }

    /**
     * The page in native memory, until this thread's next call. The library would allocate such memory for each page that
     * is on the heap, and only a garbage collection would free it.
     */
    private static ByteBuffer offHeap(ByteBuffer page) {
        if (page.isDirect()) {
            return page;
        }
        if (OFF_HEAP.get().capacity() < page.remaining()) {
            OFF_HEAP.set(ByteBuffer.allocateDirect(page.remaining()));
        }
        return OFF_HEAP.get().clear().put(page).slice(0, page.limit());
    }

    @Override
    public void close() {
        decoding.forEach(page -> page.cancel(false));
        decoding.clear();
    }

    /** The column's part of one row group. */
    private final class OpenChunk {
        private final ColumnChunk about;
        private final PageDecoder decoder;
        private final @Nullable ReadAhead remote;
        private final long end;
        private long position;
        private long valuesLeft;
        private @Nullable Dictionary dictionary;

        OpenChunk(ColumnChunk about) {
            this.about = about;
            decoder = new PageDecoder(about.metaData(), column, DECODERS.decompressorFactory());
            position = about.chunkStartOffset();
            end = position + about.metaData().totalCompressedSize();
            valuesLeft = about.metaData().numValues();
            remote = lead.windowBytes == 0 ? null : new ReadAhead(content, position, end, lead.windowBytes);
        }

        IOSupplier<Page> nextPage() throws IOException {
            while (true) {
                Header start = readHeader(USUAL_HEADER_BYTES);
                PageHeader header = start.fields;
                long length = (long) start.bytes + header.compressedPageSize();
                if (header.compressedPageSize() < 0 || length > end - position) {
                    throw new IOException("a page runs past its end");
                }
                ByteBuffer page = peek((int) length);
                position += length;
                int values = header.dataPageHeader() != null
                        ? header.dataPageHeader().numValues()
                        : header.dataPageHeaderV2() != null
                                ? header.dataPageHeaderV2().numValues()
                                : 0;
                if (header.dictionaryPageHeader() != null) {
                    requireNoLengths(header);
                    dictionary = DictionaryParser.parse(page, column, about.metaData(), DECODERS);
                } else if (values > valuesLeft) {
                    throw new IOException("a page has more values than its row group");
                } else if (values > 0) {
                    boolean isFirst = valuesLeft == about.metaData().numValues();
                    valuesLeft -= values;
                    Dictionary entries = dictionary;
                    return () -> decode(page, entries, isFirst);
                }
            }
        }

        private Page decode(ByteBuffer bytes, @Nullable Dictionary entries, boolean isFirst) throws IOException {
            Page page = decoder.decodePage(offHeap(bytes), entries);
            if (isFirst && page.repetitionLevels() != null && page.repetitionLevels()[0] != 0) {
                throw new IOException("a row group starts within a row");
            }
            return page;
        }

        /** Some releases of arrow-rs put a length before each value of a fixed length, and the library would read those as data. */
        private void requireNoLengths(PageHeader header) throws IOException {
            long values = header.dictionaryPageHeader().numValues();
            if (column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY
                    && values > 0
                    && header.uncompressedPageSize() == values * (column.typeLength() + Integer.BYTES)) {
                throw new IOException("a dictionary's values are longer than their type");
            }
        }

        /** A header doesn't state its length. */
        private Header readHeader(int mostBytes) throws IOException {
            ThriftCompactReader thrift = new ThriftCompactReader(peek((int) Math.min(mostBytes, end - position)), 0);
            try {
                return new Header(PageHeaderReader.read(thrift), thrift.getBytesRead());
            } catch (IOException | RuntimeException e) {
                if (mostBytes >= Math.min(end - position, MAX_HEADER_BYTES)) {
                    throw e;
                }
                return readHeader(16 * mostBytes);
            }
        }

        private ByteBuffer peek(int length) throws IOException {
            return remote == null ? content.readRange(position, length) : remote.read(position, length);
        }
    }

    private record Header(PageHeader fields, int bytes) {}
}
