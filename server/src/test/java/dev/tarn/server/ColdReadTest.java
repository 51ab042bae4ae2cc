package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.records.DatasetCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The network thread answers what is in memory at once, and leaves whatever needs the disk to another. */
@EnabledOnOs(OS.LINUX)
class ColdReadTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "text", "type": "string"}, {"name": "n", "type": "int"}]}""";
    private static final String TEXT = "x".repeat(20_000);
    private static final List<String> KEYS = Rig.keys(3);
    private static final String PUSHED = KEYS.get(0);
    private static final String UPDATED = KEYS.get(1);
    private static final String STREAMED = KEYS.get(2);

    private Rig rig;
    private TestServer server;
    private DatasetCodec codec;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"));
        assumeFalse(Files.getFileStore(dir).type().equals("tmpfs"), "Its files have nowhere else to be");
        rig.change(dataset -> dataset.addSchemas(SCHEMA));
        codec = DatasetCodec.of(rig.dataset());
        rig.pushVersion(101, List.of(Map.entry(PUSHED, value(0)), Map.entry(UPDATED, value(0))), "a", "b", "c", "w");
        long schema = KeyHash.of(SCHEMA.getBytes(UTF_8));
        rig.append(Rig.record(UPDATED)
                .setSet(codec.updates().fromJava(Map.of("n", 1)))
                .setSchemaFingerprint(schema));
        rig.append(Rig.record(STREAMED).setPut(ByteString.copyFrom(value(2))).setSchemaFingerprint(schema));
        // After a restart no page is mapped, which would keep it in memory.
        server = rig.server("c");
        server.stop();
        server.start();
        rig.awaitServing("c");
        rig.loop.runFor(500);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aColdEntry() throws Exception {
        evict("blocks");
        assertSetAsideOnce(PUSHED, value(0));
        assertThat(server.meters.counter("tarn.read.cold.keys").count()).isEqualTo(1);
    }

    @Test
    void aColdPageOfTheIndex() throws Exception {
        evict("index");
        assertSetAsideOnce(PUSHED, value(0));
    }

    @Test
    void aColdRowUnderAPartialUpdate() throws Exception {
        evict("blocks");
        assertSetAsideOnce(UPDATED, value(1));
    }

    private void assertSetAsideOnce(String key, byte[] expected) {
        List<CompletableFuture<GetReply>> replies = server.serveTogether(Stream.of(key, STREAMED)
                .map(text -> new GetRequest(Rig.DATASET, 1, new byte[][] {text.getBytes(UTF_8)}, new long[1], 0, null)
                        .checkedByCaller())
                .toList());
        assertThat(replies.get(0)).isNotDone();
        assertThat(replies.get(1).resultNow().values()[0]).isEqualTo(value(2));
        assertThat(rig.await(replies.get(0)).values()[0]).isEqualTo(expected);
        assertThat(server.read(1, key, 0, 0).resultNow().values()[0]).isEqualTo(expected);
    }

    private void evict(String name) throws IOException, InterruptedException {
        Path file = server.files(name).getFirst();
        Process dd = new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none").start();
        assertThat(dd.waitFor()).isZero();
    }

    private byte[] value(int n) {
        return codec.values().fromJava(Map.of("text", TEXT, "n", n));
    }
}
