package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.write.WriteRules;
import java.util.Map;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class ScreenTest implements Screen.Schemas {
    private static final Dataset OLD = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("test").addKeyColumns("id"))
            .addSchemas(fields().endRecord().toString())
            .build();
    private static final Dataset NEW = OLD.toBuilder()
            .addSchemas(fields().optionalString("city").endRecord().toString())
            .build();

    private final Screen screen = new Screen(
            new Ingest.Options("t", Map.of(), null, null, WriteRules.WHOLE_ROWS, true, false, false, false),
            OLD,
            this,
            (_, _) -> {});
    private int catchUps;

    @Test
    void skipsNoMessageByASchemaThatMayBeOld() {
        assertThat(screen.decode(message(0, "{'id':'ann','n':1,'city':'Oslo'}")))
                .hasSize(1);
        assertThat(screen.counts(0)).isEqualTo(new Ingest.Counts(1, 0, 0));
    }

    @Test
    void catchesUpOnceForAllMessagesThatHadArrived() {
        for (int offset = 0; offset < 15; offset++) {
            assertThat(screen.decode(message(offset, "{'id':'ann','n':'x','city':null}")))
                    .isEmpty();
        }
        assertThat(catchUps).isEqualTo(2);
    }

    @Override
    public Dataset dataset() {
        return catchUps == 0 ? OLD : NEW;
    }

    @Override
    public long catchUp(int partition) {
        return 10L * ++catchUps;
    }

    private static SchemaBuilder.FieldAssembler<org.apache.avro.Schema> fields() {
        return SchemaBuilder.record("R").fields().requiredString("id").requiredInt("n");
    }

    private static ConsumerRecord<byte[], byte[]> message(long offset, String value) {
        return new ConsumerRecord<>(
                "t", 0, offset, null, value.replace('\'', '"').getBytes(UTF_8));
    }
}
