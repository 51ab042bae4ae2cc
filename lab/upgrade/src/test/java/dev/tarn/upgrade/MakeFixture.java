package dev.tarn.upgrade;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.proto.ClockReport;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.config.NodeConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Has a release found and fill a cluster, kills it, and stores its files. scripts/make-fixture.sh runs it. */
final class MakeFixture {
    /** In the past for every later run. */
    private static final Instant START = Instant.parse("2024-01-01T00:00:00Z");

    private static final int FIRST_PORT = 16_100;
    private static final String MERGED = """
            {'type':'record','name':'Row','fields':[{'name':'id','type':'long'},{%s,'type':'long','default':0},
              {'name':'recent','type':{'type':'array','items':'long'},'default':[]}]}""";
    private static final String[] MERGES = {
        "{'key':1,'add':{'views':10}}",
        "{'key':1,'append':{'recent':[2,3]},'keep_last':3}",
        "{'key':3,'set':{'views':30}}"
    };

    private final Release release;
    private final int format;
    private final StoredCluster cluster;
    private final Datasets datasets;

    private MakeFixture(Release release, int format, StoredCluster cluster) {
        this.release = release;
        this.format = format;
        this.cluster = cluster;
        datasets = new Datasets(cluster);
    }

    /** Takes the release's built checkout, and its control format. */
    static void main(String[] args) throws Exception {
        int format = Integer.parseInt(args[1]);
        Path dir = StoredCluster.newFolder();
        // The rolling upgrade needs a second server in each region.
        ClusterConfig config = new Layout(format >= 3 ? 2 : 1, FIRST_PORT).toConfig(dir);
        Path file = dir.resolve(LocalCluster.FILE_NAME);
        ClusterFile.write(
                file,
                new ClusterConfig(
                        config.id(),
                        config.nodes().stream().map(MakeFixture::named).toList()));
        String portable = Files.readString(file);
        try (StoredCluster cluster = new StoredCluster(dir)) {
            Duration ago = Duration.between(START, Instant.now());
            cluster.setClock(START);
            MakeFixture maker = new MakeFixture(new Release(Path.of(args[0])), format, cluster);
            maker.fill();
            cluster.local().kill(cluster.local().nodes());
            Files.writeString(dir.resolve("killed-at"), Instant.now().minus(ago).toString());

            // Only one test turns the certificates on, since they expire.
            Files.writeString(file, portable);
            maker.tarn("security", "init");
            Files.writeString(file, portable);
            maker.pack();
        }
    }

    private static NodeConfig named(NodeConfig node) {
        return new NodeConfig(
                node.name(),
                node.role(),
                node.region(),
                node.zone(),
                StoredCluster.HOST,
                node.listen(),
                node.port(),
                node.dir());
    }

    private void fill() throws Exception {
        cluster.up(release);
        fillNights();
        fillExpiring();
        if (format >= 2) {
            fillMerged();
            fillOrdered();
        }
        if (format >= 3) {
            backUp();
            feed();
        }
        if (format >= 4) {
            fillGroup();
            fillGrown();
            tarn("export", "ingested", "ingested.backup");
        }
        if (format == 5) {
            fillRewound();
        }
        if (format >= 5) {
            fillRestored();
            fillPatchedBackup();
            fillRewritten();
            fillHeir();
        }
        // Long enough for the last writes to expire, and for each replica to save what it has.
        Thread.sleep(10_000);
        Expected.of(format).assertAll(datasets);
    }

    /** "rows" keeps two pushes, of which the first is compressed. "folded" has writes below and above a checkpoint. */
    private void fillNights() throws Exception {
        create("rows", "--partitions=4", "--ttl=36500d");
        tarn("push", "rows", datasets.night("first"), "--compress");
        tarn("push", "rows", datasets.night("second"));
        datasets.write("rows", stream(0, Datasets.STREAMED_KEYS));
        create("folded", "--partitions=2", "--checkpoint=10s");
        tarn("push", "folded", datasets.night("first"));
        writeBelowACheckpoint("folded", stream(0, Datasets.STREAMED_KEYS / 2));
        datasets.write("folded", stream(Datasets.STREAMED_KEYS / 2, Datasets.STREAMED_KEYS));
    }

