package dev.tarn.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.rules.ControlFold;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A cluster that a release filled, and that was then killed, is started on this build. See {@link MakeFixture}. */
@Tag("long")
class StoredReleasesIT {
    @Test
    void format1OpensWholeAndIsRebuiltAlike() throws Exception {
        opensWholeAndIsRebuiltAlike(1);
    }

    @Test
    void format2OpensWholeAndIsRebuiltAlike() throws Exception {
        opensWholeAndIsRebuiltAlike(2);
    }

    @Test
    void format3OpensWholeAndIsRebuiltAlike() throws Exception {
        opensWholeAndIsRebuiltAlike(3);
    }

    @Test
    void format4OpensWholeAndIsRebuiltAlike() throws Exception {
        opensWholeAndIsRebuiltAlike(4);
    }

    @Test
    void format5OpensWholeAndIsRebuiltAlike() throws Exception {
        opensWholeAndIsRebuiltAlike(5);
    }

    @Test
    void format6OpensWholeAndIsRebuiltAlike() throws Exception {
        opensWholeAndIsRebuiltAlike(6);
    }

    @Test
    void format1KeepsItsCertificates() throws Exception {
        keepsItsCertificatesAndIds(1);
    }

    @Test
    void format2KeepsItsCertificatesAndIds() throws Exception {
        keepsItsCertificatesAndIds(2);
    }

    @Test
    void format3KeepsItsCertificatesAndIds() throws Exception {
        keepsItsCertificatesAndIds(3);
    }

    @Test
    void format4KeepsItsCertificatesAndIds() throws Exception {
        keepsItsCertificatesAndIds(4);
    }

    @Test
    void format5KeepsItsCertificatesAndIds() throws Exception {
        keepsItsCertificatesAndIds(5);
    }

    @Test
    void format6KeepsItsCertificatesAndIds() throws Exception {
        keepsItsCertificatesAndIds(6);
    }

    private static void opensWholeAndIsRebuiltAlike(int format) throws Exception {
        try (StoredCluster cluster = StoredCluster.of(format)) {
            Datasets datasets = new Datasets(cluster);
            Expected expected = Expected.of(format);
            cluster.up(Release.THIS);
            expected.assertAll(datasets);
            cluster.awaitNewestFormat();
            write(datasets, expected);
            expected.assertAll(datasets).forEach(name -> cluster.tarn("verify", name));

            cluster.wipeServers();
            cluster.up(Release.THIS);
            write(datasets, expected);
            if (format >= 3) {
                goOnFeeding(datasets, expected);
            }
            cluster.tarn("rollback", "rows");
            expected.night = "first";
            if (format >= 4) {
                cluster.tarn("rollback", "towers", "--to=2");
                expected.model = 1;
            }
            expected.assertAll(datasets).forEach(name -> cluster.tarn("verify", name));
            cluster.tarn(
                    "push",
                    "rows",
                    datasets.night("third"),
                    "--as-of",
                    cluster.tarn("cut", "rows").get("cut").asText());
            assertThat(cluster.tarn("get", "rows", "7").at("/values/0/text").asText())
                    .isEqualTo("third");
            if (format >= 3) {
                restoreBackups(datasets);
            }
            if (format >= 4) {
                restoreFedDatasets(datasets, expected);
            }
            if (format >= 5) {
                restoreTimesMarksAndErasures(datasets, format);
            }
            if (format == 5) {
                pushOverAStoredRewind(datasets);
            }
        }
    }

    private static void write(Datasets datasets, Expected expected) throws Exception {
        if (expected.format >= 2) {
            writeLate(datasets, "ordered");
            datasets.write("merged", "{'key':1,'add':{'visits':1000}}");
            expected.visits += 1000;
        }
    }

    /** The deletes must keep these out. The session shows that each region has them. */
    private static void writeLate(Datasets datasets, String dataset) throws Exception {
        StoredCluster cluster = datasets.cluster();
        String session = datasets.write(
                dataset, "{'key':1,'value':{'at':15}}", "{'key':2,'value':{'at':15}}", "{'key':3,'value':{'at':15}}");
        for (var gateway : cluster.gateways()) {
            assertThat(cluster.post(gateway, dataset + "/get", "{'keys':[1,2,3],'session':'" + session + "'}")
                            .get("values"))
                    .hasToString("[null,null,null]");
        }
    }

    /** Each takes up from its notes. Spark first repeats the batch that it had saved. */
    private static void goOnFeeding(Datasets datasets, Expected expected) throws Exception {
        StoredCluster cluster = datasets.cluster();
        cluster.run(Release.THIS.java(SendEvents.class, cluster.broker()));
        cluster.run(datasets.ingest(Release.THIS, "--once"));
        expected.ingested += 2;
        cluster.run(Release.THIS.spark(SparkJob.class, "once"));
        assertThat(datasets.sparkEvents()).isGreaterThanOrEqualTo(expected.sparked);
        expected.sparked = datasets.sparkEvents();
    }

    private static void restoreBackups(Datasets datasets) throws Exception {
        StoredCluster cluster = datasets.cluster();
        for (String name : new String[] {"merged", "ordered"}) {
            cluster.tarn("dataset", "delete", name, "--confirm");
            cluster.tarn("dataset", "restore", name + ".backup");
            cluster.tarn("push", name, name + ".backup");
        }
        datasets.assertMerged("merged", 116);
        writeLate(datasets, "ordered");
    }

