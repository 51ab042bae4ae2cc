package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.Row;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaPlanTest {
    private static final WriteRules MERGE =
            new WriteRules(WriteRules.Mode.MERGE, List.of(), List.of(), 0, null, null, null);
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("d").addKeyColumns("id"))
            .addSchemas(row("id", "needed", "score").toString())
            .build();

    @ParameterizedTest
    @CsvSource({"score,1", "added,2"})
    void aMergeMayLackARequiredColumn(String column, int schemas) {
        Schema input = row("id", column);
        Dataset planned = plan(MERGE, input);
        assertThat(planned.getSchemasCount()).isEqualTo(schemas);

        GenericRecord fields = new GenericData.Record(input);
        fields.put("id", 1L);
        fields.put(column, 5L);
        assertThat(new RowWrites(planned, MERGE).of(new Row.Avro(fields)))
                .map(Change::kind)
                .containsExactly(Change.Kind.SET);
    }

    @Test
    void aWholeRowMayNot() {
        assertThatThrownBy(() -> plan(WriteRules.WHOLE_ROWS, row("id", "score")))
                .hasMessageContaining("'needed' is missing");
    }

    private static Dataset plan(WriteRules rules, Schema input) {
        return SchemaPlan.forWrites(DATASET, rules, () -> Map.of(input, "rows")).dataset();
    }

    private static Schema row(String... columns) {
        return AvroTypes.record(
                "R", List.of(columns), Collections.nCopies(columns.length, Schema.create(Schema.Type.LONG)));
    }
}
