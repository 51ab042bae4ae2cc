import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.*;
import dev.tarn.embedded.*;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.*;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;

/**
 * What erasures cost: the calls, a push that carries them, and CPU per key of 100-key reads through an embedded reader. Every answer is checked.
 * java --add-modules jdk.incubator.vector -cp 'build/lib/*' ErasureCost.java CLUSTER_FILE SCRATCH ERASURES...
 */
public final class ErasureCost {
    static final int KEYS = 2_000_000, VALUE_BYTES = 200, BATCH = 100;

    public static void main(String[] args) throws Exception {
        try (TarnClient client = TarnClient.connect(Path.of(args[0]), "east")) {
            for (String arg : Arrays.asList(args).subList(2, args.length)) {
                int erased = Integer.parseInt(arg);
                String name = "erased-" + erased;
                await(client.admin().createDataset(DatasetSpec.newBuilder().setName(name).setPartitions(4).build(), null));
                push(client, name);
                long start = System.nanoTime();
                // Every thousandth key, and then keys that were never pushed.
                for (int from = 0; from < erased; from += 10_000)
                    await(client.admin().erasures(name).erase(java.util.stream.IntStream.range(from, Math.min(erased, from + 10_000)).mapToObj(i -> key(i * 1000)).toList(), new Session()));
                long pushStart = System.nanoTime();
                push(client, name);
                System.out.printf("%d erasures took %.1f s, and the next push %.1f s%n", erased, (pushStart - start) / 1e9, (System.nanoTime() - pushStart) / 1e9);
                try (EmbeddedReader reader = EmbeddedReader.open(client, EmbeddedOptions.of(name, Path.of(args[1], name)), Duration.ofMinutes(2))) {
                    measure(reader.raw(), erased);
                }
            }
        }
    }

    static void push(TarnClient client, String name) {
        PushJob job = await(PushJob.begin(client, name, AsOf.NOW, 0));
        TaskWriter task = job.newTask(16 << 20);
        for (int key = 0; key < KEYS; key++) task.put(key(key), ByteBuffer.allocate(VALUE_BYTES).putInt(key).array());
        await(job.commit(List.of(await(task.finish()))));
    }

    static void measure(RawDataset dataset, int erased) {
        var threads = ManagementFactory.getThreadMXBean();
        SplittableRandom random = new SplittableRandom();
        int[][] ids = new int[10_000][BATCH];
        List<List<byte[]>> batches = new ArrayList<>();
        for (int[] batch : ids) {
            // Uneven: a hundredth of the keys gets a fifth of the reads.
            Arrays.setAll(batch, i -> (int) ((long) (KEYS * Math.pow(random.nextDouble(), 3)) * 7919 % KEYS));
            batches.add(Arrays.stream(batch).mapToObj(ErasureCost::key).toList());
        }
        double[] nanos = new double[25];
        for (int round = -8; round < nanos.length; round++) {
            long cpu = threads.getCurrentThreadCpuTime();
            for (int b = 0; b < ids.length; b++) {
                List<byte[]> values = dataset.getAll(batches.get(b)).values();
                for (int i = 0; i < BATCH; i++) {
                    int id = ids[b][i];
                    if (id % 1000 == 0 && id / 1000 < erased ? values.get(i) != null : ByteBuffer.wrap(values.get(i)).getInt() != id) throw new AssertionError(id);
                }
            }
            nanos[Math.max(0, round)] = (threads.getCurrentThreadCpuTime() - cpu) / 1e6;
        }
        Arrays.sort(nanos);
        System.out.printf("%d erasures: %.0f ns a key (quartiles %.0f and %.0f)%n", erased, nanos[12], nanos[6], nanos[18]);
    }

    static byte[] key(int id) {
        return Integer.toString(id).getBytes();
    }
}
