package dev.tarn.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String TWO_NODES = """
            format = 1
            id = "test"
            [[nodes]]
            name = "a"
            role = "server"
            region = "east"
            host = "localhost"
            port = 7000
            [[nodes]]
            name = "b"
            role = "log"
            region = "west"
            host = "localhost"
            port = 7004
            """;

    @TempDir
    Path dir;

    @Test
    void fillsInZoneListenAndDir() throws IOException {
        String data = dir.resolve("data/a").toString();
        assertThat(read(TWO_NODES).node("a"))
                .isEqualTo(new NodeConfig("a", Role.SERVER, "east", "localhost", "localhost", "localhost", 7000, data));
    }

    @Test
    void readsWhatAWindowsEditorSaves() throws IOException {
        assertThat(read("\uFEFF" + TWO_NODES.replace("\n", "\r\n"))).isEqualTo(read(TWO_NODES));
    }

    @Test
    void refusesVotersThatTheRegionsLack() {
        assertThatThrownBy(() -> read("voters = 2\n" + TWO_NODES)).hasMessageContaining("must be 1 or 3");
        assertThatThrownBy(() -> read("voters = 3\n" + TWO_NODES)).hasMessageContaining("has fewer log nodes");
    }

    @Test
    void anExistingKafkaIsRefusedWithTheWayToMove() {
        String kafka = TWO_NODES.replace("\"log\"", "\"server\"")
                + "[kafka]\nbootstrap = \"localhost:9092\"\nmay_lose_saved_writes = true";
        assertThatThrownBy(() -> read(kafka)).hasMessageContainingAll("existing Kafka", "tarn export", "tarn restore");
    }

    @Test
    void readsBackWhatItWrites() throws IOException {
        ClusterConfig cluster = new ClusterConfig(
                "c1",
                List.of(
                        new NodeConfig("a", Role.GATEWAY, "east", "rack \"7\" \\ é", "h1", "::1", 80, "/srv/a"),
                        new NodeConfig("b", Role.LOG, "west", "z", "h2", "h2", 80, dir + "/b")));
        Path file = dir.resolve("cluster.toml");
        ClusterFile.write(file, cluster);
        assertThat(ClusterFile.read(file)).isEqualTo(cluster);
        assertThat(file).content().contains("dir = \"b\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format = 1      | format = 2          | format 2 needs a newer Tarn
            id = "test"     | ''                  | lacks the setting "id"
            region = "west" | regoin = "west"     | node b has an unknown setting "regoin"
            role = "log"    | role = "broker"     | expected one of [log, controller, server, gateway]
            name = "b"      | name = "a"          | two nodes are named a
            name = "b"      | name = "../b"       | expected a name
            port = 7004     | port = 7003         | nodes a and b both use port 7003 on localhost
            port = 7004     | port = 65534        | expected a whole number from 1 to 65532
            port = 7004     | port = "7004"       | expected a whole number
            "localhost"     | "localhost:1"       | has a port in its host
            role = "log"    | role = log          | line 11
            [[nodes]]       | [[node]]            | unknown setting "node"
            """)
    void namesTheMistake(String good, String bad, String message) {
        assertThatThrownBy(() -> read(TWO_NODES.replace(good, bad)))
                .isInstanceOf(TarnException.class)
                .hasMessageContainingAll("cluster.toml", message);
    }

    @Test
    void refusesASharedFolder() {
        assertThatThrownBy(() -> read(TWO_NODES + "dir = \"./data/a\"")).hasMessageContaining("both use the folder");
    }

    private ClusterConfig read(String text) throws IOException {
        return ClusterFile.read(Files.writeString(dir.resolve("cluster.toml"), text));
    }
}
