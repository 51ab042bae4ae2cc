package dev.tarn.store.lookup;

import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.store.Fixtures;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryCopierTest {
    private static final String LEFT_OUT = "left out";

    @TempDir
    Path directory;

    private Base base;
    private StreamStore stream;

    @BeforeEach
    void open() {
        base = Fixtures.sealedBase(directory.resolve("base"), 5);
        stream = StreamStore.open(directory.resolve("stream"), 1 << 20);
    }

    @AfterEach
    void close() {
        base.close();
        stream.close();
    }

    private LookupBatch located(long cut) {
        LookupBatch batch = Fixtures.batch(stream, base, cut, 6);
        batch.run();
        return batch;
    }

    private static List<String> copy(LookupBatch batch, int mark) {
        EntryCopier copier = new EntryCopier(batch);
        byte[] target = new byte[(int) batch.locatedBytes(0, batch.count())];
        int copied = copier.copy(0, batch.count(), MemorySegment.ofArray(target), mark);
        List<String> values = new ArrayList<>();
        int at = 0;
        for (int key = 0; key < batch.count(); key++) {
            int size = copier.copiedBytes(key);
            if (size == 0) {
                values.add(LEFT_OUT);
                continue;
            }
            assertThat(new EntryLayout(copier.headerBytes(key), 100).verifiedSize(target, at))
                    .isEqualTo(size);
            int length = EntryLayout.valueLength(target, at);
            values.add(new String(target, at + size - length, length, UTF_8));
            at += size;
        }
        assertThat(at).isEqualTo(copied);
        return values;
    }

    @Test
    void copiesOnlyPlainValuesFromTheCutOn() {
        applyPut(stream, 0, "before the cut");
        applyPut(stream, 1, "streamed");
        stream.apply(new StreamChunkBuilder(2)
                .add(new StreamEntry(key(2), 2, Kind.DELETE, new byte[0]))
                .add(new StreamEntry(key(3), 3, Kind.DELTA, new byte[] {1}))
                .finish(4, 1, LogClock.at(4)));

        assertThat(copy(located(1), EntryCopier.NO_MARK))
                .containsExactly("base-0", "streamed", LEFT_OUT, LEFT_OUT, "base-4", LEFT_OUT);
    }

    @Test
    void leavesOutMarkedValuesButNotEmptyOnes() {
        applyPut(stream, 0, "");
        applyPut(stream, 1, "streamed");

        assertThat(copy(located(0), 'b')).containsExactly("", "streamed", LEFT_OUT, LEFT_OUT, LEFT_OUT, LEFT_OUT);
    }

    @Test
    void copiesNothingIfAFileIsCutShort() throws IOException {
        applyPut(stream, 0, "streamed");
        LookupBatch batch = located(0);
        try (RandomAccessFile blocks =
                new RandomAccessFile(directory.resolve("base/blocks").toFile(), "rw")) {
            blocks.setLength(0);
        }

        assertThat(copy(batch, EntryCopier.NO_MARK)).containsOnly(LEFT_OUT);
    }

    @Test
    void copiesNothingIfAStoreIsClosed() {
        LookupBatch batch = located(0);
        base.close();

        assertThat(copy(batch, EntryCopier.NO_MARK)).containsOnly(LEFT_OUT);
    }
}
