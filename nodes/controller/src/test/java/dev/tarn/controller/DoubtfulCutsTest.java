package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClockError;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.States;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cuts that would hide a write, or count one twice. */
class DoubtfulCutsTest {
    private static final Topic STREAM = Topic.stream(DATASET_ID);
    private static final Nothing NOTHING = Nothing.getDefaultInstance();
    private static final StreamRecord PUT =
            StreamRecord.newBuilder().setPut(ByteString.EMPTY).build();
    private static final StreamRecord DELETE =
            StreamRecord.newBuilder().setDelete(true).build();
    private static final StreamRecord HEARTBEAT =
            StreamRecord.newBuilder().setHeartbeat(true).build();
    private static final StreamRecord ADD =
            StreamRecord.newBuilder().setAdd(FieldUpdates.getDefaultInstance()).build();
    private static final StreamRecord APPEND = StreamRecord.newBuilder()
            .setAppend(FieldUpdates.getDefaultInstance())
            .build();

    private final FakeCluster cluster = new FakeCluster();
    private long lastPush;

    @BeforeEach
    void createDataset() {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1).addKeyColumns("id"))));
    }

    private long write(StreamRecord record) {
        cluster.run(command().setOpenStream(NOTHING));
        return cluster.join(cluster.admin.append(STREAM, 0, record.toByteArray()));
    }

    private Push begin(BeginPush.Builder begin) {
        cluster.run(command().setBeginPush(begin.setPushId(++lastPush)));
        return States.push(cluster.dataset(), lastPush).orElseThrow();
    }

    private void activate() {
        activate(lastPush);
    }

    private void activate(long pushId) {
        cluster.run(command()
                .setSealPush(SealPush.newBuilder()
                        .setPushId(pushId)
                        .setConfirmed(true)
                        .setManifest(Manifest.newBuilder().addPartitions(PartitionManifest.getDefaultInstance()))));
        cluster.loop.runUntil(
                20_000, () -> States.currentVersion(cluster.dataset()).getPushId() == pushId);
    }

    private static BeginPush.Builder at(long timeMs) {
        return BeginPush.newBuilder().setTimeMs(timeMs);
    }

    @Test
    void aCutOfNowIsDatedAfterAllThatItHides() {
        write(DELETE);
        cluster.connections.get("central-c1").setDelayMs(() -> 300);
        CompletableFuture<Reply> begun = cluster.send(
                "central-c1",
                command()
                        .setBeginPush(BeginPush.newBuilder()
                                .setPushId(1)
                                .setNow(NOTHING)
                                .setOfRestore(true)));
        cluster.loop.runFor(1_000);
        long sentMs = cluster.wallMs();
        long offset = cluster.join(cluster.admin.append(STREAM, 0, DELETE.toByteArray()));
        cluster.join(begun);
        Push push = cluster.dataset().getPushes(0);
        assertThat(push.getCut(0)).isGreaterThan(offset);
        assertThat(push.getAsOfMs()).isGreaterThanOrEqualTo(sentMs);
    }

    @Test
    void aCutIsNeverRaisedPastAWriteFromAfterItsTime() {
        write(DELETE);
        long datedMs = cluster.wallMs();
        cluster.loop.runFor(3_000);
        long later = write(DELETE);
        begin(at(datedMs).setTaken(true).addCut(later + 1));
        activate();
        assertThatThrownBy(() -> begin(at(datedMs + 500))).hasMessageContaining("before the cut of version 1");
        assertThat(begin(at(cluster.wallMs())).getCut(0)).isGreaterThan(later);
    }

    @Test
    void norByAVersionThatIsActivatedWhileThePushBegins() {
        write(DELETE);
        long datedMs = cluster.wallMs();
        cluster.loop.runFor(3_000);
        long later = write(DELETE);
        begin(at(datedMs).setTaken(true).addCut(later + 1));

        cluster.connections.get("west-c1").setDelayMs(() -> 100);
        CompletableFuture<Reply> begun =
                cluster.send("west-c1", command().setBeginPush(at(datedMs + 500).setPushId(2)));
        // The controller makes the push's topic after it has checked the cut, and before it records the push.
        while (!cluster.join(cluster.admin.topics()).contains(Topic.batch(DATASET_ID, 2))) {
            assertThat(begun).isNotDone();
            cluster.loop.runFor(1);
        }
        cluster.paused.add("west-c1");
        activate(1);
        cluster.paused.clear();
        cluster.loop.runUntil(20_000, begun::isDone);
        cluster.loop.runFor(1_000);

        assertThat(cluster.dataset().getPushesList())
                .as("a running push that hides the later write")
                .noneMatch(push -> States.running(push) && push.getCut(0) > later);
    }

    @Test
    void aMergeWithoutAnEventTimeNearTheTimeRefusesThePush() {
        for (StreamRecord merge : new StreamRecord[] {ADD, APPEND}) {
            long offset = write(merge);
            long savedMs = cluster.wallMs();
            cluster.loop.runFor(5_000);
            for (long awayMs : new long[] {-900, 200, 900}) {
                assertThatThrownBy(() -> begin(at(savedMs + awayMs)))
                        .hasMessageContainingAll("twice", "--confirm=close-additions@", "event time");
            }
            assertThat(begin(at(savedMs - 1_100)).getCut(0)).isLessThanOrEqualTo(offset);
            assertThat(begin(at(savedMs + 1_100)).getCut(0)).isGreaterThan(offset);
        }
    }

    /** H1507. */
    @Test
    void aConfirmationCoversOnlyTheAdditionsThatItsRefusalCounted() {
        clocksWereBehindByAtMost(50, 0);
        long first = write(ADD);
        long timeMs = cluster.wallMs() + 200;
        String one = stateOfRefusal(at(timeMs));
        cluster.loop.runFor(timeMs + 200 - cluster.wallMs());
        long after = write(ADD);
        cluster.loop.runFor(3_000);
        write(ADD);

        String two = stateOfRefusal(at(timeMs).addCloseAdditions(one));
        assertThat(stateOfRefusal(at(timeMs + 1).addCloseAdditions(two))).isNotEqualTo(two);
        assertThat(begin(at(timeMs).addCloseAdditions(two)).getCut(0))
                .as("a cut after the first addition, and before the others")
                .isBetween(first + 1, after);
    }

    private String stateOfRefusal(BeginPush.Builder begin) {
        return catchThrowable(() -> begin(begin)).getMessage().replaceFirst("(?s).*close-additions@(\\w+).*", "$1");
    }

    @Test
    void aMergeWithAnEventTimeRefusesOnlyThePushOfAnExport() {
        write(ADD.toBuilder().setEventMs(1).build());
        assertThatThrownBy(() -> begin(at(cluster.wallMs()).setExported(Exported.getDefaultInstance())))
                .hasMessageContainingAll("twice", "--confirm=close-additions@");
    }

    @Test
    void otherWritesNearTheTimeDoNot() {
        long first = write(ADD.toBuilder().setEventMs(1).build());
        write(DELETE);
        assertThat(begin(at(cluster.wallMs())).getCut(0)).isEqualTo(first);
    }

    private void clocksWereBehindByAtMost(int behindMs, long fromMs) {
        cluster.clockErrors.add(ClockError.newBuilder()
                .setFromMs(fromMs)
                .setUntilMs(cluster.wallMs() + 600_000)
                .setBehindMs(behindMs)
                .build());
    }

    /** The limit W664: no clock can tell whether a put within the clocks' error came before the time, so it stays on top. */
    @Test
    void aPutFromJustBeforeTheTimeLiesBelowTheCutUnlessItIsWithinTheClocksError() {
        clocksWereBehindByAtMost(50, 0);
        long offset = write(PUT);
        long savedMs = cluster.wallMs();
        cluster.loop.runFor(2_000);
        assertThat(begin(at(savedMs + 200)).getCut(0)).isGreaterThan(offset);
        assertThat(begin(at(savedMs + 40)).getCut(0)).isEqualTo(offset);
    }

    @Test
    void theCutIsASecondEarlyWhereNoLogNodeCanSayMore() {
        long offset = write(PUT);
        long asOfMs = cluster.wallMs() + 900;
        clocksWereBehindByAtMost(50, asOfMs - 500);
        cluster.loop.runFor(2_000);
        assertThat(begin(at(asOfMs)).getCut(0)).isEqualTo(offset);
    }

    @Test
    void anEventFromAfterTheTimeIsNotHiddenThoughItWasSavedJustBefore() {
        clocksWereBehindByAtMost(50, 0);
        write(PUT);
        long asOfMs = cluster.wallMs() + 500;
        long offset = write(ADD.toBuilder().setEventMs(asOfMs).build());
        cluster.loop.runFor(2_000);
        assertThat(begin(at(asOfMs)).getCut(0)).isEqualTo(offset);
    }

    @Test
    void aCutFromBeforeAnyWriteCanBeUsedAgain() {
        long mark = cluster.join(cluster.admin.append(STREAM, 0, HEARTBEAT.toByteArray()));
        BeginPush.Builder taken = at(cluster.wallMs()).setTaken(true).addCut(mark);
        begin(taken);
        activate();
        begin(taken);
        activate();
        long written = write(DELETE);
        assertThat(begin(taken).getCut(0)).isLessThanOrEqualTo(written);
    }

    private BeginPush.Builder takeCut() {
        long mark = cluster.join(cluster.admin.append(STREAM, 0, HEARTBEAT.toByteArray()));
        BeginPush.Builder taken = at(cluster.wallMs()).setTaken(true).addCut(mark);
        cluster.loop.runFor(1_000);
        return taken;
    }

    @Test
    void anOlderCutIsRefusedBeforeAnyWriteToo() {
        BeginPush.Builder monday = takeCut();
        begin(takeCut());
        activate();
        assertThatThrownBy(() -> begin(monday)).hasMessageContaining("before that of version 1");
    }

    @Test
    void soIsOneFromBeforeAPushThatGaveNoTime() {
        BeginPush.Builder monday = takeCut();
        begin(BeginPush.newBuilder());
        activate();
        assertThatThrownBy(() -> begin(monday)).hasMessageContaining("before that of version 1");
    }

    @Test
    void aRestoreRefusesOnlyACutFromBeforeItsExport() {
        BeginPush.Builder before = takeCut();
        Exported.Builder exported = Exported.newBuilder().setAsOfMs(cluster.wallMs());
        exported.getWritesBuilder().setDatasetId(DATASET_ID);
        BeginPush.Builder after = takeCut();
        begin(BeginPush.newBuilder().setExported(exported));
        activate();
        assertThatThrownBy(() -> begin(before)).hasMessageContaining("before that of version 1");
        assertThat(begin(after).getAsOfMs()).isEqualTo(after.getTimeMs());
    }

    @Test
    void aCutTakenAfterAVersionBeganIsNewerWhateverThatVersionsTime() {
        begin(at(cluster.wallMs() + 60_000));
        activate();
        assertThat(begin(takeCut()).getStage()).isEqualTo(Push.Stage.WRITING);
    }
}
