package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints and merges change neither an answer nor a version's number. */
class CheckpointsTest {
    private static DatasetSpec.Builder spec() {
        return DatasetSpec.newBuilder().setCheckpointMs(10_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSessionThatReadsACheckpointKeepsAwayFromReplicasThatLackItsWrites(boolean deleted) {
        Quiet.play(spec(), quiet -> {
            quiet.push(quiet.cut(), 1);
            Session writer = new Session();
            RecordWrite write = deleted ? RecordWrite.delete(2) : RecordWrite.put(2, Rows.fields(77));
            quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(write), writer))
                    .requireSaved();
            quiet.runFor(40_000);
            assertThat(quiet.dataset().getTrim(0)).isGreaterThanOrEqualTo(writer.position(0));

            Session reader = new Session();
            assertThat(quiet.read(2, ReadOptions.in(reader))).isEqualTo(deleted ? Quiet.ABSENT : 77);
            assertThat(reader.position(0)).isGreaterThanOrEqualTo(writer.position(0));
            assertThat(current(quiet).getNumber()).isOne();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void patchesThatNeverPauseAreMerged(boolean streamed) {
        Quiet.play(spec(), quiet -> {
            quiet.push(quiet.cut(), 1);
            if (streamed) {
                quiet.put(0, 77);
            }
            PushJob running = patch(quiet, quiet.cut(), 1);
            for (int key = 2; key <= 60; key++) {
                PushJob next = patch(quiet, quiet.cut(), key);
                release(quiet, running);
                running = next;
            }
            assertThat(current(quiet).getNumber()).isEqualTo(60);
            assertThat(current(quiet).getPatchesCount()).isLessThan(40);
            assertThat(quiet.read(0, ReadOptions.DEFAULT)).isEqualTo(streamed ? 77 : 1);
            for (int key = 1; key < 60; key++) {
                assertThat(quiet.read(key, ReadOptions.DEFAULT)).isEqualTo(1_000 + key);
            }
        });
    }

    /** The test stands in for a writer whose memory has lost a key. */
    @Test
    void aCheckpointThatReadsOtherwiseIsRefusedAndTrimsNothing() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.put(0, 77);
            quiet.runFor(5_000);
            long trim = quiet.dataset().getTrim(0);
            long id = quiet.admin().newId();
            quiet.await(quiet.admin()
                    .beginPush(
                            Rows.DATASET,
                            BeginPush.newBuilder()
                                    .setPushId(id)
                                    .setCheckpointOf(1)
                                    .setTimeMs(World.EPOCH_MS + quiet.world.scheduler.nowMs())
                                    .build()));
            SealPush.Builder seal =
                    SealPush.newBuilder().setPushId(id).setConfirmed(true).addMinPosition(quiet.logEnd());
            seal.getManifestBuilder().addPartitionsBuilder();
            quiet.await(quiet.admin().sealPush(Rows.DATASET, seal.build()));
            quiet.runFor(10_000);

            assertThat(quiet.read(0, ReadOptions.DEFAULT)).isEqualTo(77);
            assertThat(quiet.dataset().getTrim(0)).isEqualTo(trim);
            assertThat(States.push(quiet.dataset(), id)
                            .orElseThrow()
                            .getFailure()
                            .getMessage())
                    .contains("tarn verify");
        });
    }

    /** H471. */
    @Test
    void aCheckpointByAServerThatHasNotHeardOfAPatchStaysBehindItsTime() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.put(0, 77);
            long held = patch(quiet, quiet.cut(), 1).target().pushId();
            quiet.runFor(5_000);
            BeginPush checkpoint = BeginPush.newBuilder()
                    .setPushId(quiet.admin().newId())
                    .setCheckpointOf(1)
                    .setTimeMs(World.EPOCH_MS + quiet.world.scheduler.nowMs())
                    .build();
            Dataset begun = quiet.await(quiet.admin().beginPush(Rows.DATASET, checkpoint));

