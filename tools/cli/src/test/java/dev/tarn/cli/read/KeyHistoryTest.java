package dev.tarn.cli.read;

import static dev.tarn.cli.read.KeyHistory.Effect.APPLIED;
import static dev.tarn.cli.read.KeyHistory.Effect.LATE;
import static dev.tarn.cli.read.KeyHistory.Effect.REPLACED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.KeyOrigin;
import dev.tarn.proto.StreamRecord;
import dev.tarn.records.DatasetCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyHistoryTest {
    private static final DatasetCodec CODEC = DatasetCodec.of(Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("t"))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "t", "type": "long", "tarn.ties": "created"}, {"name": "created", "type": "long"}]}""")
            .build());

    private static ByteString row(long created) {
        return ByteString.copyFrom(CODEC.values().fromJava(Map.of("t", 5, "created", created)));
    }

    private static StreamRecord put(long created) {
        return StreamRecord.newBuilder().setPut(row(created)).build();
    }

    @Test
    void aPutThatLosesATieIsLate() {
        KeyHistory history = new KeyHistory(
                new KeyHistory.Rules(CODEC, "t", 0, 0, Long.MIN_VALUE, "", ImmutableRangeSet.of()),
                KeyOrigin.newBuilder().setPushedRow(row(3)).build(),
                10);
        StreamRecord delete =
                StreamRecord.newBuilder().setDelete(true).setOrder(5).build();
        List<StreamRecord> writes = List.of(put(2), put(9), put(4), delete, put(1));
        for (int offset = 0; offset < writes.size(); offset++) {
            history.add(writes.get(offset), offset, 0, false);
        }
        assertThat(history.entries())
                .extracting(entry -> entry.effect)
                .containsExactly(LATE, REPLACED, LATE, REPLACED, APPLIED);
    }
}
