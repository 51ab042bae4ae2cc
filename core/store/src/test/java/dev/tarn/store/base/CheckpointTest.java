package dev.tarn.store.base;

import static dev.tarn.store.Fixtures.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.store.Fixtures;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.lookup.LookupSource;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointTest {
    private static final long MARK = 0x1234;

    @Test
    void aPartIsNoRow(@TempDir Path dir) {
        byte[] partKey = Checkpoint.partKey(MARK, key(0), 0);
        BlockBuilder builder = new BlockBuilder(Fixtures.ATTEMPT);
        builder.add(key(0), "row".getBytes(UTF_8));
        builder.add(partKey, "part".getBytes(UTF_8));
        byte[] block = builder.finish();
        try (Base rows = Base.open(dir.resolve("checkpoint"));
                StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            Fixtures.append(rows, block);
            rows.seal(Fixtures.manifest(1, block), 0);
            LookupSource source = new LookupSource(stream, null, new Checkpoint(rows, MARK), null, 0);
            LookupBatch batch = new LookupBatch();
            for (byte[] key : List.of(key(0), partKey)) {
                batch.add(key, 0, key.length, KeyHash.of(key), source);
            }
            batch.run();
            assertThat(Fixtures.answer(batch, 0)).isEqualTo("row");
            assertThat(Fixtures.answer(batch, 1)).isEqualTo(Fixtures.ABSENT);
        }
    }
}
