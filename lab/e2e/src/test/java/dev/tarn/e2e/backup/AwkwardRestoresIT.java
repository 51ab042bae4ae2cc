package dev.tarn.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.testing.Advice;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("long")
class AwkwardRestoresIT extends FedDataset {
    @Test
    void aBackupThatIsCutShortOrHasNoRoomLeavesTheFeedsRunning() throws Exception {
        String backup = backUp("no-room");
        byte[] whole = Files.readAllBytes(Path.of(backup));
        Path cut = Files.write(dir.resolve("cut.backup"), Arrays.copyOf(whole, whole.length - 20));

        refusal("restore NAME --confirm " + cut);
        tarn(add(2));
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            List<PushJob> running = new ArrayList<>();
            assertThatThrownBy(() -> {
                        while (running.size() < 100) {
                            running.add(
                                    TarnClient.await(PushJob.begin(client, name, AsOf.parse(cluster.cut(name)), 0)));
                        }
                    })
                    .hasMessageContaining("running or held");
            assertThat(refusal("restore NAME --confirm " + backup)).contains("running or held");
            running.forEach(job -> TarnClient.await(job.abort("To make room")));
        }
        tarn(add(3));
        assertThat(rows()).containsExactly("1=3");

        tarn("restore NAME --confirm " + backup);
        assertThat(rows()).containsExactly("1=1");
    }

    @Test
    void aPushedBackupDropsNoLaterPatchUnasked() throws Exception {
        create("patched-backup", "");
        tarn(add(1));
        String before = cut();
        String ofPatch = cut();
        tarn(add(2));
        Path backup = dir.resolve("rows.backup");
        tarn("export NAME " + backup);
        tarn("push NAME --patch " + file("patch.csv", "id,n\n2,7\n") + " --confirm=missing-column@"
                + tarn("status NAME").get("version") + "  --as-of " + ofPatch);

        String push = "push NAME " + backup + " --as-of " + before;
        assertThat(refusal(push)).contains("drop a patch", "--confirm=hidden-writes");
        assertThat(rows()).containsExactlyInAnyOrder("1=2", "2=7");
        tarn(push + " " + Advice.flagIn(refusal(push)));
        assertThat(rows()).containsExactly("1=2");
    }

    @Test
    void aBackupIsRestoredAfterAnAbortedCanaryOfIt() throws Exception {
        create("tried-source", "--ttl 1d");
        tarn(add(1));
        Path backup = dir.resolve("rows.backup");
        tarn("export NAME " + backup);
        create("tried", "--ttl 1d");
        String push = tarn("push NAME --canary east " + backup).get("push").asText();
        tarn("abort NAME --push " + push);

        tarn("restore NAME --confirm " + backup);

        assertThat(rows()).containsExactly("1=1");
    }

    @Test
    void aDefinitionIsRestoredWithoutAHomeThatTheClusterLacks() throws Exception {
        create("homeless", "--home east");
        Path saved = dir.resolve("saved.txt");
        tarn("dataset save " + saved + " NAME");
        tarn("dataset delete NAME --confirm");
        Files.writeString(saved, Files.readString(saved).replace("east", "north"));

        assertThat(cluster.run("dataset", "restore", saved.toString()).stderr()).contains("--home REGION");
        tarn("dataset restore " + saved);
        tarn(add(1));
    }

    @Test
    void anAvroExportNamesTheTiesThatItWouldBreakOtherwise() throws Exception {
        name = "tied";
        tarn("dataset create NAME --key id --partitions 1 --order-by t --schema " + file("schema", """
     {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"},
       {"name": "n", "type": "long"}, {"name": "t", "type": "long", "tarn.ties": "n"}]}"""));
        tarn("write NAME " + file("put.csv", "id,n,t\n1,8,5\n"));
        tarn("export NAME " + dir.resolve("put.avro"));
        tarn("write NAME --merge " + file("set.csv", "id,n,t\n1,0,5\n"));

        assertThat(refusal("export NAME " + dir.resolve("set.avro"))).contains("ties", "--confirm=partial-export");
    }

    /** W1908. */
    @Test
    void everyFormatOfRowsNamesWhatItLoses() throws Exception {
        name = "lossy-lines";
        String schema = """
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "t", "type": "long"}%s]}""";
        tarn("dataset create NAME --key id --partitions 1 --order-by t --schema "
                + file("schema", schema.formatted(", {\"name\": \"gone\", \"type\": \"long\", \"default\": 0}")));
        tarn("push NAME " + file("night.csv", "id,t,gone\n1,1,3\n2,1,3\n"));
        tarn("export NAME " + dir.resolve("whole.jsonl"));
        tarn("write NAME --delete " + file("deletes.csv", "id,t\n2,5\n"));
        tarn("dataset schema NAME " + file("narrower", schema.formatted("")));

        for (String ending : List.of(".jsonl", ".jsonl.gz", ".avro")) {
            assertThat(refusal("export NAME " + dir.resolve("rows" + ending)))
                    .contains("the order of 1 delete", "removed fields [gone]");
            assertThat(refusal("export NAME --batch 1 " + dir.resolve("batch" + ending)))
                    .contains("removed fields [gone]");
            tarn("export NAME --confirm=partial-export " + dir.resolve("accepted" + ending));
        }
    }

    @Test
    void aGrownDatasetsBackupTakesRunningFeedsBack() throws Exception {
        create("grown-fed", "--retire-after 2s");
        tarn(add(1));
        tarn("dataset grow NAME --partitions 4");
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            TarnClient.await(client.admin()
                    .awaitState(state -> Partitions.count(state.getDatasetsOrThrow(name)) == 4, Duration.ofMinutes(2)));
        }
        long version =
                tarn("export NAME " + dir.resolve("all.jsonl")).get("version").asLong();
        StringBuilder parts = new StringBuilder();
        for (int part = 1; part <= 4; part++) {
            Path file = dir.resolve("rows-" + part + "-of-4.backup");
            tarn("export NAME " + file + " --part " + part + "/4 --of-version " + version);
            tarn(add(1 + part));
            parts.append(' ').append(file);
        }

        tarn("restore NAME --confirm" + parts);

        for (int run = 2; run <= 5; run++) {
            tarn(add(run));
        }
        assertThat(rows()).containsExactly("1=5");
    }

    @Test
    void withoutANameItGoesIntoItsOwnDatasetWhichItCreatesAgain() throws Exception {
        String backup = backUp("own-name");
        tarn(add(2));
        tarn("restore --confirm " + backup);
        assertThat(rows()).containsExactly("1=1");
        assertThat(refusal("restore --confirm --partitions 8 " + backup)).contains("tarn dataset grow");

        tarn("dataset delete NAME --confirm");
        tarn("restore --partitions 8 " + backup);

        tarn(add(1));
        tarn(add(2));
        assertThat(rows()).containsExactly("1=2");
        assertThat(tarn("status NAME").get("partitions")).hasSize(8);
    }

    @Test
    void aFloatsExactSumGoesOnAfterARestore() throws Exception {
        name = "float-sum";
        String schema =
                "{'type':'record','name':'R','fields':[{'name':'id','type':'long'},{'name':'f','type':'float'}]}";
        tarn("dataset create NAME --key id --partitions 1 --schema " + file("schema", schema.replace('\'', '"')));
        Path backup = dir.resolve("sum.backup");
        tarn("write NAME --add f --feed f --run 1 " + file("up.csv", "id,f\n1,16777216\n1,1\n"));
        tarn("export NAME " + backup);
        tarn("restore NAME --confirm " + backup);
        tarn("write NAME --add f --feed f --run 2 " + file("down.csv", "id,f\n1,-16777216\n"));

        assertThat(rows()).containsExactly("{'id':1,'f':1.0}");
    }

    private String backUp(String dataset) throws Exception {
        create(dataset, "");
        tarn(add(1));
        String backup = dir.resolve("rows.backup").toString();
        tarn("export NAME " + backup);
        return backup;
    }

    private String add(int run) throws Exception {
        return "write NAME " + file("hour.csv", "id,n\n1,1\n") + " --add n --feed hourly --run " + run;
    }

    private String cut() {
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            return TarnClient.await(Cut.take(client, name, Duration.ZERO)).text();
        }
    }
}
