package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.records.DatasetCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Partial updates, time to live and schemas, on rows of a required x and an optional y. */
class UpdateTest {
    private static final long TTL_MS = 60_000;
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "x", "type": "int"}, {"name": "y", "type": "int", "default": -1}]}""";
    private static final String WIDER =
            SCHEMA.replace("]}", ", {\"name\": \"z\", \"type\": \"int\", \"default\": 0}]}");
    private static final String KEY = Rig.keys(2).getFirst();
    private static final String OTHER = Rig.keys(2).getLast();

    private Rig rig;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id").setTtlMs(TTL_MS));
        rig.change(dataset -> dataset.addSchemas(SCHEMA));
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void fieldsOnBothSidesOfACutReadRightInBothVersions() throws IOException {
        push(101, 1, 1);
        put(rig.dataset(), 2, 2);
        set(Map.of("x", 3));
        push(102, 10, 10);
        set(Map.of("y", 4));
        expect(1, "3 4");
        expect(2, "10 4");

        for (TestServer server : rig.replicas()) {
            server.wipe();
        }
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(5_000);
        expect(1, "3 4");
        expect(2, "10 4");
    }

    @Test
    void aSetOnAnAbsentKeyNeedsEveryRequiredField() {
        push(101, 1, 1);
        rig.append(Rig.record(KEY).setDelete(true));
        set(Map.of("x", 5));
        expect(1, "5 -1");
        rig.append(Rig.record(KEY).setDelete(true));
        set(Map.of("y", 6));
        expect(1, "absent");
    }

    @Test
    void anExpiredWriteReadsAbsentAndNothingOlderComesBack() {
        push(101, 1, 1);
        put(rig.dataset(), 2, 2);
        rig.loop.runFor(TTL_MS - 2_000);
        expect(1, "2 2");
        long positionBefore = rig.server("c").replica().getPosition();
        rig.loop.runFor(4_000);
        expect(1, "absent");
        assertThat(rig.server("c").read(1, KEY).positions()[0])
                .as("a session must not go back to a replica whose clock is earlier")
                .isGreaterThan(positionBefore);
        assertThat(rig.server("c").bytes(1, OTHER)).as("a pushed key").isNotNull();

        set(Map.of("x", 3));
        expect(1, "3 -1");
    }

    @Test
    void onlyWhatWasStreamedExpires() {
        push(101, 1, 1);
        set(Map.of("y", 2));
        expect(1, "1 2");
        rig.loop.runFor(TTL_MS + 2_000);
        expect(1, "1 1");
        set(Map.of("x", 3));
        expect(1, "3 1");
    }

    @Test
    void aSetRenewsTheWholeKey() {
        put(rig.dataset(), 2, 2);
        rig.loop.runFor(TTL_MS - 5_000);
        set(Map.of("x", 3));
        rig.loop.runFor(TTL_MS - 5_000);
        expect(0, "3 2");
    }

    @Test
    void aRecordWaitsForASchemaThatTheServerHasNotHeardOf() {
        rig.loop.runFor(100);
        rig.controllerUp = false;
        rig.loop.runFor(1_000);
        rig.change(dataset -> dataset.addSchemas(WIDER));
        put(rig.dataset(), 7, 7);
        rig.loop.runFor(5_000);
        expect(0, "absent");
        rig.controllerUp = true;
        rig.loop.runFor(5_000);
        expect(0, "7 7");
    }

    @Test
    void aRecordOfAnInventedSchemaStaysSkippedWhenItsIdIsTaken() throws IOException {
        put(rig.dataset(), 1, 1);
        put(rig.dataset().toBuilder().addSchemas(WIDER + " ").build(), 6, 6);
        set(Map.of("y", 2));
        rig.loop.runFor(2_000);
        expect(0, "1 2");

        rig.change(dataset -> dataset.addSchemas(WIDER));
        for (TestServer server : rig.replicas()) {
            server.wipe();
        }
        rig.replicas().forEach(TestServer::start);
        rig.loop.runFor(5_000);
        expect(0, "1 2");
    }

    private void push(long id, int x, int y) {
        byte[] value = DatasetCodec.of(rig.dataset()).values().fromJava(Map.of("x", x, "y", y));
        rig.pushVersion(id, List.of(Map.entry(KEY, value), Map.entry(OTHER, value)), "a", "b", "c", "w");
    }

    private void put(Dataset as, int x, int y) {
        byte[] value = DatasetCodec.of(as).values().fromJava(Map.of("x", x, "y", y));
        rig.append(write(as).setPut(ByteString.copyFrom(value)));
    }

    private void set(Map<String, Integer> fields) {
        rig.append(write(rig.dataset())
                .setSet(DatasetCodec.of(rig.dataset()).updates().fromJava(fields)));
    }

    private static StreamRecord.Builder write(Dataset as) {
        return Rig.record(KEY)
                .setSchemaFingerprint(KeyHash.of(as.getSchemasList().getLast().getBytes(UTF_8)));
    }

    private void expect(long version, String fields) {
        rig.loop.runFor(200);
        for (TestServer server : rig.replicas()) {
            byte[] value = server.bytes(version, KEY);
            GenericRecord row = value == null
                    ? null
                    : DatasetCodec.of(rig.dataset()).values().toRecord(value);
            assertThat(row == null ? "absent" : row.get("x") + " " + row.get("y"))
                    .as("version %d on %s", version, server)
                    .isEqualTo(fields);
        }
    }
}
