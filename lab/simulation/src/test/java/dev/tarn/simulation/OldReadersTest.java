package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FetchStream;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.StreamRecords;
import dev.tarn.store.FeedChunk;
import org.junit.jupiter.api.Test;

/** An embedded reader of 0.3.0 asks for record format 3. */
class OldReadersTest {
    private static final String FED = "fed";

    @Test
    void anOrderedDatasetIsFedOnlyToThisRelease() {
        Quiet.play(DatasetSpec.newBuilder().setOrderBy("whole"), quiet -> {
            assertThat(fetch(quiet, 3)).contains("Upgrade");
            assertThat(fetch(quiet, StreamRecords.FORMAT)).isEqualTo(FED);
        });
    }

    @Test
    void anyOtherIsStillFed() {
        Quiet.play(quiet -> assertThat(fetch(quiet, 3)).isEqualTo(FED));
    }

    private static String fetch(Quiet quiet, int recordFormat) {
        Call call = Call.newBuilder()
                .setFetchStream(FetchStream.newBuilder()
                        .setDatasetId(quiet.dataset().getId())
                        .setFormat(FeedChunk.FORMAT)
                        .setRecordFormat(recordFormat)
                        .setLossesAccepted(0)
                        .setEmbedded(true))
                .build();
        return quiet.await(quiet.world
                .network
                .transport(quiet.client.process())
                .call(quiet.world.servers("east").getFirst().config.address(), call, 5_000)
                .handle((_, failure) ->
                        failure == null ? FED : TarnException.from(failure).getMessage()));
    }
}
