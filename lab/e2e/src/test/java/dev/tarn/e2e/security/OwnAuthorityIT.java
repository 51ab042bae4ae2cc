package dev.tarn.e2e.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a security review asks for: the organisation's own authority, a narrow right to erase, and a log of who changed what. */
@Tag("long")
class OwnAuthorityIT {
    /** An RSA root, its issuing authority, the cluster's own beneath that, and a certificate that only looks like a node's. */
    private static final String ORGANISATION = """
            umask 077
            new() { openssl req -x509 -noenc -days 30 -keyout $1.key -out $1.crt -subj "$2" "${@:3}"; }
            ca=(-addext basicConstraints=critical,CA:TRUE -addext keyUsage=critical,keyCertSign)
            new root /CN=Root -newkey rsa:2048 "${ca[@]}"
            new issuing /CN=Issuing -newkey ec -pkeyopt ec_paramgen_curve:P-384 -CA root.crt -CAkey root.key "${ca[@]}"
            new tarn '/O=Example/CN=Tarn' -newkey rsa:2048 -CA issuing.crt -CAkey issuing.key "${ca[@]}"
            new other /UID=0123456789abcdef01/OU=node/CN=other -newkey rsa:2048 -CA issuing.crt -CAkey issuing.key \\
              -addext basicConstraints=CA:FALSE
            cat tarn.key tarn.crt issuing.crt root.crt > authority.pem
            cat root.key tarn.crt > wrong-key.pem
            cat tarn.key tarn.crt root.crt > gap.pem
            cat other.key other.crt issuing.crt > other.pem
            """;

    @TempDir
    Path dir;

    @Test
    void aClusterRunsUnderItAndLogsWhoChangedWhat() throws IOException {
        assertThat(shell(ORGANISATION).exitCode()).isZero();
        TestCluster plain = TestCluster.createOneRegion(1);
        assertThat(init(plain, "wrong-key.pem").stderr()).contains("not that of its first certificate");
        assertThat(init(plain, "gap.pem").stderr()).contains("followed by its issuer's");
        assertThat(init(plain, "other.pem").stderr()).contains("CA:TRUE");
        assertThat(init(plain, "authority.pem").exitCode()).isZero();
        try (TestCluster cluster = plain.reopen()) {
            assertThat(cluster.run("security", "new-ca", "--authority", dir + "/authority.pem")
                            .stderr())
                    .contains("trusted already");
            cluster.tarn("security", "user", "privacy", "--erase", "members");
            cluster.local().up();
            cluster.tarn("dataset", "create", "members", "--key=id", "--partitions=1");
            cluster.tarn(
                    "push",
                    "members",
                    Files.writeString(dir.resolve("rows.csv"), "id,n\nann,1\nbob,2\ncy,3\n")
                            .toString());
            cluster.tarn("dataset", "set", "members", "--keep=3");

            assertThat(cluster.run("--user=privacy", "erase", "members", "ann").exitCode())
                    .isZero();
            assertThat(cluster.run("--user=privacy", "get", "members", "bob").stderr())
                    .contains("lacks the read right");
            assertThat(cluster.run("--user=privacy", "rollback", "members").stderr())
                    .contains("lacks the admin right");

            Path users = cluster.file().resolveSibling("security/users");
            String curl = "curl -sS --fail --noproxy '*' --cacert root.crt ";
            CommandResult overHttp = shell(curl + "-H \"Authorization: Bearer $(<" + users + "/privacy.password)\""
                    + " --json '{\"keys\":[\"bob\"]}' "
                    + cluster.gateway("east").resolve("/v1/datasets/members/erase"));
            assertThat(overHttp.exitCode()).as("%s", overHttp).isZero();

            LocalNode server =
                    cluster.local().nodes(node -> node.role() == Role.SERVER).getFirst();
            String metrics = " https://127.0.0.1:" + server.config().metricsPort() + "/metrics";
            assertThat(shell(curl + "--cert " + users + "/privacy.pem" + metrics)
                            .stdout())
                    .contains("tarn_release");
            assertThat(shell(curl + "--cert other.pem" + metrics).exitCode()).isNotZero();

            assertThat(auditOf(cluster, Role.CONTROLLER))
                    .contains(
                            "user=admin change=create_dataset dataset=members outcome=done",
                            "user=admin change=seal_push dataset=members outcome=asked",
                            "user=admin change=set_settings dataset=members with=set_settings{keep:3} outcome=done",
                            "user=privacy change=erase dataset=members keys=1 outcome=done",
                            "user=privacy change=roll_back_from dataset=members outcome=FORBIDDEN")
                    .doesNotContain("ann", "bob");
            assertThat(auditOf(cluster, Role.GATEWAY))
                    .contains("user=privacy change=erase dataset=members outcome=done");
        }
    }

    private CommandResult init(TestCluster cluster, String authority) {
        return cluster.run(
                "security", "init", "--authority", dir.resolve(authority).toString());
    }

    private static String auditOf(TestCluster cluster, Role role) throws IOException {
        StringBuilder lines = new StringBuilder();
        for (LocalNode node : cluster.local().nodes(found -> found.role() == role)) {
            Files.readAllLines(node.logFile()).stream()
                    .filter(line -> line.contains(" Audit: "))
                    .forEach(line -> lines.append(line).append('\n'));
        }
        return lines.toString();
    }

    private CommandResult shell(String script) {
        return CommandRunner.run(new ProcessBuilder("bash", "-ec", script).directory(dir.toFile()), "");
    }
}
