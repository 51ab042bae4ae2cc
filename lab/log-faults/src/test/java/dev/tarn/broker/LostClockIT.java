package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.ClockSteps;
import dev.tarn.proto.ClockReport;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(200)
class LostClockIT {
    @Test
    void aLogThatHasLostItsClocksFilesVouchesForNoEarlierTime(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 1)) {
            cluster.start(0);
            cluster.awaitReady(0);
            LogCluster.eventually(
                    "its stamp shows that it ran", () -> cluster.stamp(0).getMetadataEnd() > 0);
            ClockReport before = cluster.report(0).getClock();
            assertThat(before.getStepsList()).as("a new log's steps").isEmpty();
            assertThat(before.getDoubtsList()).isEmpty();
            cluster.kill(0);
            Files.delete(cluster.dir(0).resolve("clock.gz"));

            cluster.start(0);
            cluster.awaitReady(0);
            ClockReport after = cluster.report(0).getClock();
            long startedMs = after.getUnmeasuredUntilMs();
            assertThat(startedMs).as("the end of the unmeasured outage").isGreaterThan(before.getLogMs());
            assertThat(ClockSteps.NONE.with(after.getStepsList()).skippedMs(before.getLogMs(), startedMs, startedMs))
                    .as("the time that ages no write id")
                    .isEqualTo(startedMs - before.getLogMs());
            assertThat(after.getDoubtsList())
                    .singleElement()
                    .matches(doubt -> doubt.getFromMs() < before.getLogMs() && doubt.getUntilMs() == startedMs);
            assertThat(after.getConfirmed()).isTrue();
        }
    }
}
