package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Reply;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A check against a long history takes seconds. Here each waits until the test runs it. */
class SchemaChecksTest {
    private final FakeCluster cluster = new FakeCluster();
    private final Queue<Runnable> checks = new ArrayDeque<>();

    private static String with(String column, Schema.Type type) {
        return SchemaBuilder.record("Row")
                .fields()
                .requiredLong("id")
                .name(column)
                .type()
                .optional()
                .type(Schema.create(type))
                .endRecord()
                .toString();
    }

    @BeforeEach
    void createDataset() {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSchema(with("n", Schema.Type.LONG))
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1).addKeyColumns("id"))));
        cluster.schemaChecks = checks::add;
    }

    private CompletableFuture<Reply> add(String column, Schema.Type type) {
        CompletableFuture<Reply> reply = cluster.send("east-c0", command().setAddSchema(with(column, type)));
        cluster.loop.runFor(100);
        return reply;
    }

    private void finishChecks() {
        cluster.schemaChecks = Runnable::run;
        checks.forEach(Runnable::run);
    }

    @Test
    void theControllerWorksOnDuringACheck() {
        CompletableFuture<Reply> added = add("s", Schema.Type.STRING);
        cluster.loop.runFor(5_000);
        cluster.join(cluster.send(
                "east-c0", command().setBeginPush(BeginPush.newBuilder().setPushId(1))));
        assertThat(cluster.controllers.get("east-c0").active()).isTrue();
        assertThat(added).isNotDone();

        finishChecks();
        cluster.join(added);
        assertThat(cluster.dataset().getSchemasCount()).isEqualTo(2);
    }

    @Test
    void aSchemaIsCheckedAgainIfAnotherCameMeanwhile() {
        CompletableFuture<Reply> first = add("s", Schema.Type.STRING);
        CompletableFuture<Reply> second = add("s", Schema.Type.BOOLEAN);
        finishChecks();
        cluster.join(first);
        assertThatThrownBy(() -> cluster.join(second)).hasMessageContaining("'s'");
        assertThat(cluster.dataset().getSchemasCount()).isEqualTo(2);
    }

    @Test
    void oneDatasetsSchemasNeitherShutOutNorQueueUpBeforeAnothers() {
        Command.Builder other = command().setDataset("other").setDatasetId(FakeCluster.DATASET_ID + 1);
        cluster.run(other.clone()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSchema(with("n", Schema.Type.LONG))
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1).addKeyColumns("id"))));
        for (int i = 0; i < 200; i++) {
            var _ = cluster.send("east-c0", command().setAddSchema(with("s" + i, Schema.Type.STRING)));
        }
        cluster.loop.runFor(500);

        var added = cluster.send("east-c0", other.setAddSchema(with("s", Schema.Type.STRING)));
        cluster.loop.runFor(500);
        checks.remove().run();
        checks.remove().run();
        cluster.loop.runFor(2_000);

        assertThat(added).isCompleted();
    }
}
