package dev.tarn.e2e.erasure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What `tarn erase` does about other datasets with the same key columns. */
class SameKeysIT {
    private final TestCluster cluster = TestCluster.sharedOneRegion();

    @TempDir
    Path dir;

    @Test
    void anErasureNeedsAChoiceAndReachesJustTheChosenDatasets() throws IOException {
        load("twin-own", "twin,n\n7,1\n8,1\n", "--key=twin");
        assertThat(cluster.tarn("erase", "twin-own", "6").get("same_key_in")).isEmpty();
        load("twin-seen", "twin,item,n\n7,1,1\n8,1,1\n", "--key=twin,item", "--place-by=twin");
        load("twin-other", "twin,n\n7,1\n8,1\n", "--key=twin");

        assertRefused(cluster.run("erase", "twin-own", "7"), "--also twin-other,twin-seen ", "--only");
        assertRefused(cluster.run("erase", "twin-seen", "7", "--prefix"), "--also twin-other,twin-own ");
        assertRefused(cluster.run("erase", "twin-own", "7", "--also=twin-sene"), "Those are twin-other,twin-seen");
        assertThat(has("twin-own", "7")).isTrue();

        JsonNode done = cluster.tarn("erase", "twin-own", "7", "--also=twin-seen");
        assertThat(done.get("same_key_in")).hasToString("[\"twin-other\"]");
        assertThat(done.at("/also/twin-seen").asLong()).isPositive();
        cluster.tarn("erase", "twin-other", "8", "--only");
        await().until(() -> !has("twin-own", "7") && !has("twin-seen", "7,1") && !has("twin-other", "8"));
        assertThat(has("twin-other", "7") && has("twin-own", "8") && has("twin-seen", "8,1"))
                .isTrue();
    }

    @Test
    void nothingIsErasedIfOneDatasetCantTakeTheKeys() throws IOException {
        load("unlike-text", "unlike,n\nann,1\n", "--key=unlike");
        load("unlike-number", "unlike,n\n7,1\n", "--key=unlike");
        assertRefused(cluster.run("erase", "unlike-text", "ann", "--also=unlike-number"), "don't fit unlike-number");
        assertThat(has("unlike-text", "ann")).isTrue();
    }

    private void load(String name, String rows, String... options) throws IOException {
        cluster.tarn(
                ObjectArrays.concat(new String[] {"dataset", "create", name, "--partitions=1"}, options, String.class));
        cluster.tarn(
                "push",
                name,
                Files.writeString(dir.resolve(name + ".csv"), rows).toString());
    }

    private boolean has(String name, String key) {
        return !cluster.tarn("get", name, key).at("/values/0").isNull();
    }

    private static void assertRefused(CommandResult result, String... parts) {
        assertThat(result.exitCode()).as(result.toString()).isOne();
        assertThat(result.stderr()).contains(parts).contains("Nothing was erased");
    }
}
