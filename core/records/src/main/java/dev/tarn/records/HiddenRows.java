package dev.tarn.records;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a {@code View.Fields} with {@code hiddenToo} gives for a key that reads as absent, but doesn't take writes as an absent
 * key does. Each starts with {@link UpdateCodec#UNFINISHED}, which is all for an erased key. A row that lacks a required field
 * goes on with a bit for each of the view's names, which is set if the field has a value, and a last bit that is always set.
 */
public final class HiddenRows {
    /** The view of opaque bytes, which tells only that there is a value. */
    static final ViewFunction PRESENCE = new ViewFunction() {
        @Override
        public byte[] apply(ByteBuffer value) {
            return new byte[0];
        }

        @Override
        public Span span(ByteBuffer value) {
            return new Span(0, 0, 0);
        }

        @Override
        public byte[] applyToExcerpt(ByteBuffer excerpt) {
            return apply(excerpt);
        }
    };

    private HiddenRows() {}

    public static byte[] erased() {
        return new byte[] {UpdateCodec.UNFINISHED};
    }

    public static boolean isErased(byte[] viewed) {
        return Arrays.equals(viewed, erased());
    }

    /** The names are as the codec shows them. */
    public static byte[] unfinished(RowEditor row, DatasetCodec codec, List<String> names) {
        Schemas schemas = codec.schemas();
        BitSet filled = new BitSet();
        for (int i = 0; i < names.size(); i++) {
            int id = schemas.newestShowing(names.get(i));
            filled.set(i, row.hasValue(id, schemas.shownField(id, names.get(i))));
        }
        filled.set(names.size());
        return Bytes.concat(new byte[] {UpdateCodec.UNFINISHED}, filled.toByteArray());
    }

    /** Those of the view's names that have a value in an unfinished row. */
    public static List<String> filled(byte[] viewed, List<String> names) {
        BitSet filled = BitSet.valueOf(Arrays.copyOfRange(viewed, 1, viewed.length));
        return IntStream.range(0, names.size())
                .filter(filled::get)
                .mapToObj(names::get)
                .toList();
    }
}
