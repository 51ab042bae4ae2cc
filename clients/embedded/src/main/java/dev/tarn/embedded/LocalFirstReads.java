package dev.tarn.embedded;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.KeptVersion;
import dev.tarn.client.LocalRead;
import dev.tarn.client.ReadFuture;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.ReadSource;
import dev.tarn.client.ValueViews;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.read.ReadService;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a batch-get from this process's replicas if they can answer all of it, and otherwise sends it whole to the
 * servers. So it reads one version either way, and every error is the client's own. Any thread may call.
 */
final class LocalFirstReads implements ReadSource {
    /** A write that a session has made or seen is usually one hop away. */
    private static final int SESSION_WAIT_MS = 50;

    /** How long a read waits for a fresher answer than the one at hand. */
    private static final long FRESHER_WAIT_MS = 500;

    final LongAdder local = new LongAdder();
    final LongAdder forwarded = new LongAdder();

    private final Follower follower;
    private final ReadService replicas;
    private final ReadSource servers;
    private final ReadRight right;
    private final StaleCopy stale = new StaleCopy();
    private final Loop loop;

    LocalFirstReads(Follower follower, ReadService replicas, ReadSource servers, ReadRight right, Loop loop) {
        this.follower = follower;
        this.replicas = replicas;
        this.servers = servers;
        this.right = right;
        this.loop = loop;
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return read(dataset, keys, view, options, ValueViews::toArrays);
    }

    @Override
    public <R> CompletableFuture<R> read(
            String dataset,
            Function<Dataset, List<byte[]>> keys,
            @Nullable View view,
            ReadOptions options,
            Function<ValueViews, R> shape) {
        CompletableFuture<R> result = new ReadFuture<>(this::isOwnThread);
        new Read(dataset, keys, view, options).start().thenApply(shape).whenComplete((values, failure) -> {
            if (failure == null) {
                result.complete(values);
            } else {
                result.completeExceptionally(TarnException.from(failure));
            }
        });
        return result;
    }

    @Override
    public boolean isOwnThread() {
        return loop.isCurrent() || servers.isOwnThread();
    }

    private final class Read {
        private final String dataset;
        private final Function<Dataset, List<byte[]>> keys;
        private final @Nullable View view;
        private final ReadOptions options;
        private final long startMs = loop.nowMs();

        Read(String dataset, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
            this.dataset = dataset;
            this.keys = keys;
            this.view = view;
            this.options = options;
        }

        CompletableFuture<ValueViews> start() {
            Serving serving = follower.serving();
            if (serving == null || serving.lacksThePush() || options.heldPush() != 0 || right.isDenied()) {
                return fromServers(remainingMs());
            }
            return switch (advice(serving)) {
                case READ_HERE -> hereOrFromServers(serving);
                case PROBE_SERVERS -> {
                    // Nobody waits for it, and no session sees it.
                    stale.learnFrom(ask(ReadOptions.DEFAULT, FRESHER_WAIT_MS)).thenAccept(ValueViews::close);
                    yield hereOrFromServers(serving);
                }
                case ASK_SERVERS ->
                    stale.learnFrom(fromServers(Math.min(FRESHER_WAIT_MS, remainingMs() / 2)))
                            .exceptionallyCompose(_ -> hereOrFromServers(serving));
            };
        }

        private StaleCopy.Advice advice(Serving serving) {
            return follower.health().stuck()
                    ? stale.advice(serving::freshAsOfMs, () -> Freshness.NEVER, startMs)
                    : stale.advice(serving::streamFreshAsOfMs, serving::rationedMs, startMs);
        }

        private CompletableFuture<ValueViews> hereOrFromServers(Serving serving) {
            return completedFuture(serving)
                    .thenCompose(this::here)
                    .exceptionally(_ -> Optional.empty())
                    .thenCompose(
                            answer -> answer.isPresent() ? completedFuture(answer.get()) : fromServers(remainingMs()));
        }

        private CompletableFuture<Optional<ValueViews>> here(Serving serving) {
            Dataset held = serving.view().dataset();
            LocalRead read = new LocalRead(held, keys.apply(held), view, options);
            long version = read.version(serving.version());
            if (version == KeptVersion.NONE) {
                return completedFuture(Optional.empty());
            }
            read.require(partition -> serving.announced().get(serving.holder(partition)));
            int timeoutMs = (int) options.timeout().toMillis();
            GetRequest request = read.request(version, Math.min(SESSION_WAIT_MS, timeoutMs / 4), timeoutMs);
            return follower.untilClosed(InProcessGet.send(replicas, request))
                    // The read path then finds the damage for itself, and has the store copied again.
                    .exceptionallyCompose(failure -> TarnException.from(failure).code() == ErrorCode.CORRUPT
                            ? follower.untilClosed(InProcessGet.send(replicas, request.checkedByServer()))
                            : CompletableFuture.failedFuture(failure))
                    .thenApply(reply -> finish(
                            new Serving(serving.view(), version, serving.partitions(), serving.announced()),
                            read,
                            options.kept() == null ? reply : reply.withStreamLagAlone()));
        }

        private Optional<ValueViews> finish(Serving serving, LocalRead read, GetReply reply) {
            // One more for the clock's rounding.
            long lagMs = Math.min(GetReply.UNKNOWN_LAG_MS, reply.lagMs() + loop.nowMs() - startMs + 1);
            KeptVersion kept = options.kept();
            // A newer version may have the label.
            long labelLagMs = kept == null || kept.label() == null
                    ? 0
                    : loop.nowMs()
                            + 1
                            - serving.view().controlFreshAsOfMs(serving.view().currentVersion());
            ValueViews result = read.result(
                    reply,
                    serving.version(),
                    lagMs,
                    Math.min(GetReply.UNKNOWN_LAG_MS, labelLagMs),
                    partition -> serving.held(serving.holder(partition)).coding());
            if (result != null) {
                local.increment();
                if (options.session() != null) {
                    servers.offerHorizon(options.session(), serving.view().dataset());
                }
            }
            return Optional.ofNullable(result);
        }

        private CompletableFuture<ValueViews> fromServers(long timeoutMs) {
            forwarded.increment();
            return ask(options, timeoutMs);
        }

        private CompletableFuture<ValueViews> ask(ReadOptions asked, long timeoutMs) {
            ReadOptions timed = asked.withTimeout(Duration.ofMillis(Math.max(1, timeoutMs)));
            return servers.read(dataset, keys, view, timed, Function.identity());
        }

        private long remainingMs() {
            return startMs + options.timeout().toMillis() - loop.nowMs();
        }
    }
}
