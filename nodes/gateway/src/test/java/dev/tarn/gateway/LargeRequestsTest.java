package dev.tarn.gateway;

import static dev.tarn.gateway.TestGateway.command;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import dev.tarn.gateway.arrow.ArrowStream;
import dev.tarn.gateway.connection.BufferBudget;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.GatewayLimits;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.http.HttpCalls;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.ValueCodec;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests within the limits. They are too small to fill the heap, so the tests count the memory that they take. */
class LargeRequestsTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final MemoryDatasets datasets = new MemoryDatasets();

    @Test
    void arrowColumnsTakeMemoryInProportionToTheReply() throws IOException {
        datasets.putDataset("d", nullableFields(100, "f") + ",{'name':'text','type':['null','string'],'default':null}");
        ValueCodec codec = DatasetCodec.of(datasets.known("d")).values();
        List<byte[]> values = new ArrayList<>(Collections.nCopies(64, null));
        values.add(codec.fromJson(Json.parse("{}")));
        values.addAll(
                Collections.nCopies(100, codec.fromJson(Json.parse("{\"text\":\"" + "x".repeat(15_000) + "\"}"))));
        long limit = 2 << 20;

        long before = THREADS.getCurrentThreadAllocatedBytes();
        ArrowStream.ofRecords(values, codec.reader(), bytes -> assertThat(bytes).isLessThan(limit));

        assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
                .as("bytes allocated for the columns")
                .isLessThan(16 * limit);
    }

    @Test
    void anMgetIsRefusedBeforeAllItsRowsAreRendered() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            gateway.datasets.putDataset("d", nullableFields(1000, "f".repeat(100)));
            assertThat(gateway.redis("SET d:1 {}\nGET d:1\n")).startsWith("+OK").hasSizeGreaterThan(100_000);

            long before = THREADS.getTotalThreadAllocatedBytes();
            assertThat(gateway.redis("MGET" + " d:1".repeat(1000) + "\n")).startsWith("-TOO_LARGE");

            assertThat(THREADS.getTotalThreadAllocatedBytes() - before)
                    .as("bytes allocated before the refusal")
                    .isLessThan(64L * TestGateway.BUFFER_BYTES);
        }
    }

    @Test
    void oneSparseRowIsRefusedBeforeItIsRendered() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            gateway.datasets.putDataset(
                    "d",
                    "{'name':'list','type':{'type':'array','items':{'type':'record','name':'I','fields':["
                            + nullableFields(100, "f".repeat(100)) + "]}}}");
            String items = String.join(",", Collections.nCopies(5000, "{}"));
            assertThat(gateway.redis(command("SET", "d:1", "{\"list\":[" + items + "]}")))
                    .startsWith("+OK");

            for (String read : List.of("GET d:1\n", "HGETALL d:1\n", "HGET d:1 list\n")) {
                long before = THREADS.getTotalThreadAllocatedBytes();
                assertThat(gateway.redis(read)).startsWith("-TOO_LARGE");
                assertThat(THREADS.getTotalThreadAllocatedBytes() - before)
                        .as("bytes allocated for %s", read)
                        .isLessThan(64L * TestGateway.BUFFER_BYTES);
            }
            assertThat(gateway.redis("HLEN d:1\n")).startsWith(":1");
        }
    }

    @Test
    void aWriteIsRefusedWhileItsRowsAreEncoded() {
        datasets.putDataset("d", "{'name':'text','type':'string','default':'" + "x".repeat(100_000) + "'}");
        String writes = String.join(",", Collections.nCopies(800, "{\"key\":1,\"value\":{}}"));

        // The stand-in has no limit of its own. A real client applies one, but only once it has all the rows.
        Throwable refusal = catchThrowable(() -> new HttpCalls(datasets)
                .write(
                        "d",
                        Json.parse("{\"writes\":[" + writes + "]}"),
                        new CallerSocket(new NioSocketChannel()) {
                            @Override
                            public Optional<TarnException> refusalIfGone() {
                                return Optional.empty();
                            }
                        },
                        new ReplyRoom(
                                new BufferBudget(GatewayLimits.DEFAULT).open(() -> 0, () -> {}),
                                Runnable::run,
                                Runnable::run),
                        Runnable::run)
                .join());

        assertThat(refusal).as("a write whose rows come to 80 MB").isNotNull();
        assertThat(TarnException.from(refusal).code()).isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void aPipelineMayBeSentWholeBeforeAnyReplyIsRead() throws IOException {
        String set = command("SET", "blobs:k", "v".repeat(32_000));
        // Each half is more than the kernel's buffers hold.
        byte[] pipeline = ("GET blobs:k\r\n".repeat(1500) + set.repeat(1500)).getBytes(ISO_8859_1);
        try (TestGateway gateway = new TestGateway(10, Duration.ofSeconds(5), 256 << 20);
                Socket socket = TestGateway.send(gateway.redisPort, set)) {
            assertThat(socket.getInputStream().readNBytes(5)).asString().isEqualTo("+OK\r\n");

            assertThatCode(() -> socket.getOutputStream().write(pipeline))
                    .as("sending the pipeline")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void aPipelinePastThatLimitGetsAnErrorForEachCommandBeyondIt() throws IOException {
        String get = command("GET", "blobs:" + "k".repeat(2000));
        int commands = 30_000;
        try (TestGateway gateway = new TestGateway(10, Duration.ofSeconds(18))) {
            assertThat(gateway.redis(command("SET", "blobs:" + "k".repeat(2000), "v".repeat(32_000))))
                    .isEqualTo("+OK");
            try (Socket socket = TestGateway.send(gateway.redisPort, get.repeat(commands))) {
                List<String> replies = new String(socket.getInputStream().readAllBytes(), ISO_8859_1)
                        .lines()
                        .filter(line -> !line.startsWith("v"))
                        .toList();

                assertThat(replies.size()).isEqualTo(commands);
                assertThat(replies.getFirst()).isEqualTo("$32000");
                assertThat(replies.getLast()).startsWith("-TOO_LARGE").contains("pipeline");
            }
        }
    }

    @Test
    void aFieldThatIsNamedManyTimesIsCopiedOnce() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            gateway.datasets.putDataset("d", "{'name':'f','type':'string'}");
            assertThat(gateway.redis(command("HSET", "d:1", "f", "x".repeat(200_000))))
                    .isEqualTo(":1");

            long before = THREADS.getTotalThreadAllocatedBytes();
            assertThat(gateway.redis("HMGET d:1" + " f".repeat(1000) + "\n")).startsWith("-TOO_LARGE");
            assertThat(gateway.redis("HTTL d:1 FIELDS 1000" + " f".repeat(1000) + "\n"))
                    .startsWith("*1000 :-1");

            assertThat(THREADS.getTotalThreadAllocatedBytes() - before).isLessThan(64L * TestGateway.BUFFER_BYTES);
        }
    }

    @Test
    void queuedPatternsTakeLittleMoreThanTheirText() throws IOException {
        try (TestGateway gateway = new TestGateway()) {
            String queued =
                    command("HSCAN", "any:k", "0", "MATCH", "?".repeat(1024)).repeat(700);
            assertThat(gateway.redis("PING\n")).isEqualTo("+PONG");

            long before = THREADS.getTotalThreadAllocatedBytes();
            assertThat(gateway.redis("MULTI\n" + queued)).endsWith("+QUEUED");

            assertThat(THREADS.getTotalThreadAllocatedBytes() - before).isLessThan(40L * queued.length());
        }
    }

    /** Each request is small, and grows to over half the budget: by its rows' defaults, or as parsed JSON. */
    @ParameterizedTest
    @ValueSource(strings = {"HTTP rows", "MSET", "pipeline", "HTTP tree"})
    void writesThatGrowWaitForRoomAndAreThenSaved(String kind) throws Exception {
        try (TestGateway gateway = new TestGateway()) {
            gateway.datasets.putDataset("d", "{'name':'text','type':'string','default':'" + "x".repeat(10_000) + "'}");
            gateway.datasets.saving = new CompletableFuture<>();
            String request = switch (kind) {
                case "MSET" -> "MSET" + " d:1 {}".repeat(60) + "\nQUIT\n";
                case "pipeline" -> "SET d:1 {}\n".repeat(60) + "QUIT\n";
                case "HTTP rows" -> writes(60, "{'key':1,'value':{}}");
                default -> writes(1300, "{'key':1,'delete':true}");
            };
            int batchesEach = kind.equals("pipeline") ? 60 : 1;
            List<Socket> callers = new ArrayList<>();
            for (int i = 0; i < 8; i++) {
                callers.add(TestGateway.send(kind.startsWith("HTTP") ? gateway.httpPort : gateway.redisPort, request));
            }
            Thread.sleep(1_000);
            assertThat(gateway.datasets.writeSessions.size()).isLessThanOrEqualTo(2 * batchesEach);
            String keys = String.join(",", Collections.nCopies(9000, "'1'"));
            assertThat(gateway.http(TestGateway.post("members/get", "{'keys':[" + keys + "]}")))
                    .startsWith("HTTP/1.1 200");
            assertThat(gateway.redis("MGET" + " d:1".repeat(60) + "\n")).startsWith("*60");

            gateway.datasets.saving.complete(null);
            for (Socket caller : callers) {
                try (caller) {
                    assertThat(caller.getInputStream())
                            .asString(ISO_8859_1)
                            .contains("OK")
                            .doesNotContain("OVERLOADED");
                }
            }
            assertThat(gateway.datasets.writeSessions).hasSize(8 * batchesEach);
        }
    }

    private static String writes(int count, String write) {
        String all = String.join(",", Collections.nCopies(count, write));
        return TestGateway.post("d/write", "{'writes':[" + all + "]}", "Connection: close");
    }

    private static String nullableFields(int count, String prefix) {
        return IntStream.range(0, count)
                .mapToObj(i -> "{'name':'" + prefix + i + "','type':['null','double'],'default':null}")
                .collect(joining(","));
    }
}
