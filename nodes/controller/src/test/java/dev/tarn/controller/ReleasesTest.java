package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.known.KnownBug;
import dev.tarn.log.Topic;
import dev.tarn.proto.AbortCause;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.PinCut;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionReport;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.TryPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Checkpoints;
import dev.tarn.protocol.rules.Patches;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Kept versions, rollbacks and canaries, through real controllers. Push ids count from 101, to tell them from numbers. */
class ReleasesTest {
    /** Pushes whose ids differ by a multiple of this have the same rows. */
    private static final long SAME_ROWS = 100;

    private final FakeCluster cluster = new FakeCluster();
    private long lastCommand;

    private void create(DatasetSpec.Builder spec) {
        run(command().setCreateDataset(CreateDataset.newBuilder().setSpec(spec.setPartitions(1))));
    }

    private void run(Command.Builder command) {
        cluster.run(command.setId(++lastCommand));
    }

    private void begin(long id) {
        write();
        run(command().setBeginPush(cluster.atCut().setPushId(id)));
    }

    private void load(long id, boolean hold) {
        begin(id);
        SealPush.Builder seal = SealPush.newBuilder().setPushId(id).setHold(hold);
        seal.getManifestBuilder().addPartitionsBuilder().setKeys(1).setChecksum(id % SAME_ROWS);
        run(command().setSealPush(seal));
    }

    private void push(long... ids) {
        for (long id : ids) {
            load(id, false);
            until(() -> current().getPushId() == id);
        }
    }

    private void checkpoint(long id) {
        checkpoint(id, current().getNumber());
    }

    private void checkpoint(long id, long of) {
        write();
        cluster.loop.runFor(5_000);
        run(command()
                .setBeginPush(BeginPush.newBuilder()
                        .setPushId(id)
                        .setTimeMs(cluster.wallMs())
                        .setCheckpointOf(of)));
        SealPush.Builder seal = SealPush.newBuilder()
                .setPushId(id)
                .setConfirmed(true)
                .addAllMinPosition(pushed(id).getCutList());
        seal.getManifestBuilder().addPartitions(PartitionManifest.getDefaultInstance());
        run(command().setSealPush(seal));
        until(() -> pushed(id).getStage() == Push.Stage.ACTIVATED);
    }

    private long write() {
        return cluster.join(cluster.admin.append(Topic.stream(FakeCluster.DATASET_ID), 0, new byte[1]));
    }

    private long pin(long validMs) {
        long cut = write();
        run(command()
                .setPinCut(PinCut.newBuilder()
                        .addCut(cut)
                        .setTimeMs(cluster.wallMs())
                        .setValidMs(validMs)));
        return cut;
    }

    private void canary(long id, String region) {
        load(id, true);
        run(command().setTryPush(TryPush.newBuilder().setPushId(id).setRegion(region)));
        until(() -> cluster.dataset().getCanary().getPushId() == id);
    }

    private Command.Builder rollBack() {
        return command().setRollBackFrom(current().getNumber());
    }

    private void until(BooleanSupplier condition) {
        cluster.loop.runUntil(10_000, condition);
    }

    private Version current() {
        return States.currentVersion(cluster.dataset());
    }

    private Push pushed(long id) {
        return States.push(cluster.dataset(), id).orElseThrow();
    }

    private List<String> kept() {
        return cluster.dataset().getVersionsList().stream()
                .map(ReleasesTest::name)
                .toList();
    }

    private String servedIn(String region) {
        return name(States.currentVersion(States.asServedIn(cluster.dataset(), region)));
    }

    private static String name(Version version) {
        return version.getNumber() + "=" + version.getPushId();
    }

    @Test
    void aPushCantBeSealedWithAPositionThatTheStreamHasNotReached() {
        create(DatasetSpec.newBuilder());
        begin(101);
        long end = cluster.join(cluster.admin.append(Topic.stream(FakeCluster.DATASET_ID), 0, new byte[1])) + 1;
        SealPush.Builder seal = SealPush.newBuilder().setPushId(101).addMinPosition(end + 1);
        seal.getManifestBuilder().addPartitions(PartitionManifest.newBuilder().setKeys(1));
        assertThatThrownBy(() -> run(command().setSealPush(seal))).hasMessageContaining("has not reached");
        run(command().setSealPush(seal.setMinPosition(0, end)));
        until(() -> current().getPushId() == 101);
    }

