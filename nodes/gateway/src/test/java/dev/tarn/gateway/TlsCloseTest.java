package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.net.Tls;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.security.Authority;
import dev.tarn.security.Rights;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers that send close_notify, and keep their TCP connection. */
@EnabledOnOs(OS.LINUX)
class TlsCloseTest {
    private static final String HOST = "127.0.0.1";
    private static final String SET = "SET blobs:k old\n";

    private Tls tls;
    private String password;

    @AutoClose
    private TestGateway gateway;

    @AutoClose
    private Socket tcp;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        ClusterConfig cluster = new ClusterConfig(
                        "one", List.of(new NodeConfig("gateway", Role.GATEWAY, "east", "a", HOST, HOST, 1, "unused")))
                .securedBy(dir);
        Authority authority = new Authority(cluster);
        authority.init();
        authority.setUser("app", Rights.ALL);
        password = Files.readString(dir.resolve("users/app.password")).strip();
        tls = Tls.of(cluster.asNode("gateway"));
        gateway = new TestGateway(tls);
        gateway.seesClosing = true;
        gateway.datasets.saving = new CompletableFuture<>();
    }

    /** The gateway would stop reading at the second command, and the most is more than it keeps in memory. */
    @ParameterizedTest
    @CsvSource({"TLSv1.3, 0", "TLSv1.2, 0", "TLSv1.3, 1", "TLSv1.2, 1", "TLSv1.3, 3000"})
    void aCloseIsSeenWhileAWriteIsUnderWay(String protocol, int behind) throws Exception {
        SSLSocket caller = beginWrite(protocol);
        CallerSocket peer = gateway.datasets.lastWriter;
        send(caller, SET.repeat(behind));
        await().until(() -> peer.doubtMs() == 0);
        assertThat(peer.refusalIfGone()).isEmpty();

        caller.shutdownOutput();

        await("the gateway's sight of the close")
                .until(() -> peer.refusalIfGone().isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3000})
    void aCloseThatIsNotReadYetIsNotRuledOut(int behind) throws Exception {
        SSLSocket caller = beginWrite("TLSv1.3");
        CallerSocket peer = gateway.datasets.lastWriter;
        assertThat(peer.doubtMs()).isZero();
        assertThat(peer.refusalUnlessSeen()).isEmpty();

        CompletableFuture<Void> woken = gateway.freeze();
        send(caller, SET.repeat(behind));
        caller.shutdownOutput();
        long closedNanos = System.nanoTime();
        Thread.sleep(100);

        long sinceMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - closedNanos);
        assertThat(peer.doubtMs()).as("how far the write is dated back").isGreaterThanOrEqualTo(sinceMs);
        assertThat(peer.refusalUnlessSeen()).as("a dataset's change").isPresent();
        woken.complete(null);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST /v1/datasets/blobs/write", "DELETE /v1/datasets/blobs"})
    void nothingIsChangedOverHttpsForACallerThatHasClosed(String call) throws Exception {
        gateway.datasets.saving.complete(null);
        String body =
                call.startsWith("POST") ? "{\"writes\":[{\"key\":\"k\",\"value\":\"eA==\"}]}" : "{\"confirm\":true}";
        String head = " HTTP/1.1\r\nAuthorization: Bearer " + password + "\r\n";
        SSLSocket reader = connect(gateway.httpPort, "TLSv1.3");
        send(reader, "GET /v1/datasets/blobs" + head + "Connection: close\r\n\r\n");
        String etag = new String(reader.getInputStream().readAllBytes(), ISO_8859_1)
                .split("etag: ", -1)[1]
                .lines()
                .findFirst()
                .orElseThrow();
        tcp.close();
        SSLSocket caller = connect(gateway.httpPort, "TLSv1.3");

        CompletableFuture<Void> woken = gateway.freeze();
        send(caller, call + head + "If-Match: " + etag + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        caller.shutdownOutput();
        woken.complete(null);
        tcp.getInputStream().readAllBytes();

        assertThat(gateway.datasets.writeSessions).isEmpty();
        assertThat(gateway.datasets.known("blobs").getId()).isNotZero();
    }

    @Test
    void aLongPipelineOfACallerThatWaitsIsSaved() throws Exception {
        SSLSocket caller = beginWrite("TLSv1.3");
        send(caller, SET.repeat(5000) + "QUIT\n");
        gateway.datasets.saving.complete(null);

        assertThat(new String(caller.getInputStream().readAllBytes(), ISO_8859_1).lines())
                .hasSize(5003)
                .containsOnly("+OK");
    }

    @Test
    void theGatewaysOwnCloseIsNotTakenForTheCallers() throws Exception {
        SSLSocket stranger = connect(gateway.redisPort, "TLSv1.3");

        // It is refused after its first bytes, and is more than the kernels hold.
        send(stranger, TestGateway.command("SET", "blobs:k", "v".repeat(16_000_000)));

        assertThat(stranger.getInputStream()).asString(ISO_8859_1).startsWith("-NOAUTH");
    }

    private SSLSocket beginWrite(String protocol) throws IOException {
        SSLSocket caller = connect(gateway.redisPort, protocol);
        send(caller, "AUTH app " + password + "\n" + SET);
        await().until(() -> gateway.datasets.lastWriter != null);
        return caller;
    }

    private SSLSocket connect(int port, String protocol) throws IOException {
        tcp = new Socket(HOST, port) {
            @Override
            public void shutdownOutput() {}
        };
        tcp.setSoTimeout(10_000);
        tcp.setTcpNoDelay(true);
        SSLSocket caller =
                (SSLSocket) tls.keyring().keys().context().getSocketFactory().createSocket(tcp, HOST, port, false);
        caller.setEnabledProtocols(new String[] {protocol});
        caller.startHandshake();
        return caller;
    }

    private static void send(SSLSocket caller, String text) throws IOException {
        caller.getOutputStream().write(text.getBytes(ISO_8859_1));
    }
}
