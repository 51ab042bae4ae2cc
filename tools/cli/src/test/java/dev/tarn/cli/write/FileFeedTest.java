package dev.tarn.cli.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.cli.load.CsvFlags;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.WriteRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileFeedTest {
    private final Feed.Builder feed = Feed.newBuilder();
    private final CsvFlags csv = new CsvFlags();

    @TempDir
    Path dir;

    @Test
    void aNewFileWithTheLastOnesBytesIsNoRerun() throws IOException {
        Path nine = file("nine", 1);
        assertThat(begins(nine, null, false)).isTrue();
        assertThat(begins(file("fetched-anew", 1), null, false)).isFalse();
        feed.clearUnfinished();
        assertThat(begins(nine, null, true)).isFalse();
        assertThatThrownBy(() -> begins(file("ten", 1), null, false)).hasMessageContaining("--run");
        assertThat(begins(file("ten", 1), null, true)).isTrue();
    }

    @Test
    void runsTellEqualInputsApart() throws IOException {
        for (String run : List.of("nine", "ten")) {
            assertThat(begins(file("a", 1), run, false)).isTrue();
            feed.clearUnfinished();
            assertThat(begins(file("b", 1), run, false)).isFalse();
            assertThatThrownBy(() -> begins(file("a", 2), "nine", false)).hasMessageContaining("has had this input");
        }
    }

    @Test
    void otherRulesForCellsMakeAnotherInput() throws IOException {
        Path rows = file("rows", 1);
        assertThat(begins(rows, null, false)).isTrue();
        feed.clearUnfinished();
        csv.nulls = List.of("NA");
        assertThat(begins(rows, null, false)).isTrue();
    }

    private boolean begins(Path file, String run, boolean confirmed) {
        try (InputFiles files = new InputFiles(List.of(file), csv.options(Confirmed.NONE, _ -> {}))) {
            return FileFeed.begin(
                    feed,
                    new FileFeed.Name("f", run).of(files, WriteRules.WHOLE_ROWS),
                    false,
                    confirmed ? Confirmed.of(Check.REPEATED_INPUT, Check.UNFINISHED_INPUT) : Confirmed.NONE);
        }
    }

    private Path file(String name, int amount) throws IOException {
        return Files.writeString(dir.resolve(name + ".csv"), "id,n\na," + amount + "\n");
    }
}
