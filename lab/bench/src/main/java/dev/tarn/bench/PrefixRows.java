package dev.tarn.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import java.util.Arrays;
import java.util.Map;

/** The form of a workload's rows in a dataset that is placed by a prefix: a member, an item, and the value as a field. */
final class PrefixRows {
    static final DatasetSpec SPEC = DatasetSpec.newBuilder()
            .addKeyColumns("member")
            .addKeyColumns("item")
            .setPlacingColumns(1)
            .build();
    static final String SCHEMA = """
            {"type": "record", "name": "Candidate", "fields": [
              {"name": "member", "type": "long"},
              {"name": "item", "type": "long"},
              {"name": "value", "type": "bytes"}]}""";

    private PrefixRows() {}

    static byte[] key(long member, long item) {
        return (member + "," + item).getBytes(US_ASCII);
    }

    /** What a stored record has before a value of this size. */
    static byte[] head(int valueBytes) {
        byte[] record = DatasetCodec.of(
                        Dataset.newBuilder().setSpec(SPEC).addSchemas(SCHEMA).build())
                .values()
                .fromJava(Map.of("value", new byte[valueBytes]));
        return Arrays.copyOf(record, record.length - valueBytes);
    }
}
