package dev.tarn.simulation;

import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One push by the real push code, in a process that may die. It writes slowly, so that faults fall into each stage. */
final class Pusher {
    enum Stage {
        BEGINNING,
        WRITING,
        SEALING,
        LOADING
    }

    enum Kind {
        PLAIN,
        /** Loaded, and released a little later. */
        HELD,
        /** Served in one region for a while, and then activated, aborted or forgotten. */
        CANARY,
        /** Has a key twice, and must never be served. */
        DUPLICATE_KEY,
        /** Given up before it is sealed. */
        ABORTED
    }

    private static final int TASKS = 2;
    private static final int ATTEMPTS = 3;

    private final World world;
    private final Kind kind;
    private final SimClient client;
    private final Consumer<Stage> onStage;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    Pusher(World world, String region, Kind kind, BiConsumer<Pusher, Stage> onStage) {
        this.world = world;
        this.kind = kind;
        client = world.newClient("pusher", region);
        this.onStage = stage -> {
            world.scheduler.note(() -> "push: " + kind + " from " + region + " is " + stage);
            onStage.accept(this, stage);
        };
    }

    /** Never ends if the pusher dies. */
    CompletableFuture<PushResult> run() {
        long startMs = world.scheduler.nowMs();
        world.scheduler.track("push", ended, _ -> {}, _ -> {});
        onStage.accept(Stage.BEGINNING);
        return FreshCut.begin(client.tarn(), Rows.DATASET)
                .thenCompose(job -> {
                    world.history.add(
                            new Event.PushBegun(job.target().pushId(), Rows.KEYS, startMs, world.scheduler.nowMs()));
                    return compress(job).thenCompose(_ -> write(job)).thenCompose(results -> finish(job, results));
                })
                .whenComplete((result, failure) -> {
                    String outcome = failure == null
                            ? result.toString()
                            : world.scheduler.expected(failure).getMessage();
                    world.scheduler.note(() -> "push: ended: " + outcome);
                    die();
                });
    }

    void die() {
        client.process().kill();
        ended.complete(null);
    }

    private CompletableFuture<Void> compress(PushJob job) {
        if (!world.compressing || world.oneIn(4)) {
            return CompletableFuture.completedFuture(null);
        }
        return job.compress(new Sample());
    }

    private CompletableFuture<List<TaskResult>> write(PushJob job) {
        onStage.accept(Stage.WRITING);
        if (world.oneIn(3)) {
            attempt(job, keys(job, 0), Answer.GARBLED);
        }
        return task(job, 0, ATTEMPTS).thenCombine(task(job, 1, ATTEMPTS), List::of);
    }

    private CompletableFuture<TaskResult> task(PushJob job, int task, int attemptsLeft) {
        return attempt(job, keys(job, task), -job.target().pushId())
                .exceptionallyCompose(failure ->
                        attemptsLeft > 1 ? task(job, task, attemptsLeft - 1) : CompletableFuture.failedFuture(failure));
    }

    private List<Long> keys(PushJob job, int task) {
        return LongStream.range(0, Rows.KEYS)
                .filter(key -> kind == Kind.DUPLICATE_KEY
                        || (key % TASKS == task && Keys.inBase(key, job.target().pushId(), Rows.KEYS)))
                .boxed()
                .toList();
    }

    private CompletableFuture<TaskResult> attempt(PushJob job, List<Long> keys, long stamp) {
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(stamp));
        TaskWriter writer = job.newTask(world.oneIn(2) ? 1 : 1 << 20);
        CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
        for (long key : keys) {
            written = written.thenComposeAsync(_ -> writer.putAsync(Keys.bytes(key), value), this::soon);
        }
        return written.thenCompose(_ -> writer.finish());
    }

    private CompletableFuture<PushResult> finish(PushJob job, List<TaskResult> results) {
        if (kind == Kind.ABORTED) {
            return job.abort("It was given up").thenCompose(_ -> job.awaitDone());
        }
        if (kind != Kind.DUPLICATE_KEY) {
            world.history.add(new Event.PushSealed(job.target().pushId()));
        }
        onStage.accept(Stage.SEALING);
        PushJob.Option[] options = kind == Kind.HELD || kind == Kind.CANARY
                ? new PushJob.Option[] {PushJob.Option.HOLD, PushJob.Option.UNCHECKED}
                : new PushJob.Option[0];
        return job.seal(results, options)
                .thenCompose(_ -> {
                    onStage.accept(Stage.LOADING);
                    return job.awaitDone();
                })
                .thenComposeAsync(
                        result -> result.held()
                                ? release(job).thenApply(_ -> result)
                                : CompletableFuture.completedFuture(result),
                        this::soon);
    }

    private CompletableFuture<?> release(PushJob job) {
        long pushId = job.target().pushId();
        if (kind == Kind.HELD) {
            return client.admin().releasePush(Rows.DATASET, pushId);
        }
        return client.admin()
                .tryPush(Rows.DATASET, pushId, world.pick(World.REGIONS), Duration.ofSeconds(30))
                .thenComposeAsync(
                        _ -> switch (world.random.nextInt(5)) {
                            case 0 -> CompletableFuture.<Void>completedFuture(null);
                            case 1, 2 -> job.abort("Its trial went badly");
                            default ->
                                client.admin().releasePush(Rows.DATASET, pushId).thenAccept(_ -> {});
                        },
                        step -> client.process().schedule(world.random.nextLong(3_000), step));
    }

    private void soon(Runnable step) {
        client.process().schedule(world.random.nextLong(200), step);
    }
}
