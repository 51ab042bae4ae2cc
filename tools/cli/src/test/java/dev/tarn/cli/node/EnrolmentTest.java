package dev.tarn.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.CheckInResult;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Authority;
import dev.tarn.security.Keyring;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnrolmentTest {
    private static final String OLD_GATEWAY = "CN=unlisted,OU=node,UID=0123456789abcdef";

    /** O9. */
    @Test
    void aNodeThatReachesNoControllerTakesNoCertificateWithoutARole(@TempDir Path dir) throws Exception {
        String empty = Files.createDirectory(dir.resolve("empty")).toString();
        NodeConfig server = new NodeConfig("server", Role.SERVER, "east", "rack", "machine", "127.0.0.1", 1000, empty);
        ClusterConfig plain = new ClusterConfig("test", List.of(server));
        ClusterConfig cluster = new ClusterConfig(
                plain.id(), plain.nodes(), SecurityConfig.in(dir.resolve("keys").toString()), plain.votersPerRegion());
        new Authority(cluster).init();
        Keyring keyring = Keyring.of(cluster.asNode("server").security());
        Enrolment enrolment = new Enrolment(cluster.asNode("server"), server);

        enrolment.require();
        assertThat(keyring.keys().access().withSubject(OLD_GATEWAY)).isEmpty();

        enrolment.takeNotes(CheckInResult.newBuilder().setFormat(1).build());
        assertThat(keyring.keys().access().withSubject(OLD_GATEWAY))
                .as("by a controller that has yet to read the log")
                .isEmpty();

        enrolment.takeNotes(CheckInResult.newBuilder().setFormat(5).build());
        assertThat(keyring.keys().access().withSubject(OLD_GATEWAY))
                .as("during an upgrade")
                .isPresent();

        enrolment.takeNotes(CheckInResult.newBuilder().setFormat(6).build());
        enrolment.takeNotes(CheckInResult.newBuilder().setFormat(5).build());
        assertThat(keyring.keys().access().withSubject(OLD_GATEWAY)).isEmpty();
    }
}
