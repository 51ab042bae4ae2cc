package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.Write;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.rules.OnlyWriters;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

class SilentWritersTest {
    /** A client of release 0.4.0 just appends its put. */
    @Test
    void theServersReportAWriterThatDidNotMakeItselfKnown() {
        afterASilentPut((quiet, _) -> {
            quiet.runFor(3_000);
            assertThat(OnlyWriters.exist(quiet.dataset())).isFalse();
        });
    }

    /** The feed has asked the replicas just before the put. LateTombstonesIT has a put from before that. */
    @Test
    @KnownBug(value = "S612", failsWith = "the row that was made again")
    void aTombstoneThatIsOnItsWaySparesAnotherWritersRow() {
        afterASilentPut((quiet, marker) -> {
            Change tombstone = new Change(Change.Kind.WHOLE, Keys.bytes(1), Write.tombstone(Keys.bytes(1), 3), 8, null);
            quiet.await(quiet.client
                            .tarn()
                            .raw(Rows.DATASET)
                            .writeAsync(List.of(marker.mark(tombstone, 1).write()), null))
                    .requireSaved();
            quiet.runFor(3_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT))
                    .as("the row that was made again")
                    .isEqualTo(2);
        });
    }

    private static void afterASilentPut(BiConsumer<Quiet, Marker> then) {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            Command.Builder command = Command.newBuilder().setDataset(Rows.DATASET);
            Feed.Builder topic =
                    Feed.newBuilder().setName("t@group").setSource("east/a").setEpoch(1);
            quiet.await(quiet.admin()
                    .submit(command.setPutFeed(PutFeed.newBuilder().setAfter(topic))
                            .build()));
            Change put = Change.put(
                    Keys.bytes(1), DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(1)));
            Marker marker = new Marker(quiet.dataset().getSpec(), 0, 1, 0);
            Write marked = marker.mark(put, 0).write();
            quiet.await(quiet.client.tarn().raw(Rows.DATASET).writeAsync(List.of(marked), null))
                    .requireSaved();
            quiet.runFor(3_000);
            assertThat(OnlyWriters.exist(quiet.dataset())).isTrue();

            byte[] plain = Change.put(
                            Keys.bytes(1),
                            DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(2)))
                    .write()
                    .record()
                    .toBuilder()
                    .setSchemaFingerprint(
                            DatasetCodec.of(quiet.dataset()).schemas().fingerprint(1))
                    .build()
                    .toByteArray();
            quiet.await(quiet.client.tarn().log().append(quiet.stream(), 0, plain));
            then.accept(quiet, marker);
        });
    }
}
