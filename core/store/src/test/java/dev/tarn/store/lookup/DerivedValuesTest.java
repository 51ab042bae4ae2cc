package dev.tarn.store.lookup;

import static dev.tarn.store.Fixtures.applyPut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.Fixtures;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DerivedValuesTest {
    private static final long UNTIL_MS = 1000;
    private static final int RING_BYTES = 64 << 10;

    private final DerivedValues derived = new DerivedValues(RING_BYTES);
    private StreamStore stream;

    @TempDir
    Path dir;

    @BeforeEach
    void open() {
        stream = StreamStore.open(dir.resolve("stream"), 1 << 20);
    }

    @AfterEach
    void close() {
        stream.close();
    }

    @Test
    void aValueBelongsToOneEntryAndPurpose() {
        applyPut(stream, 0, "same");
        keep(locate(null), 1, "derived");
        LookupBatch batch = locate(null);
        assertThat(recall(batch, 1)).isEqualTo("derived");
        assertThat(batch.streamOffset()).isEqualTo(7);
        assertThat(recall(batch, 2)).isNull();
        assertThat(derived.recall(batch, 0, 1, LogClock.at(UNTIL_MS))).isFalse();

        applyPut(stream, 0, "same");
        assertThat(recall(locate(null), 1)).isNull();
    }

    @Test
    void anotherBasesEntryAtTheSamePlaceHasNone() {
        try (Base first = Fixtures.sealedBase(dir.resolve("first"), 1);
                Base second = Fixtures.sealedBase(dir.resolve("second"), 1)) {
            keep(locate(first), 1, "derived");
            assertThat(recall(locate(first), 1)).isEqualTo("derived");
            assertThat(recall(locate(second), 1)).isNull();
        }
    }

    @Test
    void newValuesDisplaceOldOnesButAHugeOneDoesNot() {
        applyPut(stream, 0, "value");
        LookupBatch batch = locate(null);
        for (int purpose = 0; purpose < 1000; purpose++) {
            keep(batch, purpose, valueFor(purpose));
        }
        keep(batch, 1000, "x".repeat(RING_BYTES));
        for (int purpose = 0; purpose < 500; purpose++) {
            assertThat(recall(batch, purpose)).isNull();
        }
        for (int purpose = 950; purpose < 1000; purpose++) {
            assertThat(recall(batch, purpose)).isEqualTo(valueFor(purpose));
        }
        assertThat(recall(batch, 1000)).isNull();
    }

    @Test
    void noThreadSeesAValueThatIsBeingOverwritten() {
        applyPut(stream, 0, "value");
        IntStream.range(0, 4).parallel().forEach(thread -> {
            LookupBatch batch = locate(null);
            for (int read = 0; read < 100_000; read++) {
                int purpose = read * (2 * thread + 1) % 151;
                String recalled = recall(batch, purpose);
                if (recalled == null) {
                    keep(batch, purpose, valueFor(purpose));
                } else {
                    assertThat(recalled).isEqualTo(valueFor(purpose));
                }
            }
        });
    }

    private static String valueFor(int purpose) {
        return "%03d".formatted(purpose).repeat(100 + purpose % 200);
    }

    private LookupBatch locate(Base base) {
        LookupBatch batch = Fixtures.batch(stream, base, 0, 1);
        batch.run();
        return batch;
    }

    private void keep(LookupBatch batch, long purpose, String value) {
        derived.keep(batch, 0, purpose, 7, UNTIL_MS, value.getBytes(UTF_8));
    }

    private String recall(LookupBatch batch, long purpose) {
        return derived.recall(batch, 0, purpose, LogClock.at(UNTIL_MS - 1)) ? new String(batch.value(), UTF_8) : null;
    }
}
