package dev.tarn.e2e.gateway;

import static dev.tarn.e2e.support.GatewayFixture.REPOSITORY;
import static dev.tarn.e2e.support.GatewayFixture.assumeInstalled;
import static dev.tarn.e2e.support.GatewayFixture.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.testing.TestCluster;
import org.junit.jupiter.api.Test;

/** Runs those of the Python client's tests that need a cluster. */
class PythonIT {
    @Test
    void valuesAndArrays() {
        assumeInstalled("python3", "-c", "import httpx, pandas, pyarrow, pytest");
        pytest("tests/test_cluster.py");
    }

    @Test
    void feast() {
        assumeInstalled("python3", "-c", "import feast, httpx, pytest");
        pytest("tests/test_feast.py");
    }

    private static void pytest(String file) {
        TestCluster cluster = TestCluster.shared();
        ProcessBuilder pytest = cluster.command();
        pytest.environment().put("TARN_COMMAND", pytest.command().getFirst());
        pytest.environment().put("TARN_GATEWAY", cluster.gateway("east").toString());
        pytest.environment().put("TARN_WEST_GATEWAY", cluster.gateway("west").toString());
        pytest.command("python3", "-m", "pytest", "-q", "--tb=short", file)
                .directory(REPOSITORY.resolve("clients/python").toFile());
        assertThat(run(pytest)).contains(" passed").doesNotContain(" skipped");
    }
}
