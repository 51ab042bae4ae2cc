package dev.tarn.e2e.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tarn.e2e.support.GatewayFixture;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** A gateway with a small heap, under slow clients and SIGTERM. */
@Tag("long")
class GatewayProcessIT {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @AutoClose
    private final GatewayFixture tarn = new GatewayFixture();

    @AutoClose
    private final Closer sockets = Closer.create();

    private final NodeConfig node =
            tarn.cluster.config().nodes(Role.GATEWAY, "central").getFirst();
    private Process gateway;

    @BeforeEach
    void startWithASmallHeap() throws IOException {
        LocalNode usual = tarn.cluster.local().node(node.name());
        tarn.cluster.local().kill(List.of(usual));
        ProcessBuilder command = tarn.cluster.command("gateway", node.name());
        command.environment().put("TARN_JAVA_OPTS", "-Xmx512m");
        gateway = command.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(usual.logFile().toFile()))
                .start();
        tarn.createBytes("slow");
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> tarn.post("central", "slow/get", "{'keys':[]}").status() == 200);
    }

    @AfterEach
    void stop() throws InterruptedException {
        gateway.destroyForcibly().waitFor();
    }

    @Test
    void threeHundredSlowRedisReadersCostOthersNoAnswer() throws IOException {
        String value = "v".repeat(100_000);
        String[] keys = IntStream.range(0, 20).mapToObj(i -> "slow:" + i).toArray(String[]::new);
        try (Jedis prompt = new Jedis(node.host(), node.redisPort(), (int) PATIENCE.toMillis())) {
            List.of(keys).forEach(key -> prompt.set(key, value));
            await().atMost(PATIENCE)
                    .until(() -> !tarn.post("central", "slow/get", "{'keys':['19']}")
                            .ok()
                            .at("/values/0")
                            .isNull());

            String pipeline = "GET slow:1\r\n".repeat(2000);
            String batches = ("MGET " + String.join(" ", keys) + "\r\n").repeat(100);
            for (int i = 0; i < 300; i++) {
                send(connect(node.redisPort()), i % 2 == 0 ? pipeline : batches);
                if (i % 10 == 0) {
                    assertThat(prompt.mget(keys)).hasSize(keys.length).containsOnly(value);
                }
            }
            for (int i = 0; i < 50; i++) {
                assertThat(prompt.mget(keys)).hasSize(keys.length).containsOnly(value);
                assertThat(prompt.set("slow:0", value)).isEqualTo("OK");
                assertThat(tarn.post("central", "slow/get", "{'keys':['1','2']}")
                                .ok()
                                .get("values"))
                        .hasSize(2);
            }
        }
        assertThat(gateway.isAlive()).isTrue();
    }

    @Test
    void threeHundredSlowReadersOfOneLargeValueDontFillTheHeap() throws IOException {
        try (Jedis prompt = new Jedis(node.host(), node.redisPort(), (int) PATIENCE.toMillis())) {
            String value = "v".repeat(100_000);
            prompt.set("slow:large", "v".repeat(2_000_000));
            prompt.set("slow:small", value);
            await().atMost(PATIENCE)
                    .until(() -> !tarn.post("central", "slow/get", "{'keys':['small']}")
                            .ok()
                            .at("/values/0")
                            .isNull());
            List<Socket> slow = new ArrayList<>();
            for (int i = 0; i < 300; i++) {
                slow.add(connect(node.redisPort()));
            }
            for (Socket socket : slow) {
                send(socket, "GET slow:large\r\n".repeat(20));
            }
            for (int i = 0; i < 200; i++) {
                assertThat(prompt.get("slow:small")).isEqualTo(value);
            }
        }
        assertThat(gateway.isAlive()).isTrue();
    }

    @Test
    void requestsUnderWayAreAnsweredAfterSigterm() throws Exception {
        String body = "{\"writes\":[{\"key\":\"http\",\"value\":\"dg==\"}]}";
        Socket http = connect(node.port());
        Socket redis = connect(node.redisPort());
        Socket idle = connect(node.redisPort());
        send(
                http,
                "POST /v1/datasets/slow/write HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: " + body.length()
                        + "\r\n\r\n");
        assertThat(http.getInputStream().readNBytes(25)).asString().startsWith("HTTP/1.1 100");
        for (Socket socket : List.of(redis, idle)) {
            send(socket, "PING\r\n");
            assertThat(socket.getInputStream().readNBytes(7)).asString().isEqualTo("+PONG\r\n");
        }
        send(redis, "SET slow:re");

        gateway.destroy();
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        assertThatThrownBy(() -> connect(node.port())).isInstanceOf(ConnectException.class);
        send(http, body);
        send(redis, "dis v\r\nGET slow:redis\r\n");

        assertThat(http.getInputStream().readAllBytes())
                .asString()
                .startsWith("HTTP/1.1 200")
                .contains("connection: close");
        assertThat(redis.getInputStream().readAllBytes()).asString().isEqualTo("+OK\r\n$1\r\nv\r\n");
        assertThat(gateway.waitFor(20, TimeUnit.SECONDS)).isTrue();
        await().atMost(PATIENCE)
                .untilAsserted(() ->
                        assertThat(tarn.values("slow", "", "['http','redis']")).hasToString("[\"dg==\",\"dg==\"]"));
    }

    private Socket connect(int port) throws IOException {
        Socket socket = sockets.register(new Socket());
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.connect(new InetSocketAddress(node.host(), port));
        return socket;
    }

    private static void send(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }
}
