package dev.tarn.gateway;

import static dev.tarn.gateway.TestGateway.command;
import static dev.tarn.gateway.TestGateway.post;
import static dev.tarn.gateway.TestGateway.send;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sun.management.ThreadMXBean;
import dev.tarn.client.Session;
import dev.tarn.gateway.connection.BufferBudget;
import dev.tarn.gateway.connection.GatewayLimits;
import dev.tarn.gateway.connection.GatewayResources;
import dev.tarn.proto.Dataset;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimitsTest {
    private static final String HALF_A_LARGE_SET =
            "*3\r\n$3\r\nSET\r\n$7\r\nblobs:k\r\n$900000\r\n" + "v".repeat(700_000);

    @Test
    void connectionsPastTheLimitAreToldSo() throws IOException {
        try (TestGateway gateway = new TestGateway(1, Duration.ofMinutes(1))) {
            try (Socket first = send(gateway.redisPort, "PING\r\n")) {
                assertThat(first.getInputStream().read()).isEqualTo('+');
                assertThat(gateway.redis("PING\r\n")).startsWith("-OVERLOADED");
                assertThat(gateway.http(post("members/get", "{}"))).startsWith("HTTP/1.1 429");
            }
            await().until(() -> gateway.redis("PING\r\n").equals("+PONG"));
        }
    }

    @Test
    void aStalledUploadGivesWayToAPromptOne() throws IOException {
        try (TestGateway gateway = new TestGateway(10, Duration.ofSeconds(15));
                Socket stalled = send(gateway.redisPort, HALF_A_LARGE_SET)) {
            await().until(() -> gateway.gauge("buffered.bytes") > 650_000);

            assertThat(gateway.redis("GET blobs:k\r\n")).isEqualTo("$-1");
            try (Socket prompt = send(gateway.redisPort, command("SET", "blobs:k", "v".repeat(900_000)))) {
                assertThat(prompt.getInputStream().readNBytes(5)).asString().isEqualTo("+OK\r\n");
            }

            assertThat(stalled.getInputStream().readAllBytes()).asString().startsWith("-OVERLOADED");
            await().until(() -> gateway.gauge("buffered.bytes") == 0);
        }
    }

    @Test
    void clientsThatDontReadGiveWayToOneThatDoes() throws IOException {
        String value = "v".repeat(700_000);
        try (TestGateway gateway = new TestGateway(10, Duration.ofSeconds(30));
                Closer deaf = Closer.create()) {
            gateway.redis(command("SET", "blobs:k", value));
            for (int i = 0; i < 3; i++) {
                deaf.register(send(
                        gateway.httpPort, post("blobs/get", "{'keys':['k']}").repeat(100)));
            }
            do {
                assertThat(gateway.redis("GET blobs:k\r\n")).isEqualTo("$700000 " + value);
                assertThat(gateway.gauge("buffered.bytes")).isLessThan(2 * TestGateway.BUFFER_BYTES);
            } while (gateway.gauge("connections") > 1);
            deaf.close();
            await().until(() -> gateway.gauge("buffered.bytes") == 0);
        }
    }

    @Test
    void aPipelineOfLargeValuesIsAnsweredInSmallRuns() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            gateway.redis(command("SET", "blobs:k", "v".repeat(10_000)));
            try (Socket slow = send(gateway.redisPort, "GET blobs:k\r\n".repeat(2000))) {
                slow.shutdownOutput();
                assertThat(slow.getInputStream().readAllBytes()).hasSize(2000 * 10_010);
            }
            assertThat(gateway.datasets.batchSizes).allMatch(keys -> keys <= 4).anyMatch(keys -> keys > 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @EnabledOnOs(OS.LINUX)
    void aClientThatKeepsReadingIsNotCutOff(boolean halfClosed) throws Exception {
        int commands = 4000;
        try (TestGateway gateway = new TestGateway(10, Duration.ofSeconds(3), 256 << 20);
                Socket steady = new Socket()) {
            gateway.redis(command("SET", "blobs:k", "v".repeat(3991)));
            steady.setReceiveBufferSize(64 << 10);
            steady.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), gateway.redisPort));
            steady.getOutputStream().write(("GET blobs:k\r\n".repeat(commands) + "QUIT\r\n").getBytes(ISO_8859_1));
            if (halfClosed) {
                steady.shutdownOutput();
            }
            long taken = 0;
            for (int i = 0; i < 600; i++) {
                taken += steady.getInputStream().readNBytes(4000).length;
                Thread.sleep(10);
            }
            assertThat(taken + steady.getInputStream().readAllBytes().length).isEqualTo(4000L * commands + 5);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelinesBehindAStallTakeNoMoreThanTheirConnectionsMay(boolean halfClosed) throws IOException {
        int clients = 90;
        int commands = 2000;
        String pipeline = command("GET", "blobs:k").repeat(commands) + "QUIT\r\n";
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        try (TestGateway gateway = new TestGateway(100, Duration.ofMinutes(1), 4 << 20);
                Closer closer = Closer.create()) {
            gateway.redis(pipeline);
            gateway.datasets.batchSizes.clear();
            gateway.datasets.answering = new CompletableFuture<>();
            CompletableFuture<Void> woken = gateway.freeze();
            List<Socket> callers = new ArrayList<>();
            for (int i = 0; i < clients; i++) {
                callers.add(closer.register(send(gateway.redisPort, pipeline)));
                if (halfClosed) {
                    callers.getLast().shutdownOutput();
                }
            }

            long before = threads.getTotalThreadAllocatedBytes();
            woken.complete(null);
            await().until(() -> gateway.datasets.batchSizes.size() == clients);
            gateway.freeze().complete(null);
            // This counts garbage too, which is about two thirds of it.
            assertThat((threads.getTotalThreadAllocatedBytes() - before) / clients)
                    .isLessThan(384 << 10);

            gateway.datasets.answering.complete(null);
            for (Socket caller : callers) {
                assertThat(caller.getInputStream())
                        .asString(ISO_8859_1)
                        .isEqualTo("$-1\r\n".repeat(commands) + "+OK\r\n");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "POST /v1/data", "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"})
    void aSilentClientIsDropped(String input) throws IOException {
        try (TestGateway gateway = new TestGateway(10, Duration.ofMillis(100));
                Socket silent = send(gateway.httpPort, input)) {
            assertThat(silent.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void aClientThatNeverReadsIsDroppedBeforeAllItsRequestsRun() throws IOException {
        String large = post("blobs/write", "{'writes':[{'key':'k','value':'" + "A".repeat(800_000) + "'}]}");
        try (TestGateway gateway = new TestGateway(10, Duration.ofSeconds(2))) {
            assertThat(gateway.http(large)).startsWith("HTTP/1.1 200");
            try (Socket deaf =
                    send(gateway.httpPort, post("blobs/get", "{'keys':['k']}").repeat(300))) {
                await().until(() -> !gateway.datasets.batchSizes.isEmpty());
                await().atMost(Duration.ofSeconds(30)).until(() -> gateway.gauge("connections") == 0);
                assertThat(gateway.datasets.batchSizes).hasSizeLessThan(300);
                assertThat(gateway.gauge("buffered.bytes")).isZero();
            }
        }
    }

    @Test
    void aRequestWhoseCallerHasResetItsConnectionCountsUntilItEnds() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            gateway.datasets.counting = new CompletableFuture<>();
            try (Socket impatient = send(
                    gateway.redisPort, command("HSET", "members:1", "connections", "1", "name", "v".repeat(200_000)))) {
                impatient.setSoLinger(true, 0);
                await().until(() -> gateway.datasets.counting.getNumberOfDependents() > 0);
            }
            GatewayResources resources = gateway.listeners.resources;
            await().until(() -> resources.connections.count() == 0);
            assertThat(resources.requests.heldBytes()).isGreaterThan(200_000);

            gateway.datasets.counting.complete(null);
            await().until(() -> resources.requests.heldBytes() == 0);
        }
    }

    @Test
    void aWaitForRoomFailsWhenItsConnectionCloses() {
        BufferBudget budget = new BufferBudget(GatewayLimits.DEFAULT, 100_000);
        budget.open(() -> 0, () -> {}).hold(100_000);
        BufferBudget.Account closing = budget.open(() -> 0, () -> {});
        CompletableFuture<Void> wait = closing.awaitHold(100_000);
        assertThat(wait).isNotDone();

        closing.close();

        assertThat(wait).isCompletedExceptionally();
    }

    @Test
    void theTokensThatAConnectionKeepsNeedRoom() throws IOException {
        Session wide = new Session();
        wide.bind(Dataset.newBuilder().setId(7).build());
        IntStream.range(0, 8_193).forEach(partition -> wide.observe(1, partition, 1));
        try (TestGateway gateway = new TestGateway()) {
            String replies = gateway.redis(IntStream.range(0, 8)
                    .mapToObj(name -> command("TARN.SESSION", "none" + name, wide.token()))
                    .collect(Collectors.joining()));
            assertThat(replies).startsWith("+OK").contains("-OVERLOADED");
        }
    }
}
