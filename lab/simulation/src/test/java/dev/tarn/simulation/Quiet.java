package dev.tarn.simulation;

import dev.tarn.client.Admin;
import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.WriteResult;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.Priority;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.RestoreJob;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The simulated cluster with one dataset and no traffic of its own. A row's fields all hold one number, its stamp. */
final class Quiet {
    static final long ABSENT = -1;
    static final long REFUSED = -2;

    final World world;
    final SimClient client;

    private Quiet(World world) {
        this.world = world;
        world.nodes().forEach(SimNode::start);
        client = world.newClient("client", "east");
    }

    static void play(Consumer<Quiet> script) {
        play(DatasetSpec.newBuilder(), script);
    }

    static void play(DatasetSpec.Builder spec, Consumer<Quiet> script) {
        play(Shape.of(3, 1), spec, script);
    }

    static void play(Shape shape, DatasetSpec.Builder spec, Consumer<Quiet> script) {
        try (World world = new World(new Scheduler(false), new SplittableRandom(1), shape)) {
            Quiet quiet = new Quiet(world);
            spec.setName(Rows.DATASET).addKeyColumns("id").setPartitions(shape.partitions());
            quiet.await(quiet.admin().createDataset(spec.build(), Rows.schema(0)));
            quiet.runFor(3_000);
            script.accept(quiet);
        }
    }

    Admin admin() {
        return client.admin();
    }

    Dataset dataset() {
        return world.truth.dataset();
    }

    Topic stream() {
        return Topic.stream(dataset().getId());
    }

    void runFor(long ms) {
        world.scheduler.runFor(ms);
    }

    <T> T await(CompletableFuture<T> step) {
        return world.scheduler.await(120_000, "A step", step);
    }

    WriteResult tryPut(long key, long stamp, Session session) {
        return await(
                client.tarn().records(Rows.DATASET).writeAsync(List.of(Rows.write(key, Change.PUT, stamp)), session));
    }

    void put(long key, long stamp) {
        WriteResult result = tryPut(key, stamp, null);
        if (!result.saved()) {
            throw new IllegalStateException("The write was not saved", result.failure());
        }
    }

    long read(long key, ReadOptions options) {
        return stamp(await(client.tarn().raw(Rows.DATASET).getAllAsync(List.of(Keys.bytes(key)), options))
                .values()
                .getFirst());
    }

    private static long stamp(byte[] stored) {
        return stored == null ? ABSENT : Rows.decode(0, stored).whole();
    }

    /** What one server answers at the current version. */
    record Answer(long stamp, long lagMs) {}

    Answer ask(SimServer server, long key) {
        return ask(server, key, Priority.CLOSED - 1);
    }

    Answer ask(SimServer server, long key, int priority) {
        return ask(States.currentVersion(dataset()).getNumber(), server, key, priority);
    }

    Answer askOf(long version, SimServer server, long key) {
        return ask(version, server, key, Priority.CLOSED - 1);
    }

    private Answer ask(long version, SimServer server, long key, int priority) {
        GetReply reply = await(server.get(new GetRequest(
                dataset().getId(),
                version,
                new byte[][] {Keys.bytes(key)},
                new long[] {0},
                0,
                null,
                false,
                GetRequest.NO_TIMEOUT,
                0,
                false,
                GetRequest.NONE_HELD,
                priority,
                false)));
        GetReply.Outcome outcome = reply.outcomes()[0];
        boolean answered = outcome == GetReply.Outcome.FOUND || outcome == GetReply.Outcome.ABSENT;
        return new Answer(answered ? stamp(reply.values()[0]) : REFUSED, reply.lagMs());
    }

    /** After all writes so far. */
    AsOf cut() {
        return await(FreshCut.take(client.tarn(), Rows.DATASET));
    }

    /** By the log's clock. */
    AsOf ago(Duration age) {
        return AsOf.time(await(Cut.logTime(client.tarn(), dataset())).minus(age));
    }

    /** Of keys 0 to 7. */
    void push(AsOf asOf, long stamp) {
        push(begin(asOf), stamp);
    }

    void push(PushJob job, long stamp) {
        Written push = write(job, stamp);
        await(push.job.seal(push.tasks));
        await(push.job.awaitDone());
    }

    record Written(PushJob job, List<TaskResult> tasks) {}

    /** The same, up to its seal. */
    Written write(AsOf asOf, long stamp) {
        return write(begin(asOf), stamp);
    }

    PushJob begin(AsOf asOf) {
        return await(PushJob.begin(client.tarn(), Rows.DATASET, asOf, 0));
    }

    Written write(PushJob job, long stamp) {
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(stamp));
        TaskWriter writer = job.newTask(1 << 20);
        for (long key = 0; key < Rows.KEYS; key++) {
            await(writer.putAsync(Keys.bytes(key), value));
        }
        return new Written(job, List.of(await(writer.finish())));
    }

    /** The log loses the partition's records from this offset on. */
    void lose(Topic topic, long from) {
        world.log.truncate(topic, from);
    }

    long logEnd() {
        return await(world.log.memory().endOffsets(stream(), 1)).getFirst();
    }

    void acceptLoss(String... without) {
        await(admin().submit(Command.newBuilder()
                .setDataset(Rows.DATASET)
                .setDatasetId(dataset().getId())
                .addAllWithout(List.of(without))
                .setAcceptLoss(Nothing.getDefaultInstance())
                .build()));
    }

    SimBackup backUp() {
        SimBackup backup = new SimBackup(new Oracle.Backup(null, 0, false));
        await(backup.take(
                world, client, dataset(), States.currentVersion(dataset()).getNumber(), new Session()));
        return backup;
    }

    /** It leaves the feeds. */
    PushJob beginRestore(Exported backup) {
        return await(SimBackup.beginRestore(client, new RestoreJob.Part(dataset(), backup, Optional.empty(), 0)));
    }

    void restore(SimBackup backup) {
        await(backup.carryIds(client, dataset()));
        PushJob job = await(SimBackup.beginRestore(client, backup.part(dataset(), false)));
        await(job.seal(List.of(await(backup.writeTo(job))), PushJob.Option.UNCHECKED));
        await(job.awaitDone());
    }

    List<SimServer> servers() {
        return world.nodes().stream()
                .filter(SimServer.class::isInstance)
                .map(SimServer.class::cast)
                .toList();
    }

    /** From the log alone. */
    void rebuildAll() {
        servers().forEach(SimNode::crash);
        servers().forEach(server -> server.disk.suffer(SimDisk.Fate.EMPTY));
        servers().forEach(SimNode::start);
    }

    Reply callServer(Call.Builder call) {
        return await(world.network
                .transport(client.process())
                .call(servers().getFirst().config.address(), call.build(), 10_000));
    }
}
