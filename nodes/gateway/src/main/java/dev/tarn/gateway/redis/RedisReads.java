package dev.tarn.gateway.redis;

import com.google.common.collect.Lists;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Together;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.gateway.redis.RedisRead.Found;
import dev.tarn.protocol.get.View;
import dev.tarn.records.ValueReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries out the reads of one Redis connection, in its sessions. */
final class RedisReads {
    private static final long NO_READ = -1;

    private final Datasets datasets;
    private final RedisSessions sessions;
    private final AtomicLong worstLagMs = new AtomicLong(NO_READ);

    private record Source(String dataset, @Nullable View view) {}

    private record Batch(List<RedisKey> keys, CompletableFuture<IntFunction<Found>> found) {
        Supplier<Found> add(RedisKey key) {
            int index = keys.size();
            keys.add(key);
            return () -> found.join().apply(index);
        }
    }

    RedisReads(Datasets datasets, RedisSessions sessions) {
        this.datasets = datasets;
        this.sessions = sessions;
    }

    /** TARN.LAG. The replies of Redis's own commands have no room for a lag. */
    @Nullable
    Long takeLagMs(RedisCommand command) {
        command.require(command.size() == 0);
        long lagMs = worstLagMs.getAndSet(NO_READ);
        return lagMs == NO_READ ? null : lagMs;
    }

    /** Fetches the keys in one batch-get for each dataset and view. Each reply is made when it is taken from the list. */
    CompletableFuture<List<Object>> run(List<RedisRead> reads) {
        Map<Source, Batch> batches = new LinkedHashMap<>();
        List<Supplier<@Nullable Object>> replies = new ArrayList<>();
        for (RedisRead read : reads) {
            List<Supplier<Found>> places = read.keys().stream()
                    .map(key -> batches.computeIfAbsent(
                                    new Source(key.dataset(), read.view()),
                                    source -> new Batch(new ArrayList<>(), new CompletableFuture<>()))
                            .add(key))
                    .toList();
            replies.add(
                    () -> read.reply().apply(places.stream().map(Supplier::get).toList()));
        }
        Inputs.checkDatasets(batches.size());
        Together call = datasets.together();
        CompletableFuture<?>[] sent = batches.entrySet().stream()
                .map(entry -> send(call, entry.getKey(), entry.getValue()))
                .toArray(CompletableFuture<?>[]::new);
        return call.send()
                .thenCompose(_ -> CompletableFuture.allOf(sent))
                .thenApply(done -> Lists.transform(replies, RedisReplies::attempt));
    }

    private CompletableFuture<Void> send(Together call, Source source, Batch batch) {
        Session session = sessions.get(source.dataset());
        return call.add(
                        source.dataset(),
                        ReadOptions.in(session),
                        options -> datasets.read(
                                source.dataset(),
                                codec -> batch.keys().stream()
                                        .map(key -> key.encode(codec))
                                        .toList(),
                                source.view(),
                                options))
                .thenAccept(result -> {
                    worstLagMs.accumulateAndGet(result.lagMs(), Math::max);
                    batch.found().complete(found(result, source.view(), session));
                });
    }

    private static IntFunction<Found> found(ReadResult<byte[]> result, @Nullable View view, Session session) {
        ValueReader reader = GetDocument.reader(result, view instanceof View.Fields fields ? fields.names() : null);
        return index -> new Found(result, index, reader, session);
    }
}
