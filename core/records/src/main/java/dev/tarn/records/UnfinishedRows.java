package dev.tarn.records;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a {@code View.Fields} with {@code unfinishedToo} gives for a row that lacks a required field: {@link
 * UpdateCodec#UNFINISHED}, and then a bit for each of the view's names that is set if the field has a value.
 */
public final class UnfinishedRows {
    private UnfinishedRows() {}

    /** The names are as the codec shows them. */
    public static byte[] describe(RowEditor row, DatasetCodec codec, List<String> names) {
        Schemas schemas = codec.schemas();
        BitSet filled = new BitSet();
        for (int i = 0; i < names.size(); i++) {
            int id = schemas.newestShowing(names.get(i));
            filled.set(i, row.hasValue(id, schemas.shownField(id, names.get(i))));
        }
        return Bytes.concat(new byte[] {UpdateCodec.UNFINISHED}, filled.toByteArray());
    }

    /** Those of the view's names that have a value. */
    public static List<String> filled(byte[] description, List<String> names) {
        BitSet filled = BitSet.valueOf(Arrays.copyOfRange(description, 1, description.length));
        return IntStream.range(0, names.size())
                .filter(filled::get)
                .mapToObj(names::get)
                .toList();
    }
}
