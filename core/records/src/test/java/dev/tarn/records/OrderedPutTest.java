package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import java.util.Map;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class OrderedPutTest {
    @Test
    void aDefaultDoesNotStandInForAPutsOrder() {
        DatasetCodec codec = DatasetCodec.of(Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("at"))
                .addSchemas(row("at 'long','default':0", "n 'int'").replace('\'', '"'))
                .build());
        var onlyN = SchemaBuilder.record("R").fields().requiredInt("n").endRecord();

        assertRefused(() -> codec.values().putFromJson(json("{'n':1}")), "ordered by at");
        assertRefused(() -> codec.values().putFromJava(Map.of("n", 1)), "ordered by at");
        assertRefused(
                () -> codec.values()
                        .putFromRecord(
                                new GenericRecordBuilder(onlyN).set("n", 1).build()),
                "ordered by at");
        assertThat(text(codec, codec.values().putFromJson(json("{'AT':0,'n':1}"))))
                .isEqualTo("{'at':0,'n':1}");
    }
}
