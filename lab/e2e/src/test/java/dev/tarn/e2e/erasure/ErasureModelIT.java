package dev.tarn.e2e.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.ClusterFiles;
import dev.tarn.local.LocalNode;
import dev.tarn.log.Ledger;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.testing.Advice;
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
 * no other goes, and no file may have the key or a value of an erasure that reads as purged. A round has every kind of step, and ends in a purge. For more, give
 * {@code -Derasure.seed=N}, {@code -Derasure.rounds=N}, or {@code -Derasure.extra=N} further steps in each round.
 */
@Tag("long")
class ErasureModelIT {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final List<String> KEYS =
            IntStream.range(10, 50).mapToObj(i -> "member-" + i).toList();

    private final Random random = new Random(Long.getLong("erasure.seed", 1));
    private final Map<String, Long> rows = new TreeMap<>();
    private final Set<String> erased = new TreeSet<>();
    private final List<Export> exports = new ArrayList<>();
    private final List<String> taken = new ArrayList<>();
    private final Set<String> decided = new TreeSet<>();
    private TestCluster cluster;
    private TarnClient client;
    private long stamp;

    @TempDir
    Path dir;

    private record Export(String file, Map<String, Long> rows) {
        boolean isBackup() {
            return file.endsWith(".backup");
        }
    }

    private enum Step {
        ERASE,
        PUSH,
        PATCH,
        MERGE,
        WRITE,
        ADD,
        EXPORT,
        RESTORE,
        LOAD_AN_EXPORT,
        ROLL_BACK,
        FAIL,
        TRY_WRONG_BACKUP,
        REMAKE,
        LOSE_AN_ERASURE
    }

    @Test
    void exactlyTheErasedKeysStayGone() throws Exception {
        cluster = TestCluster.sharedOneRegion();
        client = TarnClient.connect(cluster.config(), "east");
        try {
            create("items");
            cluster.tarn("push", "items", file(List.of("lamp")));
            cluster.tarn("export", "items", dir.resolve("items.backup").toString());
            create("members");
            take(Step.PUSH);
            export("backup");
            take(Step.ERASE);
            for (int round = Integer.getInteger("erasure.rounds", 1); round > 0; round--) {
                for (Step step : drawRound()) {
                    taken.add(step.name());
                    take(step);
                    compare();
                    searchForPurgedKeys();
                }
                purge();
                compare();
            }
        } finally {
            client.close();
        }
    }

    private List<Step> drawRound() {
        List<Step> drawn = new ArrayList<>(List.of(Step.values()));
        Stream.generate(() -> pick(List.of(Step.values())))
                .limit(Integer.getInteger("erasure.extra", 0))
                .forEach(drawn::add);
        Collections.shuffle(drawn, random);
        drawn.addAll(List.of(Step.WRITE, Step.PATCH, Step.PATCH));
        return drawn;
    }

    private void take(Step step) throws Exception {
        switch (step) {
            case ERASE -> erase(pick(KEYS));
            case PUSH -> load(KEYS, "push", "--as-of=" + cluster.cut("members"));
            case PATCH -> load(someKeys(), "push", "--as-of=" + cluster.cut("members"), "--patch");
            case MERGE -> merge();
            case WRITE -> load(someKeys(), "write");
            case ADD -> {
                List<String> keys = someKeys();
                cluster.tarn("write", "members", file(keys), "--add=n", "--feed=sums", "--run=" + stamp);
                keys.forEach(key -> rows.merge(key, stamp, Long::sum));
            }
            case EXPORT -> export(pick(List.of("backup", "avro", "jsonl")));
            case RESTORE -> load(pick(exports.stream().filter(Export::isBackup).toList()), "restore", "--confirm");
            case LOAD_AN_EXPORT -> {
                Export export = pick(exports);
                if (export.isBackup() || random.nextBoolean()) {
                    load(export, "push", "--as-of=" + cluster.cut("members"));
                } else {
                    load(export, "write", "--replace");
                }
            }
            case ROLL_BACK -> {
                cluster.tarn("push", "members", file(KEYS), "--as-of", cluster.cut("members"));
                take(Step.ERASE);
                cluster.tarn("rollback", "members");
            }
            case FAIL -> fail();
            case TRY_WRONG_BACKUP -> tryWrongBackup();
            case REMAKE -> {
                cluster.tarn("dataset", "delete", "members", "--confirm");
                create("members");
                take(pick(List.of(Step.PUSH, Step.RESTORE, Step.LOAD_AN_EXPORT)));
            }
            case LOSE_AN_ERASURE -> loseAnErasure();
        }
        // A restore or a loss awaits the feed, and the model sends no run again.
        if ((step == Step.RESTORE || step == Step.LOSE_AN_ERASURE)
                && members().getResends().getFeedsCount() > 0) {
            cluster.tarn("feeds", "members", "--caught-up", "sums");
        }
        await().atMost(PATIENCE).until(() -> !members().hasResends());
    }

    private void merge() throws Exception {
        take(Step.PATCH);
        take(Step.ADD);
        take(Step.PATCH);
        cluster.tarn("dataset", "set", "members", "--checkpoint=2s");
        await().atMost(PATIENCE).until(() -> States.currentVersion(members()).getPatchesCount() == 1);
        cluster.tarn("dataset", "set", "members", "--checkpoint=7d");
    }

    private void export(String format) {
        String file = dir.resolve(taken.size() + "." + format).toString();
        cluster.tarn("export", "members", file);
        exports.add(new Export(file, Map.copyOf(rows)));
    }

