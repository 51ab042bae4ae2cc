package dev.tarn.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClockDoubt;
import dev.tarn.proto.ClockStep;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The controllers' own clocks are five hours ahead of the log's throughout. */
class CutsTest {
    private static final long HOUR_MS = 3_600_000;

    private final FakeCluster cluster = new FakeCluster();
    private long lastPush;

    @BeforeEach
    void createDataset() {
        cluster.wallErrorMs = 5 * HOUR_MS;
        cluster.run(FakeCluster.command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(3))));
        cluster.run(FakeCluster.command().setOpenStream(Nothing.getDefaultInstance()));
    }

    /** Returns its offset in partition 0, ten seconds later. */
    private long write() {
        long offset = cluster.join(cluster.admin.append(Topic.stream(FakeCluster.DATASET_ID), 0, new byte[0]));
        cluster.loop.runFor(10_000);
        return offset;
    }

    private Push begin(BeginPush.Builder begin) {
        cluster.run(FakeCluster.command().setBeginPush(begin.setPushId(++lastPush)));
        return States.push(cluster.dataset(), lastPush).orElseThrow();
    }

    /** Only a restore may ask for it. */
    private static BeginPush.Builder now() {
        return BeginPush.newBuilder().setNow(Nothing.getDefaultInstance()).setOfRestore(true);
    }

    private static BeginPush.Builder at(long timeMs) {
        return BeginPush.newBuilder().setTimeMs(timeMs);
    }

    @Test
    void noSenderGetsNowOrARewind() {
        write();
        assertThatThrownBy(() -> begin(now().setOfRestore(false))).hasMessageContainingAll("'now'", "tarn cut");
        assertThatThrownBy(() -> cluster.run(FakeCluster.command()
                        .setSetSettings(SetSettings.newBuilder().setRewindMs(1))))
                .hasMessageContaining("can't have a rewind");
        CreateDataset.Builder create =
                CreateDataset.newBuilder().setSpec(DatasetSpec.newBuilder().setRewindMs(0));
        assertThatThrownBy(() ->
                        cluster.run(FakeCluster.command().setDataset("other").setCreateDataset(create)))
                .hasMessageContaining("can't have a rewind");
        assertThat(cluster.dataset().getPushesList()).isEmpty();
    }

    @Test
    void nowGoesByTheLogsClock() {
        write();
        long second = write();
        long beforeMs = cluster.wallMs();
        Push push = begin(now());
        assertThat(push.getCut(0)).isGreaterThan(second);
        assertThat(push.getAsOfMs()).isBetween(beforeMs - 50, cluster.wallMs());
    }

    @Test
    void theIdsFromBeforeAStepOfTheTimeAreKept() {
        cluster.run(FakeCluster.command().setTakeIds(Nothing.getDefaultInstance()));
        write();
        long recent = write();
        long untilMs = cluster.wallMs();
        cluster.loop.runFor(800_000);
        assertThat(begin(now()).getKeepFrom(0)).isGreaterThan(recent);
        cluster.steps.add(ClockStep.newBuilder()
                .setUntilMs(untilMs)
                .setToMs(cluster.wallMs())
                .build());
        assertThat(begin(now()).getKeepFrom(0)).isLessThanOrEqualTo(recent);
    }

    @Test
    void refusesOnlyTimesThatAreInDoubt() {
        write();
        long fromMs = cluster.wallMs();
        write();
        cluster.doubts.add(ClockDoubt.newBuilder()
                .setFromMs(fromMs)
                .setUntilMs(fromMs + 5_000)
                .setReason("the clocks differed")
                .build());
        long third = write();
        assertThatThrownBy(() -> begin(at(fromMs + 2_000)))
                .hasMessageContainingAll("is in doubt", "the clocks differed", "tarn cut");
        assertThat(begin(at(fromMs - 2_000)).getCut(0)).isEqualTo(third - 1);
        assertThat(begin(at(fromMs + 8_000)).getCut(0)).isEqualTo(third);
        assertThat(begin(now()).getCut(0)).isGreaterThan(third);
    }

    @Test
    void refusesATimeWhileBrokersDisagree() {
        long timeMs = cluster.wallMs();
        write();
        int[] appends = {0};
        cluster.brokerErrorMs = () -> appends[0]++ % 2 * -4_000L;
        assertThatThrownBy(() -> begin(at(timeMs))).hasMessageContainingAll("is in doubt", "s apart");
        assertThat(begin(now()).getCut(0)).isPositive();
    }

    @Test
    void aCutThatWasTakenIsKeptAsItIs() {
        long first = write();
        write();
        cluster.doubts.add(ClockDoubt.getDefaultInstance());
        BeginPush.Builder taken = at(cluster.wallMs() + HOUR_MS).setTaken(true);
        Push push = begin(taken.clone().addAllCut(List.of(first + 1, 0L, 0L)));
        assertThat(push.getCutList()).containsExactly(first + 1, 0L, 0L);
        assertThat(push.getAsOfMs()).isLessThanOrEqualTo(cluster.wallMs());
        assertThatThrownBy(() -> begin(taken.clone().addAllCut(List.of(first + 100, 0L, 0L))))
                .hasMessageContaining("not one of this dataset's");
    }

    @Test
    void aCutOfBytesIsNeverRaisedPastAWriteFromAfterItsTime() {
        long datedMs = cluster.wallMs();
        write();
        long later = write();
        begin(at(datedMs).setTaken(true).addAllCut(List.of(later + 1, 0L, 0L)));
        Manifest.Builder manifest =
                Manifest.newBuilder().addAllPartitions(Collections.nCopies(3, PartitionManifest.getDefaultInstance()));
        cluster.run(FakeCluster.command()
                .setSealPush(SealPush.newBuilder()
                        .setPushId(lastPush)
                        .setConfirmed(true)
                        .setManifest(manifest)));
        cluster.loop.runUntil(
                20_000, () -> States.currentVersion(cluster.dataset()).getPushId() == lastPush);
        assertThatThrownBy(() -> begin(at(datedMs + 5_000))).hasMessageContaining("before the cut of version 1");
        assertThat(begin(at(datedMs + 15_000)).getCut(0)).isGreaterThan(later);
    }

    @Test
    void aDeposedLeadersEndIsNeverACut() {
        long firstMs = cluster.wallMs();
        long first = write();
        long secondMs = cluster.wallMs();
        long second = write();
        cluster.log.depose(Topic.stream(FakeCluster.DATASET_ID), 0, second);
        assertThatThrownBy(() -> begin(now())).hasMessageContainingAll("no cut", "partitions [0]");
        assertThatThrownBy(() -> begin(at(secondMs + 5_000))).hasMessageContainingAll("no cut", "partitions [0]");
        assertThat(begin(at(firstMs)).getCut(0)).isEqualTo(first);
        List<Long> taken = List.of(second + 1, 0L, 0L);
        assertThat(begin(at(secondMs).setTaken(true).addAllCut(taken)).getCutList())
                .isEqualTo(taken);
    }

    @Test
    void aLastCopyThatLeadsProvesItsEnd() {
        long last = write();
        cluster.log.stall(Topic.stream(FakeCluster.DATASET_ID), 0);
        assertThat(begin(at(cluster.wallMs())).getCut(0)).isEqualTo(last + 1);
        assertThat(begin(now()).getCut(0)).isEqualTo(last + 1);
    }

    @Test
    void aControllerTakesOnlyAFewCutsAtOnce() {
        List<CompletableFuture<Reply>> replies = LongStream.rangeClosed(101, 110)
                .mapToObj(id -> cluster.send("east-c0", FakeCluster.command().setBeginPush(now().setPushId(id))))
                .toList();
        cluster.loop.runFor(1_000);
        assertThat(replies)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(6)
                .allMatch(reply -> TarnException.from(reply.exceptionNow()).code() == ErrorCode.OVERLOADED);
        cluster.join(cluster.send("east-c0", FakeCluster.command().setBeginPush(now().setPushId(111))));
        assertThat(cluster.dataset().getPushesList()).hasSize(5);
    }
}
