package dev.tarn.bench;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tarn.protocol.Limits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.Utf8;

/** Bytes that compress as a model's records do: an embedding, then a random half of some named features with small counts, in Avro's encoding. */
final class FeatureRecords {
    /** So much that no dictionary can hold more than a trace of it. */
    static final int BYTES = 32 << 20;

    private static final int RECORD_BYTES = 15 << 10;
    private static final int DIMENSIONS = 256;
    private static final int FEATURES = 4000;
    private static final int WORDS = 300;

    private static final LoadingCache<Long, byte[]> BY_SEED = CacheBuilder.newBuilder()
            .maximumSize(2)
            .build(new CacheLoader<>() {
                @Override
                public byte[] load(Long seed) throws IOException {
                    return make(new SplittableRandom(seed));
                }
            });

    private FeatureRecords() {}

    /** Records end to end, with room for any value to start within {@link #BYTES}. Nobody may change the array. */
    static byte[] of(long seed) {
        return BY_SEED.getUnchecked(seed);
    }

    private static byte[] make(SplittableRandom random) throws IOException {
        List<String> words = Stream.generate(
                        () -> random.ints(random.nextInt(4, 10), 'a', 'z' + 1).toArray())
                .limit(WORDS)
                .map(letters -> new String(letters, 0, letters.length))
                .toList();
        List<Utf8> names = IntStream.range(0, FEATURES)
                .mapToObj(i ->
                        new Utf8(words.get(i / 50) + "_" + words.get(random.nextInt(WORDS)) + "_" + words.get(i % 7)))
                .toList();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BinaryEncoder avro = EncoderFactory.get().directBinaryEncoder(out, null);
        while (out.size() < BYTES + Limits.VALUE_BYTES) {
            int end = out.size() + RECORD_BYTES;
            for (int i = 0; i < DIMENSIONS; i++) {
                avro.writeFloat((float) random.nextGaussian());
            }
            for (int feature = 0; out.size() < end; feature += random.nextInt(1, 4)) {
                avro.writeString(names.get(feature % FEATURES));
                avro.writeDouble(Math.floor(random.nextExponential() * 20));
            }
        }
        return out.toByteArray();
    }
}
