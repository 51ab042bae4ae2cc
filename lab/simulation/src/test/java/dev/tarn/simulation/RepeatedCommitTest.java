package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.proto.DatasetSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatedCommitTest {
    @Test
    void aPushThatCarriesDeletesOutlastsASecondCommit() {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            quiet.put(100, 10);
            quiet.await(quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(RecordWrite.delete(100L, 20L))))
                    .requireSaved();
            Quiet.Written push = quiet.write(quiet.cut(), 1_000);
            quiet.await(push.job().seal(push.tasks()));

            assertThat(quiet.await(push.job().commit(push.tasks())).version()).isEqualTo(1);
            quiet.put(100, 15);
            quiet.runFor(5_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(1_000);
            assertThat(quiet.read(100, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
        });
    }
}
