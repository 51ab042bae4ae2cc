package dev.tarn.e2e.gateway;

import static dev.tarn.e2e.support.GatewayFixture.EXAMPLES;
import static dev.tarn.e2e.support.GatewayFixture.REPOSITORY;
import static dev.tarn.e2e.support.GatewayFixture.assumeInstalled;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.local.Installation;
import dev.tarn.testing.TestCluster;
import java.io.BufferedReader;
import org.junit.jupiter.api.Test;

/** The example of a consumer of changes. It is apart from {@link ExamplesIT}, since it loses a region. */
class SearchIndexIT {
    @Test
    void theIndexStaysInStep() throws Exception {
        assumeInstalled("python3", "-c", "import httpx, httptools");
        TestCluster cluster = TestCluster.shared();
        ProcessBuilder command = new ProcessBuilder(
                "python3",
                "-u",
                EXAMPLES.resolve("search_index.py").toString(),
                cluster.gateway("west").toString(),
                Installation.home() + "/tarn",
                cluster.gateway("east").toString());
        command.environment()
                .put("PYTHONPATH", REPOSITORY.resolve("clients/python/src").toString());
        command.environment().put("TARN_CLUSTER", cluster.file().toString());
        Process example = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        try (BufferedReader output = example.inputReader(UTF_8)) {
            assertThat(output.lines().limit(6).toList())
                    .containsExactly(
                            "A push: ['ada', 'cy']",
                            "A write: ['ada', 'cy', 'dee']",
                            "A patch: ['ada', 'bo', 'cy', 'dee']",
                            "An erasure: ['bo', 'cy', 'dee']",
                            "The next push: ['cy', 'eve']",
                            "Stop the first gateway's region, and press Enter.");
            cluster.local().kill(cluster.local().nodes(node -> node.region().equals("west")));
            example.outputWriter(UTF_8).append('\n').close();

            assertThat(output.lines().toList()).containsExactly("Another region: ['eve']");
            assertThat(example.waitFor()).isZero();
        } finally {
            example.destroyForcibly();
        }
    }
}
