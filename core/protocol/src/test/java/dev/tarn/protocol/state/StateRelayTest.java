package dev.tarn.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Decision;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.MoveHorizon;
import dev.tarn.proto.OffsetRecord;
import dev.tarn.proto.Region;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateRelayTest {
    private static final ClusterState LARGE = ControlFold.EMPTY.toBuilder()
            .setNextOffset(10)
            // 4 MiB that don't compress.
            .addAllRetiredIds(new Random(1).longs(1 << 19).boxed().toList())
            .build();

    private long nowMs;
    private Runnable endOfWait;
    private final StateRelay feed = new StateRelay(
            new Loop() {
                @Override
                public long nowMs() {
                    return nowMs;
                }

                @Override
                public Timer schedule(long delayMs, Runnable task) {
                    endOfWait = task;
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
        assertThat(feed.answer(poll(ControlFold.FORMAT).setNextOffset(9).build()))
                .isCompletedExceptionally();
        nowMs += 100;
        assertThat(askFromNothing()).isCompleted();
    }

    @Test
    void aSharedSnapshotComesWithTheRecordsSince() throws IOException {
        askFromNothing().join();
        feed.append(10, ControlRecord.getDefaultInstance());
        StateUpdate update = askFromNothing().join().getStateUpdate();
        assertThat(Snapshots.decode(update.getSnapshot()).getNextOffset()).isEqualTo(10);
        assertThat(update.getRecordsList()).extracting(OffsetRecord::getOffset).containsExactly(10L);
    }

    @Test
    void aSnapshotIsCompressedAndPassedOnAsItCame() throws IOException {
        ClusterState later = ControlFold.EMPTY.toBuilder()
                .setNextOffset(20)
                .addAllRetiredIds(new Random(2).longs(1 << 18, 0, 256).boxed().toList())
                .build();
        ByteString sent = Snapshots.encode(later);
        assertThat(sent.size()).isLessThan(later.getSerializedSize() / 3);
        feed.receive(sent);
        assertThat(feed.state()).isEqualTo(later);
        assertThat((Object) askFromNothing().join().getStateUpdate().getSnapshot())
                .isSameAs(sent);
    }

    /** A token that a newer client has shortened is of no use to one that lacks the horizon. */
    @Test
    void aClientThatOnlyGetsSnapshotsGetsOneWhenAHorizonMoves() throws IOException {
        feed.reset(ControlFold.EMPTY.toBuilder()
                .setNextOffset(20)
                .setLogId(1)
                .setRaisedFormat(ControlFold.FORMAT)
                .putRegions("east", Region.newBuilder().setTerm(1).build())
                .putDatasets(
                        "d",
                        Dataset.newBuilder()
                                .setSpec(DatasetSpec.newBuilder().setPartitions(1))
                                .build())
                .build());
        Decision.Builder move = Decision.newBuilder()
                .setRegion("east")
                .setTerm(1)
                .setMoveHorizon(MoveHorizon.newBuilder().setDataset("d").addSteps(7));
        feed.append(20, ControlFold.record(move.build()));

        CompletableFuture<Reply> reply = feed.answer(poll(6).setNextOffset(20).build());
        endOfWait.run();
        assertThat(Snapshots.decode(reply.join().getStateUpdate().getSnapshot()).getDatasetsMap())
                .hasEntrySatisfying(
                        "d",
                        dataset -> assertThat(dataset.getHorizon().getPositionsList())
                                .containsExactly(7L));
    }

    private CompletableFuture<Reply> askFromNothing() {
        return feed.answer(poll(ControlFold.FORMAT).build());
    }

    private static SyncState.Builder poll(int knownFormat) {
        return SyncState.newBuilder().setPosition(LogPosition.newBuilder().setKnownFormat(knownFormat));
    }
}
