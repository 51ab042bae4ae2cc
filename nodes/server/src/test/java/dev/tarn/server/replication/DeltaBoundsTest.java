package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What deltas cost, and how they behave beside readers and on a disk that fails. */
class DeltaBoundsTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "n", "type": "long", "default": 0}, {"name": "text", "type": "string", "default": ""},
              {"name": "recent", "type": {"type": "array", "items": "long"}, "default": []}]}""";
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas(SCHEMA)
            .build();
    private static final DatasetCodec CODEC = DatasetCodec.of(DATASET);
    private static final Sizes SIZES = new Sizes(64 << 10, 1 << 20, 1 << 20);
    private static final byte[] KEY = "key".getBytes(UTF_8);

    @TempDir
    Path dir;

    private StreamStore stream;
    private StreamWriter writer;
    private DeltaStore deltas;

    @BeforeEach
    void open() {
        stream = StreamStore.open(dir, SIZES.segment());
        writer = new StreamWriter(stream, () -> DATASET, SIZES.liveChunk());
        deltas = DeltaStore.open(dir.resolve("deltas"), stream, Beneath.of(null, 0), SIZES);
        writer.attach(deltas);
    }

    @AfterEach
    void close() {
        deltas.close();
        writer.close();
        stream.close();
    }

    @Test
    void aReadAfterAHundredThousandUpdatesFindsOneSmallDelta() {
        for (int round = 0; round < 1000; round++) {
            long first = round * 100L;
            write(100, i -> i % 2 == 0 ? add() : append(first + i, 5));
        }
        assertThat(new Lookup(ColdPagePolicy.MAP).last(deltas.store(), KEY, 0).value())
                .hasSizeLessThan(120);
        assertThat(deltas.store().keys()).isEqualTo(1);
        assertThat(read().get("n")).isEqualTo(50_000L);
        assertThat(read().get("recent")).hasToString("[99991, 99993, 99995, 99997, 99999]");
    }

    @Test
    void smallUpdatesDontWriteALargeFieldOrALongListAgain() {
        write(1, _ -> set("x".repeat(1 << 20)));
        write(50_000, i -> append(i, 100_000));
        long before = deltas.store().diskBytes();
        for (int round = 0; round < 1000; round++) {
            write(2, i -> i == 0 ? add() : append(7, 100_000));
        }
        assertThat((deltas.store().diskBytes() - before) / 1000)
                .as("bytes a chunk")
                .isLessThan(1200);
        assertThat(deltas.store().keys()).as("parts").isLessThan(30);
        assertThat((List<?>) read().get("recent")).hasSize(51_000);
    }

    @Test
    void setsOfTheSameFieldsAreCompacted() {
        for (int round = 0; round < 500; round++) {
            write(10, _ -> set("x".repeat(1000)));
            while (stream.compact() || deltas.store().compact()) {
                assertThat(read().get("text").toString()).hasSize(1000);
            }
        }
        assertThat(stream.diskBytes() + deltas.store().diskBytes()).isLessThan(400 << 10);
    }

    @Test
    void aChunkWhoseFoldFailsIsShownLaterAndCountsOnce() throws IOException {
        Path moved = Files.move(dir.resolve("deltas"), dir.resolve("moved"));
        assertThatThrownBy(() -> write(3, _ -> add())).isInstanceOf(TarnException.class);
        assertThat(stream.state().position()).isZero();

        Files.move(moved, dir.resolve("deltas"));
        write(5, _ -> add());
        assertThat(read().get("n")).isEqualTo(5L);
    }

    @Test
    void readersSeeWholeRowsThatNeverGoBackWhilePartsAreReplaced() throws Exception {
        write(1, _ -> put(0));
        AtomicBoolean done = new AtomicBoolean();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<?>> tasks = new ArrayList<>();
            for (Runnable step : List.<Runnable>of(reader(), reader(), stream::compact, deltas.store()::compact)) {
                tasks.add(threads.submit(() -> {
                    while (!done.get()) {
                        step.run();
                    }
                }));
            }
            try {
                for (int round = 1; round <= 5000; round++) {
                    long n = round;
                    Map<String, Object> fields = Map.of("n", n, "text", text(n));
                    write(
                            1,
                            _ -> n % 7 == 0
                                    ? put(n)
                                    : record().setSet(CODEC.updates().fromJava(fields)));
                    write(3, i -> add().setKey(ByteString.copyFromUtf8(n + "-" + i)));
                    write(1, _ -> append(n, 300));
                }
            } finally {
                done.set(true);
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
        assertThat(deltas.store().compactedBytes()).isPositive();
    }

    private Runnable reader() {
        long[] seen = {0};
        return () -> {
            long shownRounds = (stream.state().position() - 1) / 5;
            GenericRecord row = read();
            long n = (long) row.get("n");
            assertThat(n).isGreaterThanOrEqualTo(Math.max(seen[0], shownRounds));
            assertThat(row.get("text")).hasToString(text(n));
            seen[0] = n;
        };
    }

    private static String text(long n) {
        return n + "x".repeat(600 + (int) (n % 500));
    }

    private GenericRecord read() {
        return CODEC.values()
                .toRecord(new RowReader(deltas.layers(), CODEC, ColdPagePolicy.MAP)
                        .read(KEY)
                        .value());
    }

    private void write(int count, IntFunction<StreamRecord.Builder> records) {
        long from = stream.state().position();
        List<LogRecord> logged = IntStream.range(0, count)
                .mapToObj(i -> {
                    StreamRecord.Builder record = records.apply(i);
                    record.setFormat(StreamRecords.formatOf(record));
                    return new LogRecord(from + i, 1, 1, record.build().toByteArray());
                })
                .toList();
        assertThat(writer.write(logged, new RecordScreen(DATASET, 0), true).skipped())
                .isEmpty();
    }

    private static StreamRecord.Builder put(long n) {
        return record().setPut(ByteString.copyFrom(CODEC.values().fromJava(Map.of("n", n, "text", text(n)))));
    }

    private static StreamRecord.Builder set(String text) {
        return record().setSet(CODEC.updates().fromJava(Map.of("text", text)));
    }

    private static StreamRecord.Builder add() {
        return record().setAdd(CODEC.updates().amounts(Map.of("n", 1)));
    }

    private static StreamRecord.Builder append(long item, int keepLast) {
        return record().setAppend(CODEC.updates().items(Map.of("recent", List.of(item))))
                .setKeepLast(keepLast);
    }

    private static StreamRecord.Builder record() {
        return StreamRecord.newBuilder()
                .setKey(ByteString.copyFrom(KEY))
                .setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8)));
    }
}
