package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repeated view of a large record is read from an excerpt, which must follow every change. */
class LargeRecordViewTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "text", "type": "string"}, {"name": "v", "type": {"type": "array", "items": "float"},
              "default": []}]}""";
    private static final String KEY = Rig.keys(1).getFirst();
    private static final View SCORE = new View.Score("v", View.Metric.DOT, new float[] {2});
    private static final List<String> FIELDS = List.of("v");

    private Rig rig;
    private DatasetCodec codec;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"));
        rig.change(dataset -> dataset.addSchemas(SCHEMA));
        codec = DatasetCodec.of(rig.dataset());
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void followsPutsSetsPushesAndDeletes() {
        rig.pushVersion(101, List.of(Map.entry(KEY, value(5000, 1))), "a", "b", "c", "w");
        expect(1, 1);
        write(Rig.record(KEY).setPut(ByteString.copyFrom(value(6000, 2))));
        expect(1, 2);
        write(Rig.record(KEY).setSet(codec.updates().fromJava(Map.of("v", new float[] {3}))));
        expect(1, 3);
        rig.pushVersion(102, List.of(Map.entry(KEY, value(6000, 4))), "a", "b", "c", "w");
        expect(2, 4);
        expect(1, 3);
        write(Rig.record(KEY).setDelete(true));
        assertThat(read(2, SCORE).outcomes()).containsExactly(GetReply.Outcome.ABSENT);
    }

    @Test
    void followsPackedPutsAndRepeatedSets() {
        rig.pushVersion(101, List.of(Map.entry(KEY, value(5000, 1))), "a", "b", "c", "w");
        for (int element = 2; element < 5; element++) {
            byte[] packed = PackedValues.tryPack(value(5000, element)).orElseThrow();
            write(Rig.record(KEY).setFormat(2).setPacked(true).setPut(ByteString.copyFrom(packed)));
            expect(1, element);
        }
        for (int element = 5; element < 8; element++) {
            write(Rig.record(KEY).setSet(codec.updates().fromJava(Map.of("v", new float[] {element}))));
            expect(1, element);
            assertThat(read(1, null).values()[0]).isEqualTo(value(5000, element));
        }
    }

    @Test
    void aScoreOfARenamedFieldDoesNotChangeWhatAGetOfItReturns() {
        rig.pushVersion(101, List.of(Map.entry(KEY, value(5000, 1))), "a", "b", "c", "w");
        rig.change(dataset -> dataset.addSchemas(SCHEMA.replace("\"v\"", "\"w\", \"aliases\": [\"v\"]")));
        rig.loop.runFor(2_000);
        List<String> renamed = List.of("w");
        read(1, new View.Score("w", View.Metric.DOT, new float[] {2}));
        byte[] projected = read(1, new View.Fields(renamed)).values()[0];
        assertThat(DatasetCodec.of(rig.dataset())
                        .values()
                        .reader(renamed)
                        .toRecord(projected)
                        .get("w"))
                .isEqualTo(List.of(1f));
    }

    private byte[] value(int textBytes, float element) {
        return codec.values().fromJava(Map.of("text", "x".repeat(textBytes), "v", new float[] {element}));
    }

    private void write(StreamRecord.Builder record) {
        rig.append(record.setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8))));
        rig.loop.runFor(500);
    }

    private void expect(long version, float element) {
        for (int round = 0; round < 2; round++) {
            GetReply scored = read(version, SCORE);
            assertThat(ByteBuffer.wrap(scored.values()[0]).getFloat()).isEqualTo(2 * element);
            assertThat(scored.positions()).isEqualTo(read(version, null).positions());
            byte[] projected = read(version, new View.Fields(FIELDS)).values()[0];
            assertThat(codec.values().reader(FIELDS).toRecord(projected).get("v"))
                    .isEqualTo(List.of(element));
        }
    }

    private GetReply read(long version, View view) {
        return rig.await(rig.server("c").read(version, KEY, 0, 0, view));
    }
}
