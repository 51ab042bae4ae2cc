package dev.tarn.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedValuesTest {
    @Test
    void aDictionaryOfPutsCanBeClosedOnceItHasBeenUsed() {
        byte[] packed = PackedValues.tryPack(new byte[5000]).orElseThrow();
        try (PutDictionary dictionary = new PutDictionary(List.of(packed))) {
            PutDictionary.Restored restored = dictionary.restore(dictionary.shrink(packed));
            assertThat(restored.packed()).isEqualTo(packed);
            assertThat(restored.value()).isEqualTo(PackedValues.unpack(packed));
        }
    }

    private static final byte[] PACKED = PackedValues.tryPack(new byte[1000]).orElseThrow();

    @Test
    void noiseStaysAsItIs() {
        byte[] noise = new byte[10_000];
        new Random(1).nextBytes(noise);
        assertThat(PackedValues.tryPack(noise)).isEmpty();
        assertThat(PackedValues.escape(noise)).isSameAs(noise);
        assertThat(PackedValues.unpack(noise)).isSameAs(noise);
    }

    @Test
    void aValueThatLooksPackedComesBackAsItWas() {
        for (int length = 0; length <= PACKED.length; length++) {
            byte[] value = Arrays.copyOf(PACKED, length);
            assertThat(PackedValues.unpack(PackedValues.escape(value))).isEqualTo(value);
            assertThat(PackedValues.escape(ByteString.copyFrom(value)).toByteArray())
                    .isEqualTo(PackedValues.escape(value));
        }
    }

    @Test
    void aFewBytesCannotStandForMany() {
        byte[] zeros = new byte[Limits.VALUE_BYTES];
        byte[] padded = PackedValues.tryPack(zeros).orElseThrow();
        assertThat(zeros.length / padded.length).isEqualTo(31);
        assertThat(Arrays.equals(PackedValues.unpack(padded), zeros)).isTrue();

        byte[] bare = Bytes.concat(Arrays.copyOf(PACKED, 16), Zstd.compress(zeros));
        assertThatThrownBy(() -> PackedValues.unpack(bare)).hasMessageContaining("malformed");
    }

    @Test
    void aValueThatIsCutShortIsCorrupt() {
        for (int length = Long.BYTES; length < PACKED.length; length++) {
            byte[] cut = Arrays.copyOf(PACKED, length);
            assertThatThrownBy(() -> PackedValues.unpack(cut))
                    .isInstanceOfSatisfying(
                            TarnException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CORRUPT));
        }
    }
}
