package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.records.UpdateCodec;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.layer.CheckpointRows;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.rows.RowRoom;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row may grow without a limit, by legal writes. */
class GrownRowsTest {
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final int FIELDS_PER_SCHEMA = 25_000;
    private static final long MARK = 7;

    @TempDir
    Path dir;

    private Dataset dataset;
    private DatasetCodec codec;
    private StreamStore stream;
    private StreamWriter writer;
    private DeltaStore deltas;

    private void open(List<Schema> schemas) {
        dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
                .addAllSchemas(schemas.stream().map(Schema::toString).toList())
                .build();
        codec = DatasetCodec.of(dataset);
        stream = StreamStore.open(dir, Sizes.DEFAULT.segment());
        writer = new StreamWriter(stream, () -> dataset, Sizes.DEFAULT.liveChunk());
        deltas = DeltaStore.open(dir.resolve("deltas"), stream, Beneath.of(null, 0), Sizes.DEFAULT);
        writer.attach(deltas);
    }

    @AfterEach
    void close() {
        deltas.close();
        writer.close();
        stream.close();
    }

    @Test
    void aVeryWideRowDoesNotStopItsPartition() {
        setAllFieldsOf(4);

        assertThat(stream.state().position()).isEqualTo(4);
    }

    @Test
    void norDoThousandsOfListsWithTheLongestNames() {
        // Each is too small to be joined to the one before.
        setAndAppendToLongNames(4_400, 2_150, 1_050, 515, 1);
        assertThat(stream.state().position()).isEqualTo(24);

        StreamEntry entry = new Lookup(ColdPagePolicy.MAP).last(deltas.store(), KEY, 0);
        byte[] row = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP)
                .resolve(entry, stream.state(), List.of(longNames(4).getFirst()), RowRoom.UNBOUNDED)
                .value();
        assertThat((List<?>) codec.values().toRecord(row).get(longNames(4).getFirst()))
                .map(item -> item.toString().length())
                .containsExactly(4_400, 2_150, 1_050, 515, 1);
    }

    @Test
    void thoseFitInACheckpoint() {
        setAndAppendToLongNames(1);
        List<byte[][]> rows = assertFitsInACheckpoint();

        String list = longNames(4).getLast();
        writer.detach(deltas);
        deltas.close();
        try (Base base = BareReplica.sealedBase(dir.resolve("checkpoint"), rows)) {
            Beneath beneath =
                    new Beneath(null, new Checkpoint(base, MARK), stream.state().position(), Long.MIN_VALUE);
            deltas = DeltaStore.open(dir.resolve("later-deltas"), stream, beneath, Sizes.DEFAULT);
            BareReplica.attach(writer, deltas);
            assertThat(items(list)).containsExactly("x");

            FieldUpdates more = codec.updates().items(Map.of(list, List.of("y")));
            write(4, StreamRecord.newBuilder().setAppend(more).setKeepLast(100));
            assertThat(items(list)).containsExactly("x", "y");
        }
    }

    @Test
    void norDoExactSumsOfExtremeNumbersInManyFields() {
        open(IntStream.rangeClosed(1, 4)
                .mapToObj(GrownRowsTest::schemaOfDoubles)
                .toList());
        for (int id = 1; id <= 4; id++) {
            // Each sum has about 1,400 digits beyond its nearest double.
            addToAllFields(id, 1e308, 1e290, Double.MIN_VALUE);
        }
        addToAllFields(4, -1e308);
        assertThat(field(names(4).getLast())).isEqualTo(1e290);
        assertFitsInACheckpoint();

        addToAllFields(4, -1e290);
        assertThat(field(names(4).getLast())).isEqualTo(Double.MIN_VALUE);
    }

    private void addToAllFields(int schemaId, double... amounts) {
        UpdateCodec updates = codecAsOf(schemaId).updates();
        for (double amount : amounts) {
            write(
                    schemaId,
                    StreamRecord.newBuilder().setAdd(updates.amounts(Maps.toMap(names(schemaId), _ -> amount))));
        }
    }

    private static Schema schemaOfDoubles(int id) {
        var fields = SchemaBuilder.record("Row").fields().requiredString("id");
        names(id).forEach(fields::optionalDouble);
        return fields.endRecord();
    }

    private Object field(String name) {
        byte[] row = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP)
                .read(KEY)
                .value();
        return codec.values().toRecord(row).get(name);
    }

    private List<String> items(String list) {
        return ((List<?>) field(list)).stream().map(Object::toString).toList();
    }

    @Test
    void aVeryWideRowFitsInACheckpoint() {
        setAllFieldsOf(2);
        assertFitsInACheckpoint();
    }

    private List<byte[][]> assertFitsInACheckpoint() {
        List<byte[][]> stored = new ArrayList<>();

        try (CheckpointRows rows =
                writer.checkpoint(deltas.layers(), MARK, stream.state().position(), Sizes.DEFAULT)) {
            while (rows.step((key, value) -> stored.add(new byte[][] {key, value}))) {}
        }

        IntSummaryStatistics sizes =
                stored.stream().mapToInt(row -> row[1].length).summaryStatistics();
        assertThat(sizes.getCount()).isPositive();
        assertThat(sizes.getMax()).as("the checkpoint's largest value").isLessThanOrEqualTo(Limits.VALUE_BYTES);
        return stored;
    }

    @Test
    void theSmallFieldsOfARowThatNoReplyHoldsCanBeRead() {
        open(List.of(SchemaBuilder.record("Row")
                .fields()
                .requiredString("id")
                .requiredLong("n")
                .name("events")
                .type()
                .optional()
                .array()
                .items()
                .stringType()
                .endRecord()));
        write(
                1,
                StreamRecord.newBuilder()
                        .setPut(ByteString.copyFrom(codec.values().fromJava(Map.of("n", 7)))));
        FieldUpdates megabytes = codec.updates().items(Map.of("events", List.of("x".repeat(10 << 20))));
        for (int i = 0; i < 7; i++) {
            write(1, StreamRecord.newBuilder().setAppend(megabytes).setKeepLast(100));
        }
        StreamEntry entry = new Lookup(ColdPagePolicy.MAP).last(deltas.store(), KEY, 0);

        byte[] row = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP)
                .resolve(entry, stream.state(), List.of("n"), RowRoom.UNBOUNDED)
                .value();

        assertThat(codec.values().toRecord(row).get("n")).isEqualTo(7L);
    }

    /** W819. */
    @Test
    void aLargeRowKeepsAFieldThatWasRenamedAndRemoved() {
        Schema renamed = schemaOfLists(List.of("events", "second"));
        renamed.getField("second").addAlias("first");
        open(List.of(schemaOfLists(List.of("events", "first")), renamed, schemaOfLists(List.of("events"))));
        String item = "y".repeat(10_000);
        UpdateCodec updates = codecAsOf(1).updates();
        write(1, StreamRecord.newBuilder().setSet(updates.fromJava(Map.of("first", List.of(item)))));
        FieldUpdates megabytes = updates.items(Map.of("events", List.of("x".repeat(10 << 20))));
        for (int i = 0; i < 2; i++) {
            write(1, StreamRecord.newBuilder().setAppend(megabytes).setKeepLast(100));
        }
        StreamEntry entry = new Lookup(ColdPagePolicy.MAP).last(deltas.store(), KEY, 0);
        List<String> wanted = List.of("second");

        byte[] row = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP)
                .resolve(entry, stream.state(), wanted, RowRoom.UNBOUNDED)
                .value();

        byte[] projected = codec.view(new View.Fields(wanted)).apply(ByteBuffer.wrap(row));
        assertThat(codec.values().reader(wanted).toRecord(projected).get("second"))
                .hasToString("[" + item + "]");
    }

    /** Each schema has fields of its own, and one write sets them all to values that are small enough to lie inline. */
    private void setAllFieldsOf(int schemas) {
        open(IntStream.rangeClosed(1, schemas)
                .mapToObj(GrownRowsTest::wideSchema)
                .toList());
        for (int id = 1; id <= schemas; id++) {
            Map<String, String> fields = Maps.toMap(names(id), _ -> "x".repeat(500));
            write(id, StreamRecord.newBuilder().setSet(codecAsOf(id).updates().fromJava(fields)));
        }
    }

    /** The schemas have nearly all the text that a dataset may. A delta names each list for its column, its set and each part. */
    private void setAndAppendToLongNames(int... itemBytes) {
        open(IntStream.rangeClosed(1, 4)
                .mapToObj(id -> schemaOfLists(longNames(id)))
                .toList());
        for (int id = 1; id <= 4; id++) {
            List<String> lists = longNames(id);
            UpdateCodec updates = codecAsOf(id).updates();
            write(id, StreamRecord.newBuilder().setSet(updates.fromJava(Maps.toMap(lists, _ -> List.of()))));
            for (int size : itemBytes) {
                List<String> items = List.of("x".repeat(size));
                write(
                        id,
                        StreamRecord.newBuilder()
                                .setAppend(updates.items(Maps.toMap(lists, _ -> items)))
                                .setKeepLast(100));
            }
        }
    }

    private static List<String> longNames(int schemaId) {
        return names(schemaId).stream()
                .limit(1_880)
                .map(name -> Strings.padEnd(name, 1_024, 'x'))
                .toList();
    }

    private DatasetCodec codecAsOf(int schemaId) {
        return DatasetCodec.of(dataset.toBuilder()
                .clearSchemas()
                .addAllSchemas(dataset.getSchemasList().subList(0, schemaId))
                .build());
    }

    private static Schema schemaOfLists(List<String> names) {
        var fields = SchemaBuilder.record("Row").fields().requiredString("id");
        names.forEach(
                name -> fields.name(name).type().array().items().stringType().arrayDefault(List.of()));
        return fields.endRecord();
    }

    private static Schema wideSchema(int id) {
        var fields = SchemaBuilder.record("Row").fields().requiredString("id");
        names(id).forEach(fields::optionalString);
        return fields.endRecord();
    }

    private static List<String> names(int schemaId) {
        return IntStream.range(0, FIELDS_PER_SCHEMA)
                .mapToObj(i -> "f" + schemaId + "_" + i)
                .toList();
    }

    private void write(int schemaId, StreamRecord.Builder record) {
        record.setKey(ByteString.copyFrom(KEY))
                .setSchemaFingerprint(
                        KeyHash.of(dataset.getSchemas(schemaId - 1).getBytes(UTF_8)))
                .setFormat(StreamRecords.formatOf(record));
        LogRecord logged =
                new LogRecord(stream.state().position(), 1, 1, record.build().toByteArray());
        assertThat(writer.write(List.of(logged), new RecordScreen(dataset, 0), true)
                        .skipped())
                .isEmpty();
    }
}
