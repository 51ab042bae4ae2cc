package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.SchemaPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VectorsTest {
    private static final Path WHOLE = Path.of("src/test/resources/writers/vectors.parquet");
    private static final Path WITH_NULL = WHOLE.resolveSibling("vectors-with-null.parquet");

    @Test
    void aNewVectorHasPlainFloatsAndRefusesANull() {
        Loaded first = Loaded.from(keyedBy("id"), WHOLE);

        assertThat(first.dataset().getSchemas(0)).contains("\"items\":\"float\"");
        assertThat(first.rows().values())
                .containsExactly("{'v':[1.5,2.0]}", "{'v':null}", "{'v':[]}", "{'v':[3.0,4.0]}");
        for (Dataset dataset : List.of(keyedBy("id"), first.dataset())) {
            assertThatThrownBy(() -> Loaded.from(dataset, WITH_NULL))
                    .hasMessageContainingAll("row 4", "'v[1]' expects float, not null", "--null-items");
        }
    }

    @Test
    void aDatasetThatTakesNullsKeepsItsSchema() {
        Dataset loose = withNullItems(WHOLE);

        Loaded next = Loaded.from(loose, WITH_NULL);

        assertThat(next.dataset()).isEqualTo(loose);
        assertThat(next.rows()).containsEntry("4", "{'v':[3.0,null]}");
        assertThat(Loaded.from(loose, WHOLE).rows()).containsEntry("4", "{'v':[3.0,4.0]}");
    }

    @Test
    void jsonShowsByItselfWhetherItHasNulls(@TempDir Path dir) throws IOException {
        Path json = Files.writeString(dir.resolve("a.jsonl"), "{\"id\":1,\"a\":[0.5],\"b\":[0.5,null]}\n");

        Loaded loaded = Loaded.from(keyedBy("id"), json);

        assertThat(loaded.rows()).containsEntry("1", "{'a':[0.5],'b':[0.5,null]}");
        assertThat(loaded.dataset().getSchemas(0)).containsOnlyOnce("\"items\":\"double\"");
        assertThat(withNullItems(json).getSchemas(0)).doesNotContain("\"items\":\"double\"");
    }

    private static Dataset withNullItems(Path path) {
        InputOptions options = new InputOptions(null, null, true, Confirmed.NONE, new Warnings(_ -> {}));
        try (InputFiles files = new InputFiles(List.of(path), options).open(false)) {
            return new SchemaPlan(keyedBy("id"), new Input(files, keyedBy("id")).schemas()).dataset();
        }
    }
}
