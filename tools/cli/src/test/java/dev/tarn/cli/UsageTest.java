package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.tarn.testing.CommandResult;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --json                                           | Missing required subcommand
            frobnicate --json                                | frobnicate
            --json local                                     | Missing required subcommand
            local up --servers 0 --json                      | 1 to 300 servers
            local up --port 65500 --json                     | The first port must be
            dataset create d --json                          | either --key COL[,COL] or --bytes
            dataset --json create d --key id --bytes         | either --key COL[,COL] or --bytes
            dataset create d --key id --partitions 0 --json  | --partitions must be from 1
            dataset create d --key id --ttl soon --json      | is not a length of time
            get d --json                                     | KEY
            rollback d --region west --json                  | acts in all regions
            server --json                                    | NODE
            """)
    void wrongUsageExitsWithTwo(String line, String message) {
        CommandResult result = run(line.split(" "));
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.stderr()).contains(message);
        assertThat(result.json().at("/error/message").asText()).contains(message);
    }

    @Test
    void showsItsVersion() {
        CommandResult result = run("--version");
        assertThat(result.exitCode()).isZero();
        assertThat(result.stdout()).matches("tarn \\d+\\.\\d+\\.\\d+\\S*\\R");
    }

    @Test
    void oneOfAThingIsSingular() {
        assertThat(Output.count(1, "row")).isEqualTo("1 row");
        assertThat(Output.count(0, "row")).isEqualTo("0 rows");
    }

    @Test
    void aFailureIsOneLineAndExitsWithOne() {
        Path missing = dir.resolve("cluster.toml");
        assertThat(run("status", "--cluster", missing.toString()))
                .isEqualTo(new CommandResult(1, "", "tarn: There is no cluster file at " + missing + "\n"));
    }

    @Test
    void writeRefusesPartsThatAreCutShortOrMissingBeforeItConnects() throws IOException {
        Path parts = Files.createDirectory(dir.resolve("parts"));
        Files.createFile(parts.resolve("_SUCCESS"));
        Path cut = Files.writeString(parts.resolve("a-00001-of-00002.csv"), "id,n\nann,123");
        String connects = "There is no cluster file";

        assertThat(writeError(cut)).contains("seems cut short", "Nothing was saved");
        Files.writeString(cut, "id,n\nann,123456\n");
        assertThat(writeError(cut)).as("one part at a time").contains(connects);
        assertThat(writeError(parts)).contains("1 of 2 shards");
        assertThat(writeError(parts, "--confirm=missing-shard")).contains(connects);
    }

    /** S609. */
    @ParameterizedTest
    @ValueSource(strings = {"push d a.csv", "write d a.csv", "ingest d --brokers b:1 --topic t", "export d a.avro"})
    void aLoadOrExportTakesNoConfirmationThatCouldStayInAJob(String line) {
        Map.of(
                        line + " --confirm",
                        "must name its check",
                        line.replaceFirst(" ", " --confirm "),
                        "must name its check",
                        line + " --confirm=true",
                        "must name its check",
                        line + " --confirm=utc-times,empty",
                        "as empty@VERSION",
                        line + " --confirm=empty@any",
                        "as empty@VERSION",
                        line + " --confirm=bad-run",
                        "as bad-run@STATE",
                        line + " --confirm=utc-times@3",
                        "takes no state")
                .forEach((wrong, advice) -> {
                    CommandResult result = run(wrong.split(" "));
                    assertThat(result.exitCode()).as(wrong).isEqualTo(2);
                    assertThat(result.stderr()).as(wrong).contains(advice);
                });
    }

    private String writeError(Path input, String... options) {
        String[] line = {
            "write",
            "d",
            input.toString(),
            "--cluster",
            dir.resolve("none.toml").toString()
        };
        return run(ObjectArrays.concat(line, options, String.class)).stderr();
    }

    @ParameterizedTest
    @ValueSource(strings = {"bench", "bench peers --seconds 5 -x", "chaos --quick", "history check a b"})
    void withoutTheLabItsCommandsNameItsArchive(String line) {
        CommandResult result = run((line + " --json").split(" "));
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.json().at("/error/message").asText()).containsPattern("tarn-lab-\\d\\S+\\.tar\\.gz");
    }

    @Test
    void nothingListensBeyondLoopbackUnasked() throws IOException {
        // An address that is reserved for documentation, so no machine has it.
        Path file = Files.writeString(dir.resolve("cluster.toml"), """
                format = 1
                id = "plain"

                [[nodes]]
                name = "s"
                role = "server"
                region = "east"
                host = "192.0.2.1"
                port = 7400
                """);
        CommandResult result = run("server", "s", "--cluster", file.toString());
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.stderr()).contains("would listen on 192.0.2.1", "--insecure");
    }

    @Test
    void aSchemaFileMayHaveAByteOrderMarkButNoOtherEncoding() throws IOException {
        String schema = "{'type':'record','name':'R','fields':[{'name':'id','type':'string','default':'Zo\u00eb'}]}"
                .replace('\'', '"');
        String file = dir.resolve("row.avsc").toString();
        String none = dir.resolve("cluster.toml").toString();

        Files.writeString(Path.of(file), schema, StandardCharsets.ISO_8859_1);
        assertThat(run("dataset", "create", "d", "--key", "id", "--schema", file, "--cluster", none)
                        .stderr())
                .contains("not UTF-8");
        Files.writeString(Path.of(file), "\uFEFF" + schema);
        assertThat(run("ingest", "d", "--brokers", "127.0.0.1:1", "--topic", "t", "--avro", file, "--cluster", none)
                        .stderr())
                .contains("no cluster file");
    }

    /** W1909. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--version",
                "get --help",
                "size --keys 1000 --row 1KB --servers 3",
                "size --keys 1000 --row 1KB --servers 3 --json"
            })
    void aCommandThatCantWriteItsOutputFails(String words) {
        PrintStream closed = new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8);
        closed.close();
        StringWriter err = new StringWriter();

        int exitCode = Tarn.commandLine()
                .setOut(Output.utf8(closed))
                .setErr(new PrintWriter(err))
                .execute(words.split(" "));

        assertThat(exitCode).isOne();
        assertThat(err.toString()).containsOnlyOnce("Can't write to standard output");
    }

    @Test
    void everyCommandHasHelp() {
        for (String command : Tarn.commandLine().getSubcommands().keySet()) {
            CommandResult result = run(command, "--help");
            assertThat(result.exitCode()).isZero();
            assertThat(result.stdout()).contains("Usage: tarn " + command);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, PT0S", "250ms, PT0.25S", "15m, PT15M", "1d12h, PT36H", "1w, PT168H"})
    void readsLengthsOfTime(String text, Duration expected) {
        assertThat(new DurationConverter().convert(text)).isEqualTo(expected);
    }

    @Test
    void sizeAgreesWithTheSizingGuide() {
        var answer = run("size --keys 2000000000 --row 15KB --servers 1500 --reads 4000000 --updates 150000 --json"
                        .split(" "))
                .json();
        assertThat(answer.get("partitions").asInt()).isEqualTo(7_500);
        assertThat(answer.at("/nodes/0/peak_keys_per_second").asInt()).isEqualTo(6_000);
        assertThat(answer.at("/nodes/0/disk_bytes").asDouble()).isBetween(300e9, 301e9);
        assertThat(answer.at("/nodes/1/count").asInt()).isEqualTo(30);
        assertThat(30 * answer.at("/nodes/1/disk_bytes").asDouble()).isBetween(555e12, 565e12);
    }

    private static CommandResult run(String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Tarn.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);
        return new CommandResult(exitCode, out.toString(), err.toString());
    }
}
