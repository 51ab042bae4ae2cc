package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Delta;
import dev.tarn.proto.Part;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class FilledColumnsTest {
    private final DatasetCodec codec = DatasetCodec.of(Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("d").addKeyColumns("id"))
            .addSchemas("""
                {"type": "record", "name": "R", "fields": [
                  {"name": "id", "type": "long"},
                  {"name": "views", "type": "long", "default": 0},
                  {"name": "trust", "type": ["null", "double"], "default": null},
                  {"name": "items", "default": [], "type": {"type": "array", "items":
                    {"type": "record", "name": "I", "fields": [
                      {"name": "a", "type": ["null", "long"], "default": null},
                      {"name": "b", "type": ["null", "long"], "default": null}]}}}]}""")
            .build());
    private final FilledColumns columns = new FilledColumns(codec, List.of("views", "trust", "items.a", "items.b"));

    @Test
    void aPutFillsWhatIsNeitherNullNorTheDefault() {
        put("{\"views\": 0, \"trust\": null, \"items\": [{\"a\": null}, {\"a\": 1}]}");
        assertThat(columns.empty()).containsExactly("items.b", "trust", "views");
        put("{\"views\": 1, \"trust\": 0, \"items\": []}");
        assertThat(columns.empty()).containsExactly("items.b");
    }

    @Test
    void anUpdateFillsItsOwnColumns() {
        columns.note(StreamRecord.newBuilder()
                .setSet(codec.updates().fromJson(Json.parse("{\"trust\": null, \"items\": [{\"a\": 1}]}")))
                .build());
        assertThat(columns.empty()).containsExactly("trust", "views");
        columns.note(StreamRecord.newBuilder()
                .setAdd(codec.updates().amounts(Json.parse("{\"views\": 1}")))
                .build());
        assertThat(columns.empty()).containsExactly("trust");
    }

    @Test
    void aBackupsStreamedRowMayBePacked() {
        byte[] row = codec.values().fromJson(Json.parse("{\"items\": [" + "{\"a\": 1},".repeat(500) + "{}]}"));
        ByteString packed = ByteString.copyFrom(PackedValues.tryPack(row).orElseThrow());
        columns.note(Delta.newBuilder()
                .setRow(Part.newBuilder().setInline(packed).setSize(packed.size()))
                .build());
        assertThat(columns.empty()).containsExactly("items.b", "trust", "views");
    }

    private void put(String json) {
        byte[] value = codec.values().fromJson(Json.parse(json));
        columns.note(
                StreamRecord.newBuilder().setPut(ByteString.copyFrom(value)).build());
    }
}
