package dev.tarn.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupGapsTest {
    private static final Dataset ORDERED = Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("n"))
            .addVersions(Version.getDefaultInstance())
            .setStreamed(true)
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "n", "type": "long"}]}""")
            .build();

    @Test
    void onlyWhatTheServerCountsIsMissing() {
        assertThat(gaps(0, 0)).isEmpty();
        assertThat(gaps(1, 0)).singleElement().asString().contains("required field");
        assertThat(gaps(0, 1)).singleElement().asString().contains("order of 1 delete");
    }

    private static List<String> gaps(int unfinishedKeys, int orderedDeletes) {
        BackupGaps gaps = new BackupGaps(ORDERED);
        gaps.addAbsent(RowPage.newBuilder()
                .setUnfinishedKeys(unfinishedKeys)
                .setOrderedDeletes(orderedDeletes)
                .build());
        return gaps.list();
    }
}
