package dev.tarn.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.examples.Expander;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the checker on a stored record, so that no verdict depends on this machine's speed. The README says how it was made. */
class PlantsTest {
    private static final int WRITES_GO_ON = 53;

    private static Check clean;

    @BeforeAll
    static void judgeTheRecord(@TempDir Path dir) throws IOException {
        try (var tar = new TarArchiveInputStream(
                new XZCompressorInputStream(Files.newInputStream(Path.of("src/test/resources/calm.tar.xz"))))) {
            new Expander().expand(tar, dir);
        }
        clean = Check.judge(dir);
    }

    /** Its cluster had too few cores, and ten writes failed. */
    @Test
    void theRecordAsItIsBreaksOnlyThePromiseThatWritesGoOn() {
        assertThat(IntStream.range(0, clean.broken.length).filter(promise -> clean.broken[promise] > 0))
                .containsExactly(WRITES_GO_ON);
        assertThat(clean.broken[WRITES_GO_ON]).isEqualTo(10);
        assertThat(clean.gaps).isEmpty();
    }

    @Test
    void everyPlantedFaultHasAPlaceAndIsNoticed() throws IOException {
        assertThat(Plants.verdicts(clean))
                .isNotEmpty()
                .allSatisfy((plant, verdict) -> assertThat(verdict).as(plant).isEqualTo(Plants.Verdict.NOTICED));
    }
}