    /** The backups' marks take the feeds back, and the erased key stays out. */
    private static void restoreFedDatasets(Datasets datasets, Expected expected) throws Exception {
        StoredCluster cluster = datasets.cluster();
        cluster.tarn("restore", "ingested", "ingested.backup", "--confirm");
        datasets.assertCounted("ingested", 2);
        cluster.run(datasets.ingest(Release.THIS, "--once"));
        datasets.assertCounted("ingested", expected.ingested);

        cluster.tarn("restore", "grown", "grown.backup", "--confirm");
        datasets.assertRows("grown", "{'n':11}", "{'n':11}", "{'n':11}", "null");
        cluster.tarn("write", "grown", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=2");
        datasets.assertRows("grown", "{'n':111}", "{'n':111}", "{'n':111}", "null");
    }

    /** A backup's event times, marks and erasures still count. */
    private static void restoreTimesMarksAndErasures(Datasets datasets, int format) throws Exception {
        StoredCluster cluster = datasets.cluster();
        datasets.write("timed", Datasets.lateEvents());
        datasets.assertRows("timed", "{'n':21}", "{'n':3}");
        cluster.tarn("restore", "timed", "timed.backup", "--confirm");
        datasets.assertRows("timed", "{'n':11}", "{'n':3}");
        datasets.write("timed", Datasets.lateEvents());
        datasets.assertRows("timed", "{'n':21}", "{'n':3}");

        cluster.tarn("restore", "counted", "counted.backup", "--confirm");
        datasets.assertRows("counted", "{'n':1011}", "{'n':11}");
        cluster.tarn("write", "counted", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=1");
        if (format == 5) {
            // No run ends the wait for a feed of release 0.5.0.
            cluster.tarn("feeds", "counted", "--caught-up", "hours");
        }
        datasets.write("counted", Datasets.THOUSAND);
        datasets.assertRows("counted", "{'n':1111}", "{'n':111}");

        cluster.tarn("restore", "heir", "heir.backup", "--confirm");
        datasets.assertRows("heir", "{'n':1}", "{'n':1}", "null", "null");
    }

    /** The rewind no longer dates a push. */
    private static void pushOverAStoredRewind(Datasets datasets) throws Exception {
        StoredCluster cluster = datasets.cluster();
        assertThat(cluster.refusal(Release.THIS.tarn("push", "rewound", datasets.fourKeys(4))))
                .contains("--as-of");
        cluster.tarn("push", "rewound", datasets.fourKeys(4), "--as-of", cluster.cut("rewound"));
        datasets.assertRows("rewound", "{'n':4}", "{'n':4}");
    }

    /** Both last only a while, so this one runs a moment after the kill. */
    private static void keepsItsCertificatesAndIds(int format) throws Exception {
        try (StoredCluster cluster = StoredCluster.of(format)) {
            cluster.setClock(Instant.parse(Files.readString(cluster.dir.resolve("killed-at")))
                    .plusSeconds(60));
            ClusterFile.addSecurity(cluster.local().file(), "security");
            cluster.upWithCertificates("rows");
            assertThat(cluster.tarn("get", "rows", "3", "777").get("values").toString())
                    .isEqualTo("[{\"n\":3,\"text\":\"set\"},{\"n\":777,\"text\":\"second\"}]");
            if (format < 6) {
                renewCertificates(cluster);
            }
            await().atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(
                                    cluster.tarn("status").get("format").asInt())
                            .isEqualTo(ControlFold.FORMAT));
            if (format >= 6) {
                catchUpAfterTheStoredLoss(cluster);
            }
            if (format >= 2) {
                // The id of "merged" is too old in the fixture that took longest to fill.
                Repeat repeat = format >= 5
                        ? new Repeat("counted", 0, "n", "thousand", 1111)
                        : new Repeat("merged", 1, "visits", "once", 116);
                repeatAnId(cluster, repeat, "new", 1);
                cluster.wipeServers();
                repeatAnId(cluster, repeat, "newer", 2);
            }
        }
    }

    /** The dataset was stored while it waited for its feeds. It has both runs, so they must add nothing. */
    private static void catchUpAfterTheStoredLoss(StoredCluster cluster) throws Exception {
        Datasets datasets = new Datasets(cluster);
        cluster.upWithCertificates("counted");
        cluster.tarn("write", "counted", datasets.fourKeys(10), "--add=n", "--feed=first", "--run=1");
        cluster.tarn("write", "counted", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=1");
    }

    private static void renewCertificates(StoredCluster cluster) {
        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            JsonNode status = cluster.tarn("status");
            assertThat(status.get("format").asInt()).isEqualTo(5);
            assertThat(status.get("upgrade").toString()).contains("tarn security renew");
        });
        cluster.tarn("security", "renew");
    }

    /** A stored addition with an id, and the sum that its field has. */
    private record Repeat(String dataset, int key, String field, String id, int sum) {}

    private static void repeatAnId(StoredCluster cluster, Repeat repeat, String newId, int added) throws Exception {
        cluster.upWithCertificates(repeat.dataset);
        String row = "{'id':" + repeat.key + ",'" + repeat.field + "':%d,'event':'%s'}";
        String again = new Datasets(cluster)
                .file("again.jsonl", Stream.of(row.formatted(100, repeat.id), row.formatted(1, newId)));
        cluster.tarn(
                "write", repeat.dataset, again, "--add=" + repeat.field, "--id=event", "--feed=" + newId, "--run=1");
        cluster.tarn("export", repeat.dataset, newId + ".jsonl", "--confirm=partial-export");
        assertThat(cluster.dir.resolve(newId + ".jsonl"))
                .content()
                .containsPattern("\"" + repeat.field + "\":" + (repeat.sum + added) + "[,}]");
    }
}
