package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import dev.tarn.e2e.support.ExpectedRows;
import dev.tarn.local.Installation;
import dev.tarn.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job on real data: two nightly batches with a stream between them, and a rollback. */
@Tag("long")
class PeopleYouMayKnowIT {
    private static final Path SAMPLES = Installation.home()
            .resolve("../../shared/samples/people-you-may-know")
            .normalize();
    private static final String DATASET = "people-you-may-know";

    @TempDir
    Path dir;

    @Test
    void updatesSurviveASwapAndARollback() throws IOException {
        assumeTrue(Files.isDirectory(SAMPLES), "Skipped, because there are no samples in " + SAMPLES);
        TestCluster cluster = TestCluster.shared();
        Path updatesFile = SAMPLES.resolve("updates.jsonl");
        ExpectedRows night1 = ExpectedRows.read(SAMPLES.resolve("night-1"), "member_id");
        ExpectedRows night2 = ExpectedRows.read(SAMPLES.resolve("night-2"), "member_id");
        ExpectedRows updates = ExpectedRows.read(updatesFile, "member_id");
        // Members who exist only later must read as absent until then.
        ExpectedRows nobody = night1.then(night2).then(updates).allAbsent();

        cluster.tarn("dataset", "create", DATASET, "--key", "member_id", "--partitions", "4");
        assertThat(push(cluster, "night-1", 2).get("keys").asInt()).isEqualTo(37_139);
        nobody.then(night1).assertInEveryRegion(cluster, DATASET, 1);

        cluster.tarn("write", DATASET, updatesFile.toString());
        nobody.then(night1).then(updates).awaitInEveryRegion(cluster, DATASET, 1);

        assertThat(push(cluster, "night-2", 1).get("keys").asInt()).isEqualTo(37_700);
        nobody.then(night2).then(updates).assertInEveryRegion(cluster, DATASET, 2);

        assertThat(cluster.tarn("rollback", DATASET).get("version").asInt()).isEqualTo(3);
        nobody.then(night1).then(updates).assertInEveryRegion(cluster, DATASET, 3);
        cluster.tarn("verify", DATASET);
    }

    /** Pushes a new copy, as a job would. The samples' own files may be older than the as-of time. */
    private JsonNode push(TestCluster cluster, String night, int hoursAgo) throws IOException {
        Path output = Files.createDirectory(dir.resolve(night));
        for (Path file : MoreFiles.listFiles(SAMPLES.resolve(night))) {
            Files.copy(file, output.resolve(file.getFileName()));
        }
        return cluster.tarn("push", DATASET, output.toString(), "--as-of", TestCluster.ago(Duration.ofHours(hoursAgo)));
    }
}
