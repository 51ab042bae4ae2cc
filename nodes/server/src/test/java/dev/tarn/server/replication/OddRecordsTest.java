package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.Restored;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.layer.KeptKeys;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.stream.StoredWrites;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every replica reads the same records, so one that made a replica throw would halt its partition everywhere. Whatever a
 * record holds, it is skipped or applied, and its row can be read and checkpointed.
 */
class OddRecordsTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "t", "type": {"type": "long", "logicalType": "timestamp-micros"}, "default": 0%4$s},
              {"name": "n", "type": "%1$s", "default": 1}, {"name": "f", "type": ["null", "%2$s"], "default": null},
              {"name": "text", "type": ["string", "null"], "default": ""},
              {"name": "map", "type": {"type": "map", "values": {"type": "enum", "name": "E", "symbols": ["A", "B"]}}, "default": {}},
              {"name": "list", "default": null, "type": ["null", {"type": "array", "items":
                {"type": "record", "name": "Item", "fields": [{"name": "n", "type": "%1$s"}%3$s]}}]}]}""";
    private static final List<String> KEYS = List.of("a", "b", "c");
    private static final long[] NUMBERS = {
        0, 1, -1, 2, 127, Integer.MAX_VALUE, Integer.MIN_VALUE, 1L << 48, 0x7ff0L << 48, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private static final long PUSH = 42;

    private Random random;
    /** What backups of the replica have held, to be restored over it. */
    private final List<Delta> pieces = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noneStopsAReplica(int seed, @TempDir Path dir) {
        random = new Random(seed);
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .addKeyColumns("id")
                        .setPartitions(1)
                        .setOrderBy(seed % 2 == 0 ? "" : "t")
                        .setTtlMs(seed % 4 < 2 ? 0 : 50))
                .addSchemas(SCHEMA.formatted("int", "float", "", ""))
                .addSchemas(SCHEMA.formatted(
                        "long",
                        "double",
                        ", {\"name\": \"more\", \"type\": [\"null\", \"int\"], \"default\": null}",
                        ", \"tarn.ties\": \"n\""))
                .build();
        try (BareReplica replica = new BareReplica(dir, dataset, new Sizes(1 << 20, 4096, 4096))) {
            Layers version = replica.serve(restoring(replica.push(Map.of("a", Map.of()))));
            int skipped = 0;
            for (int i = 0; i < 2_000; i++) {
                StreamRecord.Builder record =
                        sound(replica.under(1 + random.nextInt(2)), 1_800_000_000_000_000L + i / 4);
                IntStream.range(0, random.nextInt(3)).forEach(_ -> spoil(record));
                record.setFormat(StreamRecords.formatOf(record));
                byte[] bytes = record.build().toByteArray();
                LogRecord logged = new LogRecord(i, 1, replica.nowMs++, random.nextInt(10) == 0 ? spoil(bytes) : bytes);
                skipped += replica.take(List.of(logged)).skipped().size();
                for (String key : KEYS) {
                    replica.reader(version).read(key.getBytes(UTF_8));
                }
                if (i % 20 == 19) {
                    export(replica, version);
                }
                if (i % 500 == 499) {
                    replica.compact();
                    version = replica.serve(replica.checkpoint(version, i));
                }
            }
            assertThat(replica.position()).isEqualTo(2_000);
            assertThat(skipped).isBetween(200, 1_200);
        }
    }

    static Stream<Named<Delta.Builder>> noPieceOfARestoreGrowsAKeyBeyondItsData() {
        FieldChange.Builder addition = FieldChange.newBuilder();
        addition.addTotalsBuilder().setSchemaId(2).setName("n").setWhole(1);
        UnknownFieldSet padding = UnknownFieldSet.newBuilder()
                .addField(
                        99,
                        UnknownFieldSet.Field.newBuilder()
                                .addLengthDelimited(ByteString.copyFrom(new byte[10_000]))
                                .build())
                .build();
        return Stream.of(
                named("schema ids", Delta.newBuilder().addAllSchemaIds(Collections.nCopies(10_000, 2))),
                named("unknown fields", Delta.newBuilder().addSchemaIds(2).setUnknownFields(padding)),
                named(
                        "long earlier names",
                        Delta.newBuilder().addAllChanges(Collections.nCopies(50_000, addition.build()))));
    }

    @ParameterizedTest
    @MethodSource
    void noPieceOfARestoreGrowsAKeyBeyondItsData(Delta.Builder piece, @TempDir Path dir) {
        String schema = """
                {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                  {"name": "%s", "aliases": ["%s"], "type": "long", "default": 0}]}""";
        String earlier = "n".repeat(1024);
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
                .addSchemas(schema.formatted(earlier, "unused"))
                .addSchemas(schema.formatted("n", earlier))
                .build();
        try (BareReplica replica = new BareReplica(dir, dataset, Sizes.DEFAULT)) {
            Layers version = replica.serve(restoring(replica.push(Map.of("a", Map.of()))));
            byte[] record =
                    restoring(replica.under(2), "a", piece).setFormat(3).build().toByteArray();
            for (int i = 0; i < 2; i++) {
                replica.take(List.of(new LogRecord(i, 1, replica.nowMs, record)));
            }
            replica.write(replica.under(2).add("a", Map.of("n", 5)));
            assertThat(replica.read(version, "a").get("n")).isEqualTo(5L);
            assertThat(version.deltas().liveBytes()).isLessThan(5_000);
        }
    }

    private static Beneath restoring(Beneath pushed) {
        return new Beneath(pushed.base(), null, pushed.cut(), Long.MIN_VALUE, 0, PUSH, -1);
    }

    private void export(BareReplica replica, Layers version) {
        try (RowCursor rows = replica.writer.snapshot(version)) {
            while (rows.next() != null) {
                // It must not throw.
            }
        }
        try (RowCursor rows = replica.writer.snapshot(version)) {
            KeptKeys keys = rows.keptKeys();
            for (KeptKey key = keys.next(); key != null; key = keys.next()) {
                pieces.add(key.getDelta());
            }
        }
    }

    /** Any change that a write or a backup could have, as a piece of a restore. */
    private StreamRecord.Builder restored(BareReplica.Writes writes, String key) {
        Delta.Builder piece =
                pieces.isEmpty() ? Delta.newBuilder() : pieces.get(random.nextInt(pieces.size())).toBuilder();
        int schemaId = writes.known().getSchemasCount();
        switch (random.nextInt(4)) {
            case 0 ->
                piece.addChangesBuilder()
                        .addTotalsBuilder()
                        .setSchemaId(schemaId)
                        .setName("n")
                        .setWhole(random.nextInt());
            case 1 ->
                piece.addChangesBuilder()
                        .addTotalsBuilder()
                        .setSchemaId(schemaId)
                        .setName("f")
                        .setReal(1e300);
            case 2 ->
                piece.addChangesBuilder()
                        .setKeep(3)
                        .addItemsBuilder()
                        .setSchemaId(schemaId)
                        .setName("list")
                        .setValue(StoredWrites.inline(writes.append(key, Map.of("list", List.of(Map.of("n", 1))), 3)
                                .getAppend()
                                .getFieldsOrThrow("list")));
            default ->
                piece.setHidesBase(true)
                        .setRow(StoredWrites.inline(
                                writes.put(key, Map.of("t", 0)).getPut()));
        }
        if (random.nextBoolean()) {
            spoil(piece);
        }
        return restoring(writes, key, piece);
    }

    private static StreamRecord.Builder restoring(BareReplica.Writes writes, String key, Delta.Builder piece) {
        return writes.delete(key)
                .setRestored(Restored.newBuilder().setPushId(PUSH).setDelta(piece));
    }

    private StreamRecord.Builder sound(BareReplica.Writes writes, long time) {
        String key = KEYS.get(random.nextInt(KEYS.size()));
        Map<String, Object> row = new HashMap<>(Map.of("n", random.nextInt(), "f", 0.5, "text", "x".repeat(300)));
        row.putAll(Map.of("map", Map.of("k", "B"), "list", List.of(Map.of("n", 3), Map.of("n", -70_000))));
        row.keySet().stream()
                .sorted()
                .filter(_ -> random.nextBoolean())
                .toList()
                .forEach(row::remove);
        row.put("t", time);
        return switch (random.nextInt(13)) {
            case 0 -> writes.put(key, row);
            case 1 -> {
                StreamRecord.Builder put = writes.put(key, row);
                PackedValues.tryPack(put.getPut().toByteArray())
                        .ifPresent(packed ->
                                put.setPut(ByteString.copyFrom(packed)).setPacked(true));
                yield put;
            }
            case 2 -> writes.delete(key).setOrder(time);
            case 3 -> writes.set(key, row).setIfPresent(random.nextBoolean());
            case 4, 5, 6 -> writes.add(key, Map.of("n", random.nextInt(), "f", 1e38));
            case 7, 8, 9 -> restored(writes, key);
            default -> writes.append(key, Map.of("list", List.of(Map.of("n", random.nextInt()))), 50);
        };
    }

    /** Gives one field an odd value: more often one that it has than one that it lacks. */
    private void spoil(Message.Builder message) {
        List<FieldDescriptor> fields = message.getAllFields().isEmpty() || random.nextInt(3) == 0
                ? message.getDescriptorForType().getFields()
                : List.copyOf(message.getAllFields().keySet());
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        if (!field.isRepeated()) {
            message.setField(field, odd(field, message.getField(field)));
        } else if (field.getJavaType() == FieldDescriptor.JavaType.INT) {
            message.addRepeatedField(field, odd(field, 0));
        } else if (message.getRepeatedFieldCount(field) > 0) {
            int index = random.nextInt(message.getRepeatedFieldCount(field));
            message.setRepeatedField(field, index, odd(field, message.getRepeatedField(field, index)));
        }
    }

    private Object odd(FieldDescriptor field, Object value) {
        long number = NUMBERS[random.nextInt(NUMBERS.length)];
        return switch (field.getJavaType()) {
            case INT -> (int) number;
            case LONG -> number;
            case BOOLEAN -> !(Boolean) value;
            case STRING -> List.of("", "id", "t", "n", "N", "f", "text", "list").get(random.nextInt(8));
            case BYTE_STRING -> ByteString.copyFrom(spoil(((ByteString) value).toByteArray()));
            case MESSAGE -> {
                Message.Builder inner = ((Message) value).toBuilder();
                spoil(inner);
                yield inner.build();
            }
            case DOUBLE -> Double.longBitsToDouble(number);
            case FLOAT, ENUM -> value;
        };
    }

    private byte[] spoil(byte[] sound) {
        byte[] bytes = Arrays.copyOf(sound, random.nextInt(4) > 0 ? sound.length : random.nextInt(sound.length + 9));
        int from = random.nextInt(Math.max(1, random.nextBoolean() ? bytes.length : Math.min(12, bytes.length)));
        for (int i = from; i < Math.min(bytes.length, from + 1 + random.nextInt(3)); i++) {
            bytes[i] = (byte) (random.nextBoolean() ? random.nextInt() : NUMBERS[random.nextInt(5)]);
        }
        return bytes;
    }
}
