package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.e2e.support.WrongClock;
import dev.tarn.proto.ClockReport;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** O6: once all machines have restarted, only the pusher's clock can show that the log's is wrong. */
@Tag("long")
class UnmeasuredOutageIT {
    @TempDir
    Path dir;

    @Test
    void aPushByTimeStopsIfItsClockDiffersFromTheLogs() throws IOException {
        GatewayFixture.assumeInstalled("faketime", "--version");
        try (TestCluster cluster = TestCluster.createOneRegion(1)) {
            cluster.local().up();
            cluster.tarn("dataset", "create", "d", "--key=id", "--partitions=1");
            cluster.tarn("write", "d", row(1));
            assertThat(push(cluster, "+40s", Instant.now().minusSeconds(600).toString())
                            .exitCode())
                    .as("while the log has kept its time")
                    .isZero();
            cluster.local().down();
            forgetBoot(Path.of(cluster.config().nodes(Role.LOG).getFirst().dir(), "clock.gz"));
            cluster.local().up();
            cluster.tarn("write", "d", row(2));

            // By the pusher's clock that write came after this time, and by the log's before it.
            String between = Instant.now().plusSeconds(30).toString();
            assertThat(push(cluster, "+40s", between).stderr()).contains("s behind this machine's", "tarn cut");
            assertThat(push(cluster, "-40s", TestCluster.ago(Duration.ofMinutes(5)))
                            .stderr())
                    .contains("s ahead of this machine's");
            assertThat(Exports.rows(cluster, "d")).containsExactly("{'id':1,'n':2}");

            cluster.tarn("push", "d", row(0), "--as-of", TestCluster.ago(Duration.ofMinutes(5)));
            String cut = cluster.tarn("cut", "d").get("cut").asText();
            assertThat(push(cluster, "+40s", cut).exitCode()).isZero();
            assertThat(Exports.rows(cluster, "d")).containsExactly("{'id':1,'n':0}");

            // The limit: if the true time is 40 s ahead of both the log's clock and the pusher's, nothing shows that.
            Instant trueTime = Instant.now().plusSeconds(40);
            Path batch = Files.setLastModifiedTime(Path.of(row(3)), FileTime.from(trueTime));
            cluster.tarn("write", "d", row(4));
            cluster.tarn("push", "d", batch.toString(), "--as-of", trueTime.toString());
            assertThat(Exports.rows(cluster, "d")).containsExactly("{'id':1,'n':3}");
        }
    }

    private CommandResult push(TestCluster cluster, String clockOffset, String asOf) throws IOException {
        return CommandRunner.run(WrongClock.by(clockOffset, cluster.command("push", "d", row(0), "--as-of", asOf)), "");
    }

    private static void forgetBoot(Path clock) throws IOException {
        ClockReport saved;
        try (InputStream in = new GZIPInputStream(Files.newInputStream(clock))) {
            saved = ClockReport.parseFrom(in);
        }
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(clock))) {
            saved.toBuilder().setBootId("an earlier boot").build().writeTo(out);
        }
    }

    private String row(int n) throws IOException {
        return Files.writeString(dir.resolve(n + ".jsonl"), "{\"id\": 1, \"n\": " + n + "}")
                .toString();
    }
}
