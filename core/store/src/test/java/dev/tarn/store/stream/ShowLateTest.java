package dev.tarn.store.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.KeyHash;
import dev.tarn.store.lookup.LookupBatch;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A look-up may leave out a key's latest writes only where it knows what the key read as before them. */
class ShowLateTest {
    private static final byte[] KEY = {1};

    private StreamStore store;

    @BeforeEach
    void open(@TempDir Path dir) {
        store = StreamStore.open(dir, StreamStore.DEFAULT_SEGMENT_BYTES);
    }

    @AfterEach
    void close() {
        store.close();
    }

    private void write(Kind... kinds) {
        StreamChunkBuilder chunk = new StreamChunkBuilder(store.state());
        long offset = store.state().position();
        for (Kind kind : kinds) {
            chunk.add(new StreamEntry(KEY, offset, kind, ("written " + offset++).getBytes(UTF_8)));
        }
        store.apply(chunk.finish(offset, 1, LogClock.at(0)));
    }

    private String read(long shownBelow) {
        LookupBatch batch = new LookupBatch();
        batch.setConditions(batch.add(KEY, 0, 1, KeyHash.of(KEY), store, null, 0), shownBelow, LookupBatch.NOT_HELD);
        batch.run();
        return batch.read(0) == LookupBatch.Result.FOUND ? new String(batch.value(), UTF_8) : null;
    }

    @Test
    void showsTheLastPutBelowTheLimit() {
        write(Kind.PUT, Kind.PUT);
        write(Kind.PUT);
        assertThat(read(0)).isNull();
        assertThat(read(1)).isEqualTo("written 0");
        assertThat(read(2)).isEqualTo("written 1");
        assertThat(read(3)).isEqualTo("written 2");
    }

    @Test
    void neverGoesBackPastAPartialUpdate() {
        write(Kind.PUT);
        write(Kind.SET, Kind.PUT);
        assertThat(read(2)).isEqualTo("written 2");
    }
}
