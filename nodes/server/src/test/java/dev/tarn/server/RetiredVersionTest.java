package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.replication.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** H1420. A write to an ordered dataset is compared with the pushed row of each version that a replica has. */
class RetiredVersionTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"}, {"name": "t", "type": "long"}]}""";

    @Test
    void theStreamIsNotFoldedIntoARetiredVersionWhileSpareThreadsStarve(@TempDir Path dir) throws IOException {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("t"))) {
            rig.change(dataset -> dataset.addSchemas(SCHEMA));
            DatasetCodec codec = DatasetCodec.of(rig.dataset());
            byte[] row = codec.values().fromJava(Map.of("t", 1));
            List<String> keys = Rig.keys(20);
            List<Map.Entry<String, byte[]>> rows = List.of(Map.entry(keys.getFirst(), row));
            Runnable stream = () -> {
                keys.forEach(key -> rig.append(Rig.record(key)
                        .setPut(ByteString.copyFrom(codec.values().fromJava(Map.of("t", (int) rig.logEnd() + 2))))
                        .setSchemaFingerprint(codec.schemas().fingerprint(1))));
                rig.loop.runFor(1_000);
            };
            TestServer starved = rig.server("c");
            rig.pushVersion(1, rows, "a", "c");
            rig.pushVersion(2, rows, "a", "c");
            stream.run();
            starved.slowWorkHeld = true;
            rig.pushVersion(3, rows, "a");
            long retiredBytes = deltaBytes(starved, 1);
            long keptBytes = deltaBytes(starved, 2);

            stream.run();

            starved.slowWorkHeld = false;
            assertThat(deltaBytes(starved, 2)).isGreaterThan(keptBytes);
            assertThat(deltaBytes(starved, 1)).isPositive().isEqualTo(retiredBytes);
            rig.loop.runFor(2_000);
            assertThat(deltaBytes(starved, 1)).isZero();
        }
    }

    private static long deltaBytes(TestServer server, long pushId) throws IOException {
        return server.files("deltas-2/" + HexFormat.of().toHexDigits(pushId)).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    @Test
    void theStreamGoesOnWhileSlowSpareThreadsRetireAVersion(@TempDir Path dir) {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("t"))) {
            rig.change(dataset -> dataset.addSchemas(SCHEMA));
            DatasetCodec codec = DatasetCodec.of(rig.dataset());
            byte[] row = codec.values().fromJava(Map.of("t", 1));
            Iterator<String> keys = Rig.keys(1_000).iterator();
            List<Map.Entry<String, byte[]>> rows = List.of(Map.entry(keys.next(), row));
            TestServer slow = rig.server("c");
            rig.pushVersion(1, rows, "a", "c");
            rig.pushVersion(2, rows, "a", "c");
            slow.slowWorkWaitMs = 8_000;
            // The first version goes, and this server's spare threads are still busy with the third.
            rig.pushVersion(3, rows, "a");

            for (int step = 0; step < 200; step++) {
                rig.append(Rig.record(keys.next())
                        .setPut(ByteString.copyFrom(row))
                        .setSchemaFingerprint(codec.schemas().fingerprint(1)));
                rig.loop.runFor(200);
                assertThat(slow.replica().getLagMs()).isLessThan(Timing.STALE_MS);
            }
            assertThat(rig.server("a")
                            .meters
                            .get("tarn.server.skipped.records")
                            .counter()
                            .count())
                    .isZero();
            assertThat(slow.replica().getReadyPushesList()).contains(3L);
        }
    }
}
