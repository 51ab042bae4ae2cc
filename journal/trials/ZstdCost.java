import com.github.luben.zstd.ZstdDictTrainer;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.*;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * CPU time to pack and unpack a value, as a streamed put and in a push with a dictionary. Every value is checked. From a built checkout:
 *
 * <pre>java --enable-native-access=ALL-UNNAMED -cp "build/lib/*" journal/trials/ZstdCost.java [THREADS]</pre>
 */
public class ZstdCost {
    static final int VALUES = 300;
    static int threads;

    public static void main(String[] args) {
        threads = args.length > 0 ? Integer.parseInt(args[0]) : 1;
        for (int bytes : new int[] {256, 1024, 15 * 1024}) {
            Random random = new Random(bytes);
            byte[][] values = IntStream.range(0, VALUES).mapToObj(i -> features(random, bytes)).toArray(byte[][]::new);
            Coding one = trained(random, bytes), other = trained(random, bytes);
            byte[][] packed = Arrays.stream(values).map(value -> PackedValues.tryPack(value).orElse(value)).toArray(byte[][]::new);
            byte[][] frames = Arrays.stream(values).map(one::encode).toArray(byte[][]::new);
            byte[][] others = Arrays.stream(values).map(other::encode).toArray(byte[][]::new);
            int calls = 30_000_000 / (bytes + 512);
            System.out.printf(
                    "%5d B: stream ratio %.1f pack %.2f unpack %.2f | push ratio %.1f pack %.2f unpack %.2f | two dictionaries in turn %.2f us%n",
                    bytes,
                    ratio(values, packed),
                    time(calls, i -> check(PackedValues.tryPack(values[i]).orElse(values[i]), packed[i])),
                    time(calls, i -> check(PackedValues.unpack(packed[i]), values[i])),
                    ratio(values, frames),
                    time(calls, i -> check(one.encode(values[i]), frames[i])),
                    time(calls, i -> check(one.decode(frames[i]), values[i])),
                    time(calls, i -> check(i % 2 == 0 ? one.decode(frames[i]) : other.decode(others[i]), values[i])));
        }
    }

    /** Names from a vocabulary, each with a float of which half are 0 or 1. */
    static byte[] features(Random random, int bytes) {
        ByteBuffer value = ByteBuffer.allocate(bytes + 64);
        while (value.position() < bytes) {
            value.put(("member_feature_" + random.nextInt(400)).getBytes());
            value.putFloat(random.nextBoolean() ? random.nextInt(2) : random.nextFloat());
        }
        return Arrays.copyOf(value.array(), bytes);
    }

    static Coding trained(Random random, int bytes) {
        ZstdDictTrainer trainer = new ZstdDictTrainer(4 << 20, 110 << 10);
        while (trainer.addSample(features(random, bytes))) {}
        return Coding.zstd(ByteString.copyFrom(trainer.trainSamples()));
    }

    static double ratio(byte[][] values, byte[][] stored) {
        return Arrays.stream(values).mapToDouble(value -> value.length).sum() / Arrays.stream(stored).mapToDouble(value -> value.length).sum();
    }

    static void check(byte[] got, byte[] wanted) {
        if (!Arrays.equals(got, wanted)) {
            throw new AssertionError("A value differs");
        }
    }

    /** The slowest thread's CPU time for a call, after a round to warm up. */
    static double time(int calls, IntConsumer call) {
        return IntStream.range(0, threads).parallel().mapToDouble(thread -> {
            long start = 0;
            for (int round = 0; round < 2; round++) {
                start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (int i = 0; i < calls; i++) {
                    call.accept(i % VALUES);
                }
            }
            return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 1e3 / calls;
        }).max().orElseThrow();
    }
}
