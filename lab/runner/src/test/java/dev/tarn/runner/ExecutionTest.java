package dev.tarn.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.tarn.runner.Execution.Outcome;
import dev.tarn.runner.Result.Status;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the samples below in JVMs of their own. */
class ExecutionTest {
    private static final Duration PATIENT = Duration.ofMinutes(5);

    @TempDir
    Path dir;

    private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

    @Test
    void thePartsTogetherRunEachTestOnceAndAFailureIsPrinted() throws Exception {
        List<Outcome> parts = List.of(run(1, 2, "Mixed", PATIENT), run(2, 2, "Mixed", PATIENT));
        assertThat(parts.stream().flatMap(part -> part.results().stream()))
                .extracting(result -> result.status() + " " + result.test())
                .containsExactlyInAnyOrder(
                        "PASSED Mixed#cases [1] 1",
                        "PASSED Mixed#cases [2] 2",
                        "FAILED Mixed#fails",
                        "SKIPPED Mixed#isDisabled",
                        "SKIPPED Mixed#lacksATool");
        assertThat(judge(parts)).isFalse();
        assertThat(printed.toString(UTF_8)).contains("two\n\tlines \\ größer", "FAILED Mixed#fails");
    }

    @Test
    void aLongTestRunsWhenItIsNamed() throws Exception {
        assertThat(run(1, 1, "Mixed#isLong", PATIENT).count(Status.PASSED)).isEqualTo(1);
    }

    @Test
    void aRunPassesOnlyIfATestRan() throws Exception {
        assertThat(judge(List.of(run(1, 1, "Mixed#cases+lacks*", PATIENT)))).isTrue();
        assertThat(judge(List.of(run(1, 1, "Mixed#lacksATool", PATIENT)))).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "Broken#exits, It exited with status 3",
        "Broken#exitsAsIfAllWereWell, It exited before its last test",
        "Broken#misspelt, There is no test in",
        "Missing, ClassNotFoundException",
        "BadSetUp, no cluster"
    })
    void testsThatDidNotRunFailTheJob(String sample, String cause) throws Exception {
        assertFails(run(1, 1, sample, PATIENT), cause);
    }

    @Test
    void aHungJvmIsEndedAndFailsTheJob() throws Exception {
        assertFails(run(1, 1, "Broken#hangs", Duration.ofSeconds(3)), "It hung");
    }

    private static void assertFails(Outcome outcome, String cause) {
        assertThat(outcome.results()).singleElement().satisfies(result -> {
            assertThat(result.status()).isEqualTo(Status.FAILED);
            assertThat(result.detail() + Files.readString(outcome.log())).contains(cause);
        });
    }

    private boolean judge(List<Outcome> outcomes) {
        return new Runner(dir, new PrintStream(printed, true, UTF_8)).judge(outcomes);
    }

    private Outcome run(int part, int parts, String sample, Duration patience) throws Exception {
        List<String> command = new ArrayList<>(List.of("env", "TARN_LONG_TESTS="));
        command.addAll(List.of(System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), TestJvm.class.getName()));
        command.addAll(List.of("" + part, "" + parts, ExecutionTest.class.getName() + "$" + sample));
        Job job = new Job("sample", new Cost(1, 1, false), dir, command, true);
        return new Execution(job, Files.createTempDirectory(dir, "run"), patience).run(List.of());
    }

    static class Mixed {
        @ParameterizedTest(name = "[{index}] {0}")
        @ValueSource(ints = {1, 2})
        void cases(int number) {
            assertThat(number).isPositive();
        }

        @Test
        void fails() {
            throw new AssertionError("two\n\tlines \\ größer");
        }

        @Test
        @Disabled("A sample")
        void isDisabled() {}

        @Test
        void lacksATool() {
            abort("No tool");
        }

        @Test
        @Tag("long")
        void isLong() {}
    }

    static class Broken {
        @Test
        void exits() {
            Runtime.getRuntime().halt(3);
        }

        @Test
        void exitsAsIfAllWereWell() {
            Runtime.getRuntime().halt(0);
        }

        @Test
        void hangs() throws InterruptedException {
            Thread.currentThread().join();
        }
    }

    static class BadSetUp {
        @BeforeAll
        static void start() {
            fail("no cluster");
        }

        @Test
        void neverRuns() {}
    }
}
