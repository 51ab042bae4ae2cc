package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.OffsetRecord;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateFeedTest {
    private static final ClusterState LARGE = ControlFold.EMPTY.toBuilder()
            .setNextOffset(10)
            .putDatasets(
                    "d", Dataset.newBuilder().addSchemas("x".repeat(4 << 20)).build())
            .build();

    private long nowMs;
    private final StateFeed feed = new StateFeed(
            new Loop() {
                @Override
                public long nowMs() {
                    return nowMs;
                }

                @Override
                public Timer schedule(long delayMs, Runnable task) {
                    return () -> {};
                }

                @Override
                public void execute(Runnable task) {
                    task.run();
                }
            },
            LARGE);

    @Test
    void aCrowdGetsSnapshotsNoFasterThanALinkCarriesThem() {
        assertThat(Stream.generate(this::askFromNothing).limit(100).filter(reply -> !reply.isCompletedExceptionally()))
                .hasSize(16);
        assertThat(feed.answer(SyncState.newBuilder().setNextOffset(9).build())).isCompletedExceptionally();
        nowMs += 100;
        assertThat(askFromNothing()).isCompleted();
    }

    @Test
    void aSharedSnapshotComesWithTheRecordsSince() throws InvalidProtocolBufferException {
        askFromNothing().join();
        feed.append(10, ControlRecord.getDefaultInstance());
        StateUpdate update = askFromNothing().join().getStateUpdate();
        assertThat(ClusterState.parseFrom(update.getSnapshot()).getNextOffset()).isEqualTo(10);
        assertThat(update.getRecordsList()).extracting(OffsetRecord::getOffset).containsExactly(10L);
    }

    private CompletableFuture<Reply> askFromNothing() {
        return feed.answer(SyncState.getDefaultInstance());
    }
}
