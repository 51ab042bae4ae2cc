package dev.tarn.e2e.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.Signals;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.config.Role;
import dev.tarn.testing.Advice;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Additions, appends, ids and ordered deletes from files and topics. */
@Tag("long")
class MergingFeedsIT {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String SCHEMA = """
            {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"},
              {"name": "views", "type": ["null", "long"]},
              {"name": "recent", "type": ["null", {"type": "array", "items": "long"}]},
              {"name": "seen", "type": ["null", {"type": "long", "logicalType": "timestamp-millis"}]}]}""";

    // Three regions, so that a killed ingest leaves writes that are still being copied.
    private final TestCluster cluster = TestCluster.shared();
    private final String brokers = cluster.config().nodes(Role.LOG).getFirst().address();
    private final Map<String, Object> settings = Topics.settings(brokers);
    private final Admin kafka = Admin.create(settings);
    private final Producer<String, String> producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    private String name;

    @TempDir
    Path dir;

    @AfterEach
    void close() {
        producer.close();
        kafka.close();
    }

    @Test
    void writeAddsAndAppendsEachEventOnceOnTopOfThePush() throws Exception {
        create("merge-file");
        cluster.tarn(
                "push",
                name,
                file("night.csv", "id,views,recent,seen\n1,100,[7],\n2,5,,\n"),
                "--as-of",
                TestCluster.ago(Duration.ofHours(1)));
        String now = Instant.now().toString();
        String events = file("events.csv", """
                event,time,id,views,recent
                a,NOW,1,1,8
                a,NOW,1,1,8
                b,2020-01-01T00:00:00Z,1,50,
                c,NOW,1,2,"[9,10]"
                """.replace("NOW", now));
        String write = "write %s %s --add views --append recent --keep-last 3 --id event --at time --feed f --run 1"
                .formatted(name, events);
        assertThat(cluster.tarn(write.split(" ")).get("rows").asInt()).isEqualTo(4);
        cluster.tarn(write.split(" "));
        assertThat(cluster.run((write + " --delete-if gone").split(" ")).stderr())
                .contains("Nothing was saved");
        cluster.tarn(
                "write",
                name,
                file("gone.csv", "id,views,gone\n2,,true\n"),
                "--add=views",
                "--delete-if=gone",
                "--feed=f",
                "--run=2");
        assertRows("{'id':1,'views':103,'recent':[8,9,10],'seen':null}");
    }

    @Test
    void lateRowsAndDeletesAreIgnoredByTheirOrder() throws Exception {
        create("merge-ordered", "--order-by", "seen");
        send(1, "{'views':2,'seen':'2026-01-02T00:00:00Z'}");
        send(1, "{'views':1,'seen':'2026-01-01T00:00:00Z'}");
        send(2, "{'views':1,'seen':'2026-01-02T00:00:00Z'}");
        send(3, "{'views':1,'seen':'2026-01-02T00:00:00Z'}");
        // A tombstone takes the order of the row that it deletes, and not its message's later time.
        for (long key : List.of(4L, 5L)) {
            send(key, "{'views':1,'seen':'2026-01-02T00:00:00Z'}");
            send(key, null);
        }
        send(4, "{'views':2,'seen':'2026-01-01T00:00:00Z'}");
        send(5, "{'views':2,'seen':'2026-01-03T00:00:00Z'}");
        // It spares a row that is newer than its message.
        send(6, "{'views':1,'seen':'2200-01-01T00:00:00Z'}");
        send(6, null);
        cluster.tarn(ingest("--replace", "--once", "--tombstones=timestamp"));
        cluster.tarn(
                "write",
                name,
                file("gone.csv", "id,seen\n1,2026-01-01T12:00:00Z\n2,2026-01-03T00:00:00Z\n"),
                "--delete");
        assertRows(
                "{'id':1,'views':2,'recent':null,'seen':'2026-01-02T00:00:00Z'}",
                "{'id':3,'views':1,'recent':null,'seen':'2026-01-02T00:00:00Z'}",
                "{'id':5,'views':2,'recent':null,'seen':'2026-01-03T00:00:00Z'}",
                "{'id':6,'views':1,'recent':null,'seen':'2200-01-01T00:00:00Z'}");
    }

    @Test
    void aLateTombstoneDeletesNoRowOfAnotherWriterUnasked() throws Exception {
        create("merge-late-tombstone", "--order-by", "seen");
        send(1, "{'views':1,'seen':'2026-01-01T00:00:00Z'}");
        cluster.tarn(ingest("--replace", "--once"));
        cluster.tarn("write", name, file("again.csv", "id,views,seen\n1,2,2026-01-03T00:00:00Z\n"), "--replace");
        send(1, null);
        assertThat(cluster.run(ingest("--replace", "--once")).stderr())
                .contains("another writer", "--tombstones=timestamp");
        assertRows("{'id':1,'views':2,'recent':null,'seen':'2026-01-03T00:00:00Z'}");
        cluster.tarn(ingest("--replace", "--once", "--tombstones=timestamp"));
        assertRows();
    }

