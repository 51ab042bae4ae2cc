import com.github.luben.zstd.*;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Workload;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.IntStream;
import net.jpountz.lz4.LZ4Factory;

/**
 * What each of zstd's levels costs a push's writer and its readers, with the benchmarks' records of 15 KB. From a built checkout:
 *
 * <pre>java --enable-native-access=ALL-UNNAMED -cp "build/lib/*:build/lib/lab/*" journal/trials/ZstdLevels.java</pre>
 */
public class ZstdLevels {
    record Way(String name, byte[][] frames, double packUs, java.util.function.BiConsumer<byte[], byte[]> unpack, List<Double> us) {}

    public static void main(String[] args) {
        Corpus corpus = new Corpus(Workload.of("keys = 9000\nvalue_bytes = 15360\nbatch_keys = 1\nreads_per_second = 0", "features = true"));
        byte[][] values = IntStream.range(0, 1000).mapToObj(i -> corpus.value(i, 1)).toArray(byte[][]::new);
        ZstdDictTrainer trainer = new ZstdDictTrainer(9 << 20, 110 << 10);
        IntStream.range(0, 540).forEach(i -> trainer.addSample(corpus.value(2000 + i, 1)));
        byte[] dictionary = trainer.trainSamples();
        List<Way> ways = new ArrayList<>();
        for (boolean with : new boolean[] {true, false})
        for (int level : new int[] {-5, -1, 1, 2, 3, 4, 5, 6, 7, 9, 12, 19}) {
            ZstdCompressCtx packer = new ZstdCompressCtx().setLevel(level);
            ZstdDecompressCtx unpacker = new ZstdDecompressCtx();
            if (with) {
                packer.loadDict(new ZstdDictCompress(dictionary, level));
                unpacker.loadDict(new ZstdDictDecompress(dictionary));
            } else if (level > 3) continue;
            long start = cpu();
            byte[][] frames = Arrays.stream(values).map(packer::compress).toArray(byte[][]::new);
            ways.add(new Way("level " + level + (with ? "" : ", no dictionary"), frames, (cpu() - start) / 1e6, (frame, to) -> unpacker.decompress(to, frame), new ArrayList<>()));
        }
        var lz4 = LZ4Factory.nativeInstance();
        long start = cpu();
        byte[][] frames = Arrays.stream(values).map(lz4.highCompressor()::compress).toArray(byte[][]::new);
        ways.add(new Way("LZ4 HC, no dictionary", frames, (cpu() - start) / 1e6, (frame, to) -> lz4.safeDecompressor().decompress(frame, to), new ArrayList<>()));
        byte[] to = new byte[15360];
        for (int turn = 0; turn < 21; turn++) {
            for (Way way : ways) {
                start = cpu();
                for (int i = 0; i < values.length; i++) {
                    way.unpack.accept(way.frames[i], to);
                    if (turn == 0 && !Arrays.equals(to, values[i])) throw new AssertionError();
                }
                way.us.add((cpu() - start) / 1e6);
            }
        }
        for (Way way : ways) {
            Collections.sort(way.us);
            System.out.printf("%-26s ratio %.2f pack %6.1f unpack %.1f us%n", way.name, 15360e3 / Arrays.stream(way.frames).mapToInt(f -> f.length).sum(), way.packUs, way.us.get(10));
        }
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
