package dev.tarn.input;

import static java.util.Objects.requireNonNull;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnProjection;
import dev.tarn.input.s3.S3Files;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file in batches of columns. */
final class ParquetRows implements ChunkReader<GenericRecord> {
    /** Logging forgets the level of a logger that nothing refers to. */
    private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

    static {
        LIBRARY_LOG.setLevel(Level.SEVERE);
    }

    /** The pool of daemon threads that decodes pages. Each keeps a buffer the size of a page. */
    private static final HardwoodContext DECODERS = HardwoodContext.create(Input.threads());

    private static final int MAX_BATCH_ROWS = 2048;

    private final String name;
    private final long fileBytes;
    private final ParquetFileReader file;
    private final ParquetField root;
    private final PandasIndex index;
    private final long rows;
    private final @Nullable ColumnReaders columns;
    private long rowsRead;

    ParquetRows(String name, Path path, Columns known) throws IOException {
        this.name = name;
        fileBytes = Files.size(path);
        InputFile content = S3Files.parquet(path);
        file = withoutPadding(open(name, path, content), content);
        root = ParquetField.root(file);
        rows = rows(file);
        index = index(file, root, known);
        columns = rows == 0
                ? null
                : file.buildColumnReaders(ColumnProjection.all())
                        .batchSize(batchRows(file))
                        .build();
    }

    private static ParquetFileReader open(String name, Path path, InputFile content) throws IOException {
        ParquetFileReader file;
        try {
            file = ParquetFileReader.open(content, DECODERS);
        } catch (ParquetReadException e) {
            return ParquetFileReader.open(Fastparquet.mendEmpty(path, e).orElseThrow(() -> e), DECODERS);
        }
        try {
            JoinedParquet.refuse(name, content, file.getFileMetaData());
            return file;
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private static ParquetFileReader withoutPadding(ParquetFileReader file, InputFile content) throws IOException {
        if (rows(file) == 0 || !Fastparquet.isPadded(content, file.getFileMetaData())) {
            return file;
        }
        Path copy = Files.createTempFile("tarn-input", null);
        try (file;
                OutputStream out = new BufferedOutputStream(Files.newOutputStream(copy))) {
            Fastparquet.copyUnpadded(content, file.getFileMetaData(), DECODERS, out);
            out.flush();
            return ParquetFileReader.open(InputFile.of(copy), DECODERS);
        } finally {
            Files.delete(copy);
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
        try (ParquetFileReader file = open(path.toString(), path, S3Files.parquet(path))) {
            return rows(file);
        } catch (IOException | RuntimeException e) {
            throw Source.unreadable(path.toString(), e);
        }
    }

    static Schema schema(Path path, Columns known) throws IOException {
        try (ParquetFileReader file = open("it", path, S3Files.parquet(path))) {
            return index(file, ParquetField.root(file), known).schema();
        }
    }

    @Override
    public @Nullable Chunk<GenericRecord> next() throws IOException {
        if (columns == null || !columns.nextBatch()) {
            if (rowsRead != rows) {
                throw new TarnException(
                        ErrorCode.INVALID, name + " is damaged: it has " + rowsRead + " of its " + rows + " rows");
            }
            return null;
        }
        return chunk(columns.getRecordCount(), root.binder().bind(columns));
    }

    private Chunk<GenericRecord> chunk(int count, IntFunction<@Nullable Object> values) {
        long first = rowsRead + 1;
        rowsRead += count;
        return new Chunk<>(CHUNK_BYTES, action -> {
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
        try (file) {
            if (columns != null) {
                columns.close();
            }
        }
    }
}
