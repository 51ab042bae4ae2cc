package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ReadOptions;
import dev.tarn.proto.Call;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FetchStream;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.Priority;
import dev.tarn.records.StreamRecords;
import dev.tarn.store.FeedChunk;
import java.util.List;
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

    @Test
    void aGetWithoutAPriorityIsRefusedInAGroup() {
        Quiet.play(quiet -> {
            quiet.await(quiet.admin()
                    .createDataset(
                            DatasetSpec.newBuilder()
                                    .setName("other")
                                    .setPartitions(1)
                                    .build(),
                            null));
            quiet.await(quiet.admin().group("both").create(List.of("other", Rows.DATASET)));
            assertThatThrownBy(() -> quiet.ask(quiet.world.servers("east").getFirst(), 1, Priority.NONE))
                    .hasStackTraceContaining("has a group");
            assertThat(fetch(quiet, 3)).contains("Upgrade");
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
        });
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
