package dev.tarn.input;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputEndsTest {
    private final Dataset.Builder dataset = Dataset.newBuilder()
            .addVersions(Version.newBuilder().setPushId(1))
            .addPushes(Push.newBuilder().setId(1));

    @TempDir
    Path dir;

    @Test
    void numberedPartsAlwaysNeedAMarker() throws IOException {
        Files.writeString(Files.createDirectory(dir.resolve("day=1")).resolve("part-00000.jsonl"), "{\"id\":1}\n");
        assertThatThrownBy(() -> push(dir)).hasMessageContainingAll("no _SUCCESS", "--confirm=no-marker");
        push(dir, Check.NO_MARKER);
        assertThatThrownBy(() -> push(dir)).hasMessageContaining("--confirm=no-marker");
        Files.createFile(dir.resolve("_SUCCESS"));
        assertThatCode(() -> push(dir)).doesNotThrowAnyException();
    }

    @Test
    void partsThatNameTheirTotalNeedNoneAndNeitherDoesAFileThatIsNamedAlone() throws IOException {
        Files.writeString(dir.resolve("rows-00000-of-00001.jsonl"), "{\"id\":1}\n");
        assertThatCode(() -> push(dir)).doesNotThrowAnyException();
        Path alone = Files.writeString(dir.resolve("part-00000.jsonl"), "{\"id\":1}\n");
        assertThatCode(() -> push(alone)).doesNotThrowAnyException();
    }

    @Test
    void aFileWithoutItsLastLineBreakNeedsOneConfirmationUnlessItIsSmall() throws IOException {
        String rows = "id,n\n" + "k,12345\n".repeat(1_000);
        Path whole = Files.writeString(dir.resolve("whole.csv"), rows);
        Path cut = Files.writeString(dir.resolve("cut.csv"), rows.substring(0, rows.length() - 3));
        push(whole);
        push(Files.writeString(dir.resolve("edited.csv"), "id,n\nk,1"));
        push(whole);
        assertThatThrownBy(() -> push(cut))
                .hasMessageContainingAll("cut.csv ends within a line", "--confirm=open-line");
        push(cut, Check.OPEN_LINE);
        assertThatCode(() -> push(cut)).doesNotThrowAnyException();
    }

    @Test
    void soDoesAFolderWithFewerPartsThanItsJobWritesEachTime() throws IOException {
        push(night(4, 100));
        push(night(4, 110));
        assertThatThrownBy(() -> push(night(3, 120)))
                .hasMessageContainingAll("has 3 parts where the served push had 4", "--confirm=fewer-parts");
        push(night(3, 121), Check.FEWER_PARTS);
        push(night(3, 122));
        assertThatCode(() -> push(night(2, 120))).as("a job whose parts vary").doesNotThrowAnyException();
    }

    @Test
    void aNewNumberOfPartsCountsOnceItHasStayed() throws IOException {
        push(night(2, 100));
        for (int night = 0; night <= 30; night++) {
            push(night(3, 100));
        }
        assertThatThrownBy(() -> push(night(2, 100))).hasMessageContaining("--confirm=fewer-parts");
    }

    @Test
    void aShortLastPartIsMissedToo() throws IOException {
        Path night = night(3, 100);
        Path last = Files.writeString(night.resolve("part-00003.jsonl"), "{\"id\":1}\n");
        push(night);
        Files.delete(last);
        assertThatThrownBy(() -> push(night)).hasMessageContaining("--confirm=fewer-parts");
    }

    @Test
    void rowsMayBeDealtToFewerAndLargerParts() throws IOException {
        push(night(4, 100));
        assertThatCode(() -> push(night(2, 200))).doesNotThrowAnyException();
    }

    private Path night(int parts, int rowsEach) throws IOException {
        Path folder = Files.createTempDirectory(dir, "night");
        for (int part = 0; part < parts; part++) {
            Files.writeString(folder.resolve("part-0000" + part + ".jsonl"), "{\"id\":1}\n".repeat(rowsEach));
        }
        Files.createFile(folder.resolve("_SUCCESS"));
        return folder;
    }

    private void push(Path path, Check... confirmed) {
        try (InputFiles files = InputFiles.find(List.of(path))) {
            var manifest =
                    files.ends().requireLike(InputEnds.served(dataset.build(), false), 7, Confirmed.of(confirmed));
            dataset.getPushesBuilder(0).setManifest(manifest);
        }
    }
}
