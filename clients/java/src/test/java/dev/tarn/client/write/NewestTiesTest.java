package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.Write;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.records.DatasetCodec;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A put that is encoded under an earlier schema tells replicas which one settles its ties. */
class NewestTiesTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "t", "type": "long"%s}, {"name": "made", "type": "long"}%s]}""";
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder()
                    .addKeyColumns("id")
                    .setPartitions(1)
                    .setOrderBy("t"))
            .addSchemas(SCHEMA.formatted("", ", {\"name\": \"gone\", \"type\": \"long\", \"default\": 0}"))
            .addSchemas(SCHEMA.formatted(", \"tarn.ties\": \"made\"", ""))
            .build();
    private static final DatasetCodec CODEC = DatasetCodec.of(DATASET);

    @Test
    void onlyAPutThatNamesARemovedFieldIsMarked() throws InvalidProtocolBufferException {
        StreamRecord marked = sent(Map.of("t", 1, "made", 1, "gone", 1));
        assertThat(marked.getTiesSchemaId()).isEqualTo(2);
        assertThat(marked.getSchemaFingerprint()).isEqualTo(CODEC.schemas().fingerprint(2));
        assertThat(marked.getFormat()).isEqualTo(3);

        assertThat(sent(Map.of("t", 1, "made", 1)).getFormat()).isOne();
    }

    private static StreamRecord sent(Map<String, ?> row) throws InvalidProtocolBufferException {
        Write put = Write.put(new byte[] {'k'}, CODEC.values().fromJava(row));
        return StreamRecord.parseFrom(new EncodedWrites(DATASET, List.of(put), UnaryOperator.identity()).takeRecord(0));
    }
}
