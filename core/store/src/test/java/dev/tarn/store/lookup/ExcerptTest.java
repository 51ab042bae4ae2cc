package dev.tarn.store.lookup;

import static dev.tarn.store.Fixtures.applyPut;
import static dev.tarn.store.Fixtures.flip;
import static dev.tarn.store.Fixtures.truncate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.Fixtures;
import dev.tarn.store.file.StoreFiles;
import dev.tarn.store.stream.StreamLayout;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The excerpt of each value here is its first byte and its last four. */
class ExcerptTest {
    private static final String WHOLE = "whole ";
    private static final String FILLER = ".".repeat(5000);

    private final DerivedValues derived = new DerivedValues();
    private StreamStore stream;

    @TempDir
    Path dir;

    @BeforeEach
    void open() {
        stream = StreamStore.open(dir, 1 << 20);
        applyPut(stream, 0, "a" + FILLER + "1111");
    }

    @AfterEach
    void close() {
        stream.close();
    }

    @Test
    void onlyTheFirstReadOfEachEntryAndPurposeIsWhole() {
        assertThat(read(1, 0)).isEqualTo(WHOLE + "a1111");
        assertThat(read(1, 0)).isEqualTo("a1111");
        assertThat(read(2, 0)).isEqualTo(WHOLE + "a1111");
        // These keep the old excerpt's bytes in place, or end before it.
        for (String next : new String[] {FILLER + "11112222", FILLER.substring(1000) + "2222"}) {
            applyPut(stream, 0, "a" + next);
            assertThat(read(1, 0)).isEqualTo(WHOLE + "a2222");
            assertThat(read(1, 0)).isEqualTo("a2222");
        }
    }

    @Test
    void theTableKeepsNearlyAllTagsAsItGrows() {
        long[] tags = new Random(1).longs(50_000).toArray();
        Arrays.stream(tags).forEach(tag -> derived.table.put(tag, tag + 1, tag + 2));
        long[] found = new long[2];
        int kept = 0;
        for (long tag : tags) {
            derived.table.get(tag, found, 0);
            kept += found[0] == tag + 1 && found[1] == tag + 2 ? 1 : 0;
        }
        assertThat(kept).isGreaterThan(48_000);
    }

    @Test
    void anEntryBelowTheCutHasNoExcerpt() {
        read(1, 0);
        assertThat(read(1, 1)).isEqualTo(Fixtures.ABSENT);
    }

    @Test
    void damageIsEitherOutsideTheExcerptOrNoticed() throws IOException {
        read(1, 0);
        Path segment = StoreFiles.openDirectory(dir).getFirst();
        int noticed = 0;
        for (long at = 0; at < Files.size(segment); at++) {
            flip(segment, at);
            String answer = read(1, 0);
            assertThat(answer).isIn("a1111", Fixtures.CORRUPT);
            noticed += answer.equals(Fixtures.CORRUPT) ? 1 : 0;
            flip(segment, at);
        }
        assertThat(noticed).isEqualTo(StreamLayout.ENTRY.headerBytes() + Fixtures.key(0).length + 5);
        truncate(segment, 4096);
        assertThat(read(1, 0)).isEqualTo(Fixtures.CORRUPT);
    }

    private String read(long purpose, long cut) {
        LookupBatch batch = Fixtures.batch(stream, null, cut, 1);
        ExcerptReader excerpts = new ExcerptReader(batch, derived);
        batch.run();
        excerpts.prepare(1, purpose);
        if (excerpts.read(0)) {
            assertThat(batch.streamOffset()).isEqualTo(stream.state().position() - 1);
            return new String(batch.value(), UTF_8);
        }
        String value = Fixtures.answer(batch, 0);
        if (!value.startsWith("a")) {
            return value;
        }
        excerpts.remember(0, 1, value.length() - 4, value.length());
        return WHOLE + value.charAt(0) + value.substring(value.length() - 4);
    }
}
