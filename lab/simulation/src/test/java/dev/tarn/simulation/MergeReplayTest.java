package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.RecordWrite;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.simulation.PlainReplay.Change;
import dev.tarn.simulation.PlainReplay.Write;
import dev.tarn.verify.history.Promise;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Writers of three schemas merge into the same keys, through checkpoints, trims and the loss of every replica. Each
 * answer of any replica must be one that the {@link PlainReplay} gives.
 */
class MergeReplayTest {
    private static final String NAME = "merged";
    private static final int KEYS = 16;
    private static final long PATIENCE_MS = 70_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 1_500})
    void everyAnswerIsThatOfAPlainReplay(long ttlMs) {
        Schedules.check(1, Integer.getInteger("simulation.schedules", 2000) / 250, _ -> Shape.of(3, 1), simulation -> {
            World world = simulation.world;
            Run run = new Run(simulation, ttlMs);
            world.scheduler.await(
                    PATIENCE_MS,
                    () -> Optional.of("the log is not trimmed")
                            .filter(_ -> run.dataset().getTrim(0) < 150));
            simulation.excuse(Promise.SERVED, null);
            simulation.excuse(Promise.FRESH, null);
            world.servers.forEach(server -> simulation.faults.crash(server, SimDisk.Fate.EMPTY, 100));
            int before = run.rowsChecked;
            world.scheduler.await(
                    PATIENCE_MS,
                    () -> Optional.of("too few rows are read").filter(_ -> run.rowsChecked < before + 300));
            run.stopped = true;
        });
    }

    private static final class Run {
        int rowsChecked;
        boolean stopped;

        private final Simulation simulation;
        private final World world;
        private final long ttlMs;
        private final Map<ByteString, Write> sent = new HashMap<>();
        private final List<PlainReplay> keys =
                IntStream.range(0, KEYS).mapToObj(_ -> new PlainReplay()).toList();
        private int replayed;

        Run(Simulation simulation, long ttlMs) {
            this.simulation = simulation;
            this.ttlMs = ttlMs;
            world = simulation.world;
            DatasetSpec spec = DatasetSpec.newBuilder()
                    .setName(NAME)
                    .addKeyColumns("id")
                    .setPartitions(1)
                    .setTtlMs(ttlMs)
                    .setCheckpointMs(2_000)
                    .setRetireMs(300)
                    .build();
            List<String> schemas = IntStream.rangeClosed(1, PlainReplay.SCHEMAS)
                    .mapToObj(PlainReplay::schema)
                    .toList();
            SimClient client = client();
            world.scheduler.await(
                    PATIENCE_MS, "Creating a dataset", client.admin().defineDataset(spec, schemas));
            // A client's write announces the stream.
            world.scheduler.await(
                    PATIENCE_MS, "A write", client.tarn().records(NAME).writeAsync(List.of(RecordWrite.delete(KEYS))));
            for (int key = 0; key < KEYS; key++) {
                writeOften(key, world.random.nextInt(6));
            }
            readOften();
        }

        Dataset dataset() {
            return States.requireDataset(world.truth.state(), NAME, 0);
        }

        /** Once, a key rests until it has expired, and it is then kept alive. */
        private void writeOften(int key, int untilRest) {
            if (!stopped) {
                Write write = someWrite();
                byte[] record = encode(key, write).toByteArray();
                sent.put(ByteString.copyFrom(record), write);
                var _ = client().log().append(Topic.stream(dataset()), 0, record);
                long gapMs = world.random.nextLong(800) + (untilRest == 0 ? 2_500 : 0);
                world.scheduler.after(gapMs, () -> writeOften(key, untilRest - 1));
            }
        }

        private Write someWrite() {
            int schema = world.random.nextInt(1, PlainReplay.SCHEMAS + 1);
            String whole = schema > 1 && world.oneIn(3) ? "late" : "n";
            int amount = world.oneIn(4) ? world.random.nextInt() : world.random.nextInt(100);
            return switch (world.random.nextInt(40)) {
                case 0 -> new Write(schema, Change.DELETE, Map.of(), 0);
                case 1 -> new Write(schema, Change.PUT, Map.of("n", amount), 0);
                case 2, 3 -> new Write(schema, Change.SET, Map.of(whole, amount), 0);
                case 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 -> new Write(schema, Change.SET, Map.of("text", "s" + amount), 0);
                case 14, 15, 16, 17, 18, 19, 20, 21 ->
                    new Write(
                            schema,
                            Change.APPEND,
                            Map.of(
                                    "list",
                                    world.random
                                            .longs(world.random.nextInt(3))
                                            .boxed()
                                            .toList()),
                            world.random.nextInt(1, 12));
                // These sums are exact, so it doesn't matter when they are rounded.
                case 22, 23, 24, 25 -> new Write(schema, Change.ADD, Map.of("x", amount / 4.0), 0);
                default -> new Write(schema, Change.ADD, Map.of(whole, amount), 0);
            };
        }

        private StreamRecord encode(int key, Write write) {
            List<String> known = dataset().getSchemasList().subList(0, write.schema());
            DatasetCodec codec = DatasetCodec.of(
                    dataset().toBuilder().clearSchemas().addAllSchemas(known).build());
            StreamRecord.Builder record = StreamRecord.newBuilder()
                    .setKey(ByteString.copyFromUtf8(Integer.toString(key)))
                    .setSchemaFingerprint(KeyHash.of(known.getLast().getBytes(UTF_8)))
                    .setExpiry(ExpiryLimit.getDefaultInstance());
            switch (write.change()) {
                case PUT -> record.setPut(ByteString.copyFrom(codec.values().fromJava(write.fields())));
                case DELETE -> record.setDelete(true);
                case SET -> record.setSet(codec.updates().fromJava(write.fields()));
                case ADD -> record.setAdd(codec.updates().amounts(write.fields()));
                case APPEND ->
                    record.setAppend(codec.updates().items(write.fields())).setKeepLast(write.keepLast());
            }
            return record.setFormat(StreamRecords.formatOf(record)).build();
        }

        private void readOften() {
            if (stopped) {
                return;
            }
            world.scheduler.after(100, this::readOften);
            SimServer server = world.pick(world.servers);
            Version version = States.currentVersion(dataset());
            byte[][] all = IntStream.range(0, KEYS)
                    .mapToObj(key -> Integer.toString(key).getBytes(UTF_8))
                    .toArray(byte[][]::new);
            if (server.process() != null) {
                var _ = server.get(new GetRequest(dataset().getId(), version.getNumber(), all, new long[KEYS], 0, null))
                        .thenAccept(reply -> world.scheduler.after(0, () -> check(version, reply)));
            }
        }

        private void check(Version version, GetReply reply) {
            replay();
            for (int key = 0; key < KEYS; key++) {
                GetReply.Outcome outcome = reply.outcomes()[key];
                if (outcome == GetReply.Outcome.FOUND || outcome == GetReply.Outcome.ABSENT) {
                    long position = Math.max(reply.positions()[key], version.getMinPosition(0));
                    assertThat(show(reply.values()[key]))
                            .as("key %d at position %d", key, position)
                            .isIn(keys.get(key).from(position));
                    rowsChecked += outcome == GetReply.Outcome.FOUND ? 1 : 0;
                }
            }
        }

        private String show(byte @Nullable [] stored) {
            if (stored == null) {
                return PlainReplay.show(null);
            }
            GenericRecord row = DatasetCodec.of(dataset()).values().toRecord(PackedValues.unpack(stored));
            return PlainReplay.show(
                    Maps.toMap(PlainReplay.defaults(PlainReplay.SCHEMAS).keySet(), row::get));
        }

        private void replay() {
            List<byte[]> log = world.streams.records(dataset().getId(), 0);
            for (; replayed < log.size(); replayed++) {
                StreamRecord record = parse(log.get(replayed));
                long savedMs = world.streams.appendTimeMs(dataset().getId(), 0, replayed);
                long untilMs = Math.min(savedMs, record.getExpiry().getUntilMs());
                keys.forEach(key -> key.expire(untilMs, replayed));
                Write write = sent.get(ByteString.copyFrom(log.get(replayed)));
                if (write != null) {
                    keys.get(Integer.parseInt(record.getKey().toStringUtf8()))
                            .apply(write, replayed, ttlMs == 0 ? Long.MAX_VALUE : savedMs + ttlMs);
                }
            }
        }

        private static StreamRecord parse(byte[] bytes) {
            try {
                return StreamRecord.parseFrom(bytes);
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }

        private SimClient client() {
            return world.pick(simulation.traffic.clients());
        }
    }
}
