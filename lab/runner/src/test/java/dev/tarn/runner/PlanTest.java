package dev.tarn.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlanTest {
    @TempDir
    Path root;

    @BeforeEach
    void makeACheckout() throws IOException {
        write(Plan.FILE, "# A comment\n\n 90 8! 2 SlowIT GoneIT\n 10 1 1 scripts/lint.sh\n");
        write("core/a/target/a.classpath", "library.jar");
        for (String name : List.of("SlowIT", "NewIT", "OtherIT", "OneTest", "TwoTest", "Helper")) {
            write("core/a/src/test/java/dev/" + name + ".java", "");
        }
    }

    @Test
    void everyClassHasAJobWhetherItIsListedOrNot() throws IOException {
        assertThat(describe(new Plan(root).everything()))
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
