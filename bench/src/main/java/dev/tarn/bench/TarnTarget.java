package dev.tarn.bench;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A dataset of opaque bytes, read from one region through several Java clients. */
public final class TarnTarget implements Target, AutoCloseable {
    private static final int PUSH_TASKS = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);
    private static final long TASK_BUFFER_BYTES = 128 << 20;

    private final String name;
    private final TarnClient client;
    private final RawDataset dataset;
    private final List<ClientReader> readers;
    private final List<LocalNode> servers;

    /** @param servers those whose CPU time counts, if they run on this machine */
    public TarnTarget(ClusterConfig cluster, String region, String name, int clients, List<LocalNode> servers) {
        this.name = name;
        this.servers = servers;
        client = TarnClient.connect(cluster, region);
        dataset = client.raw(name);
        readers = Stream.generate(() -> new ClientReader(TarnClient.connect(cluster, region)))
                .limit(clients)
                .toList();
    }

    public void create(int partitions) {
        DatasetSpec spec =
                DatasetSpec.newBuilder().setName(name).setPartitions(partitions).build();
        await(client.admin().createDataset(spec, null));
    }

    boolean exists() {
        return client.admin().state().containsDatasets(name);
    }

    /** Pushes every key with the given tag, and returns once it is served. */
    public PushResult push(Corpus corpus, long tag) {
        PushJob job = await(PushJob.begin(client, name, AsOf.NOW, 0));
        List<TaskResult> results = IntStream.range(0, PUSH_TASKS)
                .parallel()
                .mapToObj(task -> {
                    TaskWriter writer = job.newTask(TASK_BUFFER_BYTES);
                    for (long number = task; number < corpus.keys(); number += PUSH_TASKS) {
                        writer.put(Corpus.key(number), corpus.value(number, tag));
                    }
                    return await(writer.finish());
                })
                .toList();
        return await(job.commit(results));
    }

    long rollBack() {
        return await(client.admin().rollBack(name));
    }

    void delete() {
        await(client.admin().deleteDataset(name));
    }

    @Override
    public List<? extends Reader> readers() {
        return readers;
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return dataset.writeAsync(List.of(Write.put(key, value))).thenAccept(WriteResult::requireSaved);
    }

    @Override
    public long serverCpuNanos() {
        return Cpu.nanosOf(servers);
    }

    @Override
    public void close() {
        readers.parallelStream().forEach(reader -> reader.own.close());
        client.close();
    }

    private final class ClientReader implements Reader {
        private final TarnClient own;
        private final RawDataset source;
        private ReadOptions options = ReadOptions.DEFAULT;

        ClientReader(TarnClient own) {
            this.own = own;
            this.source = own.raw(name);
        }

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            return source.getAllAsync(keys, options)
                    .thenApply(result -> new Answer(result.values(), result.version(), result.lagMs()));
        }

        @Override
        public void startSession() {
            options = ReadOptions.in(new Session());
        }
    }
}
