package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each data file has one row, whose key is the file's number among those written. */
class UnfinishedFolderTest {
    @TempDir
    Path dir;

    private final List<Path> written = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b.csv._COPYING_",
                "b.csv_.gstmp",
                "b.csv.crdownload",
                "b.csv.part",
                "b.csv.tmp",
                "b.csv.3f9a1c2e.partial",
                "b.csv.6eF5b5da",
                ".b.csv.Xk29aQ",
                ".part-0-1.inprogress.7c1e",
                "day=1/b.csv._COPYING_"
            })
    void refusesAFileThatIsStillBeingCopied(String name) throws IOException {
        rows("a.csv", name);
        assertThatThrownBy(this::load).hasMessageContainingAll(name, "unfinished");
    }

    @Test
    void takesATemporaryFileThatIsNamedByItself() throws IOException {
        rows("a.tmp", "b.csv._COPYING_");
        assertThat(Loaded.from(keyedBy("id"), written.getFirst()).rows()).containsOnlyKeys("0");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), written.getLast())).hasMessageContaining("unfinished");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.parquet", "b.csv.gz", "b.jsonl.zst", "b.json.deflate", "b.csv.sz", "B.CSV.GZ"})
    void refusesAnEmptyFileOfAFormatWithAHeader(String name) throws IOException {
        rows("a.csv");
        write(name, "");
        assertThatThrownBy(this::load).hasMessageContainingAll(name, "unfinished");
    }

    @ParameterizedTest
    @CsvSource({
        "a-00000-of-00004.csv a-00001-of-00004.csv a-00003-of-00004.csv, 3 of 4 shards: number 2",
        "a-00000-of-00003 a-00001-of-00003 b-00002-of-00003, 2 of 3 shards: number 2",
        "part-00000-of-00003 part-00001-of-00003, 2 of 3 shards: number 2",
        "1_of_3.csv 3_of_3.csv, 2 of 3 shards: number 2",
        "part-00000.csv part-00001.csv part-00003.csv, 3 of 4 shards: number 2",
        "out-000000000000.csv out-000000000002.csv, 2 of 3 shards: number 1"
    })
    void refusesShardsOfWhichOneIsMissing(String names, String message) throws IOException {
        rows(names.split(" "));
        assertThatThrownBy(this::load).hasMessageContainingAll(message, "--confirm");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a-0-of-2.csv a-1-of-2.csv b-1-of-2.csv b-2-of-2.csv",
                "day=1/part-00000.csv day=1/part-00007.csv",
                "sales-202603041200.csv sales-202603051200.csv sales.csv.20260304",
                "part-1767225600.csv part-1767312000.csv"
            })
    void takesFilesThatAreAllThere(String names) throws IOException {
        rows(names.split(" "));
        assertThat(load().rows()).hasSameSizeAs(written);
        assertThat(load().warnings()).isEmpty();
    }

    @Test
    void countsShardsThatAShellHasListed() throws IOException {
        rows("a-0-of-3.csv", "a-2-of-3.csv");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), written, null, null))
                .hasMessageContaining("2 of 3");
    }

    @Test
    void aFinishedJobMayHaveLostAPartSince() throws IOException {
        rows("part-00000.csv", "part-00002.csv");
        write("_SUCCESS", "");
        assertThatThrownBy(this::load).hasMessageContainingAll("number 1 is missing", "empty part", "--confirm");
        assertThat(Loaded.from(keyedBy("id"), written, null, null).rows()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"_temporary/0/part-00001.csv, has not finished", "_delta_log/0.json, Delta"})
    void partsThatAShellHasListedAreCheckedAsTheirFolderIs(String marker, String cause) throws IOException {
        rows("part-00000.csv");
        write(marker, "");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), written, null, null))
                .hasMessageContaining(cause);
        rows("mine.csv");
        assertThat(Loaded.from(keyedBy("id"), written.getLast()).rows()).hasSize(1);
    }

    @Test
    void partsOfPartitionsAreCheckedAsTheirJobsFolderIs() throws IOException {
        rows("day=1/hour=1/part-00000.csv");
        write("_temporary/0/part-00001.csv", "");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), written, null, null))
                .hasMessageContaining("has not finished");
    }

    @Test
    void namedPartitionsAreCheckedAsTheirJobsFolderIs() throws IOException {
        rows("day=1/part-00000.csv", "day=2/part-00001.csv");
        List<Path> days = written.stream().map(Path::getParent).toList();
        write("_temporary/0/part-00002.csv", "");
        for (List<Path> named : List.of(days, days.subList(0, 1))) {
            assertThatThrownBy(() -> Loaded.from(keyedBy("id"), named, null, null))
                    .hasMessageContaining("has not finished");
        }

        write("_SUCCESS", "");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), days, null, null)).hasMessageContaining("an earlier job's");

        PathUtils.deleteDirectory(dir.resolve("_temporary"));
        write("_SUCCESS", "{\"filenames\":[\"/night/day=3/part-00002.csv\"]}");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), days, null, null)).hasMessageContaining("lacks part-00002");
        assertThat(Loaded.from(keyedBy("id"), days.getFirst()).rows())
                .as("one day of a table, whose summary is of another")
                .hasSize(1);
    }

    @Test
    void aPartitionsFolderMayHaveHolesUnlessItIsAJobsWholeOutput() throws IOException {
        rows("day=1/part-00001.csv", "day=1/part-00003.csv");
        assertThat(load().rows()).hasSize(2);
        write("day=1/_SUCCESS", "");
        assertThatThrownBy(this::load).hasMessageContaining("has 2 of 4 shards");
    }

    @Test
    void aCommitThatListsThePartsShowsAHoleToBeHarmless() throws IOException {
        rows("part-00000-tid-2-a.csv", "part-00002-tid-2-a.csv");
        write("_committed_2", "{\"added\":[\"part-00000-tid-2-a.csv\",\"part-00002-tid-2-a.csv\"]}");
        assertThat(load().rows()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-0000%d.csv", "day=1/part-0000%d-a.tsv", "a-%d-of-2.csv", "part-r-0000%d"})
    void refusesAPartThatEndsWithinALineUnlikeTheOthers(String name) throws IOException {
        write(name.formatted(0), "id,n\n1,12345\n");
        write(name.formatted(1), "id,n\n2,123");
        assertThatThrownBy(this::load).hasMessageContainingAll(name.formatted(1), "cut short", "--confirm");
        write(name.formatted(0), "id,n\n1,12345");
        assertThat(load().rows()).hasSize(2);
    }

    @Test
    void checksumsShowAPartThatIsMissingOrShort() throws IOException {
        rows("part-00000.csv", "part-00002.csv");
        write(".part-00000.csv.crc", "x".repeat(12));
        write(".part-00001.csv.crc", "x".repeat(16));
        assertThatThrownBy(this::load).hasMessageContaining("lacks part-00001.csv");
        rows("part-00001.csv");
        assertThatThrownBy(this::load).hasMessageContaining("only the start of part-00001.csv");
    }

    @Test
    void refusesTheOnlyPartOfAJobIfItEndsWithinALine() throws IOException {
        write("_SUCCESS", "");
        write("part-00000.csv", "id,n\n2,123");
        assertThatThrownBy(this::load).hasMessageContainingAll("part-00000.csv", "cut short");
        Files.writeString(dir.resolve("part-00000.csv"), "\uFEFFid,n\n2,123\n", UTF_16LE);
        assertThat(load().rows()).hasSize(1);
        write("part-00000.csv", "{\"id\": 2}");
        assertThat(load().rows()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-00000.csv", "000000_0"})
    void checksumsShowACutWithinTheLastBlockAlsoOfAFileThatIsNamed(String name) throws IOException {
        String whole = "id,v\n1," + "x".repeat(520) + "\n2,x\n";
        Path part = writeWithChecksums(name, whole);
        assertThat(load().rows()).hasSize(2);

        write(name, whole.replace("2,x\n", ""));
        for (Path path : List.of(dir, part)) {
            assertThatThrownBy(() -> Loaded.from(keyedBy("id"), path))
                    .hasMessageContaining("only the start of " + name);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 700, 70_000})
    void checksumsShowWrongBytesBeforeTheLastBlock(int at) throws IOException {
        String whole = "id,v\n1," + "x".repeat(80_000) + "\n";
        Path part = writeWithChecksums("part-00000.csv", whole);
        assertThat(load().rows()).hasSize(1);

        write("part-00000.csv", whole.substring(0, at) + "y" + whole.substring(at + 1));
        for (Path path : List.of(dir, part)) {
            assertThatThrownBy(() -> Loaded.from(keyedBy("id"), path))
                    .hasMessageContainingAll("part-00000.csv", "from byte " + at / 512 * 512);
        }
    }

    /** A push takes its cut before it opens any other. */
    @Test
    void aLoneFileOpensAtOnceUnlessItMustBeCheckedOrUnpackedWhole() throws IOException {
        assertThat(opensAtOnce(write("plain.csv", "id,v\n1,x\n"))).isTrue();
        assertThat(opensAtOnce(gzip("text.csv.gz", "id,v\n1,x\n"))).isTrue();
        assertThat(opensAtOnce(gzip("rows.parquet.gz", "PAR1"))).isFalse();
        assertThat(opensAtOnce(writeWithChecksums("part-00000.csv", "id,v\n1,x\n")))
                .isFalse();
    }

    private static boolean opensAtOnce(Path file) {
        try (InputFiles files = new InputFiles(List.of(file), InputOptions.defaults())) {
            return files.opensAtOnce();
        }
    }

    private Path gzip(String name, String content) throws IOException {
        Path file = dir.resolve(name);
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            out.write(content.getBytes(UTF_8));
        }
        return file;
    }

    private Path writeWithChecksums(String name, String text) throws IOException {
        ByteBuffer sums = ByteBuffer.allocate(8 + 4 * Math.ceilDiv(text.length(), 512))
                .put("crc\0".getBytes(UTF_8))
                .putInt(512);
        Splitter.fixedLength(512)
                .split(text)
                .forEach(block ->
                        sums.putInt(Hashing.crc32().hashString(block, UTF_8).asInt()));
        Files.write(dir.resolve("." + name + ".crc"), sums.array());
        return write(name, text);
    }

    @Test
    void aCommittersSummaryShowsThatTheLastPartIsMissing() throws IOException {
        rows("day=1/part-00000-a.csv", "day=2/part-00000-a.csv");
        write("_SUCCESS", """
                {"name": "org.apache.hadoop.fs.s3a.commit.files.SuccessData/1",
                 "filenames": ["/night/day=1/part-00000-a.csv.gz", "/night/day=2/part-00000-a.csv.gz"]}""");
        assertThat(load().rows()).hasSize(2);
        Files.delete(written.getLast());
        assertThatThrownBy(this::load).hasMessageContainingAll("lacks part-00000-a", "--confirm");
    }

    @Test
    void parquetsSummaryShowsThatTheLastPartIsMissing() throws Exception {
        Path sample = Path.of(getClass().getResource("/summarized").toURI());
        FileUtils.copyDirectory(sample.toFile(), dir.toFile());
        assertThat(load().rows()).hasSize(4);
        Files.delete(dir.resolve("part.1.parquet"));
        assertThatThrownBy(this::load).hasMessageContainingAll("2 of the 4 rows", "--confirm");
    }

    @Test
    void readsOnlyWhatDatabricksCommitted() throws IOException {
        rows("p-tid-1-old.csv", "p-tid-2-new.csv", "p-tid-2-failed.csv", "p-tid-0-kept.csv");
        write("_started_2", "");
        assertThatThrownBy(this::load).hasMessageContainingAll("_committed_2", "has not finished");

        write("_committed_2", "{\"added\":[\"p-tid-2-new.csv\"],\"removed\":[\"p-tid-1-old.csv\"]}");
        assertThat(load().rows()).containsOnlyKeys("1", "3");
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), written, null, null))
                .hasMessageContainingAll("p-tid-1-old.csv", "uncommitted");

        Files.delete(written.get(1));
        assertThatThrownBy(this::load).hasMessageContaining("lacks p-tid-2-new.csv");
    }

    @Test
    void noticesFilesThatGrowOrArriveWhileItReads() throws IOException {
        rows("a.csv");
        for (String changed : List.of("a.csv", "b.csv")) {
            try (InputFiles files = InputFiles.find(List.of(dir))) {
                files.requireUnchanged();
                write(changed, "id\n10\n11\n");
                assertThatThrownBy(files::requireUnchanged).hasMessageContainingAll(changed, "changed while");
            }
        }
    }

    @Test
    void refusesALinkBackIntoTheFolder() throws IOException {
        Files.createSymbolicLink(dir.resolve("again"), dir);
        assertThatThrownBy(this::load).hasMessageContainingAll("again", "link");
    }

    @Test
    void pointsFromARemotePathToSpark() {
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), Path.of("gs://bucket/night")))
                .hasMessageContainingAll("gs://bucket/night", "Spark");
    }

    private Loaded load() {
        return Loaded.from(keyedBy("id"), dir);
    }

    private void rows(String... names) throws IOException {
        for (String name : names) {
            written.add(write(name, "id,v\n" + written.size() + ",x\n"));
        }
    }

    private Path write(String name, String text) throws IOException {
        Files.createDirectories(dir.resolve(name).getParent());
        return Files.writeString(dir.resolve(name), text);
    }
}
