package dev.tarn.e2e.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExplainIT {
    private TestCluster cluster = TestCluster.sharedOneRegion();

    @Test
    void eachWriteIsListedWithWhatBecameOfIt(@TempDir Path dir) throws IOException {
        // A canary needs another region.
        cluster = TestCluster.shared();
        run("", "dataset create told --key id --partitions 2 --order-by seen");
        String push = run(
                        "{'id':1,'seen':5,'views':100}\n{'id':2,'seen':5,'views':7}",
                        "push told - --as-of " + TestCluster.ago(Duration.ofHours(1)))
                .get("push")
                .asText();
        Instant began = Instant.now().minusSeconds(60);
        run("{'id':1,'seen':4,'views':0}\n{'id':2,'seen':6,'views':8}\n{'id':2,'seen':7,'views':9}", "write told -");
        String event = "{'id':1,'views':2,'event':'a','time':'" + Instant.now() + "'}\n";
        String events = event + event + "{'id':1,'views':50,'event':'b','time':'2020-01-01T00:00:00Z'}\n"
                + event.replace("'id':1", "'id':2");
        Path file = Files.writeString(dir.resolve("events.jsonl"), events.replace('\'', '"'));
        run("", "write told " + file + " --add views --id event --at time --feed events --run 1");

        JsonNode first = explain("told 1", found -> found.get("writes").size() == 4);
        assertThat(first.at("/value/views").asInt()).isEqualTo(102);
        assertThat(first.at("/push/id").asText()).isEqualTo(push);
        assertThat(first.at("/push/row/views").asInt()).isEqualTo(100);
        assertThat(first.at("/push/replaced").asBoolean()).isFalse();
        assertThat(first.findValuesAsText("effect")).containsExactly("late", "applied", "repeat", "in_push");
        assertThat(first.at("/writes/1/fields/views").asInt()).isEqualTo(2);
        assertThat(Instant.parse(first.at("/writes/1/saved").asText())).isAfter(began);

        JsonNode second =
                explain("told 2 --last 1", found -> found.at("/value/views").asInt() == 11);
        assertThat(second.at("/push/replaced").asBoolean()).isTrue();
        assertThat(second.findValuesAsText("kind")).containsExactly("put", "add");
        assertThat(second.get("counts")).hasToString("{\"applied\":2,\"replaced\":1}");

        assertThat(cluster.run("explain", "told", "1").stdout())
                .contains("key 1 is {\"seen\":5,\"views\":102}", push, "1 applied, 1 repeat, 1 late, 1 in push");
        assertThat(cluster.run("explain", "told", "3").stdout()).contains("is absent", "has no such key", "none");

        run(
                "{'id':1,'seen':9,'views':500}\n{'id':2,'seen':9,'views':1}",
                "push told - --canary west --as-of " + cluster.cut("told"));
        assertThat(run("", "explain told 1 --region west").get("writes")).isEmpty();
        assertThat(run("", "explain told 1 --region east").get("writes")).hasSize(4);
    }

    @Test
    void aSetOfTextIsShown() {
        run("", "dataset create texts --key id --partitions 1");
        run("{'id':1,'city':'Bergen'}", "push texts -");
        run("{'id':1,'city':'Oslo'}", "write texts - --merge");
        JsonNode shown = explain("texts 1", found -> found.get("writes").size() == 1);
        assertThat(shown.at("/writes/0/fields/city").asText()).isEqualTo("Oslo");
    }

    @Test
    void expiredWritesSaySo() {
        run("", "dataset create fading --bytes --partitions 1 --ttl 1s");
        // Long enough to be packed in the log.
        String value = "dnZ2".repeat(2_000);
        run("{'key':'k','value':'" + value + "'}", "write fading -");
        JsonNode found = explain("fading k", now -> now.at("/counts/expired").asInt() == 1);
        assertThat(found.get("value").isNull()).isTrue();
        assertThat(found.get("push").isNull()).isTrue();
        assertThat(found.at("/writes/0/fields").asText()).isEqualTo(value);
    }

    @Test
    void aCheckpointStandsForTheWritesBeforeIt() {
        run("", "dataset create summed --key id --partitions 1 --order-by seen --checkpoint 3s");
        run("{'id':1,'seen':5}", "push summed -");
        run("{'id':1,'seen':8}", "write summed -");
        explain("summed 1", found -> found.at("/checkpoint/has_writes").asBoolean());
        run("{'id':1,'seen':7}", "write summed -");
        JsonNode found = run("", "explain summed 1");
        assertThat(found.findValuesAsText("effect")).doesNotContain("applied");
        assertThat(found.at("/value/seen").asInt()).isEqualTo(8);
        assertThat(found.at("/push/row/seen").asInt()).isEqualTo(5);
        assertThat(found.at("/push/replaced").asBoolean()).isTrue();
    }

    private JsonNode explain(String arguments, Predicate<JsonNode> ready) {
        return await().atMost(Duration.ofMinutes(2)).until(() -> run("", "explain " + arguments), ready);
    }

    private JsonNode run(String rows, String command) {
        CommandResult result = cluster.runWithInput(rows.replace('\'', '"'), ("--json " + command).split(" "));
        assertThat(result.exitCode()).as(result.stderr()).isZero();
        return result.json();
    }
}
