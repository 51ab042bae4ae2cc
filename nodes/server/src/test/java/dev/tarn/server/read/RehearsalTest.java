package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.net.Lender;
import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.security.Authority;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RehearsalTest {
    private static final String HOST = "127.0.0.2";

    /** A server only logs a failed rehearsal, so nothing else would notice that it no longer fits the read path. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,true"})
    void itTakesThePathThatRealReadsWill(boolean direct, boolean secure, @TempDir Path dir) throws Exception {
        ClusterConfig cluster = new ClusterConfig(
                "one", List.of(new NodeConfig("here", Role.SERVER, "east", "a", HOST, HOST, 1, "unused")));
        if (secure) {
            cluster = cluster.securedBy(dir.resolve("security"));
            new Authority(cluster).init();
            cluster = cluster.asNode("here");
        }
        Path own =
                Files.createDirectories(dir.resolve("rehearsal/left-by-a-kill")).getParent();
        try (ThreadLoop loop = new ThreadLoop("test")) {
            MeterRegistry meters = new Rehearsal(
                            new Rehearsal.Stage(cluster, HOST, own, loop, Lender.NONE, gets -> gets))
                    .runWhile(direct, round -> round < 3);
            assertThat(meters.counter("tarn.read.keys").count()).isGreaterThan(1000);
            assertThat(meters.counter("tarn.read.shed").count()).isGreaterThan(10);
            assertThat(meters.counter("tarn.read.cold.keys").count() > 100).isEqualTo(direct);
        }
        assertThat(own).doesNotExist();
    }
}