    @Test
    void rollbacksWalkBackThroughTheKeptVersions() {
        create(DatasetSpec.newBuilder().setKeep(4));
        push(101, 102, 103, 104, 105);
        assertThat(kept()).containsExactly("2=102", "3=103", "4=104", "5=105");
        assertThat(cluster.dataset().getTrimList()).isEqualTo(pushed(102).getCutList());
        run(rollBack());
        run(rollBack());
        assertThat(kept()).containsExactly("2=102", "5=105", "6=104", "7=103");
        run(rollBack());
        assertThat(current().getCutList()).isEqualTo(pushed(102).getCutList());
        assertThat(current().getMinPositionList()).isEqualTo(pushed(105).getCutList());
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("no earlier base is kept");
    }

    @Test
    void aRepeatedPushEvictsNothingAndIsRolledBackWithItsTwin() {
        create(DatasetSpec.newBuilder());
        push(101, 102, 202);
        assertThat(kept()).containsExactly("1=101", "2=102", "3=202");
        checkpoint(103);
        canary(302, "west");
        run(command().setReleasePush(302));
        until(() -> current().getPushId() == 302);
        assertThat(kept()).containsExactly("1=101", "3=103", "4=302");

        run(rollBack());
        assertThat(kept()).containsExactly("4=302", "5=101");
    }

    @Test
    void aRepeatOfTheOnlyPushIsNotRolledBackToItsTwin() {
        create(DatasetSpec.newBuilder());
        push(101, 201);
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("same rows");
        // Its cut is another, which may be what is wanted.
        run(rollBack().setRollBackTo(1));
        run(rollBack().setRollBackTo(2));
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("no earlier");
    }

    @Test
    void aTwinTakesRoomBeyondTheKeptVersionsOnlyThroughTheSwap() {
        create(DatasetSpec.newBuilder());
        push(101, 102, 202);
        cluster.loop.runFor(80_000);
        assertThat(kept()).containsExactly("1=101", "3=202");
    }

    @Test
    void checkpointsLeaveTheWayBackAndStillLetTheStreamBeTrimmed() {
        create(DatasetSpec.newBuilder());
        push(101, 102);
        checkpoint(103);
        checkpoint(104);
        assertThat(kept()).containsExactly("1=101", "2=104");
        assertThat(cluster.dataset().getTrimList()).isEqualTo(pushed(101).getCutList());

        checkpoint(105, 1);
        assertThat(kept()).containsExactly("1=105", "2=104");
        assertThat(cluster.dataset().getTrimList()).isEqualTo(pushed(103).getCutList());
        run(rollBack());
        assertThat(kept()).containsExactly("2=104", "3=105");
        assertThat(pushed(105).getOver()).isEqualTo(101);
    }

    @Test
    void aDatasetThatKeepsOnePushCanStillUndoItsPatch() {
        create(DatasetSpec.newBuilder().setKeep(1));
        push(101, 102);
        run(command().setBeginPush(cluster.atCut().setPushId(103).setPatch(true)));
        load(103, false);
        cluster.loop.runFor(150_000);
        assertThat(kept()).containsExactly("2=102", "3=102");
    }

    @Test
    void anAbortedCanaryDoesntPutOffACheckpoint() {
        create(DatasetSpec.newBuilder());
        push(101);
        long since = Patches.baseHeartbeats(current());
        cluster.loop.runFor(5_000);
        canary(102, "east");
        run(command().setAbortPush(AbortPush.newBuilder().setPushId(102)));
        assertThat(Patches.baseHeartbeats(current())).isEqualTo(since);
    }

    @Test
    void checkpointsDontPutOffARetirement() {
        create(DatasetSpec.newBuilder().setRetireMs(30_000));
        push(101, 102);
        for (long id = 103; id < 111; id++) {
            checkpoint(id);
        }
        assertThat(kept()).containsExactly("2=110");
    }

