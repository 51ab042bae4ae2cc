package dev.tarn.e2e.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.cli.Tarn;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.States;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A scheduler runs a command again if it missed the answer. That must change nothing, or be refused. */
class RepeatedCommandsIT {
    /** Each runs twice, in the form that the manual gives for scripts. */
    private static final List<String> CHANGES = List.of(
            "dataset create d --key=id --partitions=1 --keep=4",
            "push d @1.jsonl --id=one",
            "push d @2.jsonl --id=two --as-of=2024-01-02T00:00:00Z",
            "push d @3.jsonl --id=three --hold",
            "activate d",
            "rollback d --to=2",
            "push d @4.jsonl --id=four --hold",
            "abort d",
            "push d @5.jsonl --id=five --patch --as-of=2024-01-05T00:00:00Z",
            "dataset schema d @wider.avsc",
            "dataset set d --keep=5",
            "dataset quota d --keys-per-second=1000000",
            "dataset replicas d 6",
            "write d @6.jsonl --merge",
            "write d @1.jsonl --add=n --id=id --feed=events --run=1",
            "write d @2.jsonl --add=n --feed=clicks --run=1",
            "export d @d.backup",
            "dataset save @saved.json d",
            "write d @3.jsonl --merge",
            "restore d @d.backup --confirm",
            "feeds d --forget=clicks",
            "dataset grow d --partitions=2",
            "erase d 2 --only",
            "dataset create e --key=id --partitions=1",
            "group create g d e",
            "group delete g",
            "dataset delete d --confirm",
            "dataset restore @saved.json");

    private static final Set<String> READS = Set.of(
            "get",
            "list",
            "changes",
            "explain",
            "size",
            "cut",
            "status",
            "versions",
            "verify",
            "targets",
            "help",
            "dataset list",
            "group list",
            "cluster show",
            "local status",
            "security users");

    /** Each names the state that it wants, so a repeat asks for the same. */
    private static final Set<String> OF_NODES = Set.of(
            "dataset scatter",
            "controller",
            "gateway",
            "bench",
            "chaos",
            "history",
            "demo",
            "test",
            "local up",
            "local start",
            "local down",
            "cluster apply",
            "region drain",
            "region restore",
            "server drain",
            "server restore",
            "server remove");

    /** They change local files, and a repeat at most adds credentials beside the working ones. */
    private static final Set<String> OF_KEYS = Set.of(
            "security init",
            "security user",
            "security remove",
            "security new-ca",
            "security renew",
            "security retire");

    /** They need a topic or a loss to act on, and aren't repeated here. */
    private static final Set<String> OTHERS = Set.of("ingest", "dataset accept-loss", "log override");

    @TempDir
    Path dir;

    @Test
    void everyCommandIsListed() {
        assertThat(commands(Tarn.commandLine()))
                .allMatch(command -> CHANGES.stream().anyMatch(line -> line.startsWith(command + " "))
                        || Stream.of(READS, OF_NODES, OF_KEYS, OTHERS).anyMatch(kind -> kind.contains(command)));
    }

    private static Stream<String> commands(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command.getCommandSpec().qualifiedName().substring("tarn ".length()))
                : command.getSubcommands().values().stream().flatMap(RepeatedCommandsIT::commands);
    }

    @Test
    void aRepeatChangesNothing() throws IOException {
        for (int n = 1; n <= 6; n++) {
            Files.writeString(dir.resolve(n + ".jsonl"), "{\"id\":1,\"n\":%d}\n{\"id\":2,\"n\":%<d}\n".formatted(n));
        }
        Files.writeString(dir.resolve("wider.avsc"), """
                {"type": "record", "name": "Row", "fields": [
                  {"name": "id", "type": "long"},
                  {"name": "n", "type": ["null", "long"], "default": null},
                  {"name": "text", "type": ["null", "string"], "default": null}]}""");
        SoftAssertions softly = new SoftAssertions();
        try (TestCluster cluster = TestCluster.createOneRegion(1)) {
            cluster.local().up();
            for (String line : CHANGES) {
                String[] args = line.replace("@", dir + "/").split(" ", -1);
                cluster.tarn(args);
                // A second restore serves the same rows under a new number.
                boolean numbered = !line.startsWith("restore");
                List<Object> once = standing(cluster, numbered);
                CommandResult again = cluster.run(args);
                softly.assertThat(again.exitCode()).as("%s: %s", line, again).isIn(0, 1);
                softly.assertThat(standing(cluster, numbered)).as(line).isEqualTo(once);
            }
        }
        softly.assertAll();
    }

    private static List<Object> standing(TestCluster cluster, boolean numbered) throws IOException {
        List<Object> facts = new ArrayList<>();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            ClusterState state = TarnClient.await(client.admin().currentState(Duration.ofSeconds(30)));
            for (Dataset dataset : new TreeMap<>(state.getDatasetsMap()).values()) {
                facts.add(List.of(
                        dataset.getId(),
                        dataset.getSpec(),
                        dataset.getSchemasList(),
                        dataset.getGroup(),
                        dataset.getPushesList().stream()
                                .filter(push -> States.running(push) && push.getHeld())
                                .count(),
                        numbered ? States.currentVersion(dataset).getNumber() : 0,
                        dataset.getSchemasCount() == 0
                                ? List.of()
                                : Exports.rows(cluster, dataset.getSpec().getName())));
            }
        }
        return facts;
    }
}
