package dev.tarn.spark.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.records.Json;
import dev.tarn.testing.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Feeds one dataset from a topic, from files and from Spark, and takes some steps in a random order, or all with {@code -Dtarn.allSteps=true}. Feeds are killed
 * and backups made in between. After each step the dataset must have exactly its sources' sums and deletes.
 */
@Tag("long")
@EnabledIfSystemProperty(named = "tarn.seed", matches = ".+")
class FeedModelIT {
    static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final String SCHEMA = """
            {"type":"record","name":"R","fields":[{"name":"id","type":"long"},{"name":"n","type":["null","long"]}]}""";

    private enum Step {
        GROW,
        ROLL_BACK,
        CHECKPOINT,
        RESTORE,
        RESTORE_UNDER_ANOTHER_NAME,
        RESTORE_INTO_A_NEW_CLUSTER,
        LOSE
    }

    private record Backup(Path file, List<Runnable> afterRestore) {}

    private final long seed = Long.getLong("tarn.seed", 1);
    private final Random random = new Random(new SplittableRandom(seed).nextLong());
    private final List<Backup> backups = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private final ExecutorService jobs = Executors.newCachedThreadPool();
    private boolean isMadeAnew;
    private Site site;
    private TopicSource topic;
    private List<FileSource> files;
    private List<Source> sources;

    @TempDir
    Path dir;

    @Test
    void feedsStayExactThroughALossAndARestore() throws Exception {
        play(Step.LOSE, Step.RESTORE);
    }

    @Test
    void feedsStayExactThroughGrowthAndAChangeOfName() throws Exception {
        play(Step.GROW, Step.RESTORE_UNDER_ANOTHER_NAME, Step.CHECKPOINT);
    }

    @Test
    void feedsStayExactThroughARollbackAndANewCluster() throws Exception {
        play(Step.ROLL_BACK, Step.RESTORE_INTO_A_NEW_CLUSTER);
    }

    private void play(Step... some) throws Exception {
        site = new Site(dir);
        try (TopicSource kafka = new TopicSource(site, fork());
                SparkSession spark = SparkSession.builder()
                        .master("local[2]")
                        .config("spark.ui.enabled", false)
                        .config("spark.driver.host", "127.0.0.1")
                        .config("spark.sql.shuffle.partitions", 2)
                        .getOrCreate()) {
            spark.sparkContext().setLogLevel("OFF");
            topic = kafka;
            files = List.of(new FileSource(site, fork(), 10, "hourly"), new FileSource(site, fork(), 20, "daily"));
            sources = List.of(topic, files.get(0), files.get(1), new QuerySource(site, fork(), 30, spark));
            startCluster();
            createDataset();
            // A new group stops if another writer came first.
            assertThat(topic.catchUp()).isTrue();
            catchUp();
            backUp();
            List<Step> steps = Arrays.asList(Boolean.getBoolean("tarn.allSteps") ? Step.values() : some);
            Collections.shuffle(steps, random);
            for (Step step : steps) {
                take(step);
                catchUp();
            }
            site.tarn("verify NAME");
        } catch (Exception | AssertionError e) {
            throw new AssertionError("Seed " + seed + " failed after " + story, e);
        } finally {
            jobs.shutdownNow();
            if (site.cluster != null) {
                site.cluster.close();
            }
        }
    }

    private void take(Step step) throws Exception {
        tell(step.name());
        if (step == Step.LOSE) {
            lose();
            return;
        }
        crashSome();
        Backup latest = backUp();
        Backup drawn = backups.get(Math.max(0, backups.size() - 1 - random.nextInt(3)));
        isMadeAnew |= step == Step.RESTORE_UNDER_ANOTHER_NAME || step == Step.RESTORE_INTO_A_NEW_CLUSTER;
        switch (step) {
            case GROW -> {
                site.tarn("dataset grow NAME --partitions 4");
                topic.grow();
            }
            case ROLL_BACK -> rollBack();
            case CHECKPOINT -> checkpoint();
            case RESTORE_UNDER_ANOTHER_NAME -> {
                site.tarn("dataset delete NAME --confirm");
                site.name += "-again";
                createDataset();
                restore(drawn);
            }
            case RESTORE_INTO_A_NEW_CLUSTER -> {
                site.cluster.close();
                startCluster();
                site.tarn("dataset restore " + latest.file);
                restore(drawn);
            }
            default -> restore(drawn);
        }
    }

    private void rollBack() throws Exception {
        catchUp();
        String cut = site.tarn("cut NAME --valid-for 0s").get("cut").asText();
        site.tarn("push NAME --as-of " + cut + " " + backUp().file);
        crashSome();
        site.tarn("rollback NAME");
    }

