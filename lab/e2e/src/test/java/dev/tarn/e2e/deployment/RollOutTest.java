package dev.tarn.e2e.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** H1510. Runs deploy/roll-out.sh against a stand-in for kubectl. */
class RollOutTest {
    /**
     * A pod is a file with its revision, and the number of looks that it still needs to get ready. In the first of them it doesn't
     * exist. Each deletion is noted with the other pods that are down then. The 200th call fails, so that a wait ends.
     */
    private static final String KUBECTL = """
            #!/usr/bin/env bash
            cd "$(dirname "$0")/pods"
            echo >>../calls
            (($(wc -l <../calls) < 200)) || exit 1
            case "$1 $4" in
              'get statefulsets')
                for pod in *-0; do
                  set=${pod%-0} && IFS=- read -r _ role _ <<<"$pod" && pods=("$set"-?)
                  echo "set,$role,$set,${#pods[@]},new,2,2"
                done ;;
              'get pods')
                for pod in *-"${6#*role=}"-*; do
                  read -r revision looks <"$pod"
                  ((looks == 2)) || echo "pod,$pod,${pod%-?},$revision,$( ((looks == 0)) && echo True || echo False),"
                  ((looks == 0 || looks > 2)) || echo "$revision $((looks - 1))" >"$pod"
                done ;;
              'delete pod')
                echo "$5" $(grep -L ' 0$' -- * | grep -vx "$5") >>../deleted
                echo 'new 2' >"$5" ;;
            esac
            """;

    private static final String NEVER_READY = "old 9";

    @TempDir
    Path dir;

    private final List<String> pods = new ArrayList<>();

    @BeforeEach
    void outdateAllPods() throws IOException {
        Files.writeString(dir.resolve("kubectl"), KUBECTL);
        Files.setPosixFilePermissions(dir.resolve("kubectl"), PosixFilePermissions.fromString("rwx------"));
        Files.createDirectory(dir.resolve("pods"));
        Files.createFile(dir.resolve("deleted"));
        for (String pod : List.of("log-0", "controller-0", "server-a-0", "server-a-1", "server-b-0", "gateway-0")) {
            for (String region : List.of("east", "west")) {
                pods.add(region + "-" + pod);
                set(pods.getLast(), "old 0");
            }
        }
    }

    @Test
    void eachPodGoesAloneAndRoleByRole() throws IOException {
        CommandResult result = rollOut();

        assertThat(result.exitCode()).as("%s", result).isZero();
        assertThat(deleted()).containsExactlyInAnyOrderElementsOf(pods);
        assertThat(deleted())
                .map(RollOutTest::role)
                .isEqualTo(pods.stream().map(RollOutTest::role).toList());
    }

    @Test
    void aLonePodThatDoesNotStartGoesFirst() throws IOException {
        set("east-log-0", NEVER_READY);

        assertThat(rollOut().exitCode()).isZero();
        assertThat(deleted()).startsWith("east-log-0").containsExactlyInAnyOrderElementsOf(pods);
    }

    @Test
    void noneGoesWhileTwoOfItsRoleAreDown() throws IOException {
        set("east-server-a-0", NEVER_READY);
        set("west-server-b-0", NEVER_READY);

        CommandResult result = rollOut();

        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stdout()).contains("Waiting for east-server-a-0 west-server-b-0");
        assertThat(deleted()).map(RollOutTest::role).containsOnly("log", "controller");
    }

    private static String role(String pod) {
        return pod.split("-", -1)[1];
    }

    private void set(String pod, String standing) throws IOException {
        Files.writeString(dir.resolve("pods").resolve(pod), standing + "\n");
    }

    private List<String> deleted() throws IOException {
        return Files.readAllLines(dir.resolve("deleted"));
    }

    private CommandResult rollOut() {
        ProcessBuilder script = new ProcessBuilder(
                Path.of("../../deploy/roll-out.sh").toAbsolutePath().toString());
        script.environment().merge("PATH", dir.toString(), (rest, first) -> first + ":" + rest);
        script.environment().put("TARN_ROLL_OUT_PAUSE_S", "0");
        return CommandRunner.run(script, "");
    }
}
