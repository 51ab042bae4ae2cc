package dev.tarn.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupGapsTest {
    private static final String REQUIRED = "\"long\"";
    private static final String OPTIONAL = "[\"null\", \"long\"]";

    /** Release 0.2.0 counts nothing. */
    private static final RowPage UNCOUNTED = RowPage.getDefaultInstance();

    @Test
    void whatAnOlderServerDoesNotCountMayBeMissing() {
        assertThat(gaps(dataset(REQUIRED, ""), UNCOUNTED))
                .singleElement()
                .asString()
                .contains("required field");
        assertThat(gaps(dataset(OPTIONAL, "n"), UNCOUNTED))
                .singleElement()
                .asString()
                .contains("order of any deletes");
    }

    @Test
    void nothingIsMissingIfTheServerCountsNoneOrTheDatasetCanHaveNone() throws Exception {
        byte[] counted = RowPage.newBuilder()
                .setUnfinishedKeys(0)
                .setOrderedDeletes(0)
                .build()
                .toByteArray();
        assertThat(gaps(dataset(REQUIRED, "n"), RowPage.parseFrom(counted))).isEmpty();
        assertThat(gaps(dataset(REQUIRED, "n").setStreamed(false), UNCOUNTED)).isEmpty();
        assertThat(gaps(dataset(OPTIONAL, ""), UNCOUNTED)).isEmpty();
        assertThat(gaps(dataset(REQUIRED, "").clearSchemas().clearSpec(), UNCOUNTED))
                .isEmpty();
    }

    private static List<String> gaps(Dataset.Builder dataset, RowPage page) {
        BackupGaps gaps = new BackupGaps(dataset.build());
        gaps.addAbsent(page);
        return gaps.list();
    }

    private static Dataset.Builder dataset(String type, String orderBy) {
        return Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy(orderBy))
                .addVersions(Version.getDefaultInstance())
                .setStreamed(true)
                .addSchemas("""
                        {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                          {"name": "n", "type": %s}]}""".formatted(type));
    }
}
