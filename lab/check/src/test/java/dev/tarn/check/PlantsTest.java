package dev.tarn.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.examples.Expander;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tests the checker on stored records, so that no verdict depends on this machine's speed. The README says how they were made. */
class PlantsTest {
    private static final int WRITES_GO_ON = 53;

    private static Check clean, newReads;

    @BeforeAll
    static void judgeTheRecords(@TempDir Path one, @TempDir Path other) throws IOException {
        clean = judge("calm.tar.xz", one);
        newReads = judge("new-reads.tar.xz", other);
    }

    private static Check judge(String archive, Path dir) throws IOException {
        try (var tar = new TarArchiveInputStream(
                new XZCompressorInputStream(Files.newInputStream(Path.of("src/test/resources", archive))))) {
            new Expander().expand(tar, dir);
        }
        return Check.judge(dir);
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
    void theRecordOfTheNewReadsHasEvidenceForThemAndBreaksNothing() {
        assertThat(newReads.broken).containsOnly(0);
        assertThat(newReads.gaps).isEmpty();
        assertThat(IntStream.rangeClosed(305, 310))
                .allSatisfy(promise ->
                        assertThat(newReads.evidence[promise]).as("%d", promise).isPositive());
    }

    /** A plant that has a place in both records must be noticed in both. */
    @Test
    void everyPlantedFaultHasAPlaceAndIsNoticed() throws IOException {
        Map<String, Plants.Verdict> verdicts = Plants.verdicts(clean);
        Plants.verdicts(newReads)
                .forEach((plant, verdict) -> verdicts.merge(
                        plant,
                        verdict,
                        (first, second) ->
                                first == Plants.Verdict.NO_PLACE || second == Plants.Verdict.MISSED ? second : first));
        assertThat(verdicts)
                .isNotEmpty()
                .allSatisfy((plant, verdict) -> assertThat(verdict).as(plant).isEqualTo(Plants.Verdict.NOTICED));
    }
}
