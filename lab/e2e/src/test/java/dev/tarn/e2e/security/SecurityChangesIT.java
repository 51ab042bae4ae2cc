package dev.tarn.e2e.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.TestCluster;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/** No node is started. */
class SecurityChangesIT {
    @Test
    void commandsThatRunAtOnceAllTakeEffect() {
        try (TestCluster cluster = TestCluster.createSecure(1)) {
            cluster.tarn("security", "user", "leaver", "--read", "*");
            List<String> commands = List.of("renew", "user a", "remove leaver", "user b", "user c");
            assertThat(commands.stream()
                            .gather(Gatherers.mapConcurrent(
                                    commands.size(), words -> cluster.tarn(("security " + words).split(" "))))
                            .toList())
                    .hasSameSizeAs(commands);
            assertThat(cluster.tarn("security", "users").findValuesAsText("name"))
                    .containsExactlyInAnyOrder("admin", "a", "b", "c");
        }
    }
}
