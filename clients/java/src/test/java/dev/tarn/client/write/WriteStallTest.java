package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.client.FakeCluster;
import dev.tarn.client.RawDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

class WriteStallTest {
    private static final Write PUT = Write.put(new byte[] {1}, new byte[] {1});
    private static final Write FIRST_ID = Write.delete(new byte[] {2}).withId("first");

    private final FakeCluster cluster = new FakeCluster();
    private final RawDataset dataset;

    WriteStallTest() {
        cluster.change(state -> state.setLogId(1));
        dataset = cluster.connect().raw("d");
        cluster.await(dataset.writeAsync(List.of(PUT))).requireSaved();
        cluster.nodes("controller").forEach(node -> node.silent = true);
    }

    @Test
    void aFirstIdThatNoControllerTakesHoldsUpNoOtherWriteForLong() {
        List<Write> sameKey = List.of(Write.delete(new byte[] {1}).withId("first"));
        var withIds = List.of(dataset.writeAsync(sameKey), dataset.writeAsync(sameKey));
        var plain = dataset.writeAsync(List.of(PUT));

        cluster.loop.runFor(WriteQueue.PATIENCE_MS + 1000);

        assertThat(plain).as("the plain write").isCompletedWithValueMatching(WriteResult::saved);
        cluster.nodes("controller").forEach(node -> node.silent = false);
        cluster.loop.runFor(60_000);
        assertThat(withIds).allMatch(write -> write.join().outcome() == WriteResult.Outcome.REFUSED);
        assertThat(cluster.await(cluster.log.endOffsets(Topic.stream(1), FakeCluster.PARTITIONS)))
                .as("records by partition")
                .containsOnly(0L, 2L)
                .containsOnlyOnce(2L);
    }

    @Test
    void onceTheControllersHaveBeenAwayForThatLongItHoldsUpNoneAtAll() {
        cluster.cutOff = true;
        cluster.loop.runFor(WriteQueue.PATIENCE_MS + 1000);
        var withId = dataset.writeAsync(List.of(FIRST_ID));
        var plain = dataset.writeAsync(List.of(PUT));

        cluster.loop.runFor(100);

        assertThat(plain).isCompletedWithValueMatching(WriteResult::saved);
        assertThat(withId.join().outcome()).isEqualTo(WriteResult.Outcome.REFUSED);
    }

    @Test
    void noUnknownOutcomeIsReportedWhileAWriteGoesOn() {
        var all = CompletableFuture.allOf(dataset.writeAsync(List.of(FIRST_ID))).orTimeout(1, TimeUnit.SECONDS);
        Thread.currentThread().interrupt();
        Throwable thrown = catchThrowable(() -> TarnClient.await(all));
        assertThat(Thread.interrupted()).isTrue();
        assertThat(TarnException.from(thrown).code())
                .as("an interrupted wait for a future that the caller has made")
                .isEqualTo(ErrorCode.INTERRUPTED);
    }

    @Test
    void anInterruptedCallerStillGetsItsWritesOutcome() throws Exception {
        var write = dataset.writeAsync(List.of(FIRST_ID));
        FutureTask<Boolean> call = new FutureTask<>(() -> {
            Thread.currentThread().interrupt();
            return TarnClient.await(write).saved() && Thread.interrupted();
        });
        Thread caller = new Thread(call);
        caller.start();
        caller.join(200);

        cluster.nodes("controller").forEach(node -> node.silent = false);
        cluster.await(write);
        assertThat(call.get()).isTrue();
    }

    @Test
    void oneThatHoldsUpNobodyWaitsForAController() {
        var withId = dataset.writeAsync(List.of(FIRST_ID));
        cluster.loop.runFor(WriteQueue.PATIENCE_MS + 1000);

        cluster.nodes("controller").forEach(node -> node.silent = false);

        cluster.await(withId).requireSaved();
    }

    @Test
    void onlyWritesThatShareNoKeyWithAWaitingOnePassIt() {
        var withId = dataset.writeAsync(List.of(FIRST_ID));
        var sameKey = dataset.writeAsync(List.of(put(2), put(3)));
        var behindThat = dataset.writeAsync(List.of(put(3)));
        var other = dataset.writeAsync(List.of(put(4)));

        cluster.loop.runFor(500);

        assertThat(other).isCompletedWithValueMatching(WriteResult::saved);
        assertThat(List.of(withId, sameKey, behindThat)).noneMatch(CompletableFuture::isDone);
        cluster.nodes("controller").forEach(node -> node.silent = false);
        cluster.loop.runFor(8_000);
        assertThat(List.of(withId, sameKey, behindThat))
                .allMatch(write -> write.isDone() && write.join().saved());
    }

    @Test
    void aPutBesideATopicThatWasTheOnlyWriterNeedsNoController() {
        cluster.change(state -> state.setRaisedFormat(5));
        cluster.putDataset(
                2,
                DatasetSpec.newBuilder().setName("r").addKeyColumns("id").setOrderBy("at"),
                SchemaBuilder.record("Row")
                        .fields()
                        .requiredLong("id")
                        .requiredLong("at")
                        .endRecord()
                        .toString());
        cluster.changeDataset(
                "r", fed -> fed.setStreamed(true).addFeeds(Feed.newBuilder().setOnlyWriter(true)));

        var put = cluster.connect().records("r").writeAsync(List.of(RecordWrite.put(1L, Map.of("at", 1L))));
        cluster.loop.runFor(5_000);

        assertThat(put).as("the first plain put beside a topic").isDone();
        put.join().requireSaved();
    }

    private static Write put(int key) {
        return Write.put(new byte[] {(byte) key}, new byte[] {1});
    }
}
