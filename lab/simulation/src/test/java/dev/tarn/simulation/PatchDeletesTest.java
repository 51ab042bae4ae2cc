package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Delta;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.Part;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.TaskResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.layer.RestoredKeys;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A patch's ordered delete outlasts full pushes, though nothing has been streamed yet. */
class PatchDeletesTest {
    private static final long KEY = 1;
    private static final long DELETED_AT = 10;
    private static final long OLDER = 5;

    @Test
    void laterPushesRememberIt() {
        assertOlderPutReads(Quiet.ABSENT, quiet -> {
            delete(quiet, beginPatch(quiet));
            pushAnotherKey(quiet, quiet.begin(quiet.cut()));
            pushAnotherKey(quiet, quiet.begin(quiet.cut()));
        });
    }

    @Test
    void aPushThatWasHeldMeanwhileRemembersIt() {
        assertOlderPutReads(Quiet.ABSENT, quiet -> {
            PushJob patch = beginPatch(quiet);
            pushAnotherKey(quiet, quiet.begin(quiet.cut()), PushJob.Option.HOLD);
            delete(quiet, patch);
            activate(quiet);
        });
    }

    @Test
    void aHeldPushForgetsItIfThePatchIsRolledBack() {
        assertOlderPutReads(OLDER, quiet -> {
            delete(quiet, beginPatch(quiet));
            pushAnotherKey(quiet, quiet.begin(quiet.cut()), PushJob.Option.HOLD);
            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            activate(quiet);
        });
    }

    @Test
    void aRestoreForgetsIt() {
        assertOlderPutReads(OLDER, quiet -> {
            delete(quiet, beginPatch(quiet));
            pushAnotherKey(
                    quiet, quiet.beginRestore(Exported.newBuilder().setAsOfMs(0).build()));
        });
    }

    @Test
    void aPushedBackupWithASecondLayerRemembersIt() {
        assertOlderPutReads(Quiet.ABSENT, quiet -> {
            delete(quiet, beginPatch(quiet));
            PushJob backup = quiet.begin(quiet.cut());
            quiet.await(quiet.await(backup.beginDeltas()).seal(List.of(), PushJob.Option.UNCHECKED));
            pushAnotherKey(quiet, backup);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneThatHasAnEarlierDeleteOfTheKey(boolean pushedOver) {
        assertOlderPutReads(Quiet.ABSENT, quiet -> {
            delete(quiet, beginPatch(quiet));
            pushBackupWithDelete(quiet, quiet.begin(quiet.cut()), OLDER - 1);
            if (pushedOver) {
                pushAnotherKey(quiet, quiet.begin(quiet.cut()));
            }
        });
    }

    @Test
    void itsDeletesAreWrittenBackWithIt() {
        assertOlderPutReads(Quiet.ABSENT, quiet -> {
            delete(quiet, beginPatch(quiet));
            pushBackupWithDelete(quiet, quiet.begin(quiet.cut()), OLDER - 1);
            WriteBackTest.assertOutlastsLosses(quiet, PushKind.DELTAS);
        });
    }

    @Test
    void aRestoreGoesBackToItsOwnDelete() {
        assertOlderPutReads(OLDER, quiet -> {
            delete(quiet, beginPatch(quiet));
            pushBackupWithDelete(
                    quiet, quiet.beginRestore(Exported.newBuilder().setAsOfMs(0).build()), OLDER - 1);
        });
    }

    @Test
    void noCheckpointBringsItBackOnceAPushedBackupHadTheKey() {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole").setTtlMs(2_000).setCheckpointMs(10_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            delete(quiet, beginPatch(quiet));
            ByteString row = ByteString.copyFrom(
                    DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(OLDER)));
            pushBackup(
                    quiet,
                    quiet.begin(quiet.cut()),
                    Delta.newBuilder()
                            .setHidesBase(true)
                            .setOrder(OLDER)
                            .setRow(Part.newBuilder().setInline(row).setSize(row.size()))
                            .setExpiresAtMs(World.EPOCH_MS + quiet.world.scheduler.nowMs() + 2_000));
            quiet.runFor(40_000);
            quiet.put(KEY + 1, 3);
            long written = quiet.logEnd();
            quiet.runFor(40_000);

            assertThat(quiet.dataset().getTrim(0)).as("the stream's start").isGreaterThanOrEqualTo(written);
        });
    }

    private static void assertOlderPutReads(long expected, Consumer<Quiet> steps) {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            quiet.push(quiet.cut(), 1);
            steps.accept(quiet);
            Session session = new Session();
            quiet.tryPut(KEY, OLDER, session).requireSaved();
            assertThat(quiet.read(KEY, ReadOptions.in(session))).isEqualTo(expected);
        });
    }

    private static PushJob beginPatch(Quiet quiet) {
        return quiet.await(
                PushJob.begin(quiet.client.tarn(), Rows.DATASET, quiet.cut(), 0, PushOptions.DEFAULT.asPatch()));
    }

    private static void delete(Quiet quiet, PushJob patch) {
        TaskWriter task = patch.newTask(1 << 20);
        task.delete(Keys.bytes(KEY), DELETED_AT);
        quiet.await(patch.commit(List.of(quiet.await(task.finish()))));
    }

    private static void pushAnotherKey(Quiet quiet, PushJob job, PushJob.Option... options) {
        TaskWriter task = job.newTask(1 << 20);
        task.put(Keys.bytes(KEY + 1), DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(2)));
        TaskResult written = quiet.await(task.finish());
        quiet.await(job.commit(List.of(written), options));
    }

    private static void activate(Quiet quiet) {
        quiet.await(quiet.admin().versions(Rows.DATASET, Duration.ofMinutes(1)).activate(null, null, null));
    }

    private static void pushBackupWithDelete(Quiet quiet, PushJob backup, long order) {
        pushBackup(
                quiet,
                backup,
                Delta.newBuilder().setHidesBase(true).setOrder(order).setDeletedOrder(order));
    }

    private static void pushBackup(Quiet quiet, PushJob backup, Delta.Builder delta) {
        PushJob layer = quiet.await(backup.beginDeltas());
        TaskWriter task = layer.newTask(1 << 20);
        RestoredKeys deltas = new RestoredKeys(
                layer.dataset(),
                States.push(layer.dataset(), layer.target().pushId()).orElseThrow(),
                task::putStored);
        deltas.add(KeptKey.newBuilder()
                .setKey(ByteString.copyFrom(Keys.bytes(KEY)))
                .setDelta(delta)
                .build());
        deltas.finish();
        quiet.await(layer.seal(List.of(quiet.await(task.finish())), PushJob.Option.UNCHECKED));
        pushAnotherKey(quiet, backup);
    }
}