    private static String[] stream(int from, int to) {
        List<String> writes = new ArrayList<>();
        for (int key = from; key < to; key++) {
            if (key % 4 < 3) {
                writes.add("{'key':" + key + ",'value':{'n':-1,'text':'put'}}");
            }
            if (key % 4 > 0) {
                writes.add("{'key':" + key + (key % 4 == 2 ? ",'delete':true}" : ",'set':{'text':'set'}}"));
            }
        }
        return writes.toArray(String[]::new);
    }

    private void fillExpiring() throws Exception {
        createMerged("expiring", "--ttl=3s");
        writeBelowACheckpoint(
                "expiring", format >= 2 ? MERGES : new String[] {"{'key':3,'value':{'views':30,'recent':[]}}"});
        datasets.write("expiring", format >= 2 ? "{'key':2,'add':{'views':20}}" : "{'key':0,'set':{'views':20}}");
    }

    /** A field is renamed between its additions, and one addition is repeated under its id. */
    private void fillMerged() throws Exception {
        // A checkpoint's cut trails by the time to live, and must lie after 1970.
        createMerged("merged", format >= 3 ? "--keep=2" : "--ttl=18250d");
        writeBelowACheckpoint("merged", ObjectArrays.concat(MERGES, "{'key':2,'delete':true}"));
        tarn(
                "dataset",
                "schema",
                "merged",
                datasets.file("next.avsc", Stream.of(MERGED.formatted("'name':'visits','aliases':['views']"))));
        datasets.write(
                "merged",
                Datasets.ONCE,
                "{'key':1,'add':{'visits':5}}",
                "{'key':1,'append':{'recent':[4]},'keep_last':3}",
                "{'key':3,'add':{'visits':3}}");
        datasets.write("merged", Datasets.ONCE);
    }

    private void createMerged(String dataset, String option) throws IOException {
        String schema = datasets.file("first.avsc", Stream.of(MERGED.formatted("'name':'views'")));
        create(dataset, option, "--partitions=2", "--checkpoint=10s", "--schema", schema);
        tarn(
                "push",
                dataset,
                datasets.file(
                        "views.jsonl", Stream.of("{'id':1,'views':1,'recent':[1]}", "{'id':2,'views':2,'recent':[]}")));
    }

    /** Keys 1 to 3 are deleted at time 20: below a push that carries the delete, below a checkpoint, and above both. */
    private void fillOrdered() throws Exception {
        create("ordered", "--partitions=2", "--order-by=at", "--checkpoint=10s");
        String rows =
                datasets.file("ordered.jsonl", Stream.of("{'id':0,'at':10}", "{'id':2,'at':10}", "{'id':3,'at':10}"));
        tarn("push", "ordered", rows);
        datasets.write("ordered", "{'key':1,'delete':true,'at':20}");
        if (format >= 3) {
            tarn(
                    "push",
                    "ordered",
                    rows,
                    "--as-of",
                    tarn("cut", "ordered").get("cut").asText());
        }
        writeBelowACheckpoint("ordered", "{'key':2,'delete':true,'at':20}");
        datasets.write("ordered", "{'key':3,'delete':true,'at':20}");
    }

    private void backUp() {
        tarn("export", "merged", "merged.backup");
        tarn("export", "ordered", "ordered.backup");
        create("restored", "--partitions=3", "--schema", "first.avsc");
        tarn("dataset", "schema", "restored", "next.avsc");
        tarn("push", "restored", "merged.backup");
    }

