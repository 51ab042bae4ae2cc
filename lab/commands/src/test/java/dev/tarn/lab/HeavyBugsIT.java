package dev.tarn.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tarn.known.KnownBug;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The cases in which open bugs first showed. Each takes minutes on cores of its own, so it runs only with {@code -Dtarn.heavy=true}. */
@EnabledOnOs(OS.LINUX)
@Tag("long")
@EnabledIfSystemProperty(named = "tarn.heavy", matches = "true")
class HeavyBugsIT {
    private static final String FAILED = "the requests that failed";
    private static final String BROKEN = "the promises that broke";
    private static final String STARVED_PORT = "23400";
    private static final Path ROOT = Path.of("..", "..").toAbsolutePath().normalize();

    @TempDir
    Path dir;

    @Test
    @KnownBug(value = "H450", failsWith = FAILED, racy = true)
    void aServerOfFourCoresFailsNoReadBelowItsCapacity() throws Exception {
        String ladder = tarn("bench", "ladder", "--shape", "4-cores-100x1KB", "750k", "812k", "860k");
        assertThat(ladder.lines().filter(line -> line.contains("keys/s a core")))
                .hasSizeGreaterThanOrEqualTo(3)
                .as(FAILED)
                .noneMatch(line -> line.contains("requests failed"));
    }

    @Test
    void aDenseServerFailsNoReadAsAPushBegins() throws Exception {
        JsonNode report =
                json("bench", "dense", "--cores=2", "--gigabytes=1.6", "--steps=updates,push", "--dir=" + dir);
        assertThat(report.findValues("wrong_reads")).isNotEmpty().allMatch(count -> count.asLong() == 0);
        assertThat(report.findValues("failed_reads")).isNotEmpty().as(FAILED).allMatch(count -> count.asLong() == 0);
    }

    @Test
    @KnownBug(value = "H1152", failsWith = FAILED, racy = true)
    void otherRegionsAnswerWhileAllServersOfOneRestart() throws Exception {
        assertThat(tarn("bench", "clients", "blackout").lines().filter(line -> line.contains("all servers restart: ")))
                .isNotEmpty()
                .as(FAILED)
                .allMatch(line -> line.contains(", 0 failed"));
    }

    @Test
    @KnownBug(value = "H332", failsWith = "the demand on saves", racy = true)
    void aMassRebuildOnTheLogsDiskSlowsNoSave() throws Exception {
        JsonNode outcome =
                json("chaos", "rebuild-storm", "--seed=1", "--dir=" + dir).at("/scenarios/0");
        assertThat(outcome.path("promises").findValuesAsText("status")).containsOnly("KEPT");
        assertThat(outcome.path("demands")
                        .valueStream()
                        .filter(found -> found.get("demand").asText().startsWith("Save p99")))
                .isNotEmpty()
                .as("the demand on saves")
                .allMatch(found -> found.get("status").asText().equals("MET"));
    }

    @Test
    void writesGoOnOnFullCores() throws Exception {
        check(List.of("Writes go on"), "disks", "--seed=55103", "--minutes=3.5");
    }

    @Test
    @KnownBug(value = "H550", failsWith = BROKEN, racy = true)
    void soDoTheyAsTrafficBegins() throws Exception {
        check(
                List.of("Writes go on", "Deadlines"),
                "nodes",
                "--seed=77122",
                "--minutes=3.5",
                "--rate=.5",
                "--rest=12",
                "--callers=impatient,pooled,closing");
    }

    @Test
    @KnownBug(value = "H555", failsWith = BROKEN, racy = true)
    void readsEndInTimeAsARegionComesBack() throws Exception {
        check(List.of("Served", "Deadlines"), "regions", "--seed=55104", "--minutes=7", "--rest=5");
    }

    @Test
    @KnownBug(value = "H1420", failsWith = BROKEN, racy = true)
    void readsStayFreshWhileADrainedRegionIsRebuilt() throws Exception {
        check(List.of("Fresh"), "regions", "--seed=55104", "--minutes=7", "--rest=5");
    }

    /** On four cores, the recorder's full rate is an overload. */
    @Test
    @KnownBug(value = "O14", failsWith = BROKEN, racy = true)
    void anOverloadedLogRecoversFromAFrozenRegion() throws Exception {
        check(List.of("Writes go on", "Recovery"), "regions", "--faults=freeze_region", "--minutes=2", "--no-wipe");
    }

    @Test
    @KnownBug(value = "H490", failsWith = FAILED, racy = true)
    void aLogNodeThatIsShortOfCpuFailsNoWrite() throws Exception {
        assertThat(starve(false, "700", "50", "50")).as(FAILED).allMatch(line -> line.endsWith("failed 0"));
    }

    @Test
    @KnownBug(value = "H230", failsWith = "the copies out of sync a minute later", racy = true)
    void thousandsOfCopiesStayInSyncOnceTheirNodeHasCpuAgain() throws Exception {
        assertThat(starve(true, "2500", "90").getLast())
                .as("the copies out of sync a minute later")
                .contains(" 0, 0, 0], failed");
    }

    /** Runs the independent check. No answer may be wrong, and these promises must hold. */
    private void check(List<String> promises, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder("lab/check/run").directory(ROOT.toFile());
        command.command().addAll(List.of(arguments));
        command.environment().put("TMPDIR", dir.toString());
        String report = run(command);
        assertThat(verdicts(report, List.of("Saved", "Written", "Forward")))
                .hasSize(3)
                .containsOnly("held");
        assertThat(verdicts(report, promises))
                .hasSameSizeAs(promises)
                .as(BROKEN)
                .doesNotContain("BROKEN");
    }

    private static List<String> verdicts(String report, List<String> promises) {
        return Pattern.compile("(?m)^ *\\d+ (?:" + String.join("|", promises) + ") {2,}(\\w+)")
                .matcher(report)
                .results()
                .map(found -> found.group(1))
                .toList();
    }

    /** Takes the partitions, and then each share of a log node's time that is stolen. Returns a line for each phase. */
    private List<String> starve(boolean sparesWest, String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dspare=" + sparesWest,
                        "-cp",
                        "build/lib/*",
                        "journal/trials/StarvedLogNode.java",
                        "build/tarn",
                        dir.toString(),
                        STARVED_PORT)
                .directory(ROOT.toFile());
        command.command().addAll(List.of(arguments));
        List<String> phases = run(command)
                .lines()
                .filter(line -> line.contains(": slowest ms"))
                .toList();
        assertThat(phases).last().asString().startsWith("healed");
        return phases;
    }

    private static String tarn(String... arguments) throws IOException, InterruptedException {
        return run(CommandRunner.tarn(arguments));
    }

    private static JsonNode json(String... arguments) throws IOException, InterruptedException {
        ProcessBuilder command = CommandRunner.tarn(arguments);
        command.command().add("--json");
        return new ObjectMapper().readTree(run(command));
    }

    private static String run(ProcessBuilder command) throws IOException, InterruptedException {
        command.environment().remove("TARN_CROWDED");
        Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        System.out.println(output);
        process.waitFor();
        return output;
    }
}
