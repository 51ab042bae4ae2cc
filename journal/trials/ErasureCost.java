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
import java.util.function.LongSupplier;

/**
 * CPU per key of 100-key reads, with so many erasures. Every answer is checked. With none it runs on release 0.3.0 too.
 * Arguments: CLUSTER_FILE ERASURES, and then "load", "embedded FOLDER" or "server PID".
 */
public final class ErasureCost {
    static final int KEYS = 2_000_000, VALUE_BYTES = 200, BATCH = 100;

    public static void main(String[] args) throws Exception {
        int erased = Integer.parseInt(args[1]);
        String name = "erased-" + erased;
        try (TarnClient client = TarnClient.connect(Path.of(args[0]), "east")) {
            switch (args[2]) {
                case "load" -> load(client, name, erased);
                case "server" -> {
                    ProcessHandle server = ProcessHandle.of(Long.parseLong(args[3])).orElseThrow();
                    measure(client.raw(name), erased, 16, () -> server.info().totalCpuDuration().orElseThrow().toNanos());
                }
                default -> {
                    try (EmbeddedReader reader = EmbeddedReader.open(client, EmbeddedOptions.of(name, Path.of(args[3])), Duration.ofMinutes(2))) {
                        measure(reader.raw(), erased, 1, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
                    }
                }
            }
        }
    }

    static void load(TarnClient client, String name, int erased) throws Exception {
        await(client.admin().createDataset(DatasetSpec.newBuilder().setName(name).setPartitions(4).build(), null));
        // Every thousandth key, and then keys that are never pushed.
        for (int from = 0; from < erased; from += 10_000) {
            Object erasures = Admin.class.getMethod("erasures", String.class).invoke(client.admin(), name);
            var keys = java.util.stream.IntStream.range(from, Math.min(erased, from + 10_000)).mapToObj(i -> key(i * 1000)).toList();
            await((java.util.concurrent.CompletableFuture<?>) erasures.getClass().getMethod("erase", List.class, Session.class).invoke(erasures, keys, new Session()));
        }
        PushJob job = await(PushJob.begin(client, name, AsOf.NOW, 0));
        TaskWriter task = job.newTask(16 << 20);
        for (int key = 0; key < KEYS; key++) task.put(key(key), ByteBuffer.allocate(VALUE_BYTES).putInt(key).array());
        await(job.commit(List.of(await(task.finish()))));
    }

    static void measure(RawDataset dataset, int erased, int atOnce, LongSupplier cpuNanos) {
        SplittableRandom random = new SplittableRandom();
        int[][] ids = new int[20_000][BATCH];
        List<List<byte[]>> batches = new ArrayList<>();
        for (int[] batch : ids) {
            // Uneven: a hundredth of the keys gets a fifth of the reads.
            Arrays.setAll(batch, i -> (int) ((long) (KEYS * Math.pow(random.nextDouble(), 3)) * 7919 % KEYS));
            batches.add(Arrays.stream(batch).mapToObj(ErasureCost::key).toList());
        }
        double[] nanos = new double[5];
        for (int round = -4; round < nanos.length; round++) {
            long cpu = cpuNanos.getAsLong();
            for (int first = 0; first < ids.length; first += atOnce) {
                var reads = batches.subList(first, first + atOnce).stream().map(keys -> dataset.getAllAsync(keys, ReadOptions.DEFAULT)).toList();
                for (int b = 0; b < atOnce; b++) {
                    List<byte[]> values = await(reads.get(b)).values();
                    for (int i = 0; i < BATCH; i++) {
                        int id = ids[first + b][i];
                        if (id % 1000 == 0 && id / 1000 < erased ? values.get(i) != null : ByteBuffer.wrap(values.get(i)).getInt() != id) throw new AssertionError(id);
                    }
                }
            }
            nanos[Math.max(0, round)] = (cpuNanos.getAsLong() - cpu) / (double) (ids.length * BATCH);
        }
        Arrays.sort(nanos);
        System.out.printf("%.0f ns a key (%.0f to %.0f)%n", nanos[2], nanos[0], nanos[4]);
    }

    static byte[] key(int id) {
        return Integer.toString(id).getBytes();
    }
}
