package dev.tarn.verify.traffic;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.Admin;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.check.Verdict;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.history.Tallies;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A dataset of its own with an order column, beside a run's other traffic. Its writes have ids, and times that are often
 * out of order. Meanwhile it is pushed as of times among theirs, tried as a canary and rolled back. It runs on the loop.
 */
public final class TimedTraffic {
    private static final String SCHEMA = """
            {"type": "record", "name": "Timed", "fields": [
              {"name": "key", "type": "long"},
              {"name": "time", "type": "long", "default": 0},
              {"name": "count", "type": "long", "default": 0},
              {"name": "items", "type": {"type": "array", "items": "long"}, "default": []}]}""";

    /** Coarse, so that times are often equal. */
    private static final long TICK_MS = 250;

    private static final int SPREAD_TICKS = 12;
    private static final long LONGEST_PAUSE_MS = 2_000;
    private static final Duration CANARY_TIMEOUT = Duration.ofSeconds(30);

    private final String name;
    private final Loop loop;
    private final RandomGenerator random;
    private final List<TarnClient> clients;
    private final LongSupplier wallMs;
    private final History history = new History();
    private final Set<Long> noted = new HashSet<>();
    private final MergeTraffic merges;
    private final CompletableFuture<Void> stopping = new CompletableFuture<>();
    private CompletableFuture<Void> writing = completedFuture(null);

    /** @param wallMs near the log's time */
    public TimedTraffic(String name, Loop loop, RandomGenerator random, List<TarnClient> clients, LongSupplier wallMs) {
        this.name = name;
        this.loop = loop;
        this.random = random;
        this.clients = clients;
        this.wallMs = wallMs;
        merges = new MergeTraffic(
                name,
                loop,
                random,
                history,
                this::anyClient,
                this::note,
                new Session(),
                Tallies.ORDERED_KEYS,
                this::someTime);
    }

    /** A checkpoint period of 0 is the default. */
    public CompletableFuture<Void> start(int partitions, long checkpointMs) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(name)
                .addKeyColumns("key")
                .setPartitions(partitions)
                .setOrderBy("time")
                .setKeep(3)
                .setCheckpointMs(checkpointMs)
                .build();
        return anyClient()
                .admin()
                .createDataset(spec, SCHEMA)
                .thenRunAsync(
                        () -> {
                            writing = merges.run(stopping);
                            releaseOn();
                        },
                        loop);
    }

    /** Completes once every write is saved. */
    public CompletableFuture<Void> stop() {
        return stopping.completeAsync(() -> null, loop).thenCompose(_ -> writing);
    }

    /** Call it after the stop, once the cluster has recovered. Each client then reads all that was written. */
    public CompletableFuture<Void> readBack() {
        long savedMs = loop.nowMs();
        CompletableFuture<Void> read = completedFuture(null);
        for (TarnClient client : clients) {
            read = read.thenComposeAsync(_ -> readUntilFresh(client, savedMs), loop);
        }
        return read;
    }

    /** The promises that were broken. It has no {@link Event.Read}, so others count as untested. */
    public List<Verdict> broken() {
        return Checker.check(List.of(history), new Checker.Minimum(0, 0)).verdicts().stream()
                .filter(verdict -> verdict.status() == Verdict.Status.BROKEN)
                .toList();
    }

    public long versionsRead() {
        return history.events(Event.TallyRead.class).stream()
                .map(Event.TallyRead::version)
                .distinct()
                .count();
    }

    /** The checker then finds a write that a read lacks to be beyond that read's lag. */
    private CompletableFuture<Void> readUntilFresh(TarnClient client, long savedMs) {
        return merges.read(client, false).thenCompose(_ -> {
            Event.TallyRead last = history.events(Event.TallyRead.class).getLast();
            return last.startMs() - last.lagMs() > savedMs + TICK_MS
                    ? completedFuture(null)
                    : pause().thenCompose(_ -> readUntilFresh(client, savedMs));
        });
    }

    /** Any of these may be refused, or fail under a fault. */
    private void releaseOn() {
        pause().thenCompose(_ -> stopping.isDone()
                ? completedFuture(null)
                : release(anyClient())
                        .handleAsync(
                                (_, _) -> {
                                    releaseOn();
                                    return null;
                                },
                                loop));
    }

    private CompletableFuture<?> release(TarnClient client) {
        if (random.nextInt(4) == 0) {
            return client.admin()
                    .describe(name)
                    .thenComposeAsync(
                            dataset -> client.admin()
                                    .rollBack(
                                            name, any(dataset.getVersionsList()).getNumber()),
                            loop);
        }
        long asOf = (wallMs.getAsLong() / TICK_MS - 4) * TICK_MS;
        return PushJob.begin(client, name, AsOf.time(Instant.ofEpochMilli(asOf)), 0)
                .thenComposeAsync(
                        job -> write(job, asOf)
                                .thenComposeAsync(task -> serve(client.admin(), job, task), loop)
                                .exceptionallyCompose(_ -> job.abort("It failed")),
                        loop);
    }

    private CompletableFuture<TaskResult> write(PushJob job, long asOf) {
        long pushId = job.target().pushId();
        history.add(new Event.PushTimed(pushId, asOf));
        Map<String, Object> row = new HashMap<>(Rows.tally(pushId));
        row.put("time", asOf);
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(row);
        TaskWriter task = job.newTask(1 << 20);
        CompletableFuture<Void> written = completedFuture(null);
        for (long key : Tallies.ORDERED_KEYS) {
            written = written.thenCompose(_ -> task.putAsync(Keys.bytes(key), value));
        }
        return written.thenCompose(_ -> task.finish());
    }

    private CompletableFuture<Void> serve(Admin admin, PushJob job, TaskResult task) {
        long pushId = job.target().pushId();
        history.add(new Event.PushSealed(pushId));
        if (random.nextBoolean()) {
            return job.commit(List.of(task), PushJob.Option.UNCHECKED).thenAccept(_ -> {});
        }
        String region = anyClient().region();
        return job.commit(List.of(task), PushJob.Option.UNCHECKED, PushJob.Option.HOLD)
                .thenCompose(_ -> admin.tryPush(name, pushId, region, CANARY_TIMEOUT))
                .thenComposeAsync(_ -> pause(), loop)
                .thenCompose(_ -> random.nextBoolean()
                        ? admin.releasePush(name, pushId).thenAccept(_ -> {})
                        : job.abort("Its trial went badly"));
    }

    /** A checkpoint must read just as the push beneath it, so it is recorded as that one. */
    private void note(Dataset dataset) {
        for (Version version : States.readableVersions(dataset)) {
            if (version.getNumber() >= 0 && noted.add(version.getNumber())) {
                Push push = States.push(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
                long pushId = push.hasOver() ? push.getOver() : push.getId();
                List<Long> cut = States.push(dataset, pushId)
                        .map(Push::getCutList)
                        .orElse(Collections.nCopies(dataset.getSpec().getPartitions(), 0L));
                history.add(new Event.VersionSeen(version.getNumber(), pushId, cut, loop.nowMs()));
            }
        }
    }

    private long someTime() {
        return (wallMs.getAsLong() / TICK_MS - random.nextInt(SPREAD_TICKS)) * TICK_MS;
    }

    private TarnClient anyClient() {
        return any(clients);
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private CompletableFuture<Void> pause() {
        CompletableFuture<Void> over = new CompletableFuture<>();
        loop.schedule(random.nextLong(LONGEST_PAUSE_MS), () -> over.complete(null));
        return over;
    }
}
