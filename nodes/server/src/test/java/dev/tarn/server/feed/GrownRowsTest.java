package dev.tarn.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.CheckpointRows;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.delta.Layers.Beneath;
import dev.tarn.server.delta.RowReader;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.Lookup;
import dev.tarn.store.Lookup.ColdPagePolicy;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamStore;
import java.nio.file.Path;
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
    void aVeryWideRowFitsInACheckpoint() {
        setAllFieldsOf(2);
        IntSummaryStatistics sizes = new IntSummaryStatistics();

        try (CheckpointRows rows = writer.checkpoint(deltas.layers(), 7, 2, Sizes.DEFAULT)) {
            while (rows.step((_, value) -> sizes.accept(value.length))) {}
        }

        assertThat(sizes.getCount()).isPositive();
        assertThat(sizes.getMax()).as("the checkpoint's largest value").isLessThanOrEqualTo(Limits.VALUE_BYTES);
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
                .resolve(entry, stream.state(), List.of("n"), _ -> {})
                .value();

        assertThat(codec.values().toRecord(row).get("n")).isEqualTo(7L);
    }

    /** Each schema has fields of its own, and one write sets them all to values that are small enough to lie inline. */
    private void setAllFieldsOf(int schemas) {
        open(IntStream.rangeClosed(1, schemas)
                .mapToObj(GrownRowsTest::wideSchema)
                .toList());
        for (int id = 1; id <= schemas; id++) {
            Map<String, String> fields = Maps.toMap(names(id), _ -> "x".repeat(500));
            DatasetCodec then = DatasetCodec.of(dataset.toBuilder()
                    .clearSchemas()
                    .addAllSchemas(dataset.getSchemasList().subList(0, id))
                    .build());
            write(id, StreamRecord.newBuilder().setSet(then.updates().fromJava(fields)));
        }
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
