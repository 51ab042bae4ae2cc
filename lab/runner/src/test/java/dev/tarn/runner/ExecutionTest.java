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
import java.util.concurrent.Exchanger;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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

    /** Each child computes until the kernel ends it, after 5 s of CPU. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void theCpuOfChildrenCountsEvenIfNobodyWaitsForThem() throws Exception {
        String script = """
                burn() { sh -c 'ulimit -t 5; while :; do :; done'; }
                burn
                ( (burn; touch done) & sleep 3 )
                until [ -f done ]; do sleep 1; done
                sleep 2""";
        Job job = new Job("burn", "burn", new Cost(1, 1, 1, false, false), dir, List.of("sh", "-c", script), false);
        Usage usage = new Execution(job, dir, PATIENT).run(List.of(), _ -> {}).usage();
        assertThat(usage.cpuSeconds()).isBetween(7.0, 13.0);
    }

    @Test
    void classesCanRunAtOnceWhileEachRunsItsTestsInTurn() throws Exception {
        List<String> flags = List.of("-D" + TestJvm.AT_ONCE + "=true", "-XX:ActiveProcessorCount=4");
        assertThat(run(flags, 1, 1, List.of("Meeting", "OtherMeeting"), PATIENT).results())
                .hasSize(4)
                .allMatch(result -> result.status() == Status.PASSED);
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
        return run(List.of(), part, parts, List.of(sample), patience);
    }

    private Outcome run(List<String> flags, int part, int parts, List<String> samples, Duration patience)
            throws Exception {
        List<String> command = new ArrayList<>(List.of("env", "TARN_LONG_TESTS="));
        command.addAll(List.of(System.getProperty("java.home") + "/bin/java", "-XX:TieredStopAtLevel=1"));
        command.addAll(flags);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), TestJvm.class.getName()));
        command.addAll(List.of("" + part, "" + parts));
        samples.forEach(sample -> command.add(ExecutionTest.class.getName() + "$" + sample));
        Job job = new Job("sample", "sample", new Cost(1, 1, 1, false, false), dir, command, true);
        return new Execution(job, Files.createTempDirectory(dir, "run"), patience).run(List.of(), _ -> {});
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

    static class Meeting {
        private static final Exchanger<Class<?>> PLACE = new Exchanger<>();

        @RepeatedTest(2)
        void meetsTheOtherClass() throws Exception {
            assertThat(PLACE.exchange(getClass(), 2, TimeUnit.MINUTES)).isNotEqualTo(getClass());
        }
    }

    static class OtherMeeting extends Meeting {}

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
