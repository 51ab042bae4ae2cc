package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.lookup.Lookup;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A checkpoint becomes every replica's truth, so it must fail where a read of its writer does. */
class CheckpointDamageTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "n", "type": "long"}]}""")
            .build();

    private BareReplica replica;
    private Layers version;

    @BeforeEach
    void pushAndDeleteAll(@TempDir Path dir) {
        replica = new BareReplica(dir, DATASET, Sizes.DEFAULT);
        Map<String, Map<String, ?>> rows = new HashMap<>();
        for (int n = 0; n < 500; n++) {
            rows.put("k" + n, Map.of("n", n));
        }
        version = replica.serve(replica.push(rows));
        replica.write(rows.keySet().stream().map(replica.under(1)::delete).toList());
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void aDamagedPageOfTheIndexFailsItAndNamesTheBase() throws IOException {
        try (RandomAccessFile index =
                new RandomAccessFile(replica.baseDir(0).resolve("index").toFile(), "rw")) {
            index.seek(4096);
            index.write(new byte[4096]);
        }
        assertThatThrownBy(() -> replica.checkpoint(version, replica.position()))
                .isInstanceOfSatisfying(Lookup.Failed.class, failure -> {
                    assertThat(failure.code()).isEqualTo(ErrorCode.CORRUPT);
                    assertThat(failure.damagedBase()).isSameAs(version.beneath().base());
                });
    }

    @Test
    void soDoesABaseThatIsClosedMeanwhile() {
        version.beneath().base().close();
        assertThatThrownBy(() -> replica.checkpoint(version, replica.position()))
                .isInstanceOfSatisfying(
                        Lookup.Failed.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
}