    @Test
    void aFileWithAnEventThatTheClientWouldRefuseSavesNothing() throws Exception {
        create("merge-late-event");
        cluster.tarn("write", name, file("first.csv", "id,views\n1,1\n"), "--replace");
        String export = dir.resolve("export.jsonl").toString();
        cluster.tarn("export", name, export);
        cluster.tarn("push", name, export, "--as-of", cluster.cut(name));
        String events = "id,views,time\n" + ("1,1," + Instant.now().plusSeconds(60) + "\n").repeat(5_000)
                + "1,1,2020-01-01T00:00:00Z\n";
        assertThat(cluster.run(
                                "write",
                                name,
                                file("late.csv", events),
                                "--add=views",
                                "--at=time",
                                "--feed=f",
                                "--run=1")
                        .stderr())
                .contains("line 5002", "Nothing was saved");
        assertRows("{'id':1,'views':1,'recent':null,'seen':null}");

        send(1, "{'views':1,'time':'2200-01-01T00:00:00Z'}");
        send(1, "{'views':1,'time':'2020-01-01T00:00:00Z'}");
        assertThat(cluster.run(ingest("--add=views", "--at=time", "--once", "--from-beginning", "--skip-bad"))
                        .stderr())
                .contains("offset 1", "The messages before it are saved");
        assertRows("{'id':1,'views':2,'recent':null,'seen':null}");
    }

