package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyHash;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.work.Resources;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowFoldTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "n", "type": "long", "default": 0}]}""";
    private static final String KEY = Rig.keys(1).getFirst();
    private static final long PUSH = 101;

    @Test
    void aVersionBecomesReadyThoughTheBackgroundFoldsMoreSlowlyThanItsStreamGrows(@TempDir Path dir) {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"))) {
            rig.change(dataset -> dataset.addSchemas(SCHEMA));
            DatasetCodec codec = DatasetCodec.of(rig.dataset());
            StreamRecord.Builder add = Rig.record(KEY)
                    .setAdd(codec.updates().amounts(Map.of("n", 1L)))
                    .setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8)));
            add.setFormat(StreamRecords.formatOf(add));
            TestServer busy = rig.server("w");
            busy.stop();
            busy.sizes = new Resources.Sizes(64 << 10, 1024, 1024);
            busy.start();
            rig.awaitServing("w");
            busy.slowWorkWaitMs = 500;

            rig.push(PUSH, List.of(Map.entry(KEY, codec.values().fromJava(Map.of("n", 0L)))));
            long added = 0;
            while (added < 12_000 && !busy.replica().getReadyPushesList().contains(PUSH)) {
                for (int i = 0; i < 10; i++, added++) {
                    rig.append(add);
                }
                rig.loop.runFor(100);
            }

            assertThat(busy.replica().getReadyPushesList()).contains(PUSH);
            List<Long> cut = rig.dataset().getPushes(0).getCutList();
            rig.changeLastPush(push -> push.setStage(Push.Stage.ACTIVATED));
            rig.change(dataset -> dataset.addVersions(Version.newBuilder()
                    .setNumber(1)
                    .setPushId(PUSH)
                    .addAllCut(cut)
                    .addAllMinPosition(cut)));
            rig.loop.runFor(2_000);
            assertThat(codec.values().toRecord(busy.bytes(1, KEY)).get("n")).isEqualTo(added);
        }
    }
}
