package dev.tarn.bench.peers;

import dev.tarn.bench.RecordCorpus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Tarn holding records, whose servers score each key's embedding where a plain read would fetch the record. */
final class ScoreTarget extends OwnValuesTarget {
    static final int DIMENSIONS = 256;

    /** Among many servers, a key must cost a server far more than the generator. */
    private static final int WIDE_DIMENSIONS = 3584;

    private static final int PARTITIONS_PER_SERVER = 4;
    private static final double TOLERANCE = 1e-4;

    private final RecordCorpus records;
    private final List<? extends Reader> readers;
    private final double[] scores;
    private final double tolerance;

    /** Creates and fills the dataset. */
    ScoreTarget(TarnTarget tarn, Shape shape, Workload workload) {
        super(tarn);
        boolean many = shape.has(Shape.Trait.MANY_SERVERS);
        records = new RecordCorpus(workload.valueBytes().max(), many ? WIDE_DIMENSIONS : DIMENSIONS, workload.seed());
        records.load(tarn, workload.keys(), many ? PARTITIONS_PER_SERVER * shape.servers() : 0, false);
        float[] query = records.embedding(-1);
        // A sum of floats errs in proportion to its length.
        tolerance = TOLERANCE * query.length / DIMENSIONS;
        readers = tarn.readers(new View.Score("embedding", View.Metric.DOT, query));
        scores = new double[workload.keys()];
        Arrays.parallelSetAll(scores, number -> dot(records.embedding(number), query));
    }

    @Override
    public List<? extends Reader> readers() {
        return readers;
    }

    @Override
    byte[] value(long number, long tag) {
        return records.value(number, tag);
    }

    @Override
    public boolean isRight(long[] numbers, Answer answer) {
        for (int i = 0; i < numbers.length; i++) {
            byte[] score = answer.values().get(i);
            if (score == null
                    || !(Math.abs(ByteBuffer.wrap(score).getFloat() - scores[(int) numbers[i]]) < tolerance)) {
                return false;
            }
        }
        return true;
    }

    private static double dot(float[] a, float[] b) {
        double sum = 0;
        for (int i = 0; i < a.length; i++) {
            sum += (double) a[i] * b[i];
        }
        return sum;
    }
}
