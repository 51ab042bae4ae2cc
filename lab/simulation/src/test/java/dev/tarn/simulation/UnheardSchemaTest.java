package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UnheardSchemaTest {
    @Test
    void aWriteIsReadThoughAllControllersDiedBeforeAnyServerHeardOfItsSchema() {
        Quiet.play(quiet -> {
            Faults faults = addSchemaUnheard(quiet, Faults.UNTIL_HEALED);
            faults.stopControllers(Faults.UNTIL_HEALED);

            quiet.put(1, 11);
            quiet.runFor(15_000);

            assertThat(quiet.ask(quiet.servers().getFirst(), 1).stamp())
                    .as("the saved write")
                    .isEqualTo(11);
        });
    }

    @Test
    void aWriteThatNeedsSuchASchemaIsRefusedAndHoldsUpNoOther() {
        Quiet.play(quiet -> {
            addSchemaUnheard(quiet, Faults.UNTIL_HEALED).stopControllers(Faults.UNTIL_HEALED);

            WriteResult refused = quiet.await(putNewField(quiet));
            quiet.put(1, 11);
            quiet.runFor(15_000);

            assertThat(refused.failure()).hasMessageContaining("has heard of schema 2");
            assertThat(quiet.ask(quiet.servers().getFirst(), 1).stamp()).isEqualTo(11);
        });
    }

    @Test
    void itIsSavedOnceAServerHears() {
        Quiet.play(quiet -> {
            addSchemaUnheard(quiet, 20_000);

            CompletableFuture<WriteResult> write = putNewField(quiet);
            quiet.runFor(5_000);

            assertThat(write).isNotDone();
            assertThat(quiet.await(write).saved()).isTrue();
        });
    }

    @Test
    void aPutTakesNoDefaultThatSuchASchemaHasReplaced() {
        Quiet.play(quiet -> {
            addSchemaUnheard(quiet, 20_000, Rows.schema(0).replace("0}]", "7}]"));
            RecordDataset rows = quiet.client.tarn().records(Rows.DATASET);

            quiet.await(rows.writeAsync(List.of(RecordWrite.put(1L, Map.of("x", 5L)))))
                    .requireSaved();
            quiet.runFor(30_000);

            assertThat(quiet.await(rows.getAsync(1L, ReadOptions.DEFAULT)).value())
                    .extracting(row -> row.get("x"), row -> row.get("y"))
                    .containsExactly(5L, 7L);
        });
    }

    private static CompletableFuture<WriteResult> putNewField(Quiet quiet) {
        return quiet.client.tarn().records(Rows.DATASET).writeAsync(List.of(RecordWrite.put(1L, Map.of("added0", 5L))));
    }

    private static Faults addSchemaUnheard(Quiet quiet, long cutMs) {
        return addSchemaUnheard(quiet, cutMs, Rows.schema(1));
    }

    private static Faults addSchemaUnheard(Quiet quiet, long cutMs, String schema) {
        quiet.put(1, 10);
        List<Machine> servers = quiet.servers().stream().map(SimNode::machine).toList();
        List<Machine> controllers =
                quiet.world.controllers.stream().map(SimNode::machine).toList();
        Faults faults = new Faults(quiet.world);
        faults.cut("to servers", (from, to) -> controllers.contains(from) && servers.contains(to), cutMs);
        faults.ask(quiet.admin().addSchema(Rows.DATASET, schema));
        quiet.runFor(10_000);
        return faults;
    }
}