            assertThat(States.push(begun, checkpoint.getPushId()).orElseThrow().getAsOfMs())
                    .isLessThan(States.push(begun, held).orElseThrow().getAsOfMs());
        });
    }

    @Test
    void aMergedRowKeepsItsOwnPatchsTimeForLateEvents() {
        Quiet.play(spec(), quiet -> {
            quiet.put(0, 77);
            Instant start = Instant.ofEpochMilli(World.EPOCH_MS + quiet.world.scheduler.nowMs());
            quiet.runFor(5_000);
            release(quiet, patch(quiet, AsOf.time(start.plusMillis(3_000)), 1));
            release(quiet, patch(quiet, AsOf.time(start.plusMillis(4_000)), 2));
            quiet.runFor(30_000);
            release(quiet, patch(quiet, quiet.cut(), 3));
            quiet.runFor(30_000);
            assertThat(current(quiet).getPatchesCount()).isOne();

            Session session = new Session();
            for (int key = 1; key <= 3; key++) {
                for (long amount : List.of(2_500L, 3_500L)) {
                    RecordWrite late =
                            RecordWrite.add(key, Map.of("whole", amount)).at(start.plusMillis(amount));
                    quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(late), session))
                            .requireSaved();
                }
            }
            assertThat(List.of(1, 2, 3))
                    .map(key -> quiet.read(key, ReadOptions.in(session)))
                    .containsExactly(4_501L, 1_002L, 7_003L);
        });
    }

    @Test
    void aCompressedRowBeneathACheckpointIsDecoded() {
        Quiet.play(quiet -> {
            byte[] key = {1};
            quiet.await(quiet.admin()
                    .createDataset(spec().setName("bytes").setPartitions(1).build(), null));
            PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), "bytes"));
            quiet.await(job.compress(new Sample()));
            TaskWriter task = job.newTask(1 << 20);
            task.put(key, new byte[1_000]);
            quiet.await(job.commit(List.of(quiet.await(task.finish()))));
            RawDataset bytes = quiet.client.tarn().raw("bytes");
            quiet.await(bytes.writeAsync(List.of(Write.put(new byte[] {2}, key))))
                    .requireSaved();
            quiet.runFor(20_000);
            assertThat(quiet.await(bytes.getAllAsync(List.of(key), ReadOptions.DEFAULT))
                            .values())
                    .containsExactly(new byte[1_000]);
        });
    }

    @Test
    void theStreamIsTrimmedThoughKeptVersionsHaveDifferentPatches() {
        Quiet.play(spec(), quiet -> {
            quiet.push(quiet.cut(), 1);
            for (int key = 1; key <= 3; key++) {
                release(quiet, patch(quiet, quiet.cut(), key));
            }
            quiet.put(0, 77);
            long written = quiet.logEnd();
            quiet.runFor(60_000);
            assertThat(quiet.dataset().getTrim(0)).isGreaterThanOrEqualTo(written);
            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(List.of(0, 2, 3))
                    .map(key -> quiet.read(key, ReadOptions.DEFAULT))
                    .containsExactly(77L, 1_002L, 1L);
        });
    }

    private static Version current(Quiet quiet) {
        return States.currentVersion(quiet.dataset());
    }

    /** It is held. */
    private static PushJob patch(Quiet quiet, AsOf asOf, long key) {
        PushJob job =
                quiet.await(PushJob.begin(quiet.client.tarn(), Rows.DATASET, asOf, 0, PushOptions.DEFAULT.asPatch()));
        TaskWriter task = job.newTask(1 << 20);
        task.put(Keys.bytes(key), DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(1_000 + key)));
        quiet.await(job.commit(List.of(quiet.await(task.finish())), PushJob.Option.HOLD));
        return job;
    }

    private static void release(Quiet quiet, PushJob job) {
        quiet.await(
                quiet.admin().releasePush(Rows.DATASET, job.target().pushId()).thenCompose(_ -> job.awaitDone()));
    }
}
