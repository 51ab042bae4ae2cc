package dev.tarn.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.reader.Dictionary.ByteArrayDictionary;
import dev.hardwood.internal.reader.DictionaryParser;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Chooses how many rows of a Parquet file to decode at once. */
final class ParquetBatches {
    private static final int MAX_ROWS = 2048;
    /** Few batches consist of a dictionary's longest value alone, so those may be this much larger than a chunk. */
    private static final int WORST_CASE_FACTOR = 8;

    private ParquetBatches() {}

    static int rows(ParquetFileReader file, InputFile content, HardwoodContext decoders) throws IOException {
        double rowBytes = 1;
        for (RowGroup group : file.getFileMetaData().rowGroups()) {
            double bytes = 0;
            for (int i = 0; i < group.columns().size() && group.numRows() > 0; i++) {
                ColumnMetaData column = group.columns().get(i).metaData();
                int longest = longestInDictionary(column, file.getFileSchema().getColumn(i), content, decoders);
                double valueBytes = Math.max(Long.BYTES, longest / WORST_CASE_FACTOR);
                bytes += Math.max((double) column.totalUncompressedSize(), column.numValues() * valueBytes);
            }
            rowBytes = Math.max(rowBytes, bytes / Math.max(1, group.numRows()));
        }
        return Math.clamp((long) (ChunkReader.CHUNK_BYTES / rowBytes), 1, MAX_ROWS);
    }

    /** The file's own sizes count a repeated value once, while a batch has a copy for each row. */
    private static int longestInDictionary(
            ColumnMetaData column, ColumnSchema schema, InputFile content, HardwoodContext decoders)
            throws IOException {
        boolean coded = column.encodings().contains(Encoding.RLE_DICTIONARY)
                || column.encodings().contains(Encoding.PLAIN_DICTIONARY);
        boolean binary = column.type() == PhysicalType.BYTE_ARRAY || column.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
        if (!coded || !binary) {
            return 0;
        }
        Long offset = column.dictionaryPageOffset();
        ByteBuffer pages = content.readRange(offset == null || offset <= 0 ? column.dataPageOffset() : offset, (int)
                Math.min(column.totalCompressedSize(), Integer.MAX_VALUE));
        return DictionaryParser.parse(pages, schema, column, (HardwoodContextImpl) decoders)
                        instanceof ByteArrayDictionary(byte[][] values)
                ? Arrays.stream(values).mapToInt(value -> value.length).max().orElse(0)
                : 0;
    }
}
