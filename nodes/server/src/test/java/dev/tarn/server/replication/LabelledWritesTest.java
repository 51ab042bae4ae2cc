package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabelledWritesTest {
    private static final Sizes SIZES = new Sizes(1024, 256, 256);
    private static final String PADDING = " ".repeat(1 << 16);

    @Test
    void compactionKeepsEachLabelsLastPut(@TempDir Path dir) {
        Dataset dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().setPartitions(1))
                .build();
        try (BareReplica replica = new BareReplica(dir, dataset, SIZES)) {
            replica.write(put("a", "a0"));
            for (int i = 0; i < 200; i++) {
                replica.write(put("b", "b" + i));
            }
            replica.compact();
            assertThat(replica.stream.diskBytes()).isLessThan(100L * PADDING.length());
            assertThat(List.of("a", "b", "c"))
                    .map(label -> read(replica, label))
                    .containsExactly("a0", "b199", null);
        }
    }

    private static String read(BareReplica replica, String label) {
        Beneath nothing = new Beneath(
                null,
                null,
                0,
                Long.MIN_VALUE,
                0,
                0,
                -1,
                false,
                label,
                ImmutableRangeSet.of(),
                Long.MIN_VALUE,
                ImmutableRangeSet.of());
        byte[] value = replica.reader(replica.serve(nothing))
                .read("key".getBytes(UTF_8))
                .value();
        return value == null ? null : new String(value, UTF_8).strip();
    }

    private static StreamRecord.Builder put(String label, String value) {
        return StreamRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8("key"))
                .setLabel(label)
                .setPut(ByteString.copyFromUtf8(value + PADDING));
    }
}
