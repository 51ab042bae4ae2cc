package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A projection's answer is small, so its work needs bounds of its own. */
class ViewBoundsTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "a", "type": "int"}, {"name": "text", "type": "string"}, {"name": "b", "type": "int"},
              {"name": "a,b", "type": "int"}]}""";
    private static final String KEY = Rig.keys(1).getFirst();
    private static final List<String> ENDS = List.of("a", "b");

    private Rig rig;
    private DatasetCodec codec;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"));
        rig.change(dataset -> dataset.addSchemas(SCHEMA));
        codec = DatasetCodec.of(rig.dataset());
        byte[] value = codec.values().fromJava(Map.of("a", 1, "text", "x".repeat(4 << 20), "b", 2, "a,b", 3));
        rig.pushVersion(101, List.of(Map.entry(KEY, value)), "a", "b", "c", "w");
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private static GetRequest project(int times, int schemas) {
        byte[][] keys = new byte[times][];
        Arrays.fill(keys, KEY.getBytes(UTF_8));
        return new GetRequest(
                Rig.DATASET,
                1,
                keys,
                new long[times],
                0,
                new View.Fields(ENDS),
                true,
                GetRequest.NO_TIMEOUT,
                schemas,
                false,
                GetRequest.NONE_HELD);
    }

    private void assertFails(GetRequest request, ErrorCode code) {
        assertThatThrownBy(() -> rig.await(
                        rig.server("c").serveTogether(List.of(request)).getFirst()))
                .satisfies(failure ->
                        assertThat(TarnException.from(failure).code()).isEqualTo(code));
    }

    @Test
    void aLargeProjectionHoldsUpNoOtherRead() {
        List<CompletableFuture<GetReply>> replies =
                rig.server("c").serveTogether(List.of(project(20, 1), project(1, 1)));
        assertThat(replies.get(0)).isNotDone();
        assertThat(replies.get(1)).isDone();
        assertThat(rig.await(replies.get(0)).values()).hasNumberOfRows(20);
        assertThat(codec.values()
                        .reader(ENDS)
                        .toRecord(replies.get(0).resultNow().values()[19])
                        .get("b"))
                .isEqualTo(2);
    }

    @Test
    void aColumnWhoseNameJoinsTwoOthersIsNotTakenForThem() {
        List<String> joined = List.of("a,b");
        rig.await(rig.server("c").read(1, KEY, 0, 0, new View.Fields(ENDS)));
        byte[] value = rig.await(rig.server("c").read(1, KEY, 0, 0, new View.Fields(joined)))
                .values()[0];
        assertThat(codec.values().reader(joined).toRecord(value).get("a,b")).isEqualTo(3);
    }

    @Test
    void oneThatWouldTakeMinutesIsRefused() {
        assertFails(project(10_000, 1), ErrorCode.TOO_LARGE);
    }

    @Test
    void aServerThatLacksTheCallersSchemaLeavesTheReadToAnother() {
        assertFails(project(1, 2), ErrorCode.NOT_FOUND);
    }
}
