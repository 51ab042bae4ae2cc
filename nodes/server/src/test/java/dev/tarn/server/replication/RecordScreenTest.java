package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A writer may append any bytes to its dataset's log, and every replica reads them. */
class RecordScreenTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [
              {"name": "id", "type": "long"},
              {"name": "name", "type": ["null", "string"], "default": null},
              {"name": "tags", "type": {"type": "array", "items": {"type": "map", "values": "long"}}, "default": []}]}""";
    private static final Dataset DATASET = Dataset.newBuilder()
            .setId(1)
            .setSpec(
                    DatasetSpec.newBuilder().setName("rows").addKeyColumns("id").setPartitions(1))
            .addSchemas(SCHEMA)
            .build();
    private static final DatasetCodec CODEC = DatasetCodec.of(DATASET);
    private static final Map<String, ?> FIELDS = Map.of("name", "tarn", "tags", List.of(Map.of("a", 1L, "b", 2L)));

    @Test
    void aDamagedRecordIsSkippedOrCanBeApplied() {
        RecordScreen screen = new RecordScreen(DATASET, 0);
        byte[] value = CODEC.values().fromJava(FIELDS);
        byte[] packed = PackedValues.tryPack(CODEC.values().fromJava(Map.of("name", "tarn ".repeat(30))))
                .orElseThrow();
        List<StreamRecord> sound = List.of(
                record().setPut(ByteString.copyFrom(value)).build(),
                record().setSet(CODEC.updates().fromJava(FIELDS)).build(),
                record().setFormat(2)
                        .setPacked(true)
                        .setPut(ByteString.copyFrom(packed))
                        .build(),
                record().setDelete(true).build());
        Random random = new Random(1);
        int applied = 0;
        int rounds = 50_000;
        for (int round = 0; round < rounds; round++) {
            StreamRecord accepted;
            try {
                accepted = screen.check(damage(sound.get(round % sound.size()).toByteArray(), random), true)
                        .orElseThrow();
            } catch (TarnException skipped) {
                assertThat(skipped.code()).as("round %d", round).isNotEqualTo(ErrorCode.INTERNAL);
                continue;
            }
            if (accepted.hasPut()) {
                CODEC.values().toRecord(PackedValues.unpack(accepted.getPut().toByteArray()));
            } else if (accepted.hasSet()) {
                CODEC.values().toRecord(CODEC.updates().merge(value, List.of(accepted.getSet())));
            }
            applied++;
        }
        assertThat(applied).isBetween(100, rounds - 100);
    }

    private static StreamRecord.Builder record() {
        return StreamRecord.newBuilder()
                .setFormat(1)
                .setKey(ByteString.copyFromUtf8("17"))
                .setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8)));
    }

    private static byte[] damage(byte[] bytes, Random random) {
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(2 * bytes.length)) : bytes;
    }
}
