package dev.tarn.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CodingTest {
    private static final byte[] TEXT = "the same words, ".repeat(100).getBytes(UTF_8);
    private static final Coding ZSTD = Coding.zstd(ByteString.copyFrom(TEXT));

    @Test
    void everyValueComesBackEvenOneThatLooksCompressed() {
        byte[] frame = Zstd.compress(TEXT);
        for (Coding coding : List.of(Coding.PLAIN, ZSTD, Coding.zstd(ByteString.EMPTY))) {
            for (byte[] value : List.of(
                    new byte[0],
                    TEXT,
                    noise(1000),
                    frame,
                    Arrays.copyOf(frame, 4),
                    PackedValues.tryPack(TEXT).orElseThrow())) {
                byte[] stored = coding.encode(value);
                assertThat(coding.decode(stored)).isEqualTo(value);
                assertThat(coding.decodedBytes(stored)).isEqualTo(value.length);
            }
        }
    }

    @Test
    void onlyWhatShrinksIsCompressed() {
        byte[] largest = noise(Limits.VALUE_BYTES);
        assertThat(Arrays.equals(ZSTD.encode(largest), largest)).isTrue();
        assertThat(ZSTD.encode(TEXT).length).isLessThan(TEXT.length / 10);
    }

    @Test
    void theLargestValueFitsABaseEvenIfItLooksCompressed() {
        for (byte[] lookalike :
                List.of(ZSTD.encode(TEXT), PackedValues.tryPack(TEXT).orElseThrow())) {
            byte[] value = noise(Limits.VALUE_BYTES);
            System.arraycopy(lookalike, 0, value, 0, Long.BYTES);
            byte[] stored = ZSTD.encode(value);
            assertThat(stored.length).isBetween(value.length + 1, EntryLayout.BASE.maxValueBytes());
            assertThat(Arrays.equals(ZSTD.decode(stored), value)).isTrue();
        }
    }

    @Test
    void theLimitHoldsBeforeCompression() {
        assertThatThrownBy(() -> ZSTD.encode(new byte[Limits.VALUE_BYTES + 1]))
                .isInstanceOfSatisfying(
                        TarnException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
    }

    @Test
    void aFrameThatIsCutShortOrTooLargeIsCorrupt() {
        byte[] frame = ZSTD.encode(TEXT);
        byte[] bomb = Zstd.compress(new byte[Limits.VALUE_BYTES + 1]);
        for (byte[] bad : List.of(Arrays.copyOf(frame, 4), Arrays.copyOf(frame, frame.length - 1), bomb)) {
            assertThatThrownBy(() -> ZSTD.decode(bad))
                    .isInstanceOfSatisfying(
                            TarnException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
        }
    }

    @Test
    void theFirstBlockTellsTheCoding() {
        BlockBuilder rows = new BlockBuilder(1);
        rows.add(new byte[0], TEXT);
        assertThat(Coding.of(Block.parse(rows.finish()))).isEqualTo(Coding.PLAIN);
        assertThat(Coding.of(Block.parse(ZSTD.firstBlock().orElseThrow()))).isEqualTo(ZSTD);
        assertThat(Coding.PLAIN.firstBlock()).isEmpty();
    }

    private static byte[] noise(int length) {
        byte[] bytes = new byte[length];
        new Random(1).nextBytes(bytes);
        return bytes;
    }
}
