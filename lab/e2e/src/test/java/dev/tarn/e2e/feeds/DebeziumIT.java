package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.collect.MoreCollectors;
import dev.tarn.e2e.support.Exports;
import dev.tarn.e2e.support.Topics;
import dev.tarn.protocol.config.Role;
import dev.tarn.records.Json;
import dev.tarn.testing.Advice;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Feeds datasets from a real PostgreSQL through the real connector, with the settings that it reads from the manual. */
@Tag("long")
class DebeziumIT {
    private static final int PARTITIONS = 3;
    /** Too large and too irregular to stay within its row. */
    private static final String VECTOR =
            "(select array_agg((i * 7919 % 10007) / 16384.0) from generate_series(1, 768) i)";

    private static final String ITEMS = "id int primary key, n int default 5, embedding real[]";
    private static final String FIELDS =
            "{'name':'n','type':['null','int']},{'name':'embedding','type':['null',{'type':'array','items':'float'}]}";

    private static TestCluster cluster;
    private static String brokers;
    private static Admin kafka;
    private static CapturedDatabase db;

    private String name = "";

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        String programs = System.getenv("TARN_POSTGRESQL");
        String jars = System.getenv("TARN_DEBEZIUM");
        assumeTrue(programs != null && jars != null, "Skipped without TARN_POSTGRESQL and TARN_DEBEZIUM");
        cluster = TestCluster.sharedOneRegion();
        brokers = cluster.config().nodes(Role.LOG).getFirst().address();
        kafka = Admin.create(Topics.settings(brokers));
        db = new CapturedDatabase(Path.of(programs));
        db.start();
        db.capture(Path.of(jars), brokers, manualsSettings());
    }

    private static List<String> manualsSettings() throws IOException {
        String manual = Files.readString(Path.of("../../docs/guides/ingest.md"));
        return Pattern.compile("`([a-z]+(?:\\.[a-z]+)+=\\w+)`")
                .matcher(manual.substring(manual.indexOf("## Debezium"), manual.indexOf("## Tombstones")))
                .results()
                .map(setting -> setting.group(1))
                .toList();
    }

    @AfterAll
    static void stop() throws IOException {
        if (db != null) {
            db.close();
            kafka.close();
        }
    }

    @Test
    void theDatasetEqualsTheTableThroughUpdatesOfOtherColumnsAndOfTheKey() throws Exception {
        create("whole", ITEMS, FIELDS);
        db.sql("alter table whole replica identity full");
        change(
                10,
                "insert into whole values (1, 0, " + VECTOR + "), (2, null, null), (3, 3, " + VECTOR
                        + "), (4, 4, null);"
                        + " update whole set n = 1 where id = 1; update whole set id = 5 where id = 3; delete from whole where id = 4");
        cluster.tarn(ingest(""));
        assertLikeTable();

        change(13, "update whole set id = 6 where id = 2");
        cluster.tarn(ingest(Advice.flagIn(refusal())));
        assertLikeTable();
    }

    @Test
    void anUpdateWithoutItsOldRowStopsTheFeedUntilTheAdviceIsFollowed() throws Exception {
        create("partial", ITEMS, FIELDS);
        change(2, "insert into partial values (1, 0, " + VECTOR + "); update partial set n = 1");
        assertThat(refusal()).contains("REPLICA IDENTITY FULL", "--replay-from");
        assertThat(served().getFirst().get("embedding")).hasSize(768);

        db.sql("alter table partial replica identity full");
        String replay = reload();
        change(3, "update partial set n = 2");
        cluster.tarn(ingest(replay));
        assertLikeTable();
    }

    @Test
    void soDoesAChangedKeyWhoseVectorWasLeftOut() throws Exception {
        create("moved", ITEMS, FIELDS);
        change(4, "insert into moved values (1, 0, " + VECTOR + "); update moved set id = 2");
        assertThat(refusal()).contains("primary key has changed", "'embedding'");
    }

    @Test
    void soDoesAnOldRowThatHasOnlyTheColumnsOfAnIndex() throws Exception {
        create("indexed", "id int primary key, n int not null, embedding real[]", FIELDS);
        db.sql("create unique index by_n on indexed(n, id); alter table indexed replica identity using index by_n");
        change(2, "insert into indexed values (1, 0, " + VECTOR + "); update indexed set n = 1");
        assertThat(refusal()).contains("columns of an index", "'embedding'");
        assertThat(served().getFirst().get("embedding")).hasSize(768);
    }

    @Test
    void aNullVectorNeedsNoConfirmationWhereTheOldRowIsPlainlyFull() throws Exception {
        create("plain", "id int primary key, n int, embedding real[]", FIELDS);
        db.sql("alter table plain replica identity full");
        change(2, "insert into plain values (1, 1); update plain set n = 2");
        cluster.tarn(ingest(""));
        assertLikeTable();
    }

    @Test
    void noRowComesBackAfterATruncateOnceTheAdviceIsFollowed() throws Exception {
        create("emptied", ITEMS, FIELDS);
        change(
                62,
                "insert into emptied select i, i from generate_series(1, 60) i; truncate emptied; insert into emptied values (61, 0)");
        assertThat(refusal()).contains("truncated", "each of the topic's partitions", "--replay-from");
        // How far the feed had read the other partitions is chance, so all their inserts are made unread.
        String group = kafka.listGroups().all().get().stream()
                .map(GroupListing::groupId)
                .filter(id -> id.startsWith("tarn-emptied-"))
                .collect(MoreCollectors.onlyElement());
        kafka.alterConsumerGroupOffsets(group, Maps.toMap(partitions(), _ -> new OffsetAndMetadata(0)))
                .all()
                .get();
        assertThat(ends()).as("the unread messages").allMatch(end -> end > 1);

        String replay = reload();
        change(63, "insert into emptied values (62, 0)");
        cluster.tarn(ingest(replay));
        assertLikeTable();
    }

    @Test
    void timesKeepTheirValuesInOtherUnits() throws Exception {
        String time = "{'name':'%s','type':{'type':'%s','logicalType':'%s'}}";
        create(
                "timed",
                "id int primary key, opens time(0), wait interval, born timestamp, seen timestamptz, day date",
                String.join(
                        ",",
                        time.formatted("opens", "long", "time-micros"),
                        time.formatted("wait", "long", "duration-nanos"),
                        time.formatted("born", "long", "local-timestamp-millis"),
                        time.formatted("seen", "long", "timestamp-micros"),
                        time.formatted("day", "int", "date")));
        change(
                1,
                "insert into timed values (1, '09:30', '90 seconds', '1975-06-01 12:00', '2001-02-03 04:05:06+01', '1999-12-31')");
        cluster.tarn(ingest(""));
        assertThat(Exports.rows(cluster, name))
                .containsExactly("{'id':1,'opens':'09:30:00','wait':'PT1M30S','born':'1975-06-01T12:00:00',"
                        + "'seen':'2001-02-03T03:05:06Z','day':'1999-12-31'}");
    }

    private void create(String table, String columns, String fields) throws Exception {
        name = table;
        String schema = "{'type':'record','name':'R','fields':[{'name':'id','type':'int'}," + fields + "]}";
        Path file = Files.writeString(dir.resolve("schema"), schema.replace('\'', '"'));
        cluster.tarn("dataset", "create", name, "--key=id", "--partitions=1", "--schema=" + file);
        Topics.create(kafka, new NewTopic(topic(), PARTITIONS, (short) 1));
        db.sql("create table " + table + "(" + columns + ")");
    }

    /** Waits until the topic has so many messages in all. A delete makes two, and a changed key three. */
    private void change(long messages, String statements) {
        db.sql(statements);
        await().atMost(CapturedDatabase.PATIENCE)
                .ignoreExceptions()
                .until(() -> ends().stream().mapToLong(Long::longValue).sum() >= messages);
    }

    /** Follows the manual's steps, and returns the feed's option. */
    private String reload() throws Exception {
        String ends = ends().stream().map(String::valueOf).collect(Collectors.joining(","));
        Path dump = Files.writeString(dir.resolve("dump.jsonl"), dump());
        cluster.tarn("push", name, dump.toString(), "--as-of=" + cluster.cut(name));
        return "--replay-from=" + ends;
    }

    private List<TopicPartition> partitions() {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new TopicPartition(topic(), partition))
                .toList();
    }

    private List<Long> ends() throws Exception {
        List<TopicPartition> partitions = partitions();
        var ends = kafka.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest()))
                .all()
                .get();
        return partitions.stream()
                .map(partition -> ends.get(partition).offset())
                .toList();
    }

    private String dump() {
        return db.sql("select row_to_json(t) from " + name + " t");
    }

    private void assertLikeTable() throws IOException {
        assertThat(served().stream().map(DebeziumIT::cells))
                .containsExactlyInAnyOrderElementsOf(
                        dump().lines().map(Json::parse).map(DebeziumIT::cells).toList());
    }

    private static Map<String, Object> cells(JsonNode row) {
        return Map.of(
                "id", row.get("id").asInt(),
                "n", row.get("n").toString(),
                "embedding",
                        row.get("embedding")
                                .valueStream()
                                .map(JsonNode::floatValue)
                                .toList());
    }

    private List<JsonNode> served() throws IOException {
        return Exports.rows(cluster, name).stream()
                .map(row -> Json.parse(row.replace('\'', '"')))
                .toList();
    }

    private String refusal() {
        CommandResult result = cluster.run(ingest(""));
        assertThat(result.exitCode()).as("%s", result).isOne();
        return result.stderr();
    }

    private String[] ingest(String option) {
        return ("ingest " + name + " --once --unwrap debezium --brokers " + brokers + " --topic " + topic() + " "
                        + option)
                .split(" ");
    }

    private String topic() {
        return "db.public." + name;
    }
}
