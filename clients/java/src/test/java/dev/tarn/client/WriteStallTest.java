package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteStallTest {
    private static final Write PUT = Write.put(new byte[] {1}, new byte[] {1});

    private final FakeCluster cluster = new FakeCluster();

    @Test
    @KnownBug(value = "H32", failsWith = "the plain write")
    void aFirstIdThatNoControllerTakesHoldsUpNoOtherWriteForLong() {
        cluster.change(state -> state.setLogId(1));
        RawDataset dataset = cluster.connect().raw("d");
        cluster.await(dataset.writeAsync(List.of(PUT))).requireSaved();
        cluster.nodes("controller").forEach(node -> node.silent = true);
        dataset.writeAsync(List.of(Write.delete(new byte[] {2}).withId("first")));
        var plain = dataset.writeAsync(List.of(PUT));

        cluster.loop.runFor(WriteQueue.PATIENCE_MS + 1000);

        assertThat(plain).as("the plain write").isCompletedWithValueMatching(WriteResult::saved);
    }
}