    /** Spark's driver dies after its second batch is saved, and before that is committed. */
    private void feed() throws IOException {
        String schema = datasets.file(
                "count.avsc",
                Stream.of(
                        "{'type':'record','name':'Row','fields':[{'name':'id','type':'long'},{'name':'n','type':'long','default':0}]}"));
        create("ingested", "--partitions=2", "--schema", schema);
        cluster.run(release.java(SendEvents.class, cluster.broker()));
        cluster.run(datasets.ingest(release, "--once"));
        create("sparked", "--partitions=2", "--schema", schema);
        cluster.run(release.spark(SparkJob.class, "once"));
        cluster.run(release.spark(SparkJob.class, "once"));
        Files.delete(cluster.dir.resolve(SparkJob.CHECKPOINT + "/commits/1"));
        Files.delete(cluster.dir.resolve(SparkJob.CHECKPOINT + "/commits/.1.crc"));
    }

    /** "left" and "right" keep two models. Over the second lie a patch, an erasure, and writes with each label. */
    private void fillGroup() throws Exception {
        create("left", "--partitions=2");
        create("right", "--partitions=1");
        tarn("group", "create", "towers", "left", "right");
        for (int model = 1; model <= 2; model++) {
            for (String member : List.of("left", "right")) {
                tarn("push", member, datasets.fourKeys(model), "--label=m" + model, "--hold");
            }
            tarn("activate", "towers");
        }
        String patch = datasets.file("patch.jsonl", Stream.of("{'id':0,'n':3,'gone':false}", "{'id':1,'gone':true}"));
        tarn(
                "push",
                "left",
                patch,
                "--patch",
                "--delete-if=gone",
                "--as-of",
                tarn("cut", "left").get("cut").asText());
        tarn("write", "right", datasets.file("m1.jsonl", Stream.of("{'id':0,'n':10}")), "--label=m1");
        tarn("write", "right", datasets.file("m2.jsonl", Stream.of("{'id':1,'n':20}")), "--label=m2");
        erase("right", "2");
    }

