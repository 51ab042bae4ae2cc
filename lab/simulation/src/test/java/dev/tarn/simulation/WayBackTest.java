package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.VersionAdmin;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskResult;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a repeated push nor a checkpoint takes away a rollback, or a job's cut. */
class WayBackTest {
    private static final long CHECKPOINT_MS = 10_000;
    private static final long STREAMED_KEY = 100;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollbackPassesOverARepeatedPush(boolean compressed) {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            quiet.push(quiet.cut(), 1);
            // Each push carries the delete under a key of its own.
            quiet.await(quiet.client
                            .tarn()
                            .records(Rows.DATASET)
                            .writeAsync(List.of(RecordWrite.delete(STREAMED_KEY, 50L))))
                    .requireSaved();
            for (int run = 0; run < 3; run++) {
                PushJob job = quiet.begin(quiet.cut());
                if (compressed) {
                    quiet.await(job.compress(new Sample()));
                }
                quiet.await(job.commit(quiet.write(job, 2).tasks()));
            }
            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(1);
        });
    }

    @Test
    void aRepeatIsKnownWhateverItsCompressionAndErasures() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.push(quiet.cut(), 2);
            PushJob job = quiet.begin(quiet.cut());
            quiet.await(job.compress(new Sample()));
            quiet.await(job.commit(quiet.write(job, 2).tasks()));
            quiet.await(quiet.admin().erasures(Rows.DATASET).erase(List.of(5L), new Session()));
            quiet.push(quiet.cut(), 2);
            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(1);
        });
    }

    /** The first run is sealed with the checksum of release 0.4.0, as its own formula gives it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsARepeatOfTheLastReleasesPush(boolean compressed) {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.await(quiet.admin().erasures(Rows.DATASET).erase(List.of(0L), new Session()));
            for (boolean old : List.of(true, false)) {
                PushJob job = quiet.begin(quiet.cut());
                if (compressed) {
                    quiet.await(job.compress(new Sample()));
                }
                List<TaskResult> tasks = quiet.write(job, 2).tasks();
                if (old) {
                    quiet.await(quiet.admin().sealPush(Rows.DATASET, oldSeal(job, tasks.getFirst())));
                } else {
                    quiet.await(job.seal(tasks));
                }
                quiet.await(job.awaitDone());
            }

            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(1);
        });
    }

    private static SealPush oldSeal(PushJob job, TaskResult task) {
        TaskResult.Written rows = task.partitions().getFirst();
        long value = KeyHash.of(DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(2)));
        long raw = LongStream.range(1, Rows.KEYS)
                .map(key -> (KeyHash.of(Keys.bytes(key)) | 1) * value)
                .sum();
        SealPush.Builder seal = SealPush.newBuilder().setPushId(job.target().pushId());
        seal.getManifestBuilder()
                .addAttempts(task.attempt())
                .addPartitions(rows.totals().toManifest(rows.endOffset()))
                .setRowsChecksum(task.compressed() ? raw : rows.totals().checksum());
        return seal.build();
    }

    @Test
    void aRetriedRollbackThatNamesNoVersionGoesBackOnce() {
        Quiet.play(DatasetSpec.newBuilder().setKeep(3), quiet -> {
            List.of(1, 2, 3).forEach(night -> quiet.push(quiet.cut(), night));
            VersionAdmin versions = quiet.admin().versions(Rows.DATASET, Duration.ofMinutes(1));
            quiet.await(versions.rollBackOnce());
            Throwable refusal = quiet.await(versions.rollBackOnce().handle((_, failure) -> failure));
            assertThat(refusal).hasMessageContaining("if_version 4");
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(2);
            quiet.await(versions.ifVersion(4).rollBack(null));
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(1);
        });
    }

    @Test
    void aRollbackOutlastsCheckpointsAndTheTrimmingOfItsStream() {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(CHECKPOINT_MS), quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.put(2, 77);
            quiet.push(quiet.cut(), 2);
            quiet.put(3, 88);
            long written = quiet.logEnd();
            stream(quiet, 5 * CHECKPOINT_MS);
            assertThat(quiet.dataset().getTrim(0)).isGreaterThan(written);
            assertThat(read(quiet)).containsExactly(2L, 2L, 88L);

            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(read(quiet)).containsExactly(1L, 77L, 88L);
        });
    }

    @Test
    void theStreamIsTrimmedThoughEveryPushRepeatsTheLast() {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(3 * CHECKPOINT_MS), quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.put(2, 77);
            long written = quiet.logEnd();
            for (int night = 0; night < 8; night++) {
                quiet.push(quiet.cut(), 2);
                stream(quiet, CHECKPOINT_MS);
            }
            assertThat(quiet.dataset().getTrim(0)).isGreaterThan(written);
            quiet.await(quiet.admin().rollBack(Rows.DATASET));
            assertThat(read(quiet)).containsExactly(1L, 77L, 1L);
        });
    }

    @Test
    void aCutOutlastsCheckpointsForAsLongAsItIsValid() {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(CHECKPOINT_MS), quiet -> {
            quiet.push(quiet.cut(), 1);
            quiet.put(2, 77);
            quiet.runFor(3_000);
            Cut cut = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET));
            quiet.put(3, 88);
            stream(quiet, 4 * CHECKPOINT_MS);
            assertThat(States.currentVersion(quiet.dataset()).hasFormer())
                    .as("a checkpoint")
                    .isTrue();
            quiet.push(AsOf.cut(cut), 2);
            assertThat(read(quiet)).containsExactly(2L, 2L, 88L);

            Cut forgotten = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET, Duration.ofMillis(CHECKPOINT_MS)));
            stream(quiet, 5 * CHECKPOINT_MS);
            assertThat(quiet.dataset().getTrim(0))
                    .isGreaterThan(forgotten.offsets().getFirst());
        });
    }

    private static void stream(Quiet quiet, long ms) {
        for (long spentMs = 0; spentMs < ms; spentMs += 2_000) {
            quiet.put(STREAMED_KEY, spentMs);
            quiet.runFor(2_000);
        }
    }

    private static List<Long> read(Quiet quiet) {
        return List.of(1L, 2L, 3L).stream()
                .map(key -> quiet.read(key, ReadOptions.DEFAULT))
                .toList();
    }
}
