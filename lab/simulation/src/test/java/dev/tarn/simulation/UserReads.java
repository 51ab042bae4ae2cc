package dev.tarn.simulation;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.Session;
import dev.tarn.embedded.EmbeddedCore;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.Priority;
import dev.tarn.records.DatasetCodec;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/** Reads a simulated user's dataset through clients and from single replicas, and gives the answers to the judge. */
final class UserReads {
    static final List<Integer> ALL = IntStream.range(0, Oracle.KEYS).boxed().toList();

    private final World world;
    final String name;
    private final Scheduler scheduler;
    private final List<SimClient> clients;
    final Judge judge;
    final UserWrites writes;
    private boolean stopped;

    /** Null unless the dataset has an embedded reader. */
    EmbeddedCore embedded;

    UserReads(Simulation simulation, String name, Judge judge, UserWrites writes) {
        this.writes = writes;
        this.name = name;
        world = simulation.world;
        scheduler = world.scheduler;
        clients = simulation.traffic.clients();
        this.judge = judge;
    }

    void start() {
        clients.forEach(client -> readOften("a session in " + client.region(), List.of(client), new Session()));
        readOften("a session that moves", clients, new Session());
        askReplicasOften();
        world.moreReads.accept(this);
    }

    RecordDataset throughAnyone() {
        return embedded != null && world.oneIn(3)
                ? embedded.records()
                : world.pick(clients).tarn().records(name);
    }

    SimClient anyClient() {
        return world.pick(clients);
    }

    boolean isStopped() {
        return stopped;
    }

    void stop() {
        stopped = true;
    }

    /** Completes with whether it was answered. */
    CompletableFuture<Boolean> read(String reader, SimClient client, Session session, int ownWrites) {
        long startMs = scheduler.nowMs();
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        scheduler.when(
                client.tarn().records(name).getAllAsync(world.keys.all(), ReadOptions.in(session)),
                result -> {
                    judge.add(answer(reader, result, startMs), ownWrites);
                    answered.complete(true);
                },
                _ -> answered.complete(false));
        return answered;
    }

    static Judge.Answer answer(String reader, ReadResult<GenericRecord> result, long startMs) {
        var rows = result.values().stream().map(UserColumns::fields).toList();
        return new Judge.Answer(reader, true, result.version(), result.label(), rows, startMs - result.lagMs());
    }

    private void readOften(String reader, List<SimClient> through, Session session) {
        if (!stopped) {
            var _ = read(reader, world.pick(through), session, 0)
                    .thenRun(() ->
                            scheduler.after(world.random.nextLong(1, 400), () -> readOften(reader, through, session)));
        }
    }

    /** Clients avoid a replica that is in trouble, which is the likeliest to answer wrongly. */
    private void askReplicasOften() {
        if (stopped) {
            return;
        }
        scheduler.after(50, this::askReplicasOften);
        SimServer server = world.pick(world.servers);
        if (server.process() == null || !server.process().connected()) {
            return;
        }
        long startMs = scheduler.nowMs();
        long version = world.pick(dataset().getVersionsList()).getNumber();
        byte[][] keys = ALL.stream().map(world.keys::bytes).toArray(byte[][]::new);
        scheduler.when(
                server.get(new GetRequest(
                        dataset().getId(),
                        version,
                        keys,
                        new long[keys.length],
                        0,
                        null,
                        false,
                        GetRequest.NO_TIMEOUT,
                        0,
                        false,
                        GetRequest.NONE_HELD,
                        Priority.CLOSED - 1,
                        false)),
                reply -> {
                    if (List.of(GetReply.Outcome.FOUND, GetReply.Outcome.ABSENT)
                            .containsAll(List.of(reply.outcomes()))) {
                        var rows = Arrays.stream(reply.values())
                                .map(this::decode)
                                .map(UserColumns::fields)
                                .toList();
                        judge.add(
                                new Judge.Answer(
                                        server.toString(), false, version, null, rows, startMs - reply.lagMs()),
                                0);
                    }
                },
                _ -> {});
    }

    Dataset dataset() {
        return States.requireDataset(world.truth.state(), name, 0);
    }

    GenericRecord decode(byte[] stored) {
        return stored == null ? null : DatasetCodec.of(dataset()).values().toRecord(PackedValues.unpack(stored));
    }
}
