package dev.tarn.server.read;

import dev.tarn.records.FloatMath;
import java.nio.ByteBuffer;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The sums on the processor's vector unit, for buffers on the heap. Loads only if the JVM has the Vector API's module. */
final class VectorFloatMath extends FloatMath {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    /** As many floats as there are doubles. */
    private static final VectorSpecies<Byte> FLOAT_BYTES =
            VectorSpecies.of(byte.class, VectorShape.forBitSize(Math.max(DOUBLES.vectorBitSize(), 128) / 2));

    @Override
    public double dot(ByteBuffer floats, int start, int count, double[] query, int from) {
        byte[] bytes = floats.array();
        int first = floats.arrayOffset() + start;
        int whole = DOUBLES.loopBound(count);
        DoubleVector sums = DoubleVector.zero(DOUBLES);
        for (int i = 0; i < whole; i += DOUBLES.length()) {
            sums = sums.add(load(bytes, first + i * Float.BYTES).mul(DoubleVector.fromArray(DOUBLES, query, from + i)));
        }
        return sums.reduceLanes(VectorOperators.ADD)
                + super.dot(floats, start + whole * Float.BYTES, count - whole, query, from + whole);
    }

    @Override
    public double squares(ByteBuffer floats, int start, int count) {
        byte[] bytes = floats.array();
        int first = floats.arrayOffset() + start;
        int whole = DOUBLES.loopBound(count);
        DoubleVector sums = DoubleVector.zero(DOUBLES);
        for (int i = 0; i < whole; i += DOUBLES.length()) {
            DoubleVector values = load(bytes, first + i * Float.BYTES);
            sums = sums.add(values.mul(values));
        }
        return sums.reduceLanes(VectorOperators.ADD)
                + super.squares(floats, start + whole * Float.BYTES, count - whole);
    }

    private static DoubleVector load(byte[] bytes, int at) {
        return (DoubleVector) ByteVector.fromArray(FLOAT_BYTES, bytes, at)
                .reinterpretAsFloats()
                .convertShape(VectorOperators.F2D, DOUBLES, 0);
    }
}
