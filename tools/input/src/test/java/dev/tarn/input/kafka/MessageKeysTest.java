package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.SchemaPlan;
import dev.tarn.records.DatasetCodec;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

class MessageKeysTest {
    @Test
    void aValueWithoutTheKeyColumnsCanBringANewField() {
        Schema row = SchemaBuilder.record("E")
                .fields()
                .requiredLong("id")
                .requiredLong("n")
                .endRecord();
        Schema value = SchemaBuilder.record("E")
                .fields()
                .requiredLong("n")
                .optionalLong("x")
                .endRecord();
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id"))
                .addSchemas(row.toString())
                .build();

        Dataset planned = new SchemaPlan(dataset, Map.of(MessageKeys.withKeyColumns(value, dataset), "It")).dataset();

        assertThat(DatasetCodec.of(planned).schemas().newestRow().getFields())
                .extracting(Schema.Field::name)
                .containsExactly("id", "n", "x");
    }
}
