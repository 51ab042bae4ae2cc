package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Delta;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.OffsetUpdates;
import dev.tarn.proto.Part;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.layer.KeptKeys;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.stream.StoredWrites;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A version that is restored from a backup reads as the original does, then and after any later writes. */
class RestoredRowsTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "t", "type": "long", "default": 0, "tarn.ties": "needed"}, {"name": "needed", "type": "long"},
              {"name": "n", "type": "int", "default": %d}, {"name": "d", "type": "double", "default": 0},
              {"name": "seen", "type": {"type": "array", "items": "string"}, "default": []}%s]}""";
    private static final String EXTRA = ", {\"name\": \"extra\", \"type\": \"string\", \"default\": \"%s\"}";
    private static final List<String> SCHEMAS = List.of(
            SCHEMA.formatted(7, EXTRA.formatted("a")),
            SCHEMA.formatted(0, ""),
            SCHEMA.formatted(3, EXTRA.formatted("b")));
    private static final long TTL_MS = 10_000;
    private static final long PUSH = 42;
    private static final int KEYS = 60;

    @TempDir
    Path dir;

    private final List<BareReplica> replicas = new ArrayList<>();
    private final DatasetSpec.Builder spec =
            DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1);

    @AfterEach
    void close() {
        replicas.forEach(BareReplica::close);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void itGoesOnAsTheOriginalDoes(boolean expiring, boolean ordered) {
        spec.setTtlMs(expiring ? TTL_MS : 0).setOrderBy(ordered ? "t" : "");
        for (int seed = 0; seed < 4; seed++) {
            Random random = new Random(seed);
            BareReplica original = replica();
            Map<String, Map<String, ?>> pushed = new HashMap<>();
            IntStream.range(0, KEYS / 2).forEach(key -> pushed.put("k" + key, Map.of("t", key, "needed", key)));
            Layers version = original.serve(original.push(pushed));
            for (int step = 0; step < 20; step++) {
                step(random, original);
                if (step == 10 && seed % 2 == 0) {
                    version = original.serve(original.checkpoint(version, original.position()));
                }
            }
            BareReplica copy = replica();
            copy.nowMs = original.nowMs;
            List<KeptKey> backup = backUp(original, version);
            // An attempt that was given up must leave nothing behind.
            write(backup, PUSH + 1, copy);
            Layers restored = copy.serve(restore(backup, copy));
            for (int step = 0; step < 15; step++) {
                for (int key = 0; key < KEYS; key++) {
                    assertThat(copy.read(restored, "k" + key))
                            .as("key %d, %d steps after the restore of seed %d", key, step, seed)
                            .isEqualTo(original.read(version, "k" + key));
                }
                step(random, original, copy);
                if (step == 5) {
                    restored = copy.serve(copy.checkpoint(restored, copy.position()));
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aHaltedReplicasBackupHasTheLaterWritesAsIfItHadTakenThem(boolean expiring, boolean ordered) {
        spec.setTtlMs(expiring ? TTL_MS : 0).setOrderBy(ordered ? "t" : "");
        Random random = new Random(1);
        BareReplica halted = replica();
        BareReplica running = replica();
        Map<String, Map<String, ?>> pushed = Map.of("k0", Map.of("needed", 1), "k1", Map.of("needed", 2));
        Layers held = halted.serve(halted.push(pushed));
        Layers expected = running.serve(running.push(pushed));
        IntStream.range(0, 10).forEach(_ -> step(random, halted, running));
        StreamRecord.Builder lost = halted.under(1).add("k0", Map.of("n", 1)).setId("retried");
        List.of(halted, running).forEach(replica -> replica.write(lost));
        List<KeptKey> before = backUp(halted, held);
        List<StreamRecord.Builder> later = Stream.concat(
                        Stream.of(lost),
                        Stream.generate(() -> anyWrite(random, halted)).limit(150))
                .map(write -> write.setExpiry(ExpiryLimit.getDefaultInstance()))
                .toList();
        running.write(later);

        List<LaterRecord> records = later.stream()
                .map(write -> LaterRecord.newBuilder()
                        .setValue(write.build().toByteString())
                        .setAppendTimeMs(running.nowMs)
                        .build())
                .toList();
        BareReplica copy = replica();
        copy.nowMs = running.nowMs;
        RecordScreen screen = new RecordScreen(dataset(), 0);
        Layers restored =
                copy.serve(restore(keptKeys(halted.writer.snapshot(held, KeyShare.ALL, records, screen)), copy));

        assertThat(rows(halted.writer.snapshot(held, KeyShare.ALL, records, screen)))
                .isEqualTo(rows(running.writer.snapshot(expected)))
                .isNotEqualTo(rows(halted.writer.snapshot(held)));
        assertThat(backUp(halted, held)).isEqualTo(before);
        for (int step = 0; step < 8; step++) {
            assertThat(rows(copy.writer.snapshot(restored))).isEqualTo(rows(running.writer.snapshot(expected)));
            step(random, running, copy);
        }
    }

    @Test
    void aGrownRowGoesInPiecesThatCountOverTheirPushAlone() {
        BareReplica original = replica();
        Layers version = original.serve(Beneath.of(null, 0));
        original.write(original.under(1).set("k", Map.of("needed", 1)));
        for (int i = 0; i < 30; i++) {
            original.write(original.under(1 + i % 3)
                    .append("k", Map.of("seen", List.of(("" + i % 10).repeat(700_000))), 27));
        }
        List<KeptKey> backup = backUp(original, version);
        assertThat(backup).hasSizeGreaterThan(16).allMatch(piece -> piece.getSerializedSize() < 2 << 20);

        BareReplica copy = replica();
        Layers other = copy.serve(Beneath.of(null, 0));
        Layers restored = copy.serve(restore(backup, copy));

        assertThat(copy.read(restored, "k").equals(original.read(version, "k"))).isTrue();
        assertThat(copy.read(other, "k")).isNull();
    }

    @Test
    void anUnfinishedKeyOfAFirstReleasesCheckpointGoesAsItsSets() {
        BareReplica original = replica();
        BareReplica.Writes writes = original.under(1);
        byte[] unfinished = ByteString.copyFrom(new byte[1])
                .concat(ComposedValue.newBuilder()
                        .addUpdates(OffsetUpdates.newBuilder()
                                .setUpdates(writes.set("", Map.of("n", 40)).getSet()))
                        .build()
                        .toByteString())
                .toByteArray();
        List<String> keys = List.of("quiet", "added");
        Layers version = original.serve(Beneath.of(
                original.base(keys.stream()
                        .map(key -> new byte[][] {key.getBytes(UTF_8), unfinished})
                        .toList()),
                0));
        original.write(writes.add("added", Map.of("n", 2)));

        List<KeptKey> backup = backUp(original, version);

        assertThat(backup).noneMatch(KeptKey::hasRow);
        BareReplica copy = replica();
        Layers restored = copy.serve(restore(backup, copy));
        keys.forEach(key -> copy.write(writes.set(key, Map.of("needed", 1))));
        assertThat(keys).map(key -> copy.read(restored, key).get("n")).containsExactly(40, 42);
    }

    @Test
    void aTieStillGoesByTheLastPut() {
        spec.setOrderBy("t");
        BareReplica original = replica();
        Layers version = original.serve(Beneath.of(null, 0));
        BareReplica.Writes writes = original.under(1);
        original.write(writes.put("k", Map.of("t", 5, "needed", 8)), writes.set("k", Map.of("t", 5, "needed", 0)));
        BareReplica copy = replica();
        Layers restored = copy.serve(restore(backUp(original, version), copy));

        List.of(original, copy).forEach(replica -> replica.write(writes.put("k", Map.of("t", 5, "needed", 4))));

        assertThat(copy.read(restored, "k")).isEqualTo(original.read(version, "k"));
    }

    @Test
    void aKeyWithOnlyAdditionsTakesNoOrderFromItsDefault() {
        spec.setOrderBy("t");
        BareReplica original = replica();
        Layers version = original.serve(Beneath.of(null, 0));
        BareReplica.Writes writes = original.under(1);
        original.write(writes.add("k", Map.of("needed", 1)));
        BareReplica copy = replica();
        Layers restored = copy.serve(restore(backUp(original, version), copy));

        List.of(original, copy).forEach(replica -> replica.write(writes.set("k", Map.of("t", -5, "n", 2))));

        assertThat(copy.read(restored, "k")).isEqualTo(original.read(version, "k"));
    }

    @Test
    void aSumKeepsWhatItsRoundingHides() {
        BareReplica original = replica();
        Layers version = original.serve(Beneath.of(null, 0));
        BareReplica.Writes writes = original.under(1);
        original.write(writes.add("k", Map.of("needed", 1, "d", 0x1p53)), writes.add("k", Map.of("d", 1.0)));
        BareReplica copy = replica();
        Layers restored = copy.serve(restore(backUp(original, version), copy));

        List.of(original, copy).forEach(replica -> replica.write(writes.add("k", Map.of("d", -0x1p53))));

        assertThat(copy.read(restored, "k")).as("the restored sum").isEqualTo(original.read(version, "k"));
    }

    @Test
    void aScanOfRowsCountsTheOrderOfADeleteThatAnAdditionHides() {
        spec.setOrderBy("t");
        BareReplica replica = replica();
        Layers version = replica.serve(Beneath.of(null, 0));
        BareReplica.Writes writes = replica.under(1);
        replica.write(writes.delete("k").setOrder(50), writes.add("k", Map.of("needed", 1)));
        replica.write(writes.set("plain", Map.of("t", 50, "needed", 1)));
        try (RowCursor rows = replica.writer.snapshot(version)) {
            assertThat(Stream.generate(rows::next).takeWhile(Objects::nonNull)).hasSize(2);
            assertThat(rows.orderedDeletes()).isEqualTo(1);
        }
    }

    @Test
    void noScanBeginsOnAStreamThatHasJustLetWritesOfItsVersionGo() {
        BareReplica replica = replica();
        Layers version = replica.serve(Beneath.of(null, 0));
        replica.write(replica.under(1).put("k", Map.of("t", 5, "needed", 8)));
        replica.writer.trim(replica.position());
        assertThatThrownBy(() -> rows(replica.writer.snapshot(version))).hasMessageContaining("no longer");
    }

    @Test
    void aPieceThatNoWriteCouldHaveMadeIsRefused() {
        FieldTotal.Builder total = FieldTotal.newBuilder().setSchemaId(1).setName("n");
        FieldValue.Builder set = FieldValue.newBuilder().setSchemaId(1).setName("n");
        for (FieldChange.Builder change : List.of(
                FieldChange.newBuilder(),
                FieldChange.newBuilder().addTotals(total.clone().setReal(1)),
                FieldChange.newBuilder().addTotals(total.clone().setWhole(1).setRestScale(Integer.MAX_VALUE)),
                FieldChange.newBuilder().addTotals(total.clone().setWhole(1).setName("seen")),
                FieldChange.newBuilder()
                        .setSet(set.clone().setValue(Part.newBuilder().setNumber(1))),
                FieldChange.newBuilder().setSet(set.clone().setValue(StoredWrites.inline(ByteString.EMPTY))),
                FieldChange.newBuilder()
                        .setKeep(1)
                        .addItems(set.clone().setValue(StoredWrites.inline(ByteString.copyFrom(new byte[1])))))) {
            Delta piece = Delta.newBuilder().addChanges(change).build();
            assertThatThrownBy(() -> StreamRecords.restoring(ByteString.copyFromUtf8("k"), piece, PUSH, dataset()))
                    .as(piece.toString())
                    .isInstanceOf(TarnException.class);
        }
    }

    /** Some writes, and then a heartbeat a while later. */
    private static void step(Random random, BareReplica... all) {
        List<StreamRecord.Builder> writes = IntStream.range(0, 15)
                .mapToObj(_ -> anyWrite(random, all[0]).setExpiry(ExpiryLimit.getDefaultInstance()))
                .toList();
        for (BareReplica replica : all) {
            replica.write(writes);
            replica.nowMs += TTL_MS / 6;
            replica.write(StreamRecords.HEARTBEAT.toBuilder()
                    .setExpiry(
                            ExpiryLimit.newBuilder().setUntilMs(replica.nowMs).setRequired(true)));
        }
    }

    private static StreamRecord.Builder anyWrite(Random random, BareReplica replica) {
        int schema = 1 + random.nextInt(SCHEMAS.size());
        BareReplica.Writes writes = replica.under(schema);
        String key = "k" + random.nextInt(KEYS);
        int t = random.nextInt(40);
        String text = "x".repeat(random.nextInt(1000));
        return switch (random.nextInt(6)) {
            case 0 -> writes.put(key, Map.of("t", t, "needed", t, "seen", List.of(text)));
            case 1 ->
                writes.known().getSpec().getOrderBy().isEmpty()
                        ? writes.delete(key)
                        : writes.delete(key).setOrder(t);
            case 2 -> writes.set(key, Map.of("t", t, "needed", -t));
            case 3 -> writes.set(key, schema == 2 ? Map.of("t", t) : Map.of("t", t, "extra", text));
            case 4 -> writes.add(key, Map.of("n", random.nextInt(), "d", t / 4.0));
            default -> writes.append(key, Map.of("seen", List.of(text, "y")), 1 + random.nextInt(6));
        };
    }

    private static List<KeptKey> backUp(BareReplica replica, Layers version) {
        return keptKeys(replica.writer.snapshot(version));
    }

    private Map<String, String> rows(RowCursor rows) {
        try (rows) {
            return Stream.generate(rows::next)
                    .takeWhile(Objects::nonNull)
                    .collect(toMap(
                            row -> new String(row.key(), UTF_8),
                            row -> DatasetCodec.of(dataset())
                                    .values()
                                    .toRecord(rows.value(row))
                                    .toString()));
        }
    }

    private static List<KeptKey> keptKeys(RowCursor rows) {
        List<KeptKey> all = new ArrayList<>();
        try (rows) {
            KeptKeys keys = rows.keptKeys();
            for (KeptKey key = keys.next(); key != null; key = keys.next()) {
                all.add(key);
            }
        }
        return all;
    }

    private Beneath restore(List<KeptKey> backup, BareReplica replica) {
        List<byte[][]> rows = backup.stream()
                .filter(KeptKey::hasRow)
                .map(key ->
                        new byte[][] {key.getKey().toByteArray(), key.getRow().toByteArray()})
                .toList();
        write(backup, PUSH, replica);
        return new Beneath(replica.base(rows), null, 0, Long.MIN_VALUE, 0, PUSH, -1);
    }

    private void write(List<KeptKey> backup, long pushId, BareReplica replica) {
        backup.stream()
                .filter(KeptKey::hasDelta)
                .forEach(key -> replica.write(
                        StreamRecords.restoring(key.getKey(), key.getDelta(), pushId, dataset()).toBuilder()));
    }

    private Dataset dataset() {
        return Dataset.newBuilder().setSpec(spec).addAllSchemas(SCHEMAS).build();
    }

    private BareReplica replica() {
        replicas.add(new BareReplica(dir.resolve("replica-" + replicas.size()), dataset(), Sizes.DEFAULT));
        return replicas.getLast();
    }
}