    @Test
    void noCheckpointPassesAPinUntilItEndsOrIsPushed() {
        create(DatasetSpec.newBuilder());
        push(101);
        pin(20_000);
        assertThatThrownBy(() -> checkpoint(102)).hasMessageContaining("tarn cut");
        cluster.loop.runFor(20_000);
        checkpoint(103);

        long first = pin(1_000_000);
        long second = pin(1_000_000);
        pushAsOf(104, first);
        assertThatThrownBy(() -> checkpoint(105)).hasMessageContaining("tarn cut");
        pushAsOf(106, second);
        checkpoint(107);
    }

    @KnownBug(value = "H1942", failsWith = "would outdate a cut that a job took")
    void aCutThatAPatchHasUsedHoldsNoCheckpointBack() {
        create(DatasetSpec.newBuilder());
        push(101);
        patchAsOf(102, write());
        checkpoint(103);
        assertThat(Checkpoints.mergeable(cluster.dataset(), current())).containsExactly(102L);

        patchAsOf(104, pin(1_000_000));
        checkpoint(105);
        assertThat(Checkpoints.mergeable(cluster.dataset(), current())).containsExactly(102L, 104L);
    }

    @KnownBug(value = "H1944", failsWith = "what TarnPushMissed watches")
    void aPatchIsNoSignThatTheFullPushHasRun() {
        create(DatasetSpec.newBuilder());
        push(101);
        assertThat(lastPushedVersion()).isOne();
        patchAsOf(102, write());
        assertThat(lastPushedVersion()).as("what TarnPushMissed watches").isOne();
    }

    private double lastPushedVersion() {
        MeterRegistry meters = new SimpleMeterRegistry();
        RegionReport.Builder report = RegionReport.newBuilder();
        report.addDatasetsBuilder().setDataset(FakeCluster.DATASET);
        new DatasetMeters(meters).show(report.build(), cluster.state());
        return meters.get("tarn.dataset.last.pushed.version").gauge().value();
    }

    private void patchAsOf(long id, long cut) {
        BeginPush.Builder begin = BeginPush.newBuilder()
                .setPushId(id)
                .setPatch(true)
                .setTaken(true)
                .addCut(cut);
        run(command().setBeginPush(begin.setTimeMs(cluster.wallMs())));
        load(id, false);
        until(() -> current().getPatchesList().contains(id));
    }

    @Test
    void manyPinsAreJoinedAndNoneIsLost() {
        create(DatasetSpec.newBuilder());
        List<Long> cuts = Stream.generate(() -> pin(1_000_000)).limit(30).toList();
        assertThat(cluster.dataset().getPinsCount()).isLessThan(10);
        assertThat(cluster.dataset().getPins(0).getCutList()).containsExactly(cuts.getFirst());
        pushAsOf(101, cuts.get(28));
        assertThatThrownBy(() -> checkpoint(102)).hasMessageContaining("tarn cut");
        pushAsOf(103, cuts.get(29));
        assertThat(cluster.dataset().getPinsList()).isEmpty();
    }

    private void pushAsOf(long id, long cut) {
        BeginPush.Builder begin =
                BeginPush.newBuilder().setPushId(id).setTaken(true).addCut(cut);
        run(command().setBeginPush(begin.setTimeMs(cluster.wallMs())));
        push(id);
    }

    @Test
    void aRejectedPushReturnsOnlyByName() {
        create(DatasetSpec.newBuilder().setKeep(4));
        push(101, 102, 103);
        run(rollBack());
        run(rollBack());
        run(rollBack().setRollBackTo(3));
        run(rollBack());
        assertThat(current().getPushId()).isEqualTo(101);

        push(104);
        run(rollBack().setRollBackTo(6));
        run(rollBack());
        assertThat(current().getPushId()).isEqualTo(101);
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("no earlier base is kept");
    }

    @Test
    void goingBackByNameLeavesNoWayToThePushThatItRejects() {
        create(DatasetSpec.newBuilder().setKeep(4));
        push(101);
        run(rollBack().setRollBackTo(0));
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("no earlier base is kept");

        push(102, 103);
        long rejected = current().getNumber();
        run(rollBack());
        push(104);
        run(rollBack().setRollBackTo(rejected));
        run(rollBack());
        assertThat(current().getPushId()).isEqualTo(102);
    }

