package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.records.DatasetCodec;
import dev.tarn.store.io.Libc;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The network thread answers what is in memory at once, and leaves whatever needs the disk to another. */
@EnabledOnOs(OS.LINUX)
class ColdReadTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "text", "type": "string"}, {"name": "n", "type": "int"}]}""";
    private static final String TEXT = "x".repeat(20_000);
    private static final List<String> KEYS = Rig.keys(3);
    private static final String PUSHED = KEYS.get(0);
    private static final String UPDATED = KEYS.get(1);
    private static final String STREAMED = KEYS.get(2);

    private Rig rig;
    private TestServer server;
    private DatasetCodec codec;

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"));
        assumeFalse(Files.getFileStore(dir).type().equals("tmpfs"), "Its files have nowhere else to be");
        rig.change(dataset -> dataset.addSchemas(SCHEMA));
        codec = DatasetCodec.of(rig.dataset());
        rig.pushVersion(101, List.of(Map.entry(PUSHED, value(0)), Map.entry(UPDATED, value(0))), "a", "b", "c", "w");
        long schema = KeyHash.of(SCHEMA.getBytes(UTF_8));
        rig.append(Rig.record(UPDATED)
                .setSet(codec.updates().fromJava(Map.of("n", 1)))
                .setSchemaFingerprint(schema));
        rig.append(Rig.record(STREAMED).setPut(ByteString.copyFrom(value(2))).setSchemaFingerprint(schema));
        server = rig.server("c");
        rig.loop.runFor(1_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    @Timeout(120)
    void anEntryThatDoesNotFitIsReadFromTheDiskOnce() throws Exception {
        restartWith(10_000);
        assertThat(cachedBytes("blocks")).isZero();
        assertThat(read(PUSHED, STREAMED)).containsExactly(value(0), value(2));
        assertThat(coldKeys()).isEqualTo(2);
        // The cache is filled after the reply.
        double coldKeys;
        do {
            coldKeys = coldKeys();
            read(PUSHED, STREAMED);
        } while (coldKeys() > coldKeys);
        assertThat(readAtOnce(PUSHED, STREAMED)).containsExactly(value(0), value(2));
        assertThat(coldKeys()).isEqualTo(coldKeys);
        assertThat(cachedBytes("blocks")).isZero();
    }

    @Test
    void soIsTheRowUnderAPartialUpdate() throws Exception {
        restartWith(10_000);
        assertThat(read(UPDATED)).containsExactly(value(1));
        assertThat(cachedBytes("blocks")).isZero();
    }

    @Test
    void anIndexThatDoesNotFitIsSearchedOffTheNetworkThread() throws Exception {
        restartWith(0);
        CompletableFuture<Thread> answering = new CompletableFuture<>();
        server.onReply = () -> answering.complete(Thread.currentThread());
        assertThat(read(Rig.keys(4).getLast())).containsExactly((byte[]) null);
        assertThat(answering.resultNow()).isNotSameAs(Thread.currentThread());
    }

    @Test
    void filesThatFitAreLoadedAndThenAnsweredAtOnce() throws Exception {
        restartWith(1 << 20);
        assertThat(cachedBytes("blocks")).isPositive();
        assertThat(readAtOnce(PUSHED, UPDATED, STREAMED)).containsExactly(value(0), value(1), value(2));
        assertThat(coldKeys()).isZero();
    }

    @Test
    void filesLeaveMemoryAndComeBackAsItShrinksAndGrows() throws Exception {
        restartWith(1 << 20);
        server.memoryBytes = 10_000L;
        rig.loop.runFor(1_000);
        assertThat(cachedBytes("blocks")).isZero();
        assertThat(read(PUSHED)).containsExactly(value(0));
        server.memoryBytes = 1L << 20;
        rig.loop.runFor(1_000);
        assertThat(readAtOnce(STREAMED)).containsExactly(value(2));
        assertThat(coldKeys()).isOne();
    }

    @Test
    void theCacheGivesWayWhileNoBackgroundJobRuns() throws Exception {
        restartWith(10_000);
        Gauge cacheBytes = server.meters.get("tarn.server.cache.bytes").gauge();
        assertThat(cacheBytes.value()).isGreaterThan(32 << 20);

        server.heldBulkWork = new ArrayList<>();
        rig.loop.runFor(1_000);
        server.cacheRoomBytes = 20 << 20;
        rig.loop.runFor(500);
        double shrunk = cacheBytes.value();
        server.releaseBulkWork();
        assertThat(shrunk).isEqualTo(16 << 20);
    }

    /** As after a restart of its machine, no page of the base is in memory. */
    private void restartWith(long memoryBytes) throws IOException {
        server.stop();
        for (String name : List.of("blocks", "index")) {
            Libc.dropPages(server.files(name).getFirst(), 0, 1 << 20);
        }
        server.memoryBytes = memoryBytes;
        server.start();
        rig.awaitServing("c");
        rig.loop.runFor(1_000);
    }

    private List<byte[]> read(String... keys) {
        return Arrays.asList(serve(keys).orTimeout(1, TimeUnit.MINUTES).join().values());
    }

    private List<byte[]> readAtOnce(String... keys) {
        return Arrays.asList(serve(keys).resultNow().values());
    }

    private CompletableFuture<GetReply> serve(String... keys) {
        byte[][] bytes = Stream.of(keys).map(key -> key.getBytes(UTF_8)).toArray(byte[][]::new);
        GetRequest get = new GetRequest(Rig.DATASET, 1, bytes, new long[keys.length], 0, null);
        return server.serveTogether(List.of(get.checkedByCaller())).getFirst();
    }

    private double coldKeys() {
        return server.meters.counter("tarn.read.cold.keys").count();
    }

    /** How much of a file is in the page cache, by whole pages. */
    private long cachedBytes(String name) throws IOException {
        try (FileChannel file = FileChannel.open(server.files(name).getFirst());
                Arena arena = Arena.ofConfined()) {
            MemorySegment pages = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            return LongStream.range(0, pages.byteSize() / Libc.PAGE_BYTES)
                            .filter(page ->
                                    pages.asSlice(page * Libc.PAGE_BYTES, 1).isLoaded())
                            .count()
                    * Libc.PAGE_BYTES;
        }
    }

    private byte[] value(int n) {
        return codec.values().fromJava(Map.of("text", TEXT, "n", n));
    }
}
