package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Write;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.control.OnlyWriters;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentWritersTest {
    @Test
    void theServersReportAWriterThatDidNotMakeItselfKnown() {
        assertKnownAfter(3_000);
    }

    @Test
    @KnownBug(value = "S612", failsWith = "whether the topic counts as the only writer")
    void suchAWriterIsKnownOnceItsPutIsSaved() {
        assertKnownAfter(0);
    }

    /** A client of release 0.4.0 just appends its put. */
    private static void assertKnownAfter(long waitMs) {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            Command.Builder command = Command.newBuilder().setDataset(Rows.DATASET);
            Feed.Builder topic =
                    Feed.newBuilder().setName("t@group").setSource("east/a").setEpoch(1);
            quiet.await(quiet.admin()
                    .submit(command.setPutFeed(PutFeed.newBuilder().setAfter(topic))
                            .build()));
            Change put = Change.put(
                    Keys.bytes(1), DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(1)));
            Write marked =
                    new Marker(quiet.dataset().getSpec(), 0, 1, 0).mark(put, 0).write();
            quiet.await(quiet.client.tarn().raw(Rows.DATASET).writeAsync(List.of(marked), null))
                    .requireSaved();
            quiet.runFor(3_000);
            assertThat(OnlyWriters.exist(quiet.dataset())).isTrue();

            byte[] plain = put.write().record().toBuilder()
                    .setSchemaFingerprint(
                            DatasetCodec.of(quiet.dataset()).schemas().fingerprint(1))
                    .build()
                    .toByteArray();
            quiet.await(quiet.client.tarn().log().append(quiet.stream(), 0, plain));
            quiet.runFor(waitMs);
            assertThat(OnlyWriters.exist(quiet.dataset()))
                    .as("whether the topic counts as the only writer")
                    .isFalse();
        });
    }
}