    @Test
    void anAcceptedLossLeavesNoCheckpointToRollBackTo() {
        create(DatasetSpec.newBuilder());
        push(101, 102);
        checkpoint(103, 1);
        run(command().setAcceptLoss(Nothing.getDefaultInstance()));
        assertThat(kept()).containsExactly("3=102");
    }

    @Test
    void anAcceptedLossKeepsTheCheckpointThatIsTheOnlyWayBack() {
        create(DatasetSpec.newBuilder());
        push(101);
        checkpoint(102);
        push(103);
        run(command().setAcceptLoss(Nothing.getDefaultInstance()));
        run(rollBack());
        assertThat(kept()).containsExactly("3=103", "4=102");
    }

    @Test
    void noLossIsAcceptedDuringATrial() {
        create(DatasetSpec.newBuilder());
        push(101);
        canary(102, "west");
        assertThatThrownBy(() -> run(command().setAcceptLoss(Nothing.getDefaultInstance())))
                .hasMessageContaining("tarn abort");

        run(command().setAbortPush(AbortPush.newBuilder().setPushId(102)));
        run(command().setAcceptLoss(Nothing.getDefaultInstance()));
        assertThat(name(current())).isEqualTo("4=101");
        assertThat(cluster.dataset().getLossVersion()).isEqualTo(4);
    }

    @Test
    void aStreamThatOnlyTheLogHoldsBackGoesOnOnceWritersHaveHeardOfTheAcceptance() {
        create(DatasetSpec.newBuilder());
        LongSupplier end = () -> cluster.join(cluster.admin.endOffsets(Topic.stream(FakeCluster.DATASET_ID), 1))
                .getFirst();
        var accepted = cluster.send("east-c1", command().setAcceptLoss(Nothing.getDefaultInstance()));
        until(() -> cluster.dataset().getLossesAccepted() == 1);
        cluster.loop.runFor(States.LOSS_NEWS_MS - 200);
        assertThat(end.getAsLong()).isZero();

        cluster.join(accepted);
        assertThat(end.getAsLong()).isOne();
    }

    @Test
    void anAcceptedLossGoesBackToTheVersionBeneathACheckpoint() {
        create(DatasetSpec.newBuilder());
        run(command().setOpenStream(Nothing.getDefaultInstance()));
        push(101, 102);
        checkpoint(103);

        for (int losses = 0; losses < 2; losses++) {
            run(command().setAcceptLoss(Nothing.getDefaultInstance()));
            assertThat(kept()).containsExactly("1=101", (3 + losses) + "=102");
        }
        run(rollBack());
        assertThat(name(current())).isEqualTo("5=101");
    }

    @Test
    void rollsBackToAnyKeptVersion() {
        create(DatasetSpec.newBuilder().setKeep(3));
        run(command().setOpenStream(Nothing.getDefaultInstance()));
        push(101, 102, 103, 104);
        assertThatThrownBy(() -> run(rollBack().setRollBackTo(1))).hasMessageContaining("[2, 3, 4], not 1");
        assertThatThrownBy(() -> run(rollBack().setRollBackTo(4))).hasMessageContaining("already reads as");
        run(rollBack().setRollBackTo(2));
        assertThat(name(current())).isEqualTo("5=102");

        run(command()
                .setBeginPush(BeginPush.newBuilder()
                        .setPushId(105)
                        .setTaken(true)
                        .setTimeMs(pushed(102).getAsOfMs())
                        .addAllCut(pushed(102).getCutList())));
        run(rollBack().setRollBackTo(4));
        assertThat(name(current())).isEqualTo("6=104");
        assertThat(pushed(105).getFailure().getMessage()).contains("overtook");
    }

    @Test
    void aRollbackThatChangesNothingFails() {
        create(DatasetSpec.newBuilder());
        push(101, 102);
        Command.Builder stale = rollBack();
        run(rollBack());
        assertThatThrownBy(() -> run(stale)).hasMessageContaining("already a rollback");
        push(103);
        assertThatThrownBy(() -> run(stale)).hasMessageContaining("at version 4, not 2");
        assertThatThrownBy(() -> cluster.run(stale.clearId())).hasMessageContaining("at version 4, not 2");
        assertThat(name(current())).isEqualTo("4=103");
    }

