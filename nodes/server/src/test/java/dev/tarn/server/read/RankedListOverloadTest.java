package dev.tarn.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamedPrefixes;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A server's reads on virtual time, with one core that ranks 25 long lists a second. Refusals cost it nothing. */
class RankedListOverloadTest {
    private static final int ROWS = 1_600;
    private static final int RANKING_MS = 40;
    private static final int PEAK = 1_000 / RANKING_MS;
    private static final int TIMEOUT_MS = 1_000;
    private static final int SECONDS = 10;
    private static final String LOUD = "1";
    private static final String QUIET = "2";
    private static final Dataset DATASET = Dataset.newBuilder()
            .setId(1)
            .setSpec(DatasetSpec.newBuilder()
                    .setPartitions(1)
                    .addKeyColumns("member")
                    .addKeyColumns("item")
                    .setPlacingColumns(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "member", "type": "long"},
                     {"name": "item", "type": "long"}, {"name": "score", "type": "double"}]}""")
            .addVersions(Version.getDefaultInstance())
            .build();

    private final VirtualLoop loop = new VirtualLoop();
    private final Random random = new Random(1);
    private final Catalog catalog = new Catalog();
    private final Queue<Runnable> jobs = new ArrayDeque<>();
    private final ReadService service = new ReadService(catalog, loop, jobs::add, new SimpleMeterRegistry());
    private final List<String> answeredInTime = new ArrayList<>();
    private StreamStore stream;
    private long busyUntilMs;

    @BeforeEach
    void fill(@TempDir Path dir) {
        stream = StreamStore.open(dir, StreamStore.DEFAULT_SEGMENT_BYTES);
        Replica replica = new Replica(new ReplicaId(1, 0), stream, _ -> {});
        replica.setPrefixes(new StreamedPrefixes(stream, new KeyPlacement(1, 1), 1));
        StreamChunkBuilder chunk = new StreamChunkBuilder(0);
        DatasetCodec codec = DatasetCodec.of(DATASET);
        for (int row = 0; row < 2 * ROWS; row++) {
            byte[] key = ((row < ROWS ? LOUD : QUIET) + "," + row).getBytes(UTF_8);
            byte[] value = codec.values().fromJava(Map.of("score", random.nextDouble()));
            chunk.add(new StreamEntry(key, row, StreamEntry.Kind.PUT, value));
        }
        stream.apply(chunk.finish(2 * ROWS + 1, 1, LogClock.at(0)));
        replica.hold(List.of(new HeldVersion(0, new Layers(stream, null, Layers.Beneath.of(null, 0)), 0)));
        replica.markCaughtUp();
        catalog.publish(List.of(DATASET), List.of(replica));
        loop.repeat(1, () -> {
            while (loop.nowMs() >= busyUntilMs && !jobs.isEmpty()) {
                jobs.remove().run();
            }
        });
    }

    @AfterEach
    void close() {
        service.forgetThisThread();
        stream.close();
    }

    @Test
    void allAreAnsweredBelowThePeak() {
        offer(20);
        assertThat(answeredInTime).filteredOn(LOUD::equals).hasSize(20 * SECONDS);
        assertThat(answeredInTime).filteredOn(QUIET::equals).hasSize(2 * SECONDS);
    }

    @Test
    void twiceThePeakIsAnsweredAtNearlyThePeak() {
        offer(2 * PEAK);
        assertThat(answeredInTime.size())
                .as("the lists that were answered in time")
                .isGreaterThan(PEAK * SECONDS * 3 / 4);
    }

    @Test
    void anOverloadOfOnePrefixFailsNoListOfAnother() {
        offer(2 * PEAK);
        assertThat(answeredInTime.stream().filter(QUIET::equals).count())
                .as("the quiet prefix's lists")
                .isEqualTo(2 * SECONDS);
    }

    /** Beside two lists a second of the quiet prefix. */
    private void offer(int loudPerSecond) {
        for (int ms = 0; ms < SECONDS * 1_000; ms++) {
            if (ms % (1_000 / loudPerSecond) == 0) {
                list(LOUD);
            }
            if (ms % 500 == 10) {
                list(QUIET);
            }
            loop.runFor(1);
        }
        loop.runFor(2 * TIMEOUT_MS);
    }

    private void list(String prefix) {
        GetRequest get = new GetRequest(
                1,
                0,
                new byte[][] {prefix.getBytes(UTF_8)},
                new long[1],
                0,
                View.Rows.of(null, "-score", 20),
                false,
                TIMEOUT_MS,
                0,
                false,
                GetRequest.NONE_HELD,
                Priority.draw(random.nextInt()),
                false);
        ByteBuf request = Unpooled.buffer();
        RequestCodec.write(get, request);
        long deadlineMs = loop.nowMs() + TIMEOUT_MS;
        service.serve(request, new GetService.Exchange() {
            @Override
            public ByteBuf allocate(int bytes) {
                return Unpooled.directBuffer(bytes);
            }

            @Override
            public void reply(ByteBuf allocated) {
                busyUntilMs = Math.max(busyUntilMs, loop.nowMs()) + RANKING_MS;
                if (ReplyCodec.read(allocated, get).outcomes()[0] == Outcome.FOUND && busyUntilMs <= deadlineMs) {
                    answeredInTime.add(prefix);
                }
                allocated.release();
            }

            @Override
            public void fail(TarnException refusal) {}
        });
        service.flush();
    }
}
