package dev.tarn.input;

import static java.util.Objects.requireNonNull;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.tarn.input.s3.S3Files;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet file in batches of columns. The library decodes the pages. Its own assembly of them takes most of a push's
 * CPU, or in a later release a whole row group's memory: see journal/encoding.md.
 */
final class ParquetRows implements ChunkReader<GenericRecord> {
    /** Logging forgets the level of a logger that nothing refers to. */
    private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

    static {
        LIBRARY_LOG.setLevel(Level.SEVERE);
    }

    /** What a file reads ahead is shared among its columns. */
    private static final int PAGES_AHEAD = 6;

    private static final long REMOTE_BYTES_AHEAD =
            Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 16);
    private static final int MIN_WINDOW_BYTES = 128 << 10;
    private static final int MAX_BATCH_ROWS = 2048;

    private final String name;
    private final long fileBytes;
    private final ParquetFileReader file;
    private final ParquetField root;
    private final PandasIndex index;
    private final long rows;
    private final List<ColumnRows> columns;
    private final int batchRows;
    private long rowsRead;

    ParquetRows(String name, Path path, Columns known) throws IOException {
        this.name = name;
        fileBytes = Files.size(path);
        InputFile content = S3Files.parquet(path);
        file = open(name, content);
        root = ParquetField.root(file);
        rows = rows(file);
        index = index(file, root, known);
        batchRows = batchRows(file);
        int count = file.getFileSchema().getColumnCount();
        int pagesAhead = Math.max(1, PAGES_AHEAD / Math.max(1, count));
        columns = IntStream.range(0, rows == 0 ? 0 : count)
                .mapToObj(column -> openColumn(content, column, pagesAhead, S3Files.isRemote(path)))
                .toList();
    }

    private ColumnRows openColumn(InputFile content, int column, int pagesAhead, boolean isRemote) {
        List<ColumnChunk> chunks = file.getFileMetaData().rowGroups().stream()
                .map(group -> group.columns().get(column))
                .toList();
        ColumnPages.Lead lead = new ColumnPages.Lead(pagesAhead, isRemote ? windowBytes(chunks) : 0);
        return new ColumnRows(new ColumnPages(content, file.getFileSchema().getColumn(column), chunks, lead));
    }

    /** By the column's share of the file, so that a large column takes few requests. */
    private int windowBytes(List<ColumnChunk> chunks) {
        double share = chunks.stream()
                        .mapToDouble(chunk -> chunk.metaData().totalCompressedSize())
                        .sum()
                / fileBytes;
        return (int) Math.max(MIN_WINDOW_BYTES, Math.min(1, share) * REMOTE_BYTES_AHEAD / ReadAhead.WINDOWS);
    }

    private static ParquetFileReader open(String name, InputFile content) throws IOException {
        ParquetFileReader file = ParquetFileReader.open(content, ColumnPages.DECODERS);
        try {
            JoinedParquet.refuse(name, content, file.getFileMetaData());
            return file;
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }

    /** As many as make a chunk, in the group whose rows are largest. */
    private static int batchRows(ParquetFileReader file) {
        double rowBytes = 1;
        for (RowGroup group : file.getFileMetaData().rowGroups()) {
            double bytes = group.columns().stream()
                    .map(ColumnChunk::metaData)
                    .mapToDouble(column -> Math.max(column.totalUncompressedSize(), column.numValues() * Long.BYTES))
                    .sum();
            rowBytes = group.numRows() == 0 ? rowBytes : Math.max(rowBytes, bytes / group.numRows());
        }
        return Math.clamp((long) (CHUNK_BYTES / rowBytes), 1, MAX_BATCH_ROWS);
    }

    /** Some writers leave the file's own row count at 0. */
    private static long rows(ParquetFileReader file) {
        return file.getFileMetaData().rowGroups().stream()
                .mapToLong(RowGroup::numRows)
                .sum();
    }

    private static PandasIndex index(ParquetFileReader file, ParquetField root, Columns known) {
        return new PandasIndex(
                file.getFileMetaData().keyValueMetadata().get("pandas"), root.schema(), rows(file), known);
    }

    static long count(Path path) {
        try (ParquetFileReader file = open(path.toString(), S3Files.parquet(path))) {
            return rows(file);
        } catch (IOException | RuntimeException e) {
            throw InputSource.unreadable(path.toString(), e);
        }
    }

    static Schema schema(Path path, Columns known) throws IOException {
        try (ParquetFileReader file = open("it", S3Files.parquet(path))) {
            return index(file, ParquetField.root(file), known).schema();
        }
    }

    @Override
    public @Nullable Chunk<GenericRecord> next() throws IOException {
        int count = (int) Math.min(batchRows, rows - rowsRead);
        List<ColumnBatch> batch = new ArrayList<>();
        for (ColumnRows column : columns) {
            batch.add(column.take(count));
            if (count == 0 && !column.isAtEnd()) {
                throw new TarnException(
                        ErrorCode.INVALID, name + " is damaged: it has more than its " + rows + " rows");
            }
        }
        return count == 0 ? null : chunk(count, batch);
    }

    private Chunk<GenericRecord> chunk(int count, List<ColumnBatch> batch) {
        long first = rowsRead + 1;
        rowsRead += count;
        return new Chunk<>(CHUNK_BYTES, action -> {
            IntFunction<@Nullable Object> values = root.binder().bind(batch);
            for (int i = 0; i < count; i++) {
                int row = i;
                action.accept(
                        Place.row(name, first + row),
                        () -> index.apply((GenericRecord) requireNonNull(values.apply(row)), first - 1 + row));
            }
        });
    }

    @Override
    public long bytesRead() {
        return rows == 0 ? fileBytes : (long) ((double) rowsRead / rows * fileBytes);
    }

    @Override
    public void close() throws IOException {
        columns.forEach(column -> column.pages.close());
        file.close();
    }
}
