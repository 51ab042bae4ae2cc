package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.StreamRecord;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A merged row is what applying its writes one by one gives, whatever their schemas and wherever a replica started. */
class MergedRowsTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "t", "type": "long", "default": 0}, {"name": "credits", "type": "long", "default": %d},
              {"name": "i", "type": "int", "default": 0}, {"name": "f", "type": "float", "default": 0},
              {"name": "d", "type": "double", "default": 0}, {"name": "text", "type": "string", "default": ""},
              {"name": "seen", "default": [], "type": {"type": "array", "items":
                {"type": "record", "name": "Item", "fields": [{"name": "n", "type": "long"}%s]}}}]}""";
    private static final List<String> SCHEMAS = List.of(
            SCHEMA.formatted(100, ""),
            SCHEMA.formatted(0, ", {\"name\": \"why\", \"type\": \"string\", \"default\": \"\"}"));
    private static final long TTL_MS = 10_000;
    private static final Beneath NOTHING = Beneath.of(null, 0);

    @TempDir
    Path dir;

    private final List<BareReplica> replicas = new ArrayList<>();
    private final DatasetSpec.Builder spec =
            DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1);

    @AfterEach
    void close() {
        replicas.forEach(BareReplica::close);
    }

    @Test
    void additionsUnderTwoSchemasAreOneSum() {
        BareReplica replica = replica();
        Layers version = replica.serve(NOTHING);
        replica.write(IntStream.range(0, 6002)
                .mapToObj(n -> n % 2 == 0
                        ? replica.under(1).add("k", Map.of("i", 1_000_000, "f", 20_000.25))
                        : replica.under(2).add("k", Map.of("i", -1_000_000, "f", -20_000.25)))
                .toList());
        assertThat(fields(replica, version, "i", "f")).containsExactly(0, 0f);
    }

    @Test
    void aSumStartsAtTheRowAndStopsAtALimitOnlyWhereAStepDoes() {
        BareReplica replica = replica();
        long far = 9_000_000_000_000_000_000L;
        Layers version =
                replica.serve(replica.push(Map.of("k", Map.of("credits", -far, "i", Integer.MAX_VALUE, "d", 1e16))));
        replica.write(replica.under(1).add("k", Map.of("credits", far, "i", 5, "d", -1e16)));
        replica.write(replica.under(1).add("k", Map.of("credits", far, "i", -1, "d", 1.0)));
        for (Layers either : List.of(version, replica.serve(replica.checkpoint(version, 1)))) {
            assertThat(fields(replica, either, "credits", "i", "d")).containsExactly(far, Integer.MAX_VALUE - 1, 1.0);
        }
    }

    @Test
    void aRecordKeepsTheDefaultsOfTheWriteThatStartedIt() {
        BareReplica replica = replica();
        Layers version = replica.serve(NOTHING);
        replica.write(replica.under(1).set("k", Map.of("text", "Oslo")));
        replica.write(replica.under(2).set("k", Map.of("text", "Bergen")));
        assertThat(fields(replica, version, "credits")).containsExactly(100L);
        replica.write(replica.under(2).add("k", Map.of("credits", 1)));
        assertThat(fields(replica, version, "credits")).containsExactly(101L);
    }

    @Test
    void compactionKeepsTheSetThatMayHaveStartedARecord() {
        BareReplica replica = replica();
        replica.write(replica.under(1).set("k", Map.of("text", "first")));
        replica.write(replica.under(2).add("k", Map.of("i", 1)));
        for (int n = 0; n < 10; n++) {
            replica.write(replica.under(1).set("k", Map.of("text", "x".repeat(100_000))));
        }
        replica.compact();
        assertThat(replica.stream.diskBytes()).isLessThan(500_000);
        assertThat(fields(replica, replica.serve(NOTHING), "credits")).containsExactly(100L);
    }

    @Test
    void appendsUnderTwoSchemasLeaveASmallDelta() {
        BareReplica replica = replica();
        Layers version = replica.serve(NOTHING);
        for (int first = 0; first < 3000; first += 100) {
            replica.write(IntStream.range(first, first + 100)
                    .mapToObj(n -> replica.under(1 + n % 2)
                            .append("k", Map.of("seen", List.of(n % 2 == 0 ? Map.of("n", n) : why(n))), 2000))
                    .toList());
        }
        assertThat(new Lookup(ColdPagePolicy.MAP)
                        .last(version.deltas(), "k".getBytes(UTF_8), 0)
                        .value()
                        .length)
                .isLessThan(2000);
        List<String> expected = IntStream.range(1000, 3000)
                .mapToObj(n -> "{\"n\": %d, \"why\": \"%s\"}".formatted(n, n % 2 == 0 ? "" : "odd"))
                .toList();
        for (Layers either : List.of(version, replica.serve(replica.checkpoint(version, 2500)))) {
            assertThat(replica.read(either, "k").get("seen")).hasToString(expected.toString());
        }
    }

    @Test
    void aReplicaThatStartsAtACheckpointKnowsWhatHadExpiredBeforeIt() {
        spec.setTtlMs(TTL_MS);
        BareReplica old = replica();
        Layers version = old.serve(NOTHING);
        old.write(expiringNothing(old.under(1).add("k", Map.of("i", 1000))));
        expire(old);
        long cut = old.position();
        old.write(expiringNothing(old.under(1).add("k", Map.of("i", 1))));
        assertThat(fields(old, version, "i")).containsExactly(1);

        BareReplica rebuilt = replica();
        rebuilt.writer.trim(cut);
        Layers checkpointed = rebuilt.serve(old.checkpoint(version, cut));
        rebuilt.take(old.log.stream().filter(record -> record.offset() >= cut).toList());
        assertThat(fields(rebuilt, checkpointed, "i")).containsExactly(1);
    }

    @Test
    void aValuesOrderExpiresWithItButADeletesDoesNot() {
        spec.setTtlMs(TTL_MS).setOrderBy("t");
        BareReplica replica = replica();
        BareReplica.Writes writes = replica.under(1);
        Layers version = replica.serve(replica.push(Map.of("pushed", Map.of("t", 10))));
        replica.write(
                writes.set("pushed", Map.of("t", 100)),
                writes.put("put", Map.of("t", 100)),
                writes.put("late", Map.of("t", 100)),
                writes.delete("deleted").setOrder(100),
                writes.put("deleted", Map.of("t", 150)));
        long cut = replica.position();
        replica.nowMs += TTL_MS / 2;
        replica.write(writes.put("late", Map.of("t", 50)));
        replica.nowMs -= TTL_MS / 2;
        expire(replica);
        Layers checkpointed = replica.serve(replica.checkpoint(version, cut));
        replica.write(
                writes.put("pushed", Map.of("t", 5)),
                writes.put("put", Map.of("t", 50)),
                writes.put("deleted", Map.of("t", 50)));
        for (Layers either : List.of(version, checkpointed)) {
            assertThat(replica.read(either, "pushed").get("t")).isEqualTo(10L);
            assertThat(replica.read(either, "put")).isNotNull();
            assertThat(replica.read(either, "deleted")).isNull();
            assertThat(replica.read(either, "late")).isNull();
        }
    }

    @Test
    void aPushRevivesNoDeletedKeyByAnOlderPut() {
        spec.setOrderBy("t");
        BareReplica replica = replica();
        BareReplica.Writes writes = replica.under(1);
        Layers version = replica.serve(NOTHING);
        List.of("k", "quiet", "started", "pushed")
                .forEach(key -> replica.write(writes.delete(key).setOrder(100)));
        replica.write(writes.set("started", Map.of("t", 150)));
        replica.write(
                writes.delete("replaced").setOrder(100),
                writes.put("replaced", Map.of("t", 150)),
                writes.add("replaced", Map.of("i", 1)));
        long cut = replica.position();
        replica.write(writes.put("k", Map.of("t", 50)), writes.set("started", Map.of("t", 160)));
        assertThat(replica.read(version, "k")).isNull();

        version = replica.serve(replica.pushOver(version, cut, Map.of("pushed", Map.of("t", 1))));

        assertThat(replica.read(version, "k")).as("the deleted key").isNull();
        assertThat(replica.read(version, "started").get("t")).isEqualTo(160L);
        assertThat(replica.read(version, "pushed").get("t")).isEqualTo(1L);

        version = replica.serve(replica.checkpoint(version, replica.position()));
        version = replica.serve(replica.pushOver(version, replica.position(), Map.of("other", Map.of("t", 1))));
        List.of("k", "quiet", "pushed", "replaced").forEach(key -> replica.write(writes.put(key, Map.of("t", 50))));

        assertThat(replica.read(version, "k")).isNull();
        assertThat(replica.read(version, "quiet")).isNull();
        assertThat(replica.read(version, "pushed"))
                .as("a key whose delete a push has ended")
                .isNotNull();
        assertThat(replica.read(version, "replaced"))
                .as("a key whose delete a put has ended")
                .isNotNull();
        replica.write(writes.put("quiet", Map.of("t", 100)));
        assertThat(replica.read(version, "quiet")).isNotNull();
    }

    @Test
    void aRecordWithoutALimitExpiresNothingByAWrongClock() {
        spec.setTtlMs(TTL_MS);
        BareReplica old = replica();
        Layers version = old.serve(NOTHING);
        old.write(expiringNothing(old.under(1).put("k", Map.of("i", 1))), heartbeat(old));
        long cut = old.position();
        Beneath checkpoint = old.checkpoint(version, cut);
        old.write(expiringNothing(StreamRecords.HEARTBEAT.toBuilder()));
        old.nowMs += 100 * TTL_MS;
        old.write(old.under(1).put("other", Map.of("i", 1)));
        old.take(List.of(new LogRecord(old.position(), 1, old.nowMs, new byte[] {-1, -1})));
        old.nowMs -= 100 * TTL_MS;
        old.write(heartbeat(old));
        old.nowMs += 100 * TTL_MS;
        old.write(StreamRecords.HEARTBEAT.toBuilder());
        assertThat(old.read(version, "k")).isNotNull();

        BareReplica rebuilt = replica();
        rebuilt.writer.trim(cut);
        Layers checkpointed = rebuilt.serve(checkpoint);
        old.log.stream().filter(record -> record.offset() >= cut).forEach(record -> rebuilt.take(List.of(record)));
        assertThat(rebuilt.read(checkpointed, "k")).isNotNull();
    }

    @Test
    void inAnEarlierReleasesLogItStillExpiresByItsOwnTime() {
        spec.setTtlMs(TTL_MS);
        BareReplica replica = replica();
        Layers version = replica.serve(NOTHING);
        replica.write(StreamRecords.HEARTBEAT.toBuilder(), replica.under(1).set("k", Map.of("i", 1)));
        replica.nowMs += TTL_MS;
        replica.write(replica.under(1).set("k", Map.of("t", 2)));
        assertThat(fields(replica, version, "i", "t")).containsExactly(0, 2L);
    }

    private static Map<String, Object> why(int n) {
        return Map.of("n", n, "why", "odd");
    }

    private static void expire(BareReplica replica) {
        replica.nowMs += TTL_MS;
        replica.write(heartbeat(replica));
    }

    /** A leader's. */
    private static StreamRecord.Builder heartbeat(BareReplica replica) {
        return StreamRecords.HEARTBEAT.toBuilder()
                .setExpiry(ExpiryLimit.newBuilder().setUntilMs(replica.nowMs).setRequired(true));
    }

    private static StreamRecord.Builder expiringNothing(StreamRecord.Builder record) {
        return record.setExpiry(ExpiryLimit.getDefaultInstance());
    }

    private static List<Object> fields(BareReplica replica, Layers version, String... names) {
        return List.of(names).stream().map(replica.read(version, "k")::get).toList();
    }

    private BareReplica replica() {
        Dataset dataset =
                Dataset.newBuilder().setSpec(spec).addAllSchemas(SCHEMAS).build();
        replicas.add(new BareReplica(dir.resolve("replica-" + replicas.size()), dataset, Sizes.DEFAULT));
        return replicas.getLast();
    }
}
