package dev.tarn.records;

import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;

/**
 * The dot product or cosine of a query with a vector field, read in place. A null or empty vector has no score, a null
 * element counts as 0, and the cosine of a zero vector is 0.
 */
final class Scorer implements ViewFunction {
    private static final byte[] NO_SCORE = {};

    private final Schemas schemas;
    private final Schema.Field field;
    private final float[] query;
    private final boolean cosine;
    private final double queryNorm;

    private static final class Sums {
        double dot;
        double squares;
    }

    Scorer(Schemas schemas, View.Score score) {
        this.schemas = schemas;
        field = schemas.field(schemas.newestId(), score.field());
        query = score.query();
        cosine = score.metric() == View.Metric.COSINE;
        if (!isVector(Types.nonNull(field.schema()))) {
            throw new Misfit(
                            "is " + Types.describe(field.schema()) + "; only an array of float or double can be scored")
                    .in(field.name());
        }
        double squares = 0;
        for (float element : query) {
            squares += (double) element * element;
        }
        queryNorm = Math.sqrt(squares);
        if (query.length == 0 || !Double.isFinite(queryNorm)) {
            throw new Misfit("The query must be a vector of finite numbers");
        }
    }

    private static boolean isVector(Schema type) {
        if (type.getType() != Schema.Type.ARRAY) {
            return false;
        }
        Schema.Type element = Types.nonNull(type.getElementType()).getType();
        return element == Schema.Type.FLOAT || element == Schema.Type.DOUBLE;
    }

    @Override
    public byte[] apply(ByteBuffer value) {
        Cursor in = new Cursor(value);
        Schema record = schemas.value(in.readSchemaId());
        Schema.Field written = record.getField(field.name());
        if (written == null) {
            Sink fallback = new Sink();
            Encoder.writeDefault(field, fallback);
            return score(field.schema(), new Cursor(fallback.toBytes()));
        }
        in.skipFields(record, written.pos());
        return score(written.schema(), in);
    }

    private byte[] score(Schema type, Cursor in) {
        Schema array = type.isUnion() ? in.readChoice(type.getTypes()) : type;
        if (array.getType() == Schema.Type.NULL) {
            return NO_SCORE;
        }
        Sums sums = new Sums();
        int length = 0;
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            if (length + count > query.length) {
                throw wrongLength(length + count);
            }
            addBlock(array.getElementType(), in, length, count, sums);
            length += count;
        }
        if (length == 0) {
            return NO_SCORE;
        }
        if (length != query.length) {
            throw wrongLength(length);
        }
        double norms = cosine ? queryNorm * Math.sqrt(sums.squares) : 1;
        return ByteBuffer.allocate(Float.BYTES)
                .putFloat(norms == 0 ? 0 : (float) (sums.dot / norms))
                .array();
    }

    private void addBlock(Schema element, Cursor in, int from, int count, Sums sums) {
        int done = element.getType() == Schema.Type.FLOAT ? addFloats(in, from, count, sums) : 0;
        for (int i = done; i < count; i++) {
            double value = switch ((element.isUnion() ? in.readChoice(element.getTypes()) : element).getType()) {
                case FLOAT -> in.readFloat();
                case DOUBLE -> in.readDouble();
                default -> 0;
            };
            sums.dot += value * query[from + i];
            sums.squares += value * value;
        }
    }

    /** Four floats a step, summed before they join the total, so that the additions overlap. Returns how many it took. */
    private int addFloats(Cursor in, int from, int count, Sums sums) {
        int taken = count & ~3;
        ByteBuffer buffer = in.buffer();
        int start = in.advance((long) taken * Float.BYTES);
        double dot = 0;
        double squares = 0;
        for (int i = 0; i < taken; i += 4) {
            int at = start + i * Float.BYTES;
            double a = buffer.getFloat(at);
            double b = buffer.getFloat(at + 4);
            double c = buffer.getFloat(at + 8);
            double d = buffer.getFloat(at + 12);
            int q = from + i;
            dot += (a * query[q] + b * query[q + 1]) + (c * query[q + 2] + d * query[q + 3]);
            if (cosine) {
                squares += (a * a + b * b) + (c * c + d * d);
            }
        }
        sums.dot += dot;
        sums.squares += squares;
        return taken;
    }

    private Misfit wrongLength(int length) {
        return new Misfit("has " + length + " elements, and the query has " + query.length).in(field.name());
    }
}
