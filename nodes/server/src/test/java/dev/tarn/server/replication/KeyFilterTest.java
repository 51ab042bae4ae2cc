package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.KeyHash;
import dev.tarn.store.base.Base;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilterTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4, 5, 7, 9, 12, 17, 33, 100, 20_000})
    void passesEveryKeyAndFewOthers(int count, @TempDir Path dir) {
        try (Base base = BareReplica.sealedBase(
                dir,
                IntStream.range(0, count)
                        .mapToObj(i -> new byte[][] {key(i), {}})
                        .toList())) {
            IntPredicate passes = i -> base.filter().mayHave(KeyHash.of(key(i)));
            assertThat(IntStream.range(0, count).filter(passes.negate())).isEmpty();
            assertThat(IntStream.range(-100_000, 0).filter(passes).count()).isLessThan(count < 1_000 ? 10_000 : 2_000);
        }
    }

    private static byte[] key(int number) {
        return Integer.toString(number).getBytes(UTF_8);
    }
}
