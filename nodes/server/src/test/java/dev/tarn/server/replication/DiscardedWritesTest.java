package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.Limits;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** S419: a write with an id counts once in each version, whatever a restore has discarded. */
class DiscardedWritesTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "n", "type": "long", "default": 0}, {"name": "text", "type": "string", "default": ""}]}""")
            .build();

    @TempDir
    Path dir;

    private BareReplica replica;
    private BareReplica.Writes writes;

    @BeforeEach
    void open() {
        replica = new BareReplica(dir.resolve("leader"), DATASET, Sizes.DEFAULT);
        writes = replica.under(1);
    }

    @AfterEach
    void close() {
        replica.close();
    }

    @Test
    void eachCountsOnceInTheRestoredVersionAndInTheOneBefore() {
        Layers before = replica.serve(Beneath.of(null, 0));
        replica.write(add(1));
        long backup = replica.position();
        // The backup has the first copy of one of these.
        replica.write(add(1), add(10), add(10));
        Beneath restored = restore(backup, 1);
        Layers live = replica.serve(restored);

        replica.write(add(1), add(10), add(10), add(100));
        replica.write(add(1), add(10), add(100));

        assertThat(n(replica, live)).isEqualTo(111);
        assertThat(n(replica, before)).isEqualTo(111);
        assertThat(n(replica, replica.serve(replica.checkpoint(live, restored.cut()))))
                .isEqualTo(111);

        replica.nowMs += 3 * Limits.ID_WINDOW_MS;
        replica.write(StreamRecords.HEARTBEAT.toBuilder());
        replica.compact();
        assertThat(n(replica, replica.serve(restored))).as("folded long after").isEqualTo(111);
        try (BareReplica rebuilt = new BareReplica(dir.resolve("rebuilt"), DATASET, Sizes.DEFAULT)) {
            rebuilt.take(replica.log);
            assertThat(n(rebuilt, rebuilt.serve(restored))).isEqualTo(111);
        }
    }

    /** W520. */
    @Test
    void aDiscardedCopyStillRenewsTheIdOfAWriteThatTheBackupHas() {
        replica.write(add(1));
        long backup = replica.position();
        replica.nowMs += Limits.ID_WINDOW_MS;
        replica.write(add(1));
        Layers restored = replica.serve(restore(backup, 1));

        replica.nowMs++;
        replica.write(add(1));

        assertThat(n(replica, restored)).isEqualTo(1);
    }

    @Test
    void putsSetsAndDeletesKeepTheirOrder() {
        Layers before = replica.serve(Beneath.of(null, 0));
        String text = "x".repeat(5_000);
        var put = writes.put("k", Map.of("n", 5, "text", text)).setId("put");
        var set = writes.set("k", Map.of("n", 7)).setId("set");
        var delete = writes.delete("k").setId("delete");
        replica.write(put, set, delete);
        Layers restored = replica.serve(restore(0, 1));

        replica.write(put);
        replica.write(add(10));
        assertThat(n(replica, restored)).isEqualTo(15);
        assertThat(replica.read(restored, "k").get("text")).hasToString(text);

        replica.write(writes.set("k", Map.of("n", 20)), set);
        replica.compact();
        assertThat(n(replica, restored)).isEqualTo(7);

        replica.write(delete);
        assertThat(replica.read(restored, "k")).isNull();
        assertThat(n(replica, before)).isEqualTo(20);
        assertThat(n(replica, replica.serve(Beneath.of(null, 0)))).isEqualTo(20);
    }

    private StreamRecord.Builder add(int amount) {
        return writes.add("k", Map.of("n", amount)).setId("add " + amount);
    }

    private Beneath restore(long backup, int n) {
        Beneath rows = replica.push(Map.of("k", Map.of("n", n)));
        return new Beneath(
                rows.base(),
                null,
                rows.cut(),
                Long.MIN_VALUE,
                0,
                0,
                -1,
                false,
                "",
                ImmutableRangeSet.of(Range.closedOpen(backup, rows.cut())),
                Long.MIN_VALUE,
                ImmutableRangeSet.of());
    }

    private static long n(BareReplica of, Layers version) {
        return (Long) of.read(version, "k").get("n");
    }
}
