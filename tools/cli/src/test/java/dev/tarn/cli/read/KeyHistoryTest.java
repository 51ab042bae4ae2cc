package dev.tarn.cli.read;

import static dev.tarn.server.delta.Effect.APPLIED;
import static dev.tarn.server.delta.Effect.FENCED;
import static dev.tarn.server.delta.Effect.LATE;
import static dev.tarn.server.delta.Effect.NO_ROW;
import static dev.tarn.server.delta.Effect.OTHER_LABEL;
import static dev.tarn.server.delta.Effect.REPEAT;
import static dev.tarn.server.delta.Effect.REPLACED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.client.Write;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.Marks;
import dev.tarn.proto.StreamRecord;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.Effect;
import dev.tarn.server.replication.ScratchReplica;
import dev.tarn.server.rows.Layers.Beneath;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyHistoryTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder()
                    .addKeyColumns("id")
                    .setPartitions(1)
                    .setOrderBy("t"))
            .addTrim(0)
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "t", "type": "long", "tarn.ties": "created"}, {"name": "created", "type": "long"},
                      {"name": "text", "type": "string"}]}""")
            .build();
    private static final DatasetCodec CODEC = DatasetCodec.of(DATASET);
    private static final byte[] KEY = "k".getBytes(UTF_8);

    @TempDir
    private Path dir;

    @Test
    void aPutThatLosesATieIsLate() {
        assertThat(effects(put(2), put(9), put(4), Write.delete(KEY, 5), put(1)))
                .containsExactly(LATE, REPLACED, LATE, REPLACED, APPLIED);
    }

    @Test
    void eachWriteThatAReplicaKeepsOutHasItsReason() {
        Write clear = Write.setIfPresent(KEY, CODEC.updates().fromJava(Map.of("text", "")));
        assertThat(effects(
                        clear,
                        Write.put("other".getBytes(UTF_8), row(9)).withId("one"),
                        Write.delete(KEY, 5).withId("one"),
                        put(9).withId("one"),
                        put(9).within(0, 1),
                        Write.add(KEY, CODEC.updates().amounts(Map.of("created", 1)))
                                .withLabel("b"),
                        clear))
                .containsExactly(REPLACED, APPLIED, REPEAT, FENCED, OTHER_LABEL, NO_ROW);
    }

    private List<Effect> effects(Write... writes) {
        KeyHistory history = new KeyHistory(10);
        KeyOrigin origin =
                KeyOrigin.newBuilder().setPushedRow(ByteString.copyFrom(row(3))).build();
        try (ScratchReplica replica = new ScratchReplica(
                dir.resolve("scratch"),
                DATASET,
                0,
                Marks.getDefaultInstance(),
                ByteString.copyFrom(KEY),
                Beneath.of(null, 0),
                origin)) {
            for (int offset = 0; offset < writes.length; offset++) {
                StreamRecord record = writes[offset].record().toBuilder()
                        .setSchemaFingerprint(
                                writes[offset].record().hasDelete()
                                        ? 0
                                        : CODEC.schemas().fingerprint(1))
                        .build();
                replica.add(record, new LogRecord(offset, 0, 1_000, record.toByteArray()))
                        .ifPresent(history::add);
            }
        }
        return history.entries().stream().map(entry -> entry.effect).toList();
    }

    private static byte[] row(long created) {
        return CODEC.values().fromJava(Map.of("t", 5, "created", created, "text", "x".repeat(1_000)));
    }

    private static Write put(long created) {
        return Write.put(KEY, row(created));
    }
}
