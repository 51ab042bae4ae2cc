package dev.tarn.bench.peers;

import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.Utf8;

/**
 * Tarn holding values that compress: an embedding, then a random half of some named features with small counts, in
 * Avro's encoding. Each starts with a checksum of the rest and its key's number, by which answers are checked.
 */
final class FeatureTarget extends OwnValuesTarget {
    private static final int DIMENSIONS = 256;
    private static final int FEATURES = 4000;
    private static final int WORDS = 300;

    private final Workload workload;
    private final List<Utf8> names;

    /** Creates and fills the dataset. */
    FeatureTarget(TarnTarget tarn, Workload workload, boolean compress) {
        super(tarn);
        this.workload = workload;
        SplittableRandom random = new SplittableRandom(workload.seed());
        List<String> words = Stream.generate(
                        () -> random.ints(random.nextInt(4, 10), 'a', 'z' + 1).toArray())
                .limit(WORDS)
                .map(letters -> new String(letters, 0, letters.length))
                .toList();
        names = IntStream.range(0, FEATURES)
                .mapToObj(i ->
                        new Utf8(words.get(i / 50) + "_" + words.get(random.nextInt(WORDS)) + "_" + words.get(i % 7)))
                .toList();
        tarn.create(workload.partitions());
        tarn.push(workload.keys(), number -> value(number, 1), compress);
    }

    @Override
    byte[] value(long number, long tag) {
        SplittableRandom random = new SplittableRandom(workload.seed() ^ (tag << 32) + number);
        int size = workload.valueBytes().max();
        ByteArrayOutputStream out = new ByteArrayOutputStream(2 * size);
        BinaryEncoder avro = EncoderFactory.get().directBinaryEncoder(out, null);
        try {
            avro.writeFixed(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                    .putInt(0)
                    .putLong(number)
                    .array());
            for (int i = 0; i < DIMENSIONS; i++) {
                avro.writeFloat((float) random.nextGaussian());
            }
            for (int feature = 0; out.size() < size; feature += random.nextInt(1, 4)) {
                avro.writeString(names.get(feature % FEATURES));
                avro.writeDouble(Math.floor(random.nextExponential() * 20));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] value = out.toByteArray();
        return ByteBuffer.wrap(value).putInt(checksum(ByteBuffer.wrap(value))).array();
    }

    private static int checksum(ByteBuffer value) {
        CRC32C crc = new CRC32C();
        crc.update(value.slice().position(Integer.BYTES));
        return (int) crc.getValue();
    }

    @Override
    public List<? extends Reader> readers() {
        return tarn.readers();
    }

    @Override
    public boolean isRight(long[] numbers, Answer answer) {
        for (int i = 0; i < numbers.length; i++) {
            ByteBuffer value = answer.value(i);
            if (value == null || value.getInt(0) != checksum(value) || value.getLong(Integer.BYTES) != numbers[i]) {
                return false;
            }
        }
        return true;
    }
}