    /** The log's disk goes back to a copy, and the operator follows the runbook. */
    private void lose() throws Exception {
        List<LocalNode> logs = site.cluster.local().nodes(node -> node.role() == Role.LOG);
        Path disk = Path.of(logs.get(0).config().dir());
        logs.get(0).pause();
        assertThat(new ProcessBuilder("cp", "-a", disk.toString(), disk + ".old")
                        .start()
                        .waitFor())
                .isZero();
        logs.get(0).resume();
        if (random.nextBoolean()) {
            catchUp();
        } else {
            crash(sources);
        }
        if (random.nextBoolean()) {
            checkpoint();
        }
        site.cluster.local().kill(logs);
        FileUtils.deleteDirectory(disk.toFile());
        Files.move(Path.of(disk + ".old"), disk);
        var unused = site.cluster.local().start(logs, Duration.ofSeconds(1));
        await().atMost(PATIENCE).until(() -> {
            site.run("log override --confirm");
            return site.run("status").stdout().contains("accept-loss");
        });
        Backup halted = backUp();
        await().atMost(PATIENCE).until(() -> {
            site.run("log override --confirm");
            return site.run("dataset accept-loss NAME --confirm").exitCode() == 0;
        });
        files.forEach(FileSource::repeatLast);
        if (random.nextBoolean() || !tryToCatchUp()) {
            restore(halted);
        }
    }

    private void checkpoint() {
        tell("checkpoint");
        long nowMs = System.currentTimeMillis();
        site.tarn("dataset set NAME --checkpoint 1s");
        try (TarnClient client = TarnClient.connect(site.cluster.config(), "east")) {
            client.admin()
                    .awaitState(
                            state -> States.currentVersion(state.getDatasetsOrThrow(site.name))
                                            .getAsOfMs()
                                    > nowMs,
                            PATIENCE)
                    .join();
        }
        site.tarn("dataset set NAME --checkpoint 0s");
    }

    private void crashSome() throws Exception {
        crash(sources.stream().filter(any -> random.nextBoolean()).toList());
    }

    private void crash(List<Source> some) throws Exception {
        tell("kill " + Lists.transform(some, sources::indexOf));
        for (Future<Boolean> job : jobs.invokeAll(Lists.transform(some, source -> (Callable<Boolean>) () -> {
            source.crash();
            return true;
        }))) {
            job.get();
        }
    }

    private void catchUp() throws Exception {
        assertThat(tryToCatchUp()).as("whether all feeds went on").isTrue();
        // A query that has a new checkpoint, or another dataset's feed of files, can't say so itself.
        for (JsonNode feed : site.tarn("feeds NAME").get("feeds")) {
            if (feed.get("awaited").asBoolean()) {
                String name = feed.get("name").asText();
                assertThat(name).as("a feed that is still awaited").doesNotStartWith(TopicSource.TOPIC);
                assertThat(isMadeAnew || feed.get("run").isNull())
                        .as("whether %s may need to be told that it has caught up", name)
                        .isTrue();
                site.tarn("feeds NAME --caught-up " + name);
            }
        }
    }

    /** Each feed that goes on must leave its keys right, whatever the others do. */
    private boolean tryToCatchUp() throws Exception {
        List<Boolean> wentOn = new ArrayList<>();
        for (Future<Boolean> job :
                jobs.invokeAll(Lists.transform(sources, source -> (Callable<Boolean>) source::catchUp))) {
            wentOn.add(job.get());
        }
        tell(wentOn.contains(false) ? "went on " + wentOn : "feed");
        Path export = Files.createTempDirectory(site.dir, "export").resolve("rows.jsonl");
        site.tarn("export NAME " + export);
        Map<Long, Long> rows = new TreeMap<>();
        for (String line : Files.readAllLines(export)) {
            JsonNode row = Json.parse(line);
            rows.put(row.get("id").asLong(), row.get("n").asLong());
        }
        Predicate<Long> judged = key -> wentOn.get((int) (key / Site.KEYS_PER_SOURCE));
        assertThat(Maps.filterKeys(rows, judged::test)).isEqualTo(Maps.filterKeys(site.sums, judged::test));
        return !wentOn.contains(false);
    }

    private Backup backUp() {
        Backup backup = new Backup(
                site.dir.resolve(backups.size() + ".backup"),
                sources.stream().map(Source::noteBackup).toList());
        tell("export " + backup.file.getFileName());
        site.tarn("export NAME " + backup.file);
        backups.add(backup);
        return backup;
    }

    private void restore(Backup backup) {
        tell("restore " + backup.file.getFileName());
        site.tarn("restore NAME --confirm --separate-keys " + backup.file);
        backup.afterRestore.forEach(Runnable::run);
    }

    private void startCluster() {
        site.cluster = TestCluster.createOneRegion(2);
        site.cluster.local().up();
    }

    private void createDataset() {
        site.tarn("dataset create NAME --key id --partitions 2 --schema " + SCHEMA);
    }

    private void tell(String event) {
        story.add(event);
        System.out.println(Instant.now() + " " + event);
    }

    private Random fork() {
        return new Random(random.nextLong());
    }
}
