package dev.tarn.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowRoom;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamState;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deltas that are behind their stream, and a stream that is behind its leader's. */
class BacklogTest {
    private static final Dataset DATASET = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "a", "type": "long", "default": 0}, {"name": "n", "type": "long", "default": 0}]}""")
            .build();
    private static final Sizes SIZES = new Sizes(64 << 10, 1024, 1024);
    private static final Beneath NOTHING = Beneath.of(null, 0);

    @TempDir
    Path dir;

    private BareReplica leader;

    @BeforeEach
    void open() {
        leader = new BareReplica(dir.resolve("leader"), DATASET, SIZES);
    }

    @AfterEach
    void close() {
        leader.close();
    }

    @Test
    void aBacklogOfSmallChunksIsNotTakenForAShortOne() {
        addOneByOne(1000);
        DeltaStore deltas = leader.open(NOTHING);
        while (!deltas.isCloseBehind()) {
            deltas.catchUp(DATASET);
        }
        assertThat(deltas.store().state().position()).isEqualTo(1000);
    }

    @Test
    void theStreamWaitsOnlyForAFewStepsOfANewVersionsFold() {
        DeltaStore deltas = leader.open(NOTHING);
        deltas.catchUp(DATASET);
        addOneByOne(1000);
        assertThat(leader.writer.attach(deltas)).isFalse();
        assertThat(deltas.store().state().position()).isLessThan(100);

        addOneByOne(1);
        BareReplica.attach(leader.writer, deltas);
        addOneByOne(1);
        assertThat(leader.read(deltas.layers(), "k").get("n")).isEqualTo(1002L);
    }

    @Test
    void aReadThatBeganBeforeAChunkWithGapsIsRefused() {
        try (BareReplica follower = new BareReplica(dir.resolve("follower"), DATASET, SIZES)) {
            Layers version = follower.serve(NOTHING);
            for (int round = 1; round <= 5000; round++) {
                leader.write(
                        leader.under(1).set("k", Map.of("a", round)),
                        leader.under(1).add("k", Map.of("n", 1)));
            }
            leader.compact();
            StreamState before = follower.stream.state();
            StreamChunk withGaps = leader.stream.readChunk(0, 1);
            assertThat(withGaps.end().complete()).isFalse();

            follower.writer.write(withGaps);
            StreamEntry found = new Lookup(ColdPagePolicy.MAP).last(version.deltas(), new byte[] {'k'}, 0);
            while (!follower.stream.state().complete()) {
                follower.writer.write(leader.stream.readChunk(follower.position(), 1 << 20));
            }

            assertThatThrownBy(() -> follower.reader(version).resolve(found, before, null, RowRoom.UNBOUNDED))
                    .as("the delta has additions without the sets before them")
                    .isInstanceOfSatisfying(
                            TarnException.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
            assertThat(follower.read(version, "k")).hasToString("{\"a\": 5000, \"n\": 5000}");
        }
    }

    private void addOneByOne(int count) {
        for (int i = 0; i < count; i++) {
            leader.write(leader.under(1).add("k", Map.of("n", 1)));
        }
    }
}