    /** A feed adds before and after the growth. The backup is from before the growth, and has the key that is then erased. */
    private void fillGrown() throws IOException {
        create("grown", "--partitions=2");
        tarn("push", "grown", datasets.fourKeys(1));
        tarn("write", "grown", datasets.fourKeys(10), "--add=n", "--feed=hours", "--run=1");
        tarn("export", "grown", "grown.backup");
        tarn("dataset", "grow", "grown", "--partitions=4");
        tarn("write", "grown", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=2");
        erase("grown", "3");
    }

    /** Its pushes and its patch take their time from the dataset's rewind, so the write counts over them. */
    private void fillRewound() throws Exception {
        create("rewound", "--partitions=2", "--rewind=1h");
        tarn("push", "rewound", datasets.fourKeys(1));
        datasets.write("rewound", "{'key':0,'value':{'n':10}}");
        tarn("push", "rewound", datasets.fourKeys(2));
        tarn("push", "rewound", datasets.file("one.jsonl", Stream.of("{'id':1,'n':3}")), "--patch");
    }

    /** The backup has an unnamed input and a write's id. A feed's run is taken back with it and sent again, and a loss is accepted. */
    private void fillRestored() throws Exception {
        create("counted", "--partitions=2");
        tarn("push", "counted", datasets.fourKeys(1));
        String ten = datasets.fourKeys(10);
        if (format == 5) {
            tarn("write", "counted", ten, "--add=n");
        } else {
            tarn("write", "counted", ten, "--add=n", "--feed=first", "--run=1");
        }
        datasets.write("counted", Datasets.THOUSAND);
        tarn("export", "counted", "counted.backup");
        tarn("write", "counted", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=1");
        tarn("restore", "counted", "counted.backup", "--confirm");
        tarn("write", "counted", datasets.fourKeys(100), "--add=n", "--feed=hours", "--run=1");
        datasets.write("counted", Datasets.THOUSAND);
        tarn("dataset", "accept-loss", "counted", "--confirm");
    }

    /** Key 1 has the events of a day more than the others, and its backup says so. */
    private void fillPatchedBackup() throws Exception {
        create("timed", "--partitions=2");
        tarn("push", "timed", datasets.fourKeys(1), "--as-of=2023-12-29T00:00:00Z");
        String patch = datasets.file("one.jsonl", Stream.of("{'id':1,'n':3}"));
        tarn("push", "timed", patch, "--patch", "--as-of=2023-12-30T00:00:00Z");
        datasets.write("timed", Datasets.lateEvents());
        tarn("export", "timed", "timed.backup");
        tarn("restore", "timed", "timed.backup", "--confirm");
    }

    /** A compressed push of one row is rewritten into four partitions, and a checkpoint lies over the empty ones too. */
    private void fillRewritten() throws Exception {
        create("rewritten", "--partitions=1", "--checkpoint=10s");
        tarn("push", "rewritten", datasets.file("long.jsonl", Stream.of(Datasets.longRow("'id':0,"))), "--compress");
        tarn("dataset", "grow", "rewritten", "--partitions=4");
        writeBelowACheckpoint(
                "rewritten",
                IntStream.range(1, Datasets.LONG_ROWS)
                        .mapToObj(key -> "{'key':" + key + ",'value':" + Datasets.longRow("") + "}")
                        .toArray(String[]::new));
    }

    /** It takes over the erasure of a deleted namesake. */
    private void fillHeir() throws Exception {
        create("heir", "--partitions=2");
        tarn("push", "heir", datasets.fourKeys(1));
        erase("heir", "2");
        tarn("export", "heir", "heir.backup");
        erase("heir", "3");
        tarn("dataset", "delete", "heir", "--confirm");
        tarn("dataset", "restore", "heir.backup");
        tarn("push", "heir", "heir.backup");
    }

    private void writeBelowACheckpoint(String dataset, String... writes) throws Exception {
        datasets.write(dataset, writes);
        // The next one may have its cut before the writes.
        datasets.awaitCheckpoint(release, dataset);
        datasets.awaitCheckpoint(release, dataset);
    }

    private void erase(String dataset, String key) {
        if (format >= 6) {
            tarn("erase", dataset, key, "--only");
        } else {
            tarn("erase", dataset, key);
        }
    }

    private void create(String dataset, String... options) {
        tarn(Stream.concat(Stream.of("dataset", "create", dataset, "--key=id"), Stream.of(options))
                .toArray(String[]::new));
    }

    private JsonNode tarn(String... args) {
        System.out.println("tarn " + String.join(" ", args));
        return cluster.tarn(release, args);
    }

    /** A log node that finds the id of this machine's start would take the time since for the length of its outage. */
    static void forgetBoot(Path clock) throws IOException {
        ClockReport saved =
                ClockReport.parseFrom(new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(clock))));
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(clock))) {
            saved.toBuilder().clearBootId().clearUptimeMs().build().writeTo(out);
        }
    }

    private void pack() throws IOException {
        Path dir = cluster.dir;
        List<Path> paths;
        try (Stream<Path> all = Files.walk(dir)) {
            paths = all.filter(path -> dir.relativize(path)
                            .toString()
                            .matches("(data|security|spark)(/.*)?|cluster.toml|killed-at|\\w+\\.backup"))
                    // A log node's 16 MiB of random bytes, which it makes again.
                    .filter(path -> !path.endsWith("spare"))
                    .sorted()
                    .toList();
        }
        for (Path path : paths) {
            if (path.endsWith("clock.gz")) {
                forgetBoot(path);
            }
            if (Files.isRegularFile(path)) {
                assertThat(Files.readString(path, ISO_8859_1))
                        .as("%s", path)
                        .doesNotContain(dir.getFileName().toString());
            }
        }
        Archives.pack(dir, paths, StoredCluster.archive(format));
    }
}
