package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

class MessageDecoderTest {
    private static final byte[] ROW = "{\"id\":\"ann\",\"n\":1}".getBytes(UTF_8);

    private final MessageDecoder decoder = new MessageDecoder(
            DatasetCodec.of(Dataset.newBuilder()
                    .setSpec(DatasetSpec.newBuilder().setName("test").addKeyColumns("id"))
                    .addSchemas(SchemaBuilder.record("R")
                            .fields()
                            .requiredString("id")
                            .requiredInt("n")
                            .endRecord()
                            .toString())
                    .build()),
            null);

    @Test
    void deletesByTheKeyThatPutsHave() {
        byte[] key = "ann".getBytes(UTF_8);
        assertThat(decoder.decode(key, ROW).key()).isEqualTo(key);
        assertThat(decoder.decode(key, null).key()).isEqualTo(key);
    }

    @Test
    void refusesADeleteThatWouldMissItsRow() {
        byte[] quoted = "\"ann\"".getBytes(UTF_8);
        assertThat(decoder.decode(quoted, ROW).key()).asString().isEqualTo("ann");
        assertThatThrownBy(() -> decoder.decode(quoted, null)).hasMessageContaining("would miss its row");
    }
}
