package dev.tarn.status;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tarn.proto.NodeReport;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.SecurityConfig;
import dev.tarn.security.Keyring;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gateways report to no controller, so they are looked for. */
final class Gateways {
    private static final String NOT_READY = "HTTP/1.1 503";

    private Gateways() {}

    /** Fails unless its HTTP port takes a connection, or if it hangs. Neither question needs any rights. */
    static CompletableFuture<NodeReport> check(
            NodeConfig gateway, @Nullable SecurityConfig security, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Socket socket = new Socket()) {
                        socket.connect(new InetSocketAddress(gateway.host(), gateway.port()), (int) timeout.toMillis());
                        return NodeReport.newBuilder()
                                .setReady(isReady(gateway, security, (int) timeout.toMillis()))
                                .build();
                    } catch (IOException down) {
                        throw new UncheckedIOException(down);
                    }
                },
                Thread::startVirtualThread);
    }

    /** A firewall may keep the caller from the metrics port, which says nothing against the gateway. */
    private static boolean isReady(NodeConfig gateway, @Nullable SecurityConfig security, int timeoutMs)
            throws IOException {
        Socket plain = new Socket();
        try (plain) {
            plain.connect(new InetSocketAddress(gateway.host(), gateway.metricsPort()), timeoutMs / 2);
            plain.setSoTimeout(timeoutMs);
            Socket socket = security == null
                    ? plain
                    : Keyring.of(security)
                            .keys()
                            .context()
                            .getSocketFactory()
                            .createSocket(plain, gateway.host(), gateway.metricsPort(), true);
            socket.getOutputStream().write("GET /ready?ignore=drain HTTP/1.0\r\n\r\n".getBytes(US_ASCII));
            return !new String(socket.getInputStream().readNBytes(NOT_READY.length()), US_ASCII).equals(NOT_READY);
        } catch (IOException failure) {
            if (plain.isConnected() && failure instanceof SocketTimeoutException) {
                throw failure;
            }
            return true;
        }
    }
}