    /** The reasons for the aborts quote a key that is then erased. */
    private void fail() throws IOException {
        String key = pick(List.copyOf(rows.keySet()));
        Path badValue = Files.writeString(dir.resolve("bad.csv"), "id,n,text\n%s,%1$s,%s\n".formatted(key, text(key)));
        for (String input : List.of(file(List.of(key, key)), badValue.toString())) {
            assertThatThrownBy(
                            () -> Advice.follow(cluster, "push", "members", input, "--as-of", cluster.cut("members")))
                    .hasMessageContaining(key);
        }
        erase(key);
    }

    /** Its dataset has erased keys that are live here. */
    private void tryWrongBackup() {
        TarnClient.await(client.admin().erasures("items").erase(KEYS, new Session()));
        String backup = dir.resolve("items.backup").toString();
        Advice.follow(
                cluster,
                "push",
                "members",
                backup,
                pick(List.of("--hold", "--canary=east")),
                "--as-of",
                cluster.cut("members"));
        cluster.tarn("abort", "members");
    }

    private void erase(String key) {
        TarnClient.await(client.admin().erasures("members").erase(List.of(key), new Session()));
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
        take(Step.ERASE);
        compare();
        client.close();

        cluster.local().kill(logs);
        MoreFiles.deleteRecursively(disk, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.move(snapshot, disk);
        var _ = cluster.local().start(logs, Duration.ofSeconds(1));
        await().atMost(PATIENCE).until(() -> {
            cluster.run("log", "override", "--confirm");
            return cluster.run("dataset", "accept-loss", "members", "--confirm").exitCode() == 0;
        });
        cluster.tarn("dataset", "accept-loss", "items", "--confirm");
        client = TarnClient.connect(cluster.config(), "east");
    }

    /** The short time brings checkpoints, a merge of the patches, and rewrites. */
    private void purge() {
        taken.add("PURGE");
        cluster.tarn("dataset", "set", "members", "--purge-within=16s");
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofSeconds(2))
                .alias("the purge after " + taken)
                .until(this::searchForPurgedKeys, List::isEmpty);
        cluster.tarn("dataset", "set", "members", "--purge-within=30d");
        assertThat(ClusterFiles.with(cluster, text(pick(List.copyOf(rows.keySet())))))
                .as("files with a live row")
                .isNotEmpty();
    }

    /** Returns what the other erasures wait for. */
    private List<String> searchForPurgedKeys() {
        Dataset dataset = members();
        ErasureAdmin erasures = client.admin().erasures("members");
        List<Ledger.Entry> entries = new ArrayList<>();
        TarnClient.await(erasures.ledgerEnd(dataset.getId())
                .thenCompose(end ->
                        Ledger.of(client.log(), dataset).read(0, end, some -> completedFuture(entries.addAll(some)))));
        List<String> waiting = new ArrayList<>();
        for (String key : erased) {
            DatasetCodec codec = DatasetCodec.of(dataset);
            KeyPrint print = ErasedKeys.print(codec.placement(), codec.keys().fromJava(key));
            long number = entries.stream()
                    .filter(entry -> entry.record().getErasure().getPrintsList().contains(print))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError("The ledger lacks " + key + " after " + taken))
                    .number();
            ErasureAdmin.Status status = TarnClient.await(erasures.status(number));
            waiting.addAll(status.waitingFor());
            if (status.purged()) {
                assertThat(List.of(key, text(key)))
                        .flatMap(bytes -> ClusterFiles.with(cluster, bytes))
                        .as("%s after %s", key, taken)
                        .isEmpty();
            }
        }
        return waiting;
    }

    private void compare() {
        rows.keySet().removeAll(erased);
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

    private Dataset members() {
        return TarnClient.await(client.admin().describe("members"));
    }

    private void load(List<String> keys, String command, String... options) throws IOException {
        load(new Export(file(keys), Maps.toMap(keys, _ -> stamp)), command, options);
    }

    /** The operator knows that only the earlier datasets of this name have the same members. */
    private void load(Export input, String command, String... options) {
        taken.add(command + " " + Path.of(input.file()).getFileName());
        try {
            String[] words =
                    ObjectArrays.concat(new String[] {command, "members", input.file()}, options, String.class);
            // Only the push of an earlier export may need a confirmation.
            if (command.equals("push") && exports.contains(input)) {
                Advice.follow(cluster, words);
            } else {
                cluster.tarn(words);
            }
            rows.putAll(input.rows());
        } catch (AssertionError refusal) {
            String ledger = InheritedErasuresIT.ledgerIn(refusal.getMessage());
            long items = TarnClient.await(client.admin().describe("items")).getId();
            assertThat(decided.add(members().getId() + ledger))
                    .as("a new question: %s", refusal)
                    .isTrue();
            cluster.tarn(
                    "erase", "members", ledger.equals(OtherLedgers.spell(items)) ? "--leave" : "--take-over", ledger);
            load(input, command, options);
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static String text(String key) {
        return key.replace("member", "secret");
    }

    private List<String> someKeys() {
        return Stream.concat(erased.stream(), KEYS.stream().filter(_ -> random.nextBoolean()))
                .distinct()
                .toList();
    }

    private void create(String name) {
        String schema =
                "{'type':'record','name':'R','fields':[{'name':'id','type':'string'},{'name':'n','type':'long'},{'name':'text','type':'string'}]}";
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=2", "--schema", schema.replace('\'', '"'));
    }

    private String file(List<String> keys) throws IOException {
        stamp++;
        return Files.write(
                        dir.resolve(stamp + ".csv"),
                        Stream.concat(
                                        Stream.of("id,n,text"),
                                        keys.stream().map(key -> key + "," + stamp + "," + text(key)))
                                .toList())
                .toString();
    }
}
