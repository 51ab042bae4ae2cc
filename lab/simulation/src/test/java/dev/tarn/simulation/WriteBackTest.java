package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushOptions;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The servers write back each kind of layer whose topic the log has lost. */
class WriteBackTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckpointAndThePushBeneathIt(boolean grown) {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(10_000).setRetireMs(1_000), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            stream(quiet);
            long written = quiet.logEnd();
            quiet.runFor(30_000);
            quiet.await(quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setSetSettings(SetSettings.newBuilder().setCheckpointMs(3_600_000))
                            .build()));
            quiet.runFor(10_000);
            assertThat(quiet.dataset().getTrim(0)).isGreaterThanOrEqualTo(written);
            if (grown) {
                quiet.await(quiet.admin().grow(Rows.DATASET, 2, Duration.ofMinutes(1)));
                quiet.runFor(10_000);
            }

            assertOutlastsLosses(quiet, PushKind.CHECKPOINT);
        });
    }

    @Test
    void aRestoreUnderAPatchAndAnErasureAndThenTheirCopies() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1_000);
            stream(quiet);
            quiet.restore(quiet.backUp());
            quiet.await(quiet.admin().erasures(Rows.DATASET).erase(List.of(4L), new Session()));
            assertOutlastsLosses(quiet, PushKind.FULL);

            Quiet.Written patch = quiet.write(
                    quiet.await(FreshCut.begin(quiet.client.tarn(), Rows.DATASET, new PushOptions(true, "", ""))),
                    2_000);
            quiet.await(patch.job().seal(patch.tasks()));
            quiet.await(patch.job().awaitDone());
            assertOutlastsLosses(quiet, PushKind.PATCH, PushKind.REWRITE);
            assertThat(quiet.read(4, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
        });
    }

    private static void stream(Quiet quiet) {
        quiet.put(1, 10);
        quiet.await(quiet.client
                        .tarn()
                        .records(Rows.DATASET)
                        .writeAsync(List.of(RecordWrite.delete(2L), RecordWrite.add(3L, Map.of("whole", 5L)))))
                .requireSaved();
        quiet.runFor(2_000);
    }

    /** The log loses the topics of all layers, and later all servers lose their disks. */
    static void assertOutlastsLosses(Quiet quiet, PushKind... kinds) {
        quiet.runFor(2_000);
        List<Long> before = rows(quiet);
        Dataset dataset = quiet.dataset();
        assertThat(States.storedPushes(dataset)).map(PushKind::of).contains(kinds);
        for (Push push : States.storedPushes(dataset)) {
            quiet.await(quiet.world.log.memory().delete(Topic.batch(dataset.getId(), push.getId())));
        }
        quiet.runFor(45_000);
        assertThat(quiet.dataset().getLogFault().getMessage()).isEmpty();

        quiet.rebuildAll();
        quiet.runFor(20_000);
        assertThat(rows(quiet)).isEqualTo(before);
    }

    private static List<Long> rows(Quiet quiet) {
        return LongStream.range(0, Rows.KEYS)
                .mapToObj(key -> quiet.read(key, ReadOptions.DEFAULT))
                .toList();
    }
}
