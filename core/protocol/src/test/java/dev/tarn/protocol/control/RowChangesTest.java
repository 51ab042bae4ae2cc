package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.HeldRows;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A consumer has the patches 1 and 2 of a dataset with erasures, and the servers have since merged them. */
class RowChangesTest {
    private static final Push FIRST = Push.newBuilder().setId(1).setPatch(true).build();
    private static final Push SECOND = FIRST.toBuilder().setId(2).build();

    @Test
    void aMergeOfPatchesThatWereNeverRewrittenChangesNothing() {
        assertThat(afterMerge(1, FIRST, SECOND)).contains(List.of());
    }

    @Test
    void aMergeThatMayLackAnErasedPrefixsKeysResets() {
        assertThat(afterMerge(1, FIRST.toBuilder().setStoredAs(9).build(), SECOND))
                .isEmpty();
        assertThat(afterMerge(1, SECOND))
                .as("once the first patch's past is forgotten")
                .isEmpty();
    }

    @Test
    void erasedKeysAreToldWithoutTheLayers() {
        assertThat(afterMerge(0, SECOND)).contains(List.of());
    }

    private static Optional<List<Long>> afterMerge(int placingColumns, Push... listed) {
        Dataset.Builder dataset = Dataset.newBuilder()
                .addVersions(Version.newBuilder().setNumber(2).addPatches(3))
                .addAllPushes(List.of(listed))
                .addPushes(FIRST.toBuilder().setId(3).addAllMerges(List.of(1L, 2L)));
        dataset.getSpecBuilder().setPlacingColumns(placingColumns);
        dataset.getLedgerBuilder().setTopicId(1);
        HeldRows before = RowChanges.rows(
                dataset.build(),
                Version.newBuilder().addAllPatches(List.of(1L, 2L)).build(),
                1);
        return RowChanges.since(ClusterState.getDefaultInstance(), dataset.build(), 2, before, 2, 1);
    }
}
