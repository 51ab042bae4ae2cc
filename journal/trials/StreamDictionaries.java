import com.github.luben.zstd.*;
import java.io.*;
import java.nio.*;
import java.util.*;
import java.util.stream.*;

/**
 * What each kind of dictionary does for the benchmarks' records of 15 KB. See journal/compression.md.
 *
 * <pre>java --enable-native-access=ALL-UNNAMED -cp "build/lib/*" journal/trials/StreamDictionaries.java</pre>
 */
public class StreamDictionaries {
    static final SplittableRandom RANDOM = new SplittableRandom(7);
    static final List<String> WORDS = Stream.generate(() -> RANDOM.ints(RANDOM.nextInt(4, 10), 'a', 'z' + 1).toArray())
            .limit(300).map(letters -> new String(letters, 0, letters.length)).toList();
    static final List<String> NAMES = IntStream.range(0, 4000)
            .mapToObj(i -> WORDS.get(i / 50) + "_" + WORDS.get(RANDOM.nextInt(300)) + "_" + WORDS.get(i % 7)).toList();

    public static void main(String[] args) {
        List<byte[]> values = Stream.generate(StreamDictionaries::value).limit(500).toList();
        for (int level : new int[] {1, 3, 5}) {
            measure("none", new byte[0], level, values, 0);
            for (int records : new int[] {1, 2, 4, 8}) {
                ByteArrayOutputStream joined = new ByteArrayOutputStream();
                Stream.generate(StreamDictionaries::value).limit(records).forEach(joined::writeBytes);
                measure(records + " earlier records", joined.toByteArray(), level, values, 0);
            }
            for (int kib : new int[] {16, 32, 48, 64, 110}) {
                for (int samples : new int[] {64, 256}) {
                    ZstdDictTrainer trainer = new ZstdDictTrainer(8 << 20, kib << 10);
                    Stream.generate(StreamDictionaries::value).limit(samples).forEach(trainer::addSample);
                    long start = System.nanoTime();
                    byte[] dictionary = trainer.trainSamples();
                    measure(kib + " KiB from " + samples, dictionary, level, values, System.nanoTime() - start);
                }
            }
        }
    }

    static void measure(String name, byte[] dictionary, int level, List<byte[]> values, long trainNanos) {
        try (ZstdCompressCtx packer = new ZstdCompressCtx(); ZstdDecompressCtx unpacker = new ZstdDecompressCtx()) {
            packer.setLevel(level).loadDict(new ZstdDictCompress(dictionary, level));
            unpacker.loadDict(new ZstdDictDecompress(dictionary));
            long start = System.nanoTime();
            List<byte[]> frames = values.stream().map(packer::compress).toList();
            long packed = System.nanoTime();
            frames.forEach(frame -> unpacker.decompress(frame, 20_000));
            System.out.printf("level %d, %-20s ratio %.2f, pack %3d us, unpack %2d us, dictionary packs to %5d B, trained in %d ms%n", level, name,
                    values.stream().mapToDouble(v -> v.length).sum() / frames.stream().mapToInt(v -> v.length).sum(),
                    (packed - start) / 500_000, (System.nanoTime() - packed) / 500_000, Zstd.compress(dictionary, 1).length, trainNanos / 1_000_000);
        }
    }

    static byte[] value() {
        ByteBuffer out = ByteBuffer.allocate(20_000).order(ByteOrder.LITTLE_ENDIAN).putInt(RANDOM.nextInt()).putLong(RANDOM.nextInt());
        IntStream.range(0, 256).forEach(i -> out.putFloat((float) RANDOM.nextGaussian()));
        for (int feature = 0; out.position() < 15 * 1024; feature += RANDOM.nextInt(1, 4)) {
            byte[] name = NAMES.get(feature).getBytes();
            out.put((byte) (2 * name.length)).put(name).putDouble(Math.floor(RANDOM.nextExponential() * 20));
        }
        return Arrays.copyOf(out.array(), out.position());
    }
}
