package dev.tarn.status;

import dev.tarn.proto.NodeReport;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Gateways report to no controller, so they are looked for. */
final class Gateways {
    private Gateways() {}

    /** Fails unless its HTTP port takes a connection, which needs no rights. */
    static CompletableFuture<NodeReport> check(NodeConfig gateway, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (Socket socket = new Socket()) {
                        socket.connect(new InetSocketAddress(gateway.host(), gateway.port()), (int) timeout.toMillis());
                        return NodeReport.newBuilder().setReady(true).build();
                    } catch (IOException down) {
                        throw new UncheckedIOException(down);
                    }
                },
                Thread::startVirtualThread);
    }
}
