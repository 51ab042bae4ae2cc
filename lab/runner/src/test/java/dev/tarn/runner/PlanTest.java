package dev.tarn.runner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.runner.Execution.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanTest {
    @TempDir
    Path root;

    @BeforeEach
    void makeACheckout() throws IOException {
        write(Plan.FILE, "# A comment\n\n 8 2 SlowIT GoneIT\n - 1 scripts/lint.sh\n");
        write(Measurements.FILE, "100 160 900 a-NewIT\n 5 5 5 a-DeletedIT\n 180 10 700 a-SlowIT-etc\n");
        write("core/a/target/a.classpath", "library.jar");
        for (String name : List.of("SlowIT", "NewIT", "OtherIT", "OneTest", "TwoTest", "Helper")) {
            write("core/a/src/test/java/dev/" + name + ".java", "");
        }
    }

    @Test
    void everyClassHasAJobWhetherItIsListedOrNot() throws IOException {
        assertThat(describe(new Plan(root).everything(true)))
                .containsExactlyInAnyOrder(
                        "1 2 dev.SlowIT",
                        "2 2 dev.SlowIT",
                        "1 1 dev.NewIT",
                        "1 1 dev.OtherIT",
                        "1 1 dev.OneTest dev.TwoTest",
                        "./scripts/lint.sh");
    }

    @Test
    void namedClassesRunWithoutTheLinters() throws IOException {
        assertThat(describe(new Plan(root).only(List.of("OneTest#a", "OneTest#b", "NewIT"))))
                .containsExactlyInAnyOrder("1 1 dev.OneTest#a+b", "1 1 dev.NewIT#*");
    }

    @Test
    void aShorterRunStartsNoJvmForALongClass() throws IOException {
        write("core/a/src/test/java/dev/OtherIT.java", "@Tag(\"long\")\nclass OtherIT {}");
        assertThat(describe(new Plan(root).everything(false)))
                .contains("1 1 dev.NewIT")
                .doesNotContain("1 1 dev.OtherIT");
    }

    @Test
    void jobsAreBookedAsMeasuredWithSlack() throws IOException {
        assertThat(job("NewIT").cost()).isEqualTo(new Cost(100, 2, 900, false, false));
        assertThat(job("SlowIT").cost()).isEqualTo(new Cost(90, 8, 700, false, true));
        assertThat(job("OtherIT").cost().guessed()).isTrue();
    }

    @Test
    void aRunReplacesTheMeasurementsOfTheJobsThatPassed() throws IOException {
        Usage used = new Usage(10, 20, 30);
        Outcome part = new Outcome(job("SlowIT"), root, used, List.of());
        Outcome failed = new Outcome(job("NewIT"), root, used, List.of(new Result(Result.Status.FAILED, 0, "", "")));
        new Plan(root).measuredBy(List.of(part, part, failed)).write(root.resolve("next.txt"));

        assertThat(Measurements.read(root.resolve("next.txt")).byGroup())
                .isEqualTo(Map.of("a-SlowIT-etc", new Usage(20, 40, 30), "a-NewIT", new Usage(100, 160, 900)));
    }

    private Job job(String name) throws IOException {
        return new Plan(root).only(List.of(name)).getFirst();
    }

    private static List<String> describe(List<Job> jobs) {
        return jobs.stream()
                .map(job -> String.join(" ", job.command()).replaceFirst(".*TestJvm ", ""))
                .toList();
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(root.resolve(file).getParent());
        Files.writeString(root.resolve(file), text);
    }
}
