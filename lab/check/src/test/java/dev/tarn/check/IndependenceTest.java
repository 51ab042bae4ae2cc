package dev.tarn.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checker that used one of Tarn's rules would share its mistakes. Only the recorder may call the product. */
class IndependenceTest {
    @ParameterizedTest
    @ValueSource(strings = {"Check", "DatasetCheck", "Model", "Data", "History", "Plants"})
    void theJudgingNamesNoClassOfTheProduct(String name) {
        assertThat(Path.of("src/main/java/dev/tarn/check", name + ".java"))
                .content()
                .doesNotContainPattern("dev\\.tarn\\.(?!check\\b)");
    }
}
