package dev.tarn.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tarn.proto.NodeReport;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GatewaysTest {
    private static final InetAddress HOST = InetAddress.getLoopbackAddress();
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private ServerSocket http;
    private HttpServer metrics;
    private NodeConfig gateway;

    @BeforeEach
    void listen() throws IOException {
        while (metrics == null) {
            http = new ServerSocket(0, 8, HOST);
            String host = HOST.getHostAddress();
            gateway = new NodeConfig("g", Role.GATEWAY, "east", "a", host, host, http.getLocalPort(), "g");
            try {
                metrics = HttpServer.create(new InetSocketAddress(HOST, gateway.metricsPort()), 8);
            } catch (BindException taken) {
                http.close();
            }
        }
    }

    @AfterEach
    void close() throws IOException {
        metrics.stop(0);
        http.close();
    }

    @Test
    void oneWhoseKernelAloneTakesConnectionsIsDown() {
        assertThat(check(Duration.ofSeconds(2)).handle((_, failure) -> failure).join())
                .isNotNull();
    }

    @Test
    void oneThatSaysSoIsNotReadyButNotOneWhoseMetricsAreOutOfReach() {
        metrics.createContext("/ready", exchange -> exchange.sendResponseHeaders(503, -1));
        metrics.start();
        assertThat(check(PATIENCE).join().getReady()).isFalse();
        metrics.stop(0);
        assertThat(check(PATIENCE).join().getReady()).isTrue();
    }

    private CompletableFuture<NodeReport> check(Duration timeout) {
        return Gateways.check(gateway, null, timeout);
    }
}
