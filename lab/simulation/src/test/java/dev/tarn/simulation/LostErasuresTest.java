package dev.tarn.simulation;

import static dev.tarn.simulation.ErasuresTest.WITHIN_MS;
import static dev.tarn.simulation.ErasuresTest.erase;
import static dev.tarn.simulation.ErasuresTest.remake;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.ReadOptions;
import dev.tarn.log.Ledger;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.verify.history.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An erasure outlives a loss of its ledger while anything else in the cluster knows it. */
class LostErasuresTest {
    @Test
    void aRewriteKeepsTheErasuresOfTheRowsThatItLacks() {
        Quiet.play(DatasetSpec.newBuilder().setPurgeMs(WITHIN_MS), quiet -> {
            eraseAndLose(quiet, WITHIN_MS);
            PurgesTest.emptyAllServers(quiet);
            quiet.acceptLoss();
            quiet.runFor(15_000);
            quiet.put(1, 11);
            quiet.runFor(2_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(1_000);
        });
    }

    @Test
    void aLoadGetsThemBeforeTheLossIsAccepted() {
        Quiet.play(quiet -> {
            eraseAndLose(quiet, 2_000);
            long id = quiet.dataset().getId();
            ErasedKeys read = quiet.await(quiet.admin()
                    .erasures(Rows.DATASET)
                    .ledgerEnd(id)
                    .thenCompose(new Ledger(quiet.client.tarn().log(), Topic.ledger(id))::keys));
            assertThat(read.contains(print(quiet, 1))).isTrue();
        });
    }

    @Test
    void aDatasetThatIsDeletedOverALossLeavesThemBehind() {
        Quiet.play(quiet -> {
            eraseAndLose(quiet, 2_000);
            remake(quiet);
            assertThat(quiet.tryPut(1, 10, null).failure()).hasMessageContaining("--take-over");
        });
    }

    /** S1973. Nobody reports the loss then. */
    @Test
    void aDatasetIsNotDeletedOverALossWhileAllItsReplicasAreDown() {
        Quiet.play(quiet -> {
            eraseAndLose(quiet, 2_000);
            quiet.servers().forEach(SimNode::crash);
            quiet.runFor(20_000);
            assertThatThrownBy(() -> remake(quiet)).hasStackTraceContaining("The dataset is not deleted");

            quiet.servers().forEach(SimNode::start);
            quiet.runFor(15_000);
            remake(quiet);
            assertThat(quiet.tryPut(1, 10, null).failure()).hasMessageContaining("--take-over");
        });
    }

    /** Replicas that know an erasure of a dataset without a ledger are what a loss of the control log's end leaves. */
    @Test
    void replicasAreAskedThoughTheControlStateKnowsNoLedger() {
        Quiet.play(quiet -> {
            eraseAndLoseWithItsLedger(quiet);
            quiet.acceptLoss();
            quiet.runFor(15_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
        });
    }

    @ParameterizedTest
    @CsvSource({"false,true", "true,true", "false,false", "true,false"})
    void noLossIsAcceptedUntilSilentServersAnswerOrAreNamed(boolean named, boolean ledgerKnown) {
        Quiet.play(quiet -> {
            if (ledgerKnown) {
                eraseAndLose(quiet, 2_000);
            } else {
                eraseAndLoseWithItsLedger(quiet);
            }
            SimServer last = leaveOneSilentWitness(quiet);

            assertThatThrownBy(() -> quiet.acceptLoss("west"))
                    .hasStackTraceContaining("--without " + last.config.name() + ",");
            assertThat(quiet.dataset().getLossesAccepted()).isZero();
            if (named) {
                quiet.acceptLoss(last.config.name());
            } else {
                last.start();
                quiet.runFor(8_000);
                quiet.acceptLoss();
            }
            quiet.runFor(15_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(named ? 1_000 : Quiet.ABSENT);
        });
    }

    @Test
    void aDeletionOverALossWaitsForThemToo() {
        Quiet.play(quiet -> {
            eraseAndLose(quiet, 2_000);
            SimServer last = quiet.world.line("east", 0).getLast();
            last.crash();
            Dataset dataset = quiet.dataset();

            assertThatThrownBy(() -> quiet.await(quiet.admin().deleteDataset(dataset)))
                    .hasStackTraceContaining("--without " + last.config.name() + ",");
            quiet.await(quiet.admin().deleteDataset(dataset, false, List.of(last.config.name())));
            quiet.await(quiet.admin().createDataset(dataset.getSpec(), Rows.schema(0)));
            assertThat(quiet.dataset().getId()).isNotEqualTo(dataset.getId());
        });
    }

    /** Returns the only server that has kept its disk. It is down. */
    private static SimServer leaveOneSilentWitness(Quiet quiet) {
        SimServer last = quiet.world.line("east", 0).getLast();
        quiet.servers().forEach(SimNode::crash);
        for (SimServer server : quiet.servers()) {
            if (!server.equals(last)) {
                server.disk.suffer(SimDisk.Fate.EMPTY);
                server.start();
            }
        }
        quiet.runFor(8_000);
        return last;
    }

    private static void eraseAndLoseWithItsLedger(Quiet quiet) {
        quiet.push(quiet.cut(), 1_000);
        quiet.put(2, 20);
        long kept = quiet.logEnd();
        KeyPrints keys = KeyPrints.newBuilder().addPrints(print(quiet, 1)).build();
        quiet.await(quiet.world.log.save(quiet.stream(), 0, StreamMarks.erasing(keys)));
        quiet.runFor(2_000);
        quiet.lose(quiet.stream(), kept);
        quiet.runFor(8_000);
    }

    private static void eraseAndLose(Quiet quiet, long afterMs) {
        quiet.push(quiet.cut(), 1_000);
        long kept = quiet.logEnd();
        erase(quiet, 1);
        quiet.runFor(afterMs);
        quiet.lose(Topic.ledger(quiet.dataset().getId()), 0);
        quiet.lose(quiet.stream(), kept);
        quiet.runFor(8_000);
    }

    private static KeyPrint print(Quiet quiet, long key) {
        return ErasedKeys.print(KeyPlacement.of(quiet.dataset().getSpec()), Keys.bytes(key));
    }
}
