package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Takes an operator's steps in a seeded order on real processes. After each, exactly the model's rows must be served, so no erased key returns and
 * no other goes. Choose another order with {@code -Derasure.seed=N}.
 */
@Tag("long")
class ErasureModelIT {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final List<String> KEYS =
            IntStream.range(10, 22).mapToObj(i -> "member-" + i).toList();

    private final Random random = new Random(Long.getLong("erasure.seed", 1));
    private final Map<String, Long> rows = new TreeMap<>();
    private final Set<String> erased = new TreeSet<>();
    private final List<String> deletedIds = new ArrayList<>();
    private final List<Step> taken = new ArrayList<>();
    private TestCluster cluster;
    private Map<String, Long> backedUp;
    private String backup;
    private long stamp;

    @TempDir
    Path dir;

    private enum Step {
        ERASE,
        PUSH,
        PATCH_TWICE,
        WRITE,
        BACK_UP,
        RESTORE,
        FAIL,
        TRY_WRONG_BACKUP,
        REMAKE,
        LOSE_AN_ERASURE
    }

    @Test
    void exactlyTheErasedKeysStayGone() throws Exception {
        try (TestCluster started = TestCluster.createOneRegion(1)) {
            cluster = started;
            cluster.local().up();
            create("items");
            cluster.tarn("push", "items", file(List.of("lamp")));
            cluster.tarn("export", "items", dir.resolve("items.backup").toString());
            cluster.tarn(
                    Stream.concat(Stream.of("erase", "items"), KEYS.stream().skip(1))
                            .toArray(String[]::new));
            create("members");
            List<Step> drawn = new ArrayList<>(List.of(Step.values()));
            Collections.shuffle(drawn, random);
            for (Step step : Iterables.concat(
                    List.of(Step.PUSH, Step.BACK_UP, Step.ERASE), drawn, List.of(Step.WRITE, Step.PATCH_TWICE))) {
                taken.add(step);
                take(step);
                compare();
            }
            purge();
            compare();
        }
    }

    private void take(Step step) throws Exception {
        switch (step) {
            case ERASE -> erase();
            case PUSH -> load(KEYS, "push", "--as-of=now");
            case PATCH_TWICE -> {
                load(someKeys(), "push", "--as-of=now", "--patch");
                load(someKeys(), "push", "--as-of=now", "--patch");
            }
            case WRITE -> load(someKeys(), "write");
            case BACK_UP -> {
                backup = dir.resolve(taken.size() + ".backup").toString();
                cluster.tarn("export", "members", backup);
                backedUp = Map.copyOf(rows);
            }
            case RESTORE -> {
                runTakingOver("restore", "members", backup, "--confirm");
                rows.putAll(backedUp);
            }
            case FAIL -> fail();
            case TRY_WRONG_BACKUP -> {
                cluster.tarn(
                        "push",
                        "members",
                        dir.resolve("items.backup").toString(),
                        "--hold",
                        "--as-of=now",
                        "--confirm");
                cluster.tarn("abort", "members");
            }
            case REMAKE -> {
                try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
                    deletedIds.add(OtherLedgers.spell(
                            TarnClient.await(client.admin().describe("members")).getId()));
                }
                cluster.tarn("dataset", "delete", "members", "--confirm");
                create("members");
                take(Step.PUSH);
            }
            case LOSE_AN_ERASURE -> loseAnErasure();
        }
    }

    /** The first key is the one that {@link #purge} erases. */
    private void fail() throws IOException {
        String key = KEYS.getFirst();
        Path badValue = Files.writeString(dir.resolve("bad.csv"), "id,n\n%s,%1$s\n".formatted(key));
        for (String input : List.of(file(List.of(key, key)), badValue.toString())) {
            assertThat(cluster.run("push", "members", input, "--as-of=now").stderr())
                    .contains(key);
        }
    }

    private void erase() {
        String key = KEYS.get(random.nextInt(1, KEYS.size()));
        cluster.tarn("erase", "members", key);
        erased.add(key);
    }

    private void loseAnErasure() throws Exception {
        List<LocalNode> logs = cluster.local().nodes(node -> node.role() == Role.LOG);
        LocalNode log = Iterables.getOnlyElement(logs);
        Path disk = Path.of(log.config().dir());
        Path snapshot = Path.of(disk + ".old");
        log.pause();
        assertThat(new ProcessBuilder("cp", "-a", disk.toString(), snapshot.toString())
                        .start()
                        .waitFor())
                .isZero();
        log.resume();
        erase();
        compare();

        cluster.local().kill(logs);
        MoreFiles.deleteRecursively(disk, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(snapshot, disk);
        var _ = cluster.local().start(logs, Duration.ofSeconds(1));
        await().atMost(PATIENCE).until(() -> {
            cluster.run("log", "override", "--confirm");
            return cluster.run("dataset", "accept-loss", "members", "--confirm").exitCode() == 0;
        });
        cluster.tarn("dataset", "accept-loss", "items", "--confirm");
    }

    /** The short time brings checkpoints, a merge of the patches, and rewrites. */
    private void purge() {
        erased.add(KEYS.getFirst());
        String number =
                cluster.tarn("erase", "members", KEYS.getFirst()).get("erasure").asText();
        assertThat(ClusterFiles.with(cluster, KEYS.getFirst())).isNotEmpty();
        cluster.tarn("dataset", "set", "members", "--purge-within=16s");
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofSeconds(3))
                .untilAsserted(() -> assertThat(cluster.tarn("erase", "members", "--status", number)
                                .get("waiting_for"))
                        .isEmpty());
        for (String key : erased) {
            assertThat(ClusterFiles.with(cluster, key))
                    .as(key)
                    .allMatch(file -> deletedIds.stream().anyMatch(file::contains));
        }
    }

    private void compare() {
        rows.keySet().removeAll(erased);
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Stopwatch since = Stopwatch.createStarted();
            var answer = await().atMost(PATIENCE)
                    .ignoreExceptionsInstanceOf(TarnException.class)
                    .until(
                            () -> {
                                long ageMs = since.elapsed().toMillis();
                                return Optional.of(client.records("members").getAll(KEYS))
                                        .filter(read -> read.lagMs() < ageMs);
                            },
                            Optional::isPresent)
                    .orElseThrow();
            assertThat(answer.values())
                    .map(row -> row == null ? null : row.get("n"))
                    .as("after %s", taken)
                    .isEqualTo(KEYS.stream().map(rows::get).toList());
        }
    }

    private void load(List<String> keys, String command, String... options) throws IOException {
        runTakingOver(ObjectArrays.concat(new String[] {command, "members", file(keys)}, options, String.class));
        keys.forEach(key -> rows.put(key, stamp));
    }

    private void runTakingOver(String... command) {
        CommandResult first = cluster.run(command);
        if (first.exitCode() != 0) {
            cluster.tarn("erase", "members", "--take-over", InheritedErasuresIT.ledgerIn(first.stderr()));
            cluster.tarn(command);
        }
    }

    private List<String> someKeys() {
        return Stream.concat(erased.stream(), KEYS.stream().filter(_ -> random.nextBoolean()))
                .distinct()
                .toList();
    }

    private void create(String name) {
        String schema =
                "{'type':'record','name':'R','fields':[{'name':'id','type':'string'},{'name':'n','type':'long'}]}";
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2", "--schema", schema.replace('\'', '"'));
    }

    private String file(List<String> keys) throws IOException {
        stamp++;
        return Files.write(
                        dir.resolve(stamp + ".csv"),
                        Stream.concat(Stream.of("id,n"), keys.stream().map(key -> key + "," + stamp))
                                .toList())
                .toString();
    }
}
