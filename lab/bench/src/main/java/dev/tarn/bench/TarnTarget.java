package dev.tarn.bench;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Cut;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.View;
import dev.tarn.push.AsOf;
import dev.tarn.push.Compression;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A dataset, read from one region through several Java clients. */
public final class TarnTarget implements Target, AutoCloseable {
    private static final String CACHE_BYTES = "tarn.client.cacheBytes";
    private static final int PUSH_TASKS = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);
    private static final long TASK_BUFFER_BYTES =
            Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 4 / PUSH_TASKS);

    private final Supplier<Log> logs;
    private final String name;
    private final TarnClient client;
    private final RawDataset dataset;
    private final List<ClientReader> readers;
    private final List<LocalNode> servers;

    /** @param servers those whose CPU time counts, if they run on this machine */
    public TarnTarget(ClusterConfig cluster, String region, String name, int clients, List<LocalNode> servers) {
        this(() -> TarnClient.connect(cluster, region), () -> new KafkaLog(cluster, region), name, clients, servers);
    }

    public TarnTarget(
            Supplier<TarnClient> connect, Supplier<Log> logs, String name, int clients, List<LocalNode> servers) {
        this(connect.get(), connect, logs, name, clients, servers);
    }

    /** @param client writes and administers, and closes with this target */
    public TarnTarget(
            TarnClient client,
            Supplier<TarnClient> connect,
            Supplier<Log> logs,
            String name,
            int clients,
            List<LocalNode> servers) {
        this.logs = logs;
        this.name = name;
        this.servers = servers;
        this.client = client;
        dataset = client.raw(name);
        readers = Stream.generate(() -> new ClientReader(connect.get(), null))
                .limit(clients)
                .toList();
    }

    /** Whether the clients that connect from now on hold values, as by default. If not, every value is sent. */
    public static void holdValues(boolean hold) {
        if (hold) {
            System.clearProperty(CACHE_BYTES);
        } else {
            System.setProperty(CACHE_BYTES, "0");
        }
    }

    /** Creates a dataset that can hold the workload's rows, with these further settings. */
    public void create(Workload workload, DatasetSpec.Builder spec) {
        spec.setPartitions(workload.partitions());
        if (workload.byPrefix()) {
            create(spec.mergeFrom(PrefixRows.SPEC), PrefixRows.SCHEMA);
        } else {
            create(spec, null);
        }
    }

    public void create(int partitions) {
        create(DatasetSpec.newBuilder().setPartitions(partitions), null);
    }

    public void create(DatasetSpec.Builder spec, @Nullable String schema) {
        await(client.admin().createDataset(spec.setName(name).build(), schema));
    }

    /** Where a region keeps each partition. */
    public RegionPlacement placement(String region) {
        return client.admin().state().getDatasetsOrThrow(name).getPlacementsOrThrow(region);
    }

    boolean exists() {
        return client.admin().state().containsDatasets(name);
    }

    /** A push that the log has whole. */
    public record Written(PushJob job, List<TaskResult> results) {
        public PushResult commit(PushJob.Option... options) {
            return await(job.commit(results, options));
        }
    }

    /** Pushes every key with the given tag, and returns once it is served. */
    public PushResult push(Corpus corpus, long tag) {
        return writePush(corpus, tag).commit();
    }

    public PushResult push(int keys, LongFunction<byte[]> values, boolean compress) {
        return push(keys, values, Compression.of(compress));
    }

    public PushResult push(int keys, LongFunction<byte[]> values, Compression when) {
        return writePush(keys, Corpus::key, values, when).commit();
    }

    /** Pushes so many values, under keys that all fall into the chosen partitions. */
    public PushResult pushInto(IntPredicate partitions, int keys, LongFunction<byte[]> values) {
        KeyPlacement placement =
                KeyPlacement.of(await(client.admin().describe(name)).getSpec());
        long[] numbers = LongStream.iterate(0, number -> number + 1)
                .filter(number -> partitions.test(placement.partition(Corpus.key(number))))
                .limit(keys)
                .toArray();
        return writePush(keys, index -> Corpus.key(numbers[(int) index]), values, Compression.of(false))
                .commit();
    }

    public Written writePush(Corpus corpus, long tag) {
        return writePush(corpus.keys(), corpus::keyOf, number -> corpus.value(number, tag), corpus.compression());
    }

    /** The push replaces all earlier writes. */
    private PushJob beginPush() {
        return await(PushJob.begin(client, name, AsOf.cut(await(Cut.take(client, name, Duration.ZERO))), 0));
    }

    private Written writePush(int keys, LongFunction<byte[]> keyOf, LongFunction<byte[]> values, Compression when) {
        PushJob job = beginPush();
        await(job.compress(when, () -> {
            Sample sample = new Sample();
            var _ = LongStream.range(0, keys).allMatch(number -> sample.add(values.apply(number)));
            return sample;
        }));
        List<TaskResult> results = IntStream.range(0, PUSH_TASKS)
                .parallel()
                .mapToObj(task -> runTask(job, job.target().partitions(), writer -> {
                    for (long number = task; number < keys; number += PUSH_TASKS) {
                        writer.put(keyOf.apply(number), values.apply(number));
                    }
                }))
                .toList();
        return new Written(job, results);
    }

    /** As the Spark connector does it, which gives each task the keys of at most 32 partitions. */
    public Written writeShuffledPush(Corpus corpus, long tag) {
        PushJob job = beginPush();
        int partitions = job.target().partitions();
        int tasks = Math.max(PUSH_TASKS, Math.ceilDiv(partitions, 32));
        Map<Integer, List<Long>> byTask = LongStream.range(0, corpus.keys())
                .boxed()
                .collect(Collectors.groupingBy(
                        number -> job.target().placement().partition(corpus.keyOf(number)) % tasks));
        try (ExecutorService executors = Executors.newFixedThreadPool(PUSH_TASKS)) {
            List<CompletableFuture<TaskResult>> results = byTask.values().stream()
                    .map(numbers -> CompletableFuture.supplyAsync(
                            () -> runTask(
                                    job,
                                    Math.ceilDiv(partitions, tasks),
                                    writer -> numbers.forEach(
                                            number -> writer.put(corpus.keyOf(number), corpus.value(number, tag)))),
                            executors))
                    .toList();
            return new Written(job, results.stream().map(TarnClient::await).toList());
        }
    }

    long release(Written held) {
        await(client.admin().releasePush(name, held.job.target().pushId()));
        return await(held.job.awaitDone()).version();
    }

    /** A broker takes one request at a time from each connection, so each task has its own, as Spark's executors do. */
    private TaskResult runTask(PushJob job, int partitions, Consumer<TaskWriter> rows) {
        try (Log log = logs.get()) {
            TaskWriter writer =
                    new TaskWriter(log, job.target(), client.admin().newId(), TASK_BUFFER_BYTES, partitions);
            rows.accept(writer);
            return await(writer.finish());
        }
    }

    public long rollBack() {
        return await(client.admin().rollBack(name));
    }

    public void delete() {
        await(client.admin().deleteDataset(name));
    }

    @Override
    public List<? extends Reader> readers() {
        return readers;
    }

    /** Gives each client a cache. */
    public void useCaches(long maxBytes, Duration maxLag) {
        readers.forEach(reader -> reader.options = reader.options.withCache(reader.own.newCache(maxBytes, maxLag)));
    }

    /** The same clients, asking for a view in place of each value. */
    public List<? extends Reader> readers(View view) {
        return readers.stream()
                .map(reader -> new ClientReader(reader.own, view))
                .toList();
    }

    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return dataset.writeAsync(List.of(Write.put(key, value))).thenAccept(WriteResult::requireSaved);
    }

    /** The same store, whose writers slow down where they would be refused. */
    Target awaitingRoom() {
        return new Target() {
            @Override
            public List<? extends Reader> readers() {
                return TarnTarget.this.readers();
            }

            @Override
            public CompletableFuture<?> write(byte[] key, byte[] value) {
                dataset.room().join();
                return TarnTarget.this.write(key, value);
            }

            @Override
            public long serverCpuNanos() {
                return TarnTarget.this.serverCpuNanos();
            }
        };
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
        private final @Nullable View view;
        private ReadOptions options = ReadOptions.DEFAULT;

        ClientReader(TarnClient own, @Nullable View view) {
            this.view = view;
            this.own = own;
            this.source = own.raw(name);
        }

        @Override
        public CompletableFuture<Answer> read(List<byte[]> keys) {
            return view == null
                    ? Answer.when(source.getViewsAsync(keys, options))
                    : source.getAllAsync(_ -> keys, view, options)
                            .thenApply(result -> new Answer(result.values(), result.version(), result.lagMs()));
        }

        @Override
        public void startSession() {
            options = new ReadOptions(new Session(), options.timeout(), options.cache());
        }
    }
}
