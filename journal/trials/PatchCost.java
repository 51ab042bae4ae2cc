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
 * CPU per key of 100-key reads through patches, on a server's read path without its sockets. Every answer is checked.
 * java --add-modules jdk.incubator.vector -cp 'build/lib/*' PatchCost.java CLUSTER_FILE SCRATCH PATCHES...   (0 works on any build)
 */
public final class PatchCost {
    static final int KEYS = 2_000_000, VALUE_BYTES = 200, BATCH = 100;

    public static void main(String[] args) throws Exception {
        try (TarnClient client = TarnClient.connect(Path.of(args[0]), "east")) {
            for (String arg : Arrays.asList(args).subList(2, args.length)) {
                int patches = Integer.parseInt(arg);
                String name = "patches-" + patches;
                if (!client.admin().state().containsDatasets(name)) {
                    await(client.admin().createDataset(DatasetSpec.newBuilder().setName(name).setPartitions(4).build(), null));
                    for (int layer = 0; layer <= patches; layer++) push(client, name, layer);
                }
                try (EmbeddedReader reader = EmbeddedReader.open(client, EmbeddedOptions.of(name, Path.of(args[1], name)), Duration.ofMinutes(2))) {
                    measure(reader.raw(), patches);
                }
            }
        }
    }

    /** Each patch has one key in a hundred. */
    static void push(TarnClient client, String name, int layer) throws Exception {
        PushJob job = await(layer == 0 ? PushJob.begin(client, name, AsOf.NOW, 0) : beginPatch(client, name));
        TaskWriter task = job.newTask(16 << 20);
        for (int key = layer; key < KEYS; key += layer == 0 ? 1 : 100) task.put(key(key), ByteBuffer.allocate(VALUE_BYTES).putInt(key).putInt(layer).array());
        await(job.commit(List.of(await(task.finish()))));
    }

    static java.util.concurrent.CompletableFuture<PushJob> beginPatch(TarnClient client, String name) throws Exception {
        Class<?> options = Class.forName("dev.tarn.push.PushOptions");
        return (java.util.concurrent.CompletableFuture<PushJob>) PushJob.class.getMethod("begin", TarnClient.class, String.class, AsOf.class, long.class, options)
                .invoke(null, client, name, AsOf.NOW, 0L, options.getMethod("asPatch").invoke(options.getField("DEFAULT").get(null)));
    }

    static void measure(RawDataset dataset, int patches) {
        var threads = ManagementFactory.getThreadMXBean();
        SplittableRandom random = new SplittableRandom();
        int[][] ids = new int[10_000][BATCH];
        List<List<byte[]>> batches = new ArrayList<>();
        for (int[] batch : ids) {
            // Uneven: a hundredth of the keys gets a fifth of the reads.
            Arrays.setAll(batch, i -> (int) ((long) (KEYS * Math.pow(random.nextDouble(), 3)) * 7919 % KEYS));
            batches.add(Arrays.stream(batch).mapToObj(PatchCost::key).toList());
        }
        double[] nanos = new double[25];
        for (int round = -8; round < nanos.length; round++) {
            long cpu = threads.getCurrentThreadCpuTime();
            for (int b = 0; b < ids.length; b++) {
                List<byte[]> values = dataset.getAll(batches.get(b)).values();
                for (int i = 0; i < BATCH; i++) {
                    int id = ids[b][i];
                    if (ByteBuffer.wrap(values.get(i)).getLong() != ((long) id << 32 | (id % 100 <= patches ? id % 100 : 0))) throw new AssertionError(id);
                }
            }
            nanos[Math.max(0, round)] = (threads.getCurrentThreadCpuTime() - cpu) / 1e6;
        }
        Arrays.sort(nanos);
        System.out.printf("%2d patches: %.0f ns a key (quartiles %.0f and %.0f)%n", patches, nanos[12], nanos[6], nanos[18]);
    }

    static byte[] key(int id) {
        return Integer.toString(id).getBytes();
    }
}
