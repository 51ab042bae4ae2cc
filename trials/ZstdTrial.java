package dev.tarn.bench;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictTrainer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** What zstd would save on synthetic 15 KB records, and what it would cost the pusher and the client. */
final class ZstdTrial {
    private static final int VALUE_BYTES = 15 * 1024;
    private static final int DISTINCT = 4000;
    private static final int KEYS = 100_000;
    private static final int DICTIONARY_BYTES = 110 << 10;
    private static final String[] WORDS = words();

    public static void main(String[] args) throws Exception {
        System.out.println("records, coding: ratio, us to compress, us to decode, thousand keys per server CPU-second");
        Workload workload = Rig.workload(KEYS, 10, VALUE_BYTES + 100);
        KeyPicker picker = Rig.picker(workload, 1);
        for (boolean named : new boolean[] {true, false}) {
            byte[][] values = new byte[DISTINCT][];
            ZstdDictTrainer trainer = new ZstdDictTrainer(16 << 20, DICTIONARY_BYTES);
            for (int i = 0; i < DISTINCT; i++) {
                values[i] = record(i, named);
                trainer.addSample(record(DISTINCT + i, named));
            }
            String kind = named ? "named features" : "ids and floats";
            System.out.printf("%s, none: %.0f%n", kind, serve(values, workload, picker));
            for (byte[] dictionary : new byte[][] {{}, trainer.trainSamples()}) {
                System.out.printf(
                        "%s, %s: %s%n",
                        kind, dictionary.length == 0 ? "zstd" : "dictionary", measure(values, dictionary, workload, picker));
            }
        }
    }

    private static String measure(byte[][] values, byte[] dictionary, Workload workload, KeyPicker picker) throws Exception {
        try (ZstdCompressCtx packer = new ZstdCompressCtx().setLevel(3).loadDict(dictionary);
                ZstdDecompressCtx unpacker = new ZstdDecompressCtx().loadDict(dictionary)) {
            long start = Rig.THREADS.getCurrentThreadCpuTime();
            byte[][] packed = Arrays.stream(values).map(packer::compress).toArray(byte[][]::new);
            long middle = Rig.THREADS.getCurrentThreadCpuTime();
            for (int i = 0; i < DISTINCT; i++) {
                if (!Arrays.equals(unpacker.decompress(packed[i], values[i].length), values[i])) {
                    throw new IllegalStateException("A value changed");
                }
            }
            long end = Rig.THREADS.getCurrentThreadCpuTime();
            return "%.2f %.0f %.1f %.0f".formatted(
                    bytes(values) / bytes(packed),
                    (middle - start) / 1e3 / DISTINCT,
                    (end - middle) / 1e3 / DISTINCT,
                    serve(packed, workload, picker));
        }
    }

    private static double serve(byte[][] values, Workload workload, KeyPicker picker) throws Exception {
        Path dir = Files.createTempDirectory("tarn-trial");
        try (Engine engine = new TarnEngine(dir)) {
            engine.load(KEYS, number -> values[(int) number % DISTINCT]);
            return new Rig(engine, workload, picker)
                            .served((number, value) -> Arrays.equals(value, values[(int) (number % DISTINCT)]))
                    / 1e3;
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** An embedding, then either features with names and rounded values, or a list of item ids and scores. */
    private static byte[] record(long seed, boolean named) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        BinaryEncoder avro = EncoderFactory.get().directBinaryEncoder(out, null);
        for (int i = 0; i < 256; i++) {
            avro.writeFloat((float) random.nextGaussian());
        }
        for (int feature = 0; out.size() < VALUE_BYTES; feature += random.nextInt(1, 4)) {
            if (named) {
                avro.writeString(WORDS[feature / 50] + "_" + WORDS[feature * 31 % 200] + "_" + WORDS[feature % 7 + 200]);
                avro.writeDouble(Math.floor(random.nextExponential() * 20));
            } else {
                avro.writeLong((long) Math.pow(1e8, random.nextDouble()));
                avro.writeFloat(random.nextFloat());
            }
        }
        return out.toByteArray();
    }

    private static String[] words() {
        SplittableRandom random = new SplittableRandom(1);
        return IntStream.range(0, 300)
                .mapToObj(i -> random.ints(random.nextInt(4, 10), 'a', 'z' + 1).toArray())
                .map(letters -> new String(letters, 0, letters.length))
                .toArray(String[]::new);
    }

    private static double bytes(byte[][] values) {
        return Arrays.stream(values).mapToLong(value -> value.length).sum();
    }
}
