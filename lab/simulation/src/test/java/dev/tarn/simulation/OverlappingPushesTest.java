package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverlappingPushesTest {
    private static final long KEY = 100;

    @Test
    void aPushHasTheDeletesOfTheOneThatWasActivatedBeforeItsSeal() {
        playLatePut(false);
    }

    @Test
    @KnownBug(value = "W110", failsWith = "the key after the second push")
    void aPushHasTheDeletesOfOneThatIsActivatedAfterItsSeal() {
        playLatePut(true);
    }

    /** The delete is late for the served version, and counts in the first push. */
    private static void playLatePut(boolean overlapping) {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            quiet.put(KEY, 100);
            PushJob first = hold(quiet);
            quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(RecordWrite.delete(KEY, 50L))))
                    .requireSaved();
            PushJob second = overlapping ? hold(quiet) : null;
            activate(quiet, first);
            quiet.put(KEY, 20);
            quiet.runFor(5_000);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);

            activate(quiet, second == null ? hold(quiet) : second);
            quiet.put(KEY, 20);
            quiet.runFor(5_000);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT))
                    .as("the key after the second push")
                    .isEqualTo(Quiet.ABSENT);
        });
    }

    private static PushJob hold(Quiet quiet) {
        Quiet.Written push = quiet.write(AsOf.NOW, 1_000);
        quiet.await(push.job().seal(push.tasks(), PushJob.Option.HOLD));
        quiet.await(push.job().awaitDone());
        return push.job();
    }

    private static void activate(Quiet quiet, PushJob push) {
        quiet.await(quiet.admin().releasePush(Rows.DATASET, push.target().pushId()));
        quiet.await(push.awaitDone());
    }
}
