package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only the lane of large reads has room to unpack or merge a large row, however little of it is stored, updated or wanted. */
class LargePushedRowTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "text", "type": "string"}, {"name": "n", "type": "int"}]}""";
    private static final String KEY = Rig.keys(1).getFirst();
    private static final List<String> COUNTER = List.of("n");

    private Rig rig;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"));
        rig.change(dataset -> dataset.addSchemas(SCHEMA));
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({"false,1", "true,1", "true,0"})
    void itsSmallFieldIsNotReadOnTheNetworkThread(boolean packed, int added) {
        DatasetCodec codec = DatasetCodec.of(rig.dataset());
        byte[] value = codec.values().fromJava(Map.of("text", "x".repeat(3 << 20), "n", 5));
        byte[] stored = packed ? PackedValues.tryPack(value).orElseThrow() : value;
        rig.pushVersion(101, List.of(Map.entry(KEY, stored)), "a", "b", "c", "w");
        if (added > 0) {
            rig.append(Rig.record(KEY)
                    .setSet(codec.updates().fromJava(Map.of("n", 5 + added)))
                    .setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8))));
        }
        rig.loop.runFor(1_000);

        CompletableFuture<GetReply> reply = rig.server("c").read(1, KEY, 0, 0, new View.Fields(COUNTER));
        assertThat(reply).isNotDone();
        byte[] viewed = rig.await(reply).values()[0];
        assertThat(codec.values().reader(COUNTER).toRecord(viewed).get("n")).isEqualTo(5 + added);
    }
}
