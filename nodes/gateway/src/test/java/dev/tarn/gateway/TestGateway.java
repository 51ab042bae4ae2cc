package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayLimits;
import dev.tarn.gateway.redis.RedisCluster;
import dev.tarn.net.Sockets;
import dev.tarn.net.Tls;
import dev.tarn.protocol.TarnException;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Real listeners on free loopback ports, over datasets in memory. */
final class TestGateway implements AutoCloseable {
    static final int BUFFER_BYTES = 1 << 20;

    final MemoryDatasets datasets = new MemoryDatasets();
    final MeterRegistry metrics = new SimpleMeterRegistry();
    final int httpPort;
    final int redisPort;
    final int clusterPort;

    final List<RedisCluster.Node> otherGateways = new CopyOnWriteArrayList<>();
    volatile boolean reachesAServer = true;

    final Listeners listeners;
    /** Off unless a test is about that, since {@link #exchange} closes its end to learn where the replies end. */
    volatile boolean seesClosing;

    private final EventLoopGroup loops =
            Sockets.eventLoops("tarn-gateway", Runtime.getRuntime().availableProcessors());

    TestGateway() {
        this(100, Duration.ofMinutes(1));
    }

    TestGateway(int connections, Duration patience) {
        this(connections, patience, BUFFER_BYTES);
    }

    TestGateway(int connections, Duration patience, int bufferBytes) {
        this(connections, patience, bufferBytes, null);
    }

    TestGateway(Tls tls) {
        this(100, Duration.ofMinutes(1), 64 * BUFFER_BYTES, tls);
    }

    private TestGateway(int connections, Duration patience, int bufferBytes, Tls tls) {
        listeners = new Listeners(
                loops,
                datasets,
                channel -> new CallerSocket(channel) {
                    @Override
                    public Optional<TarnException> refusalIfGone() {
                        return seesClosing ? super.refusalIfGone() : Optional.empty();
                    }
                },
                new GatewayLimits(connections, bufferBytes, patience, patience.multipliedBy(2)),
                tls,
                metrics);
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        httpPort = listeners.listenHttp(anyPort, "gateway.test", datasets);
        redisPort = listeners.listenRedis(anyPort, this::layout, false);
        clusterPort = listeners.listenRedis(anyPort, this::layout, true);
    }

    private RedisCluster layout() {
        return new RedisCluster(
                new RedisCluster.Node("gateway.test", clusterPort), otherGateways, () -> reachesAServer);
    }

    /** The gateway accepts and reads nothing until the result is completed. */
    CompletableFuture<Void> freeze() {
        CompletableFuture<Void> woken = new CompletableFuture<Void>().completeOnTimeout(null, 30, TimeUnit.SECONDS);
        for (EventExecutor loop : loops) {
            CompletableFuture<Void> frozen = new CompletableFuture<>();
            loop.execute(() -> {
                frozen.complete(null);
                woken.join();
            });
            frozen.join();
        }
        return woken;
    }

    static Socket send(int port, String input) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(input.getBytes(ISO_8859_1));
        return socket;
    }

    /** Sends the input in one piece, and returns all that comes back. */
    static String exchange(int port, String input) throws IOException {
        try (Socket socket = send(port, input)) {
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    /** Single quotes in the body stand for double ones. */
    static String post(String path, String body, String... headers) {
        StringBuilder request = new StringBuilder("POST /v1/datasets/" + path + " HTTP/1.1\r\n");
        for (String header : headers) {
            request.append(header).append("\r\n");
        }
        return request + "Content-Length: " + body.length() + "\r\n\r\n" + body.replace('\'', '"');
    }

    static String command(String... words) {
        StringBuilder command = new StringBuilder("*" + words.length + "\r\n");
        for (String word : words) {
            command.append('$')
                    .append(word.length())
                    .append("\r\n")
                    .append(word)
                    .append("\r\n");
        }
        return command.toString();
    }

    String http(String input) throws IOException {
        return exchange(httpPort, input).replace('"', '\'');
    }

    /** The replies, with a space for each line's end. */
    String redis(String input) throws IOException {
        return exchange(redisPort, input).replace("\r\n", " ").strip();
    }

    double gauge(String name) {
        return metrics.get("tarn.gateway." + name).gauge().value();
    }

    @Override
    public void close() {
        listeners.close();
    }
}
