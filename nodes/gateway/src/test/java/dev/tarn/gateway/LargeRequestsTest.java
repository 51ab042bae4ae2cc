package dev.tarn.gateway;

import static dev.tarn.gateway.TestGateway.command;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.management.ThreadMXBean;
import dev.tarn.gateway.arrow.ArrowStream;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.ValueCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
        ArrowStream.ofRecords(values, codec.reader(), limit);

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
                .write("d", Json.parse("{\"writes\":[" + writes + "]}"), new CallerSocket(null) {
                    @Override
                    Optional<TarnException> refusalIfGone() {
                        return Optional.empty();
                    }
                }));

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

    private static String nullableFields(int count, String prefix) {
        return IntStream.range(0, count)
                .mapToObj(i -> "{'name':'" + prefix + i + "','type':['null','double'],'default':null}")
                .collect(joining(","));
    }
}
