package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ReadOptions;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushColumns;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GuardsOverPatchesTest {
    @Test
    void aPushIsComparedWithTheKeysThatPatchesHaveBrought() {
        Quiet.play(quiet -> {
            commit(quiet, quiet.begin(quiet.cut()), 0, 200);
            for (int from = 200; from < 2_000; from += 200) {
                commit(quiet, patch(quiet), from, from + 200);
            }
            assertThatThrownBy(() -> commit(quiet, quiet.begin(quiet.cut()), 0, 120))
                    .hasMessageContaining("key-count");
            commit(quiet, quiet.begin(quiet.cut()), 0, 2_000);
            assertThat(States.currentVersion(quiet.dataset()).getPatchesList()).isEmpty();
        });
    }

    @Test
    void patchesThatOnlyReplaceRowsHoldUpNoPush() {
        Quiet.play(quiet -> {
            commit(quiet, quiet.begin(quiet.cut()), 0, 200);
            for (int hour = 0; hour < 5; hour++) {
                commit(quiet, patch(quiet), 0, 150);
            }
            commit(quiet, quiet.begin(quiet.cut()), 0, 100);
            assertThat(quiet.read(120, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
        });
    }

    @Test
    void norDoKeysThatOnePatchAddsAndTheNextDeletes() {
        Quiet.play(quiet -> {
            commit(quiet, quiet.begin(quiet.cut()), 0, 200);
            for (int from = 200; from < 1_000; from += 200) {
                commit(quiet, patch(quiet), from, from + 200);
                PushJob deletes = patch(quiet);
                TaskWriter task = deletes.newTask(1 << 20);
                LongStream.range(from, from + 200).forEach(key -> task.delete(Keys.bytes(key)));
                quiet.await(deletes.commit(List.of(quiet.await(task.finish()))));
            }

            assertThatThrownBy(() -> commit(quiet, quiet.begin(quiet.cut()), 0, 20))
                    .hasMessageContaining("key-count");
            commit(quiet, quiet.begin(quiet.cut()), 0, 210);
        });
    }

    @Test
    void mergedPatchesLackOnlyTheColumnsThatEachLacked() {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(20_000), quiet -> {
            quiet.push(quiet.cut(), 1);
            for (List<String> lacked : List.of(List.of("y"), List.of("x", "y"))) {
                PushJob patch = patch(quiet);
                patch.checkColumns(new SchemaPlan(patch.dataset(), Map.of()), Map.of())
                        .leaveUnserved(lacked);
                commit(quiet, patch, 0, 1);
            }
            quiet.put(5, 5);
            quiet.runFor(50_000);
            assertThat(States.currentVersion(quiet.dataset()).getPatchesList())
                    .singleElement()
                    .satisfies(merge -> assertThat(PushColumns.unserved(quiet.dataset(), merge))
                            .containsExactly("y"));
        });
    }

    @Test
    void aHeldPatchCanBeReadWhereACanaryIsServed() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            PushJob full = quiet.begin(quiet.cut());
            commit(quiet, full, 0, 8, PushJob.Option.HOLD);
            PushJob patch = patch(quiet);
            commit(quiet, patch, 20, 21, PushJob.Option.HOLD);
            quiet.await(quiet.admin().tryPush(Rows.DATASET, full.target().pushId(), "east", Duration.ofMinutes(1)));
            assertThat(quiet.read(
                            20,
                            new ReadOptions(
                                    null,
                                    Duration.ofSeconds(5),
                                    null,
                                    patch.target().pushId())))
                    .isEqualTo(2);
        });
    }

    private static PushJob patch(Quiet quiet) {
        return quiet.await(
                PushJob.begin(quiet.client.tarn(), Rows.DATASET, quiet.cut(), 0, PushOptions.DEFAULT.asPatch()));
    }

    private static void commit(Quiet quiet, PushJob job, int from, int to, PushJob.Option... options) {
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(2));
        TaskWriter task = job.newTask(1 << 20);
        for (long key = from; key < to; key++) {
            task.put(Keys.bytes(key), value);
        }
        quiet.await(job.commit(List.of(quiet.await(task.finish())), options));
    }
}
