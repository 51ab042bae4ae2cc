package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
@Tag("long")
class StaleBrokerIT {
    /** {@code StuckClientsTest} shows that a client then asks another. */
    @Test
    void aBrokerThatHearsNoNewsHangsUpButStillAnswers(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3)) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            Sample sample = new Sample(cluster, 0, 1, 2);
            try (Socket client = new Socket(
                    InetAddress.getLoopbackAddress(),
                    cluster.config.nodes().getFirst().port())) {
                client.setSoTimeout((int) LogCluster.PATIENCE.toMillis());
                cluster.kill(1, 2);

                assertThat(client.getInputStream().read()).isEqualTo(-1);
            }
            LogCluster.eventually(
                    "it answers", () -> cluster.describe(sample.topic).size() == 1);
        }
    }
}
