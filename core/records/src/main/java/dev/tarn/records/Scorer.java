package dev.tarn.records;

import dev.tarn.protocol.get.View;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The dot product or cosine of a query with a vector field, read in place. A null or empty vector has no score, a null
 * element counts as 0, and the cosine of a zero vector is 0. Bytes are a vector of signed 8-bit integers.
 */
final class Scorer implements ViewFunction {
    private static final byte[] NO_SCORE = {};
    private static final VarHandle FLOAT = MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.BIG_ENDIAN);

    private final Schemas schemas;
    private final int shownId;
    private final Schema.Field field;
    private final FloatMath math = new FloatMath();
    private final double[] query;
    private final boolean cosine;
    private final double queryNorm;

    // Reused, since garbage for each key would bring a collection several times a second.
    private final byte[] result = new byte[Float.BYTES];
    private Cursor excerpts = new Cursor(NO_SCORE);

    // Of the vector that is being scored.
    private double dot;
    private double squares;

    Scorer(Schemas schemas, View.Score score) {
        this.schemas = schemas;
        shownId = schemas.newestShowing(score.field());
        field = schemas.shownField(shownId, score.field());
        float[] asked = score.query();
        query = new double[asked.length];
        Arrays.setAll(query, i -> asked[i]);
        cosine = score.metric() == View.Metric.COSINE;
        requireVector(field);
        for (double element : query) {
            squares += element * element;
        }
        queryNorm = Math.sqrt(squares);
        if (query.length == 0 || !Double.isFinite(queryNorm)) {
            throw new Misfit("The query must be a vector of finite numbers");
        }
    }

    @Override
    public byte[] apply(ByteBuffer value) {
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        return (in.isMixed() ? scoreMixed(id, in) : scoreField(skipToVector(id, in), in)).clone();
    }

    @Override
    public Span span(ByteBuffer value) {
        Cursor in = new Cursor(value);
        int id = in.readSchemaId();
        int idBytes = in.position();
        if (in.isMixed()) {
            return new Span(idBytes, idBytes, value.remaining());
        }
        Schema.Field written = skipToVector(id, in);
        int start = in.position();
        if (written != null) {
            in.skip(written.schema());
        }
        return new Span(idBytes, start, in.position());
    }

    @Override
    public byte[] applyToExcerpt(ByteBuffer excerpt) {
        Cursor in = new Cursor(excerpt);
        int id = in.readSchemaId();
        return (in.isMixed() ? scoreMixed(id, in) : scoreField(written(id), in)).clone();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public byte[] applyToExcerpt(byte[] bytes, int start, int length) {
        if (excerpts.buffer().array() != bytes) {
            excerpts = new Cursor(bytes);
        }
        excerpts.restart(start, length);
        int id = excerpts.readSchemaId();
        return excerpts.isMixed()
                ? applyToExcerpt(ByteBuffer.wrap(bytes, start, length))
                : scoreField(written(id), excerpts);
    }

    private static void requireVector(Schema.Field field) {
        Schema type = Types.nonNull(field.schema());
        boolean isArray = type.getType() == Schema.Type.ARRAY;
        Schema element = isArray ? Types.nonNull(type.getElementType()) : type;
        boolean fits = switch (element.getType()) {
            case FLOAT, DOUBLE, INT, LONG -> isArray;
            case BYTES, FIXED -> !isArray;
            default -> false;
        };
        if (!fits || element.getLogicalType() != null) {
            throw new Misfit("is " + Types.describe(field.schema())
                            + "; a vector is an array of numbers, or bytes that hold int8")
                    .in(field.name());
        }
    }

    /** The field in the schema that wrote a value. Null if that is from before the field. */
    private Schema.@Nullable Field written(int id) {
        if (id == shownId) {
            return field;
        }
        RecordResolution.Link link = toShown(id).to(field);
        return link == null ? null : link.from();
    }

    private RecordResolution toShown(int id) {
        return schemas.resolution(id, shownId);
    }

    private Schema.@Nullable Field skipToVector(int id, Cursor in) {
        Schema.Field written = written(id);
        in.skipFields(schemas.value(id), written == null ? 0 : written.pos());
        return written;
    }

    private byte[] scoreField(Schema.@Nullable Field written, Cursor in) {
        return written == null ? score(field.schema(), Defaults.read(field)) : score(written.schema(), in);
    }

    private byte[] scoreMixed(int id, Cursor in) {
        List<MixedRows.Cell> cells =
                MixedRows.read(schemas, id, schemas.value(id).getFields(), in);
        Sink vector = new Sink();
        MixedRows.copy(
                MixedRows.place(cells, this::toShown, schemas.value(shownId))[field.pos()],
                field,
                this::toShown,
                vector);
        return score(field.schema(), new Cursor(vector.toBuffer()));
    }

    private byte[] score(Schema type, Cursor in) {
        Schema array = type.isUnion() ? in.readChoice(type.getTypes()) : type;
        if (array.getType() == Schema.Type.NULL) {
            return NO_SCORE;
        }
        dot = 0;
        squares = 0;
        int length = array.getType() == Schema.Type.ARRAY
                ? addItems(array.getElementType(), in)
                : addBytes(in.readBytes(array));
        if (length == 0) {
            return NO_SCORE;
        }
        if (length != query.length) {
            throw wrongLength(length);
        }
        double norms = cosine ? queryNorm * Math.sqrt(squares) : 1;
        FLOAT.set(result, 0, norms == 0 ? 0f : (float) (dot / norms));
        return result;
    }

    private int addItems(Schema element, Cursor in) {
        int length = 0;
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            if (length + count > query.length) {
                throw wrongLength(length + count);
            }
            addBlock(element, in, length, count);
            length += count;
        }
        return length;
    }

    private int addBytes(byte[] vector) {
        for (int i = 0; i < Math.min(vector.length, query.length); i++) {
            dot += vector[i] * query[i];
            squares += vector[i] * vector[i];
        }
        return vector.length;
    }

    private void addBlock(Schema element, Cursor in, int from, int count) {
        if (element.getType() == Schema.Type.FLOAT) {
            math.load(in.buffer(), in.advance((long) count * Float.BYTES), count);
            dot += math.dot(query, from);
            squares += cosine ? math.squares() : 0;
            return;
        }
        for (int i = 0; i < count; i++) {
            double value = switch ((element.isUnion() ? in.readChoice(element.getTypes()) : element).getType()) {
                case FLOAT -> in.readFloat();
                case DOUBLE -> in.readDouble();
                case INT, LONG -> (double) in.readLong();
                default -> 0;
            };
            dot += value * query[from + i];
            squares += value * value;
        }
    }

    private Misfit wrongLength(int length) {
        return new Misfit("has " + length + " elements, and the query has " + query.length).in(field.name());
    }
}
