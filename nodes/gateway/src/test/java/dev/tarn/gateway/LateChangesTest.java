package dev.tarn.gateway;

import static dev.tarn.gateway.TestGateway.command;
import static dev.tarn.gateway.TestGateway.post;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.Spill;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are carried out after their caller has given up. Unless a test says so, no closing ever arrives. */
class LateChangesTest {
    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @BeforeEach
    void seeClosings() {
        gateway.seesClosing = true;
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT", "DELETE"})
    void aChangeNamesTheRevisionThatItsCallerRead(String method) throws IOException {
        Dataset before = gateway.datasets.known("members");
        assertThat(call(method, "members", null)).startsWith("HTTP/1.1 428").contains("REVISION_REQUIRED", "If-Match");
        assertThat(call(method, "members", "*")).startsWith("HTTP/1.1 400");
        assertThat(gateway.datasets.known("members")).isEqualTo(before);

        assertThat(call(method, "members", etag("members"))).startsWith("HTTP/1.1 200");
        assertThat(gateway.datasets.known("members")).isNotEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT", "DELETE"})
    void aLateChangeSparesALaterDataset(String method) throws IOException {
        String read = etag("members");
        Dataset later = gateway.datasets.known("members").toBuilder().setId(9).build();
        gateway.datasets.put("members", later);

        assertThat(call(method, "members", read)).startsWith("HTTP/1.1 412").contains("REVISION_OUTDATED");
        assertThat(gateway.datasets.known("members")).isEqualTo(later);
    }

    @Test
    void aLateDefinitionTakesNoLaterSchemaBack() throws IOException {
        String read = etag("members");
        Dataset later =
                gateway.datasets.known("members").toBuilder().addSchemas("{}").build();
        gateway.datasets.put("members", later);

        assertThat(call("PUT", "members", read)).startsWith("HTTP/1.1 412");
        assertThat(gateway.datasets.known("members")).isEqualTo(later);
    }

    @Test
    void aCreationMayNameTheRevisionOfItsFreeName() throws IOException {
        String read = etag("brief");
        comeAndGo("brief");

        assertThat(call("PUT", "brief", read)).startsWith("HTTP/1.1 412");
        assertThat(call("PUT", "brief", etag("brief"))).startsWith("HTTP/1.1 200");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aLateDefinitionBringsNoDeletedDatasetBack() throws Exception {
        CompletableFuture<Void> woken = gateway.freeze();
        try (Socket late = TestGateway.send(gateway.httpPort, request("PUT", "brief", null));
                Socket other = TestGateway.send(gateway.httpPort, request("PUT", "other", null))) {
            Thread.sleep(50);
            comeAndGo("brief");
            woken.complete(null);
            assertThat(answer(late)).startsWith("HTTP/1.1 409").contains("deleted after this request");
            assertThat(answer(other)).startsWith("HTTP/1.1 200");
        }
        assertThat(gateway.datasets.known("brief").getId())
                .as("the dataset that was deleted")
                .isZero();
        assertThat(call("PUT", "brief", etag("brief"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void aNameThatWasDeletedLatelyTakesNoDefinitionThatAProxyMayHaveHeld() throws Exception {
        comeAndGo("brief");
        Thread.sleep(50);

        assertThat(call("PUT", "brief", null)).startsWith("HTTP/1.1 428").contains("deleted lately", "If-Match");
        assertThat(call("PUT", "other", null)).startsWith("HTTP/1.1 200");
        assertThat(withDeadline(60_000, request("PUT", "brief", null))).startsWith("HTTP/1.1 200");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "datasets/blobs/write",
                "datasets/blobs/erase",
                "datasets/blobs/settings",
                "datasets/blobs/activate",
                "datasets/blobs/abort",
                "datasets/blobs/rollback",
                "datasets/blobs/grow",
                "groups/g/activate",
                "groups/g/rollback"
            })
    void nothingIsChangedPastTheDeadline(String path) throws IOException {
        String request = post("blobs/write", "{'writes':[{'key':'k','value':'eA=='}]}", "Connection: close");

        assertThat(withDeadline(-1, request.replace("datasets/blobs/write", path)))
                .startsWith("HTTP/1.1 408")
                .contains("DEADLINE_PASSED", "tarn-time: ");
        assertThat(gateway.datasets.writeSessions).isEmpty();
        assertThat(withDeadline(60_000, request)).startsWith("HTTP/1.1 200");
    }

    /** S1962. */
    @Test
    void nothingIsChangedByARequestThatWasLongOnItsWay() throws IOException {
        Function<Long, String> due = inMs -> post(
                "blobs/write",
                "{'writes':[{'key':'k','value':'eA=='}]}",
                "Connection: close",
                "Tarn-Arrive-By: " + (System.currentTimeMillis() + inMs));

        assertThat(withDeadline(60_000, due.apply(-1_000L)))
                .startsWith("HTTP/1.1 408")
                .contains("ARRIVED_LATE", "tarn-time: ");
        assertThat(gateway.datasets.writeSessions).isEmpty();
        assertThat(withDeadline(60_000, due.apply(60_000L))).startsWith("HTTP/1.1 200");
    }

    @Test
    void aDeadlineFollowsAStepOfTheClockByWhichItWasCounted() throws IOException {
        String[] clock =
                call("GET", "members", null).split("tarn-clock: ", -1)[1].split("[:\r]", 3);
        String anHourFast = ":" + (Long.parseLong(clock[1]) + 3_600_000);
        Function<String, String> write = setting -> post(
                "blobs/write",
                "{'writes':[{'key':'k','value':'eA=='}]}",
                "Connection: close",
                "Tarn-Clock: " + setting);

        assertThat(withDeadline(3_599_000, write.apply(clock[0] + anHourFast))).startsWith("HTTP/1.1 408");
        assertThat(withDeadline(3_660_000, write.apply(clock[0] + anHourFast))).startsWith("HTTP/1.1 200");
        assertThat(withDeadline(60_000, write.apply("another" + anHourFast))).startsWith("HTTP/1.1 200");
    }

    @Test
    void aDefinitionThatLosesARaceIsNotConfirmedWithTheOthersSettings() throws IOException {
        gateway.datasets.createdByARival = Dataset.newBuilder()
                .setId(9)
                .setSpec(DatasetSpec.newBuilder().setTtlMs(2_000))
                .build();
        String put = post("raced", "{'key':['id'],'ttl_ms':9000}", "Connection: close")
                .replace("POST", "PUT");

        assertThat(withDeadline(60_000, put)).startsWith("HTTP/1.1 409").contains("other settings");
        assertThat(withDeadline(60_000, put.replace("9000", "2000"))).startsWith("HTTP/1.1 200");
    }

    /**
     * A limit. A proxy that holds a request back sends it later on a connection of its own, which it keeps open. The gateway
     * then gets the same bytes as from a caller that waits.
     */
    @Test
    void aWriteThatAProxyHeldLandsOnANewerOneUnlessItHasADeadline() throws IOException {
        String old = post("blobs/write", "{'writes':[{'key':'k','value':'b2xk'}]}", "Connection: close");
        String due = old.replaceFirst("\r\n", "\r\nTarn-Deadline: " + System.currentTimeMillis() + "\r\n");

        assertThat(afterAProxyHeld(gateway.redisPort, "SET blobs:k old\nQUIT\n"))
                .isEqualTo("$3 old");
        assertThat(afterAProxyHeld(gateway.httpPort, old)).isEqualTo("$3 old");
        assertThat(afterAProxyHeld(gateway.httpPort, due)).isEqualTo("$3 new");
    }

    /** With the headers of a Python client that allows for a slow link. */
    @Test
    @KnownBug(value = "S2051", failsWith = "the key's last value")
    void aSlowLinksWriteDoesNotLandOnOneThatWasBegunAfterItWasSent() throws IOException {
        long nowMs = System.currentTimeMillis();
        String old = post(
                "blobs/write",
                "{'writes':[{'key':'k','value':'b2xk'}]}",
                "Connection: close",
                "Tarn-Deadline: " + (nowMs + 32_000),
                "Tarn-Arrive-By: " + (nowMs + 20_000));

        assertThat(afterAProxyHeld(gateway.httpPort, old))
                .as("the key's last value")
                .isEqualTo("$3 new");
    }

    /** What the key reads as, if its caller gave the request up and then saved a newer value. */
    private String afterAProxyHeld(int port, String request) throws IOException {
        try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket onward = TestGateway.send(port, "")) {
            TestGateway.send(proxy.getLocalPort(), request).close();
            try (Socket newer = TestGateway.send(gateway.redisPort, "SET blobs:k new\nQUIT\n");
                    Socket held = proxy.accept()) {
                assertThat(answer(newer)).startsWith("+OK");
                held.getInputStream().transferTo(onward.getOutputStream());
            }
            answer(onward);
        }
        return gateway.redis("GET blobs:k\n");
    }

    private String withDeadline(long inMs, String request) throws IOException {
        String header = "\r\nTarn-Deadline: " + (System.currentTimeMillis() + inMs) + "\r\n";
        try (Socket socket = TestGateway.send(gateway.httpPort, request.replaceFirst("\r\n", header))) {
            return answer(socket);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void nothingIsChangedForACallerThatHasClosed() throws IOException {
        Dataset before = gateway.datasets.known("members");
        String[] http = {
            post("blobs/write", "{'writes':[{'key':'k','value':'eA=='}]}"),
            request("DELETE", "members", etag("members")),
            request("PUT", "members", etag("members"))
        };
        for (String request : http) {
            assertThat(afterClosing(gateway.httpPort, request))
                    .startsWith("HTTP/1.1 400")
                    .contains("has closed");
        }
        // More than the gateway reads before it answers.
        String pipeline = command("SET", "blobs:k", "old").repeat(1500);
        assertThat(afterClosing(gateway.redisPort, pipeline).lines())
                .hasSize(1500)
                .allMatch(reply -> reply.startsWith("-ERR The caller has closed"));

        assertThat(gateway.datasets.known("members")).isEqualTo(before);
        assertThat(gateway.redis(command("GET", "blobs:k"))).isEqualTo("$-1");
    }

    /** The pipeline is more than the gateway's kernel takes, so the close waits behind it in the caller's. */
    @ParameterizedTest
    @ValueSource(ints = {64 << 20, 128 << 10})
    @EnabledOnOs(OS.LINUX)
    void nothingIsChangedForACallerWhoseCloseWaitsBehindItsPipeline(int memoryBytes) throws IOException {
        try (TestGateway roomy = new TestGateway(100, Duration.ofMinutes(1), memoryBytes)) {
            roomy.seesClosing = true;
            String pipeline = command("SET", "blobs:k", "o".repeat(200)).repeat(5000);
            CompletableFuture<Void> woken = roomy.freeze();
            try (SocketChannel caller =
                    SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), roomy.redisPort))) {
                caller.configureBlocking(false);
                caller.write(ISO_8859_1.encode(pipeline));
                caller.shutdownOutput().configureBlocking(true);
                woken.complete(null);
                assertThat(answer(caller.socket())).startsWith("-ERR The caller has closed");
            }
            assertThat(roomy.datasets.writeSessions).isEmpty();

            try (Socket waits = TestGateway.send(roomy.redisPort, pipeline + command("QUIT"))) {
                assertThat(answer(waits).lines()).hasSize(5001).containsOnly("+OK");
            }
        }
    }

    /** S1892. The connection is in use, and the gateway stands still for less than any of its limits. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aWriteIsDatedBackToBeforeACloseThatAPipelineMayHide() throws Exception {
        try (TestGateway roomy = new TestGateway(100, Duration.ofMinutes(1), 64 << 20);
                SocketChannel caller =
                        SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), roomy.redisPort))) {
            roomy.seesClosing = true;
            caller.write(ISO_8859_1.encode(command("SET", "blobs:k", "first")));
            assertThat(caller.socket().getInputStream().readNBytes(5))
                    .asString()
                    .isEqualTo("+OK\r\n");
            CallerSocket peer = roomy.datasets.lastWriter;
            assertThat(peer.doubtMs()).isZero();

            CompletableFuture<Void> woken = roomy.freeze();
            caller.configureBlocking(false);
            caller.write(
                    ISO_8859_1.encode(command("SET", "blobs:k", "o".repeat(200)).repeat(5000)));
            caller.shutdownOutput();
            long closedNanos = System.nanoTime();
            Thread.sleep(50);

            long sinceMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - closedNanos);
            assertThat(peer.doubtMs()).as("how far a write is dated back").isGreaterThanOrEqualTo(sinceMs);
            assertThat(peer.refusalUnlessSeen()).as("a dataset's change").isPresent();
            woken.complete(null);
            await("the gateway's sight of the close").until(() -> {
                long goneMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - closedNanos);
                boolean isCovered = peer.doubtMs() >= goneMs;
                boolean isSeen = peer.refusalIfGone().isPresent();
                assertThat(isCovered || isSeen).isTrue();
                return isSeen;
            });
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aCloseBehindMoreThanFitsInMemoryIsSeenWhileTheLogStalls() throws Exception {
        gateway.datasets.saving = new CompletableFuture<>();
        try (ExecutorService sender = Executors.newSingleThreadExecutor();
                Socket caller = TestGateway.send(gateway.redisPort, "SET blobs:k old\n")) {
            await().until(() -> gateway.datasets.lastWriter != null);
            var _ = sender.submit(() -> {
                // The gateway stops reading at this one, and has then seen no backlog.
                caller.getOutputStream().write("SET blobs:k old\n".getBytes(ISO_8859_1));
                Thread.sleep(50);
                caller.getOutputStream()
                        .write("SET blobs:k old\n".repeat(1_000_000).getBytes(ISO_8859_1));
                caller.shutdownOutput();
                return null;
            });
            await("the gateway's sight of the close")
                    .atMost(Duration.ofSeconds(20))
                    .until(() -> gateway.datasets.lastWriter.refusalIfGone().isPresent());
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aPipelineThatHasSpilledIsStillSavedInLargeRuns() throws Exception {
        byte[] pipeline =
                command("SET", "blobs:k", "o".repeat(10_000)).repeat(1000).getBytes(ISO_8859_1);
        try (ExecutorService sender = Executors.newSingleThreadExecutor();
                TestGateway small = new TestGateway(100, Duration.ofMinutes(1), 2 << 20);
                Socket caller = TestGateway.send(small.redisPort, "")) {
            small.datasets.saving = new CompletableFuture<>();
            var _ = sender.submit(() -> new ByteArrayInputStream(pipeline).transferTo(caller.getOutputStream()));
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> small.listeners.resources.spilledBytes.get() > 6_000_000);

            int runs = 0;
            for (; small.datasets.writeSessions.size() < 1000; runs++) {
                int before = Math.min(999, small.datasets.writeSessions.size());
                CompletableFuture<Void> run = small.datasets.saving;
                small.datasets.saving = new CompletableFuture<>();
                run.complete(null);
                await().pollInterval(Duration.ofMillis(20)).until(() -> small.datasets.writeSessions.size() > before);
            }
            assertThat(runs).isLessThan(60);
        }
    }

    @Test
    void withNoRoomOnDiskEitherAGatewayRefusesWritesUntilAReplyHasDrawnNoReset() throws Exception {
        gateway.listeners.resources.spilledBytes.set(Spill.GATEWAY_BYTES);
        byte[] pipeline = (command("SET", "blobs:k", "o".repeat(200)).repeat(8000) + "QUIT\n").getBytes(ISO_8859_1);
        try (Socket caller = TestGateway.send(gateway.redisPort, "");
                ExecutorService sender = Executors.newSingleThreadExecutor()) {
            CompletableFuture<Void> woken = gateway.freeze();
            var _ = sender.submit(() -> new ByteArrayInputStream(pipeline).transferTo(caller.getOutputStream()));
            Thread.sleep(500);
            woken.complete(null);
            assertThat(answer(caller)).startsWith("-OVERLOADED").endsWith("+OK\r\n+OK\r\n");
        }
    }

    @Test
    void aCallerWhosePipelineFindsNoRoomDoesNotCountAsGone() throws Exception {
        int commands = 8000;
        byte[] pipeline = (command("SET", "blobs:k", "o".repeat(200)).repeat(commands) + "QUIT\n").getBytes(ISO_8859_1);
        gateway.datasets.saving = new CompletableFuture<Void>().completeOnTimeout(null, 2, TimeUnit.SECONDS);
        try (Socket caller = TestGateway.send(gateway.redisPort, "");
                ExecutorService sender = Executors.newSingleThreadExecutor()) {
            var _ = sender.submit(() -> new ByteArrayInputStream(pipeline).transferTo(caller.getOutputStream()));
            assertThat(answer(caller).lines().distinct()).containsExactly("+OK");
        }
        assertThat(gateway.datasets.writeSessions.size()).isEqualTo(commands);
    }

    private void comeAndGo(String name) {
        gateway.datasets.put(name, Dataset.newBuilder().setId(9).build());
        gateway.datasets.remove(name);
    }

    private String afterClosing(int port, String request) throws IOException {
        CompletableFuture<Void> woken = gateway.freeze();
        try (Socket socket = TestGateway.send(port, request)) {
            socket.shutdownOutput();
            woken.complete(null);
            return answer(socket);
        }
    }

    private String etag(String name) throws IOException {
        return call("GET", name, null)
                .split("etag: ", -1)[1]
                .lines()
                .findFirst()
                .orElseThrow();
    }

    private String call(String method, String name, String ifMatch) throws IOException {
        try (Socket socket = TestGateway.send(gateway.httpPort, request(method, name, ifMatch))) {
            return answer(socket);
        }
    }

    private static String request(String method, String name, String ifMatch) {
        String body = method.equals("DELETE") ? "{\"confirm\":true}" : "{\"key\":[\"id\"]}";
        return method + " /v1/datasets/" + name + " HTTP/1.1\r\nConnection: close\r\n"
                + (ifMatch == null ? "" : "If-Match: " + ifMatch + "\r\n")
                + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private static String answer(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
}
