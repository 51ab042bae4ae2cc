package dev.tarn.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares kept contexts with the library's plain calls, which make one for each value. */
class ZstdContextsTest {
    private record Setting(
            int level,
            @Nullable ZstdDictCompress packing,
            @Nullable ZstdDictDecompress unpacking) {
        static Setting trained(long seed) {
            Random random = new Random(seed);
            ZstdDictTrainer trainer = new ZstdDictTrainer(1 << 20, 16 << 10);
            IntStream.range(0, 500).forEach(i -> trainer.addSample(features(random, 1_000)));
            byte[] dictionary = trainer.trainSamples();
            return new Setting(3, new ZstdDictCompress(dictionary, 3), new ZstdDictDecompress(dictionary));
        }

        byte[] pack(byte[] value) {
            return ZstdContexts.packing(level, packing, context -> context.compress(value));
        }

        byte[] unpack(byte[] frame, int bytes) {
            return ZstdContexts.unpacking(unpacking, context -> context.decompress(frame, bytes));
        }
    }

    private static final Setting PLAIN = new Setting(1, null, null);
    private static final Setting TRAINED = Setting.trained(1);
    private static final List<Setting> SETTINGS = List.of(
            PLAIN,
            TRAINED,
            Setting.trained(2),
            new Setting(3, new ZstdDictCompress(new byte[0], 3), new ZstdDictDecompress(new byte[0])));

    @Test
    void aFrameDoesNotDependOnWhatItsContextDidBefore() {
        IntStream.range(0, 4_000).parallel().forEach(seed -> {
            Random random = new Random(seed * 7_919L);
            byte[] value = features(random, random.nextInt(1 << random.nextInt(19)));
            Setting setting = SETTINGS.get(random.nextInt(SETTINGS.size()));
            byte[] frame = setting.pack(value);

            assertThat(frame)
                    .isEqualTo(
                            setting.packing == null
                                    ? Zstd.compress(value, setting.level)
                                    : Zstd.compress(value, setting.packing));
            assertThat(setting.unpack(frame, value.length)).isEqualTo(value);
        });
    }

    @Test
    void anEarlierValuesDictionaryDecodesNoLaterValue() {
        byte[] value = features(new Random(1), 1_000);
        byte[] frame = TRAINED.pack(value);
        for (Setting other : SETTINGS) {
            assertThat(TRAINED.unpack(frame, value.length)).isEqualTo(value);
            if (!other.equals(TRAINED)) {
                assertThatThrownBy(() -> other.unpack(frame, value.length)).isInstanceOf(ZstdException.class);
            }
        }
    }

    @Test
    void aMalformedFrameSpoilsNoLaterOne() {
        byte[] value = features(new Random(1), 300_000);
        for (Setting setting : SETTINGS) {
            byte[] frame = setting.pack(value);
            assertThatThrownBy(() -> setting.unpack(Arrays.copyOf(frame, frame.length / 2), value.length))
                    .isInstanceOf(ZstdException.class);
            assertThat(setting.unpack(frame, value.length)).isEqualTo(value);
        }
    }

    private static byte[] features(Random random, int bytes) {
        StringBuilder text = new StringBuilder();
        while (text.length() < bytes) {
            text.append("feature_" + random.nextInt(60) + "=" + random.nextInt(1_000) + ";");
        }
        return Arrays.copyOf(text.toString().getBytes(UTF_8), bytes);
    }
}
