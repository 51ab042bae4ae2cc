package dev.tarn.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.RecordWrite;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.FieldPart;
import dev.tarn.records.RowEditor;
import dev.tarn.records.StreamRecords;
import dev.tarn.records.UpdateCodec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A second dataset, of one partition with large rows, counters and lists. Its truth is its log, applied write by write. */
final class LargeRows {
    static final List<String> TEXTS = List.of("a", "b", "c", "d");

    private static final String NAME = "large";
    private static final long PATIENCE_MS = 70_000;
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "int"},
              {"name": "a", "type": "string", "default": ""}, {"name": "b", "type": "string", "default": ""},
              {"name": "c", "type": "string", "default": ""}, {"name": "d", "type": "string", "default": ""},
              {"name": "n", "type": "long", "default": 0},
              {"name": "recent", "type": {"type": "array", "items": "string"}, "default": []}]}""";

    private final Simulation simulation;
    private final World world;
    private final long datasetId;
    private int unanswered;

    LargeRows(Simulation simulation, long checkpointMs) {
        this.simulation = simulation;
        world = simulation.world;
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(NAME)
                .addKeyColumns("id")
                .setPartitions(1)
                .setCheckpointMs(checkpointMs)
                .build();
        datasetId = world.scheduler
                .await(PATIENCE_MS, "Creating a dataset", client().admin().createDataset(spec, SCHEMA))
                .getId();
    }

    /** In one request, from any region. What becomes of it shows in the log. */
    void write(List<RecordWrite> writes) {
        unanswered++;
        client().tarn().records(NAME).writeAsync(writes).whenComplete((_, _) -> unanswered--);
    }

    void awaitWrites() {
        world.scheduler.await(
                PATIENCE_MS, () -> Optional.of("writes are unanswered").filter(_ -> unanswered > 0));
    }

    /** Heals all, and waits until each replica has what the log gives. Returns how many writes counted. */
    int check() {
        simulation.faults.heal();
        awaitWrites();
        // Appends that were held up land meanwhile.
        world.scheduler.runFor(3_000);
        Map<ByteString, byte @Nullable []> rows = new HashMap<>();
        int counted = replay(rows);
        for (int seconds = 0; !rows.entrySet().stream().allMatch(this::isEverywhere); seconds++) {
            if (seconds == 30) {
                throw new AssertionError("A replica of " + NAME + " lacks a row that its log gives");
            }
            world.scheduler.runFor(1_000);
        }
        return counted;
    }

    private int replay(Map<ByteString, byte @Nullable []> rows) {
        Set<Map.Entry<ByteString, String>> ids = new HashSet<>();
        int counted = 0;
        for (byte[] bytes : world.streams.records(datasetId, 0)) {
            StreamRecord write = parse(bytes);
            if (!write.hasHeartbeat()
                    && (write.getId().isEmpty() || ids.add(Map.entry(write.getKey(), write.getId())))) {
                rows.put(write.getKey(), after(rows.get(write.getKey()), write));
                counted++;
            }
        }
        return counted;
    }

    private byte @Nullable [] after(byte @Nullable [] row, StreamRecord write) {
        if (write.hasPut() || write.hasDelete()) {
            return write.hasPut() ? PackedValues.unpack(write.getPut().toByteArray()) : null;
        }
        UpdateCodec updates = DatasetCodec.of(dataset()).updates();
        FieldUpdates fields = StreamRecords.fields(write);
        RowEditor editor = updates.edit(row == null ? null : ByteBuffer.wrap(row), List.of(fields.getSchemaId()));
        fields.getFieldsMap().forEach((name, given) -> {
            FieldPart part = new FieldPart(fields.getSchemaId(), name, given.asReadOnlyByteBuffer());
            switch (write.getChangeCase()) {
                case ADD -> editor.add(updates.total(part));
                case APPEND -> editor.append(List.of(part), write.getKeepLast());
                default -> editor.set(part.schemaId(), name, part.bytes());
            }
        });
        return editor.build();
    }

    private boolean isEverywhere(Map.Entry<ByteString, byte @Nullable []> row) {
        byte[][] key = {row.getKey().toByteArray()};
        GetRequest request =
                new GetRequest(datasetId, States.currentVersion(dataset()).getNumber(), key, new long[1], 0, null);
        return World.REGIONS.stream().flatMap(region -> line(region).stream()).allMatch(server -> {
            CompletableFuture<GetReply> answer = server.process() == null ? null : server.get(request);
            world.scheduler.runFor(answer == null || answer.isDone() ? 0 : 200);
            if (answer == null || answer.state() != CompletableFuture.State.SUCCESS) {
                return false;
            }
            GetReply reply = answer.resultNow();
            return reply.outcomes()[0] == (row.getValue() == null ? GetReply.Outcome.ABSENT : GetReply.Outcome.FOUND)
                    && Arrays.equals(unpacked(reply.values()[0]), row.getValue());
        });
    }

    private static byte @Nullable [] unpacked(byte @Nullable [] stored) {
        return stored == null ? null : PackedValues.unpack(stored);
    }

    List<SimServer> line(String region) {
        List<String> names = States.placement(dataset(), region, 0).getReplicasList();
        return world.servers.stream()
                .filter(server -> names.contains(server.config.name()))
                .toList();
    }

    private Dataset dataset() {
        return States.requireDataset(world.truth.state(), NAME, datasetId);
    }

    private SimClient client() {
        return world.pick(simulation.traffic.clients());
    }

    private static StreamRecord parse(byte[] bytes) {
        try {
            return StreamRecord.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
