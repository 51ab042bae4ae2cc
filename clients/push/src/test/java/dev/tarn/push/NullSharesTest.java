package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.DatasetCodec;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;

class NullSharesTest {
    private Dataset dataset = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().setName("d").addKeyColumns("id"))
            .addSchemas(row("id", "a", "b").toString())
            .addVersions(Version.getDefaultInstance())
            .build();

    @Test
    void refusesAShareThatHasHalvedUntilItIsServed() {
        serve(count(1000, Map.of("a", 100, "b", 40)));
        check(count(1000, Map.of("a", 50, "b", 20)));
        NullShares broken = count(1000, Map.of("a", 0, "b", 19));
        assertThatThrownBy(() -> check(broken))
                .hasMessageContainingAll("'a' 100% (served: 0%), 'b' 81% (served: 60%)", "--confirm=null-share@0");
        serve(broken);
        check(broken);
    }

    @Test
    void aSparseColumnIsRefusedOnlyIfItIsEmpty() {
        serve(count(4000, Map.of("a", 9)));
        check(count(4000, Map.of("a", 1)));
        assertThatThrownBy(() -> check(count(4000, Map.of()))).hasMessageContaining("'a'");
    }

    @Test
    void fewRowsProveNothing() {
        serve(count(99, Map.of("a", 100)));
        check(count(1000, Map.of()));
        serve(count(1000, Map.of("a", 100)));
        check(count(99, Map.of()));
    }

    @Test
    void aLackingColumnNeedsNoSecondConfirmation() {
        serve(count(1000, Map.of("a", 100, "b", 100)));
        count(1000, Map.of("a", 100)).requireLikeServed(dataset, Set.of("b"));
    }

    @Test
    void followsAColumnThroughARenameAndAMove() {
        serve(count(1000, Map.of("a", 100)));
        Schema next = row("id", "new", "b", "renamed");
        next.getField("renamed").addAlias("a");
        dataset = dataset.toBuilder().addSchemas(next.toString()).build();
        check(count(1000, Map.of("renamed", 100)));
        assertThatThrownBy(() -> check(count(1000, Map.of("new", 100)))).hasMessageContaining("column: 'renamed'");
    }

    @Test
    void theSampleOfALargePushIsCloseToTheTruth() {
        List<Integer> percents = count(500_000, Map.of("a", 100, "b", 30)).percents();
        assertThat(percents.get(0)).isEqualTo(100);
        assertThat(percents.get(1)).isBetween(28, 31);
    }

    /** The map gives the percentage of rows that fill each column. */
    private NullShares count(int rows, Map<String, Integer> percents) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        CellCounter counter = new CellCounter(dataset);
        for (long id = 0; id < rows; id++) {
            Map<String, Long> row = new HashMap<>();
            for (Map.Entry<String, Integer> column : percents.entrySet()) {
                row.put(column.getKey(), id % 100 < column.getValue() ? id : null);
            }
            counter.add(Longs.toByteArray(id), codec.values().fromJava(row));
        }
        return new NullShares(codec.schemas(), List.of(counter.counts()));
    }

    private void check(NullShares shares) {
        shares.requireLikeServed(dataset, Set.of());
    }

    private void serve(NullShares shares) {
        Manifest.Builder manifest =
                Manifest.newBuilder().setSchemaId(dataset.getSchemasCount()).addAllFilledPercents(shares.percents());
        dataset = dataset.toBuilder()
                .clearPushes()
                .addPushes(Push.newBuilder().setId(1).setManifest(manifest))
                .addVersions(Version.newBuilder().setPushId(1))
                .build();
    }

    private static Schema row(String... columns) {
        Schema type = AvroTypes.nullable(Schema.create(Schema.Type.LONG));
        return AvroTypes.record("Row", List.of(columns), Collections.nCopies(columns.length, type));
    }
}
