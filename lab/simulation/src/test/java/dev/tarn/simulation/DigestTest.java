package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Digest;
import dev.tarn.proto.DigestResult;
import dev.tarn.push.PushJob;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskWriter;
import dev.tarn.verify.traffic.FreshCut;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestTest {
    @Test
    void aDigestDependsOnTheValuesAndNotOnHowTheyAreStored() {
        Quiet.play(quiet -> {
            quiet.await(quiet.admin()
                    .createDataset(
                            DatasetSpec.newBuilder()
                                    .setName("texts")
                                    .setPartitions(1)
                                    .build(),
                            null));
            assertThat(pushAndDigest(quiet, "fox", false))
                    .isEqualTo(pushAndDigest(quiet, "fox", true))
                    .isNotEqualTo(pushAndDigest(quiet, "dog", true));
        });
    }

    private static DigestResult pushAndDigest(Quiet quiet, String word, boolean compressed) {
        PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), "texts"));
        if (compressed) {
            quiet.await(job.compress(new Sample()));
        }
        TaskWriter task = job.newTask(1 << 20);
        task.put("key".getBytes(UTF_8), word.repeat(500).getBytes(UTF_8));
        long id = job.dataset().getId();
        Digest.Builder digest = Digest.newBuilder()
                .setDatasetId(id)
                .setVersion(quiet.await(job.commit(List.of(quiet.await(task.finish()))))
                        .version())
                .setPosition(quiet.await(quiet.world.log.memory().endOffsets(Topic.stream(id), 1))
                                .getFirst()
                        + 2);
        // The leader is among them, and only it moves an idle stream on.
        var replies = quiet.world.servers("east").stream()
                .map(server -> server.handle(Call.newBuilder().setDigest(digest).build()))
                .toList();
        return quiet.await(replies.getFirst()).getDigestResult();
    }
}
