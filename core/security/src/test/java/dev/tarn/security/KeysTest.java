package dev.tarn.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeysTest {
    @TempDir
    Path dir;

    /** H1936. A serial number is unique only under one issuer. */
    @Test
    void twoAuthoritiesWithOneSerialNumberAreBothTrusted() throws Exception {
        ClusterConfig cluster = new ClusterConfig(
                "test",
                List.of(new NodeConfig("g", Role.GATEWAY, "east", "a", "g", "g", 1000, "g")),
                SecurityConfig.in(dir.resolve("security").toString()),
                1);
        new Authority(cluster).init();
        Keys own = Keyring.of(cluster.asNode("g").security()).keys();
        List<X509Certificate> twins = List.of(authority("first"), authority("second"));

        assertThat(new Keys(own.own(), twins, own.access()).trusted()).containsExactlyInAnyOrderElementsOf(twins);
    }

    private X509Certificate authority(String name) throws Exception {
        String command = "openssl req -x509 -noenc -newkey ec -pkeyopt ec_paramgen_curve:P-256 -set_serial 7"
                + " -keyout %1$s.key -out %1$s.crt -subj /CN=%1$s".formatted(name);
        assertThat(new ProcessBuilder(command.split(" "))
                        .directory(dir.toFile())
                        .start()
                        .waitFor())
                .isZero();
        try (InputStream in = Files.newInputStream(dir.resolve(name + ".crt"))) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
