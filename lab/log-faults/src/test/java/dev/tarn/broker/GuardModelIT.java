package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches every state of the log's two models with Spin. {@code -Dtarn.faults=2} takes minutes, and 8 GB. */
@Tag("long")
class GuardModelIT {
    private static final int FAULTS = Integer.getInteger("tarn.faults", 1);

    @TempDir
    private Path dir;

    @BeforeEach
    void findTools() throws Exception {
        assumeTrue(run("command -v spin && command -v gcc && echo found").contains("found"), "It needs spin and gcc");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-DNON_VOTER", "-DNON_VOTER -DREGION_LOST"})
    void nothingIsLostOrStuck(String variant) throws Exception {
        assertThat(check("guard.pml", variant)).contains("errors: 0").doesNotContain("too small", "not completed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-DNO_SERVERS", "-DNO_INVENTORY", "-DNON_VOTER -DNO_CATCH_UP"})
    void eachDefenceIsNeeded(String variant) throws Exception {
        assertThat(check("guard.pml", variant)).contains("assertion violated (has[i]==saved)");
    }

    @Test
    void noLateRequestHasACopyElectedThatLacksASavedWrite() throws Exception {
        assertThat(check("requests.pml", "")).contains("errors: 0").doesNotContain("too small", "not completed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-DNO_RISE", "-DNO_WAITING", "-DNO_SECOND_LOOK"})
    void eachDefenceAgainstLateRequestsIsNeeded(String variant) throws Exception {
        assertThat(check("requests.pml", variant)).contains("assertion violated ( !(saved)");
    }

    private String check(String model, String variant) throws IOException, InterruptedException {
        Files.copy(Path.of("src/test/spin", model), dir.resolve(model));
        return run("spin -DFAULTS=" + FAULTS + " " + variant + " -a " + model
                + " && gcc -O2 -w -DSAFETY -o pan pan.c && ./pan -E -m1000000 -w26");
    }

    private String run(String script) throws IOException, InterruptedException {
        Process process = new ProcessBuilder("sh", "-c", script)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        process.waitFor();
        return output;
    }
}
