package dev.tarn.e2e.gateway;

import static dev.tarn.e2e.support.GatewayFixture.EXAMPLES;
import static dev.tarn.e2e.support.GatewayFixture.REPOSITORY;
import static dev.tarn.e2e.support.GatewayFixture.assumeInstalled;
import static dev.tarn.e2e.support.GatewayFixture.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.local.Installation;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExamplesIT {
    @AutoClose
    private final GatewayFixture tarn = new GatewayFixture();

    private final String gateway = tarn.cluster.gateway("central").toString();

    @Test
    void curl() {
        assumeInstalled("curl", "--version");
        tarn.createMembers("example-curl");
        assertThat(run(EXAMPLES.resolve("members.sh").toString(), gateway, "example-curl"))
                .contains("\"values\":[{\"connections\":5},null]", "\"top\":[{\"key\":18,\"index\":1,\"score\":1.0}]");
    }

    @Test
    void java() {
        tarn.createMembers("example-java");
        assertThat(runJava("Members.java", "example-java"))
                .contains("[{\"connections\": 5}, null]", "[Ranked[index=1, score=1.0]]");
    }

    @Test
    void embedded(@TempDir Path dir) {
        tarn.createMembers("example-embedded");
        assertThat(runJava("EmbeddedMembers.java", "example-embedded", dir.toString()))
                .contains("[{\"connections\": 7}, null]", "The listener has {19=7}");
    }

    private String runJava(String source, String... arguments) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String[] start = {
            java,
            "-cp",
            Installation.home() + "/lib/*",
            EXAMPLES.resolve(source).toString(),
            tarn.cluster.file().toString(),
            "west"
        };
        return run(ObjectArrays.concat(start, arguments, String.class));
    }

    @Test
    void ranking() {
        assertThat(runPython("ranking.py")).isEqualTo("""
        4 control m41 [0, 1]
        0 trial m42 [2, 1]
        {'embedding': [0.0, 1.0]} {'embedding': [1.0, 0.0]}
        """);
    }

    @Test
    void peopleYouMayKnow() {
        assertThat(runPython("people_you_may_know.py")).isEqualTo("""
        [(17, 132), (17, 131), (17, 130)]
        [(17, 131), (17, 900), (17, 130)]
        [(17, 149), (17, 147)]
        """);
    }

    /** For an example that makes its own datasets. */
    private String runPython(String source) {
        assumeInstalled("python3", "-c", "import httpx, httptools");
        ProcessBuilder example = new ProcessBuilder(
                "python3", EXAMPLES.resolve(source).toString(), gateway, Installation.home() + "/tarn");
        example.environment()
                .put("PYTHONPATH", REPOSITORY.resolve("clients/python/src").toString());
        example.environment().put("TARN_CLUSTER", tarn.cluster.file().toString());
        return run(example);
    }

    @Test
    void pythonAsPipInstallsIt(@TempDir Path dir) {
        assumeInstalled("python3", "-c", "import httpx, setuptools, pip");
        // pip builds inside the folder that it is given.
        run("cp", "-R", REPOSITORY.resolve("clients/python").toString(), dir + "/source");
        run(
                "python3",
                "-m",
                "pip",
                "install",
                "--no-index",
                "--no-deps",
                "--no-build-isolation",
                "--target",
                dir + "/site",
                dir + "/source");
        assertThat(dir.resolve("site/tarn/py.typed")).exists();

        tarn.createMembers("example-python");
        ProcessBuilder example =
                new ProcessBuilder("python3", EXAMPLES.resolve("members.py").toString(), gateway, "example-python");
        example.environment().put("PYTHONPATH", dir + "/site");
        assertThat(run(example)).isEqualTo("""
                [{'connections': 5}, None]
                [Ranked(key=18, score=1.0, value=None)]
                {'connections': 4, 'embedding': [0.0, 1.0]}
                """);
    }
}