    @Test
    void aKilledIngestCountsEachMessageOnce() throws Exception {
        create("merge-crash");
        int messages = 60_000;
        for (int n = 0; n < messages; n++) {
            send(n % 2, "{'views':1}");
        }
        producer.flush();
        Process first = cluster.command(ingest("--add", "views"))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            await().atMost(PATIENCE).pollInterval(Duration.ofMillis(2)).until(() -> {
                GenericRecord row = client.records(name).get(0L).value();
                return row != null;
            });
        } finally {
            first.destroyForcibly().waitFor();
        }
        cluster.tarn(ingest("--add", "views", "--once"));
        assertRows(
                "{'id':0,'views':30000,'recent':null,'seen':null}", "{'id':1,'views':30000,'recent':null,'seen':null}");
    }

    @Test
    void eachMessageCountsOnceThoughAFeedFreezesAndNodesDieAndThenOnceMoreInAReplay() throws Exception {
        create("merge-faults", "--checkpoint", "4s", "--keep", "1");
        Topics.grow(kafka, name, 2);
        String[] command = ingest("--add", "views", "--append", "recent", "--keep-last", "3");
        AtomicInteger rounds = new AtomicInteger();
        List<Process> feeds = new ArrayList<>(List.of(start(command), start(command)));
        try (ScheduledExecutorService events = Executors.newSingleThreadScheduledExecutor();
                TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            var _ = events.scheduleWithFixedDelay(
                    () -> {
                        String row = "{\"views\":1,\"recent\":" + rounds.getAndIncrement() + "}";
                        List.of(0, 1)
                                .forEach(key -> producer.send(new ProducerRecord<>(name, key, key.toString(), row)));
                    },
                    0,
                    1,
                    TimeUnit.MILLISECONDS);
            awaitViews(client, 1);
            Signals.send("STOP", feeds.get(0));
            awaitViews(client, rounds.get() + 100);
            await().atMost(PATIENCE)
                    .until(() -> client.admin().describe(name).get().getMarkNotesCount() > 0);
            cluster.local()
                    .kill(cluster.local()
                            .nodes(node -> node.region().equals("east")
                                    && Set.of(Role.LOG, Role.SERVER).contains(node.role())));
            Signals.send("CONT", feeds.get(0));
            feeds.get(1).destroyForcibly().waitFor();
            cluster.local().up();
            awaitViews(client, rounds.get());
            events.shutdown();
            assertThat(events.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
            int sent = rounds.get();
            String row = "{'id':%d,'views':%d,'recent':[" + (sent - 3) + "," + (sent - 2) + "," + (sent - 1)
                    + "],'seen':null}";
            assertRows(row.formatted(0, sent), row.formatted(1, sent));

            // The process that still runs joins the replay, and a second command with the same offsets adds nothing.
            String[] replay = ObjectArrays.concat(
                    command, new String[] {"--once", "--replay-from", "0," + (sent - 10)}, String.class);
            cluster.tarn(replay);
            cluster.tarn(replay);
            assertRows(row.formatted(0, 2 * sent), row.formatted(1, sent + 10));
            cluster.tarn("verify", name);
        } finally {
            feeds.forEach(Process::destroyForcibly);
        }
    }

    @Test
    void aKilledWriteOfAFeedIsSimplyRunAgain() throws Exception {
        create("merge-named");
        String monday = file("monday.csv", "id,views\n" + "0,1\n1,1\n".repeat(50_000));
        String tuesday = file("tuesday.csv", "id,views\n0,1\n");
        Function<String, String[]> write = file -> new String[] {
            "write", name, file, "--add=views", "--feed=daily", file.equals(monday) ? "--run=1" : "--run=2"
        };
        Process first = start(write.apply(monday));
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            await().atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(2))
                    .until(() -> client.records(name).get(0L).value() != null);
        } finally {
            first.destroyForcibly().waitFor();
        }
        cluster.tarn(write.apply(monday));
        cluster.tarn(write.apply(tuesday));
        cluster.tarn(write.apply(tuesday));
        assertThat(cluster.run(write.apply(monday)).stderr()).contains("has had run 2", "Nothing was saved");
        assertThat(cluster.runWithInput("id,views\n0,1\n", write.apply("-")).stderr())
                .contains("must come from a file");
        assertRows(
                "{'id':0,'views':50001,'recent':null,'seen':null}", "{'id':1,'views':50000,'recent':null,'seen':null}");
        assertThat(cluster.tarn("explain", name, "0").at("/counts/applied").asInt())
                .isEqualTo(50_001);
        assertThat(cluster.tarn("feeds", name).at("/feeds/0/name").asText()).isEqualTo("daily");
        assertThat(cluster.tarn("feeds", name, "--forget", "daily").get("feeds"))
                .isEmpty();
    }

    private Process start(String[] command) throws IOException {
        return cluster.command(command)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
    }

    private void awaitViews(TarnClient client, long least) {
        await().atMost(PATIENCE)
                .ignoreExceptions()
                .until(() -> Stream.of(0L, 1L)
                        .allMatch(key ->
                                (Long) client.records(name).get(key).value().get("views") >= least));
    }

    @Test
    void aBatchThatAnEarlyReleaseLeftUnfinishedIsSentOnlyIfThatIsConfirmed() throws Exception {
        create("merge-look-back");
        send(1, "{'views':1}");
        send(2, "{'views':10}");
        noteOldBatch(2);
        String[] ingest = ingest("--add", "views", "--once");

        assertThat(cluster.run(ingest).stderr()).contains("--confirm=unfinished-batch@");
        assertRows();
        Advice.follow(cluster, ingest);
        assertRows("{'id':1,'views':1,'recent':null,'seen':null}", "{'id':2,'views':10,'recent':null,'seen':null}");
    }

    /** As release 0.3.0 left the group when it stopped within a batch. */
    private void noteOldBatch(long end) throws Exception {
        long nowMs = System.currentTimeMillis();
        String topic = kafka.describeTopics(List.of(name))
                .allTopicNames()
                .get()
                .get(name)
                .topicId()
                .toString();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            String id =
                    Long.toUnsignedString(client.admin().describe(name).get().getId(), Character.MAX_RADIX);
            String note = "tarn-3 dataset %s %s topic %s of 1 pass 7 caught up 0 writing to %d from %d until %d"
                    .formatted(name, id, topic, end, nowMs - Limits.ID_WINDOW_MS, nowMs);
            kafka.alterConsumerGroupOffsets(name, Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(0, note)))
                    .all()
                    .get();
        }
    }

    private void assertRows(String... rows) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(Exports.rows(cluster, name)).containsExactly(rows));
    }

    private String[] ingest(String... options) throws IOException {
        producer.flush();
        String group = file("consumer.properties", "group.id=" + name);
        String[] command = {"ingest", name, "--brokers", brokers, "--topic", name, "--consumer-config", group};
        return ObjectArrays.concat(command, options, String.class);
    }

    private void send(long key, String value) {
        producer.send(new ProducerRecord<>(name, String.valueOf(key), value == null ? null : value.replace('\'', '"')));
    }

    private String file(String file, String text) throws IOException {
        return Files.writeString(dir.resolve(file), text, UTF_8).toString();
    }

    private void create(String dataset, String... options) throws Exception {
        name = dataset;
        String[] create = {"dataset", "create", name, "--key", "id", "--partitions", "2", "--schema", file("s", SCHEMA)
        };
        cluster.tarn(ObjectArrays.concat(create, options, String.class));
        Topics.create(kafka, new NewTopic(name, 1, (short) 3));
    }
}
