package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.records.DatasetCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Puts and sets on a few keys, large enough to be compacted, while servers are paused, cut off, wiped and reordered.
 * Each answer must be the key's state after some write, and no older than the lag that comes with it.
 */
class RandomFaultsTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "put", "type": "int"}, {"name": "last", "type": "int"}, {"name": "pad", "type": "string"}]}""";
    private static final List<String> KEYS = Rig.keys(12);
    private static final String PAD = "x".repeat(60_000);

    /** A key's history, by the step of each write. */
    private final Map<String, TreeMap<Integer, Saved>> history = new TreeMap<>();

    private record Saved(int put, long offset, long atMs) {}

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void answersAreWrittenAndLagIsHonest(int seed, @TempDir Path dir) throws IOException {
        Random random = new Random(seed);
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"))) {
            rig.change(dataset -> dataset.addSchemas(SCHEMA));
            for (int step = 0; step < 600; step++) {
                write(
                        rig,
                        KEYS.get((int) Math.abs(random.nextGaussian() * 4) % KEYS.size()),
                        step,
                        random.nextBoolean());
                if (random.nextInt(10) == 0) {
                    disturb(rig, rig.replicas().get(random.nextInt(4)), random);
                }
                rig.loop.runFor(random.nextInt(4) == 0 ? random.nextInt(800) : random.nextInt(10));
                for (TestServer server : rig.replicas()) {
                    if (server.running()) {
                        check(rig, server, KEYS.get(random.nextInt(KEYS.size())));
                    }
                }
            }
            rig.replicas().forEach(RandomFaultsTest::heal);
            rig.loop.runFor(20_000);
            for (TestServer server : rig.replicas()) {
                history.forEach((key, writes) -> assertThat(server.read(0, key).positions())
                        .containsExactly(writes.lastEntry().getValue().offset() + 1));
                KEYS.forEach(key -> check(rig, server, key));
            }
        }
    }

    @Test
    void aCompactedCopyThatLosesItsPeersIsFinishedFromTheLog(@TempDir Path dir) throws IOException {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder().addKeyColumns("id"))) {
            rig.change(dataset -> dataset.addSchemas(SCHEMA));
            List<String> keys = Rig.keys(200);
            keys.forEach(key -> write(rig, key, 0, true));
            // Compaction now drops most puts, but not those of every tenth key.
            IntStream.rangeClosed(1, 3)
                    .forEach(step ->
                            keys.forEach(key -> write(rig, key, step, step < 3 && keys.indexOf(key) % 10 > 0)));
            keys.forEach(key -> write(rig, key, 4, keys.indexOf(key) % 10 > 0));
            rig.loop.runFor(5_000);

            TestServer b = rig.server("b");
            b.wipe();
            b.start();
            rig.loop.runUntil(5_000, () -> b.count("stream.bytes", "source", "copy") > PAD.length());
            rig.replicas().forEach(server -> server.cutOff = !server.equals(b));
            assertThat(b.replica().getServing()).isFalse();
            rig.awaitServing("b");
            assertThat(b.count("corrupt.replicas")).isZero();
            for (String key : keys) {
                assertThat(b.bytes(0, key)).isEqualTo(rig.server("a").bytes(0, key));
            }
        }
    }

    private void write(Rig rig, String key, int step, boolean put) {
        DatasetCodec codec = DatasetCodec.of(rig.dataset());
        TreeMap<Integer, Saved> writes = history.computeIfAbsent(key, _ -> new TreeMap<>());
        var record = Rig.record(key).setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8)));
        boolean whole = writes.isEmpty() || put;
        if (whole) {
            record.setPut(ByteString.copyFrom(codec.values().fromJava(Map.of("put", step, "last", step, "pad", PAD))));
        } else {
            record.setSet(codec.updates().fromJava(Map.of("last", step)));
        }
        long offset = rig.append(record);
        writes.put(step, new Saved(whole ? step : writes.lastEntry().getValue().put(), offset, rig.loop.nowMs()));
    }

    private static void disturb(Rig rig, TestServer server, Random random) throws IOException {
        switch (random.nextInt(12)) {
            case 0 -> server.paused = true;
            case 1 -> server.cutOff = true;
            case 2 -> server.setLogAway(true);
            case 3 -> server.stop();
            case 4 -> {
                server.wipe();
                server.start();
            }
            case 5 -> {
                List<String> line = new ArrayList<>(List.of("a", "b", "c"));
                Collections.shuffle(line, random);
                rig.place("east", line.toArray(String[]::new));
            }
            default -> heal(server);
        }
    }

    private static void heal(TestServer server) {
        server.paused = false;
        server.cutOff = false;
        server.setLogAway(false);
        if (!server.running()) {
            server.start();
        }
    }

    private void check(Rig rig, TestServer server, String key) {
        GetReply reply =
                server.read(0, key, 0, 0).exceptionally(refused -> null).getNow(null);
        if (reply == null || !List.of(Outcome.FOUND, Outcome.ABSENT).contains(reply.outcomes()[0])) {
            return;
        }
        TreeMap<Integer, Saved> writes = history.getOrDefault(key, new TreeMap<>());
        int shown = -1;
        if (reply.outcomes()[0] == Outcome.FOUND) {
            GenericRecord row = DatasetCodec.of(rig.dataset()).values().toRecord(reply.values()[0]);
            shown = (Integer) row.get("last");
            assertThat(row.get("put")).isEqualTo(writes.get(shown).put());
            assertThat(reply.positions()).containsExactly(writes.get(shown).offset() + 1);
        }
        Map.Entry<Integer, Saved> missed = writes.higherEntry(shown);
        if (missed != null) {
            assertThat(reply.lagMs())
                    .isGreaterThanOrEqualTo(rig.loop.nowMs() - missed.getValue().atMs());
        }
    }
}