    @Test
    void aFirstPushIsRolledBackOnlyToAStream() {
        create(DatasetSpec.newBuilder());
        push(101);
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("no earlier push");
        run(rollBack().setRollBackTo(0));
        run(command().setOpenStream(Nothing.getDefaultInstance()));
        push(102);
        run(rollBack());
        assertThat(name(current())).isEqualTo("4=0");
        assertThat(current().getCutList()).containsExactly(0L);
        assertThat(cluster.dataset().getTrimList()).containsExactly(0L);
    }

    @Test
    void aCanaryKeepsItsNumberWhenItIsActivated() {
        create(DatasetSpec.newBuilder());
        push(101);
        canary(102, "west");
        cluster.loop.runFor(120_000);
        assertThat(List.of(servedIn("east"), servedIn("west"))).containsExactly("1=101", "2=102");
        assertThatThrownBy(() -> run(rollBack())).hasMessageContaining("tarn abort");
        run(command().setReleasePush(102));
        until(() -> !cluster.dataset().hasCanary());
        assertThat(kept()).containsExactly("1=101", "2=102");
    }

    @Test
    void anAbortedCanaryIsARollbackThatCostsNoKeptVersion() {
        create(DatasetSpec.newBuilder());
        push(101, 102);
        canary(103, "west");
        List<Long> canaryCut = pushed(103).getCutList();
        run(command().setAbortPush(AbortPush.newBuilder().setPushId(103)));
        assertThat(kept()).containsExactly("1=101", "4=102");
        assertThat(servedIn("west")).isEqualTo("4=102");
        assertThat(current().getMinPositionList()).isEqualTo(canaryCut);
        run(rollBack());
        assertThat(name(current())).isEqualTo("5=101");
    }

    @Test
    void aForgottenCanaryBlocksNoPush() {
        create(DatasetSpec.newBuilder());
        push(101);
        canary(102, "west");
        canary(103, "east");
        assertThat(List.of(servedIn("east"), servedIn("west"))).containsExactly("4=103", "3=101");
        push(104);
        assertThat(kept()).containsExactly("5=101", "6=104");
        assertThat(pushed(103).getFailure().getMessage()).contains("ended its trial");
    }

    @Test
    void retiresTheVersionBeforeAfterItsTime() {
        create(DatasetSpec.newBuilder().setRetireMs(30_000));
        push(101, 102);
        cluster.loop.runFor(29_000);
        assertThat(kept()).containsExactly("1=101", "2=102");
        cluster.loop.runFor(15_000);
        assertThat(kept()).containsExactly("2=102");
        assertThat(cluster.dataset().getTrimList()).isEqualTo(pushed(102).getCutList());
        assertThat(cluster.join(cluster.admin.topics())).noneMatch(topic -> topic.pushId() == 101);
    }

    @Test
    void aDeposedControllerCannotAbortAPush() {
        create(DatasetSpec.newBuilder());
        begin(101);
        String active = cluster.state().getRegionsOrThrow("west").getController();
        // All that it appends from now on reaches the log after its successor's claim.
        cluster.connections.get(active).setDelayMs(() -> 10_000);
        FakeCluster.FakeServer server = cluster.servers.get("west-s1");
        server.failure = AbortCause.newBuilder()
                .setDatasetId(FakeCluster.DATASET_ID)
                .setPushId(101)
                .build();
        cluster.loop.runFor(1_000);
        server.failure = null;
        cluster.loop.runFor(30_000);
        assertThat(cluster.state().getRegionsOrThrow("west").getController()).isNotEqualTo(active);
        assertThat(pushed(101).getStage()).isEqualTo(Push.Stage.WRITING);
    }

    @Test
    void boundsWhatPushesAddToTheState() {
        create(DatasetSpec.newBuilder());
        for (int id = 101; id <= 116; id++) {
            begin(id);
        }
        assertThatThrownBy(() -> begin(117)).hasMessageContaining("16 pushes");
        AbortPush.Builder abort = AbortPush.newBuilder().setPushId(101);
        abort.getFailureBuilder().setMessage("x".repeat(10_000));
        run(command().setAbortPush(abort));
        assertThat(pushed(101).getFailure().getMessage()).hasSize(4_096);
        begin(117);
    }
}
