package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.Revisions;
import dev.tarn.records.DatasetCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;

/** "No such dataset", "done" and "all agree" are answers too. */
class AdminAnswersTest {
    private static final DatasetSpec RECORDS =
            DatasetSpec.newBuilder().setName("r").addKeyColumns("id").build();
    private static final Schema FIRST = SchemaBuilder.record("Row")
            .fields()
            .requiredLong("id")
            .optionalInt("a")
            .endRecord();
    private static final Schema SECOND = SchemaBuilder.record("Row")
            .fields()
            .requiredLong("id")
            .optionalInt("b")
            .endRecord();

    private final FakeCluster cluster = new FakeCluster();
    private final TarnClient client = cluster.connect();

    private void cutOff() {
        cluster.cutOff = true;
        cluster.nodes("central").forEach(node -> node.silent = true);
        cluster.nodes("west").forEach(node -> node.silent = true);
        cluster.loop.runFor(60_000);
    }

    @Test
    void aClientThatIsCutOffDeniesNoDataset() {
        cutOff();

        Throwable failure =
                catchThrowable(() -> cluster.await(client.raw("new").getAllAsync(keys(1), ReadOptions.DEFAULT)));

        assertThat(TarnException.from(failure).code())
                .as("from a state a minute old")
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void norDoesOneThatHasJustBeenCutOff() {
        cluster.cutOff = true;

        for (CompletableFuture<?> call : List.of(
                client.raw("new").getAllAsync(keys(1), ReadOptions.DEFAULT),
                client.raw("new").writeAsync(List.of(Write.delete(new byte[1]))).thenAccept(WriteResult::requireSaved),
                client.admin().describe("new"))) {
            assertThat(TarnException.from(catchThrowable(() -> cluster.await(call)))
                            .code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void aClientThatIsCutOffConfirmsNoDefinition() {
        cutOff();
        cluster.node("east-controller").failure = ErrorCode.UNAVAILABLE;
        DatasetSpec perhapsDeleted = DatasetSpec.newBuilder().setName("d").build();

        Throwable failure =
                catchThrowable(() -> cluster.await(client.admin().defineDataset(perhapsDeleted, List.of())));

        assertThat(failure).as("from a state a minute old").isInstanceOf(TarnException.class);
    }

    @Test
    void verifyNamesTheLiveServersThatItCantReach() {
        cluster.node("west-2").silent = true;

        VerifyReport report = cluster.await(client.admin().verify("d"));

        assertThat(report.unchecked())
                .as("the unchecked replicas")
                .anyMatch(finding -> finding.server().equals("west-2"));
    }

    @Test
    void aChangeWithAnOutdatedRevisionChangesNothing() {
        cluster.putDataset(2, RECORDS.toBuilder(), FIRST.toString());
        String read = Revisions.of(cluster.await(client.admin().describe("r")));
        cluster.await(client.admin().addSchema("r", SECOND.toString()));

        for (CompletableFuture<?> late : List.of(
                client.admin().defineDataset(RECORDS, FIRST.toString(), read),
                client.admin().defineDataset(RECORDS.toBuilder().setName("new").build(), null, read),
                client.admin().deleteDataset("r", read))) {
            assertThat(catchThrowable(() -> cluster.await(late))).hasMessageContaining("since its revision was read");
        }

        assertThat(cluster.await(client.admin().defineDataset(RECORDS, SECOND.toString(), read))
                        .getSchemasCount())
                .isEqualTo(2);
        assertThat(cluster.commands).hasSize(1);
    }

    @Test
    void everyChangeOfADefinitionNamesItsRevision() {
        cluster.putDataset(2, RECORDS.toBuilder(), FIRST.toString());
        String first = Revisions.of(cluster.await(client.admin().describe("r")));
        String second = Revisions.of(cluster.await(client.admin().addSchema("r", SECOND.toString())));
        cluster.await(client.admin().deleteDataset("r"));
        String none = Revisions.of(client.admin().state(), "r");
        cluster.await(client.admin()
                .createDataset(RECORDS.toBuilder().setPartitions(1).build(), null));

        assertThat(cluster.commands).extracting(Command::getIfRevision).containsExactly(first, second, none);
    }

    @Test
    void aDefinitionWithAnotherPartitionCountIsRefused() {
        cluster.putDataset(2, RECORDS.toBuilder().setPartitions(4), FIRST.toString());
        DatasetSpec other = RECORDS.toBuilder().setPartitions(8).build();

        assertThat(catchThrowable(() -> cluster.await(client.admin().defineDataset(other, List.of(SECOND.toString())))))
                .hasMessageContaining("has 4 partitions, not 8");
        assertThat(cluster.commands).isEmpty();
    }

    @Test
    void aDefinitionTakesTheDatasetThatAnotherCreatedMeanwhile() {
        Dataset defined = cluster.await(defineWhileAnotherCreates(RECORDS));

        assertThat(defined.getId()).isEqualTo(2);
        assertThat(defined.getSchemasList()).containsExactly(FIRST.toString());
    }

    @Test
    void unlessItsKeyDiffers() {
        DatasetSpec other = RECORDS.toBuilder().setKeyColumns(0, "a").build();

        assertThat(catchThrowable(() -> cluster.await(defineWhileAnotherCreates(other))))
                .hasMessageContaining("with another key or order");
    }

    private CompletableFuture<Dataset> defineWhileAnotherCreates(DatasetSpec theirs) {
        cluster.nodes("controller").forEach(node -> node.silent = true);
        CompletableFuture<Dataset> defined = client.admin().defineDataset(RECORDS, List.of(FIRST.toString()));
        cluster.loop.runFor(2000);
        cluster.putDataset(2, theirs.toBuilder(), FIRST.toString());
        cluster.nodes("controller").forEach(node -> node.silent = false);
        return defined;
    }

    @Test
    void definingAnEarlierSchemaMakesItTheNewest() {
        cluster.putDataset(2, RECORDS.toBuilder(), FIRST.toString(), SECOND.toString());

        Dataset defined = cluster.await(client.admin().defineDataset(RECORDS, List.of(FIRST.toString())));

        assertThat(DatasetCodec.of(defined).schemas().newestRow())
                .as("the newest schema")
                .isEqualTo(FIRST);
    }

    @Test
    void aCommandIsNotSentAgainOnceItsCallerHasGone() {
        long deadlineMs = cluster.loop.nowMs() + 1000;
        Supplier<Optional<TarnException>> late = () -> Optional.of(new TarnException(ErrorCode.INVALID, "Too late"))
                .filter(refusal -> cluster.loop.nowMs() > deadlineMs);
        cluster.nodes("controller").forEach(node -> node.failure = ErrorCode.UNAVAILABLE);
        var sent = client.admin().onBehalfOf(late).rollBack("d");
        cluster.loop.runFor(2000);
        cluster.nodes("controller").forEach(node -> node.failure = null);
        var unsent = client.admin().onBehalfOf(late).deleteDataset("d");

        assertThat(TarnException.from(catchThrowable(() -> cluster.await(sent))).code())
                .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(catchThrowable(() -> cluster.await(unsent))).hasMessage("Too late");
        assertThat(cluster.commands).isEmpty();
    }
}
