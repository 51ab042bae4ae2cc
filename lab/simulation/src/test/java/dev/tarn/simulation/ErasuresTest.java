package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.DuplicateKeyException;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushTarget;
import dev.tarn.push.TaskResult;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Erasures where they meet losses, failed pushes, later writes and other datasets. */
class ErasuresTest {
    static final long WITHIN_MS = 120_000;

    @Test
    void anErasureThatOnlyReplicasKnowOutlivesAnAcceptedLoss() {
        for (boolean wholeLedger : List.of(false, true)) {
            Quiet.play(quiet -> {
                quiet.push(quiet.cut(), 1_000);
                quiet.put(2, 20);
                long kept = quiet.logEnd();
                erase(quiet, 1);
                quiet.runFor(2_000);
                Topic ledger = Topic.ledger(quiet.dataset().getId());
                if (wholeLedger) {
                    quiet.await(quiet.world.log.memory().delete(ledger));
                } else {
                    quiet.lose(ledger, 0);
                }
                quiet.lose(quiet.stream(), kept);
                quiet.runFor(8_000);
                quiet.acceptLoss();
                quiet.runFor(15_000);
                assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
                assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(20);
            });
        }
    }

    @Test
    void aPatchGivesUpAKeyOnlyAfterTheLayersBeneathIt() {
        Quiet.play(DatasetSpec.newBuilder().setPurgeMs(WITHIN_MS), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            long number = erase(quiet, 1);
            assertThat(patchedKeys(quiet)).isEqualTo(Rows.KEYS);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).doesNotContain("push ");
            assertThat(patchedKeys(quiet)).isEqualTo(Rows.KEYS - 1);
        });
    }

    @Test
    void aLaterWriteHoldsUpOnlyItsOwnErasureUntilItIsTrimmed() {
        Quiet.play(DatasetSpec.newBuilder().setPurgeMs(WITHIN_MS), quiet -> {
            quiet.put(1, 10);
            long first = erase(quiet, 1);
            long second = erase(quiet, 2);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, first)).isEmpty();

            quiet.put(1, 11);
            assertThat(waitingFor(quiet, first)).contains("after the erasure");
            assertThat(waitingFor(quiet, second)).isEmpty();
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, first)).isEmpty();
        });
    }

    @Test
    void aGrowthDoesNotHideALaterWrite() {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            quiet.put(2, 20);
            long number = erase(quiet, 1);
            quiet.runFor(12_000);
            Cut cut = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET));
            quiet.put(1, 11);
            quiet.push(AsOf.cut(cut), 1_000);
            quiet.runFor(30_000);
            quiet.await(quiet.admin().grow(Rows.DATASET, 16, Duration.ofMinutes(1)));
            quiet.runFor(30_000);
            assertThat(waitingFor(quiet, number)).contains("after the erasure");
        });
    }

    @Test
    void aPatchOmitsAPurgedKeyAfterTheFirstStreamedWrite() {
        Quiet.play(DatasetSpec.newBuilder().setPurgeMs(WITHIN_MS), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            long number = erase(quiet, 1);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();
            quiet.put(2, 20);
            assertThat(patchedKeys(quiet)).isEqualTo(Rows.KEYS - 1);
        });
    }

    @Test
    void eachDoubtfulLedgerGetsItsOwnCommand() {
        Quiet.play(quiet -> {
            long first = eraseAndRemake(quiet);
            erase(quiet, 1);
            // The simulated log expects no append while its dataset is gone.
            quiet.runFor(12_000);
            List<Long> ledgers = List.of(first, remake(quiet));
            assertThat(quiet.tryPut(1, 10, null).failure().getMessage())
                    .contains(ledgers.stream()
                            .map(id -> "--take-over %016x`".formatted(id))
                            .toList());
        });
    }

    @Test
    void aLateCopyOfATakeOverErasesNoMoreThanTheFirst() {
        Quiet.play(quiet -> {
            Dataset source = quiet.await(quiet.admin()
                    .createDataset(
                            quiet.dataset().getSpec().toBuilder()
                                    .setName("source")
                                    .build(),
                            Rows.schema(0)));
            quiet.push(quiet.cut(), 1_000);
            var theirs = quiet.admin().erasures("source");
            quiet.await(theirs.erase(List.of(1L), new Session()));
            Faults faults = new Faults(quiet.world);
            quiet.world.controllers.stream()
                    .filter(controller -> controller.config.region().equals("east"))
                    .forEach(controller -> faults.pause(controller, 30_000));

            quiet.await(quiet.admin().erasures(Rows.DATASET).takeOver(source.getId()));
            quiet.await(theirs.erase(List.of(2L), new Session()));
            quiet.runFor(45_000);

            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(1_000);
        });
    }

    @Test
    void manyKeptPushesDontHoldTheStreamPastAPurge() {
        Quiet.play(DatasetSpec.newBuilder().setPurgeMs(WITHIN_MS).setKeep(32), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            quiet.put(1, 10);
            long number = erase(quiet, 1);
            for (int night = 1; night <= 9; night++) {
                quiet.push(quiet.cut(), 1_000 + night);
                quiet.runFor(12_000);
            }
            assertThat(waitingFor(quiet, number)).doesNotContain("a trim");
        });
    }

    @Test
    void theControlStateQuotesNoRowOfAFailedPush() {
        Quiet.play(quiet -> {
            quiet.await(quiet.begin(quiet.cut()).abort("Elm Street is not a long"));
            PushJob twice = quiet.begin(quiet.cut());
            List<TaskResult> tasks = Stream.of(1, 2)
                    .flatMap(stamp -> quiet.write(twice, stamp).tasks().stream())
                    .toList();
            TarnException refusal =
                    quiet.await(twice.commit(tasks).handle((_, failure) -> TarnException.from(failure)));
            assertThat(refusal)
                    .isInstanceOfSatisfying(
                            DuplicateKeyException.class,
                            found -> assertThat(found.key()).isNotEmpty());
            assertThat(quiet.dataset().getPushesList())
                    .map(Push::getFailure)
                    .hasSize(2)
                    .noneMatch(failure ->
                            failure.hasDuplicateKey() || failure.getMessage().contains("Elm"));
        });
    }

    @Test
    void aRemadeDatasetTakesNoRowsFromAnyClientUntilAnOperatorHasDecided() {
        Quiet.play(quiet -> {
            long ledger = eraseAndRemake(quiet);
            assertThat(quiet.tryPut(1, 10, null).failure()).hasMessageContaining("--take-over");
            assertThatThrownBy(() -> quiet.push(quiet.cut(), 1_000)).hasStackTraceContaining("--take-over");
            assertThat(quiet.await(quiet.admin().erasures(Rows.DATASET).takeOver(ledger)))
                    .isEqualTo(1);
            quiet.push(quiet.cut(), 1_000);
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
            quiet.put(2, 20);
        });
    }

    @Test
    void aLedgerThatIsLostDoesNotCountAsEmpty() {
        Quiet.play(quiet -> {
            long ledger = eraseAndRemake(quiet);
            quiet.await(quiet.world.log.memory().delete(Topic.ledger(ledger)));
            assertThat(quiet.tryPut(1, 10, null).failure()).hasMessageContaining("has lost ledger");
            quiet.await(quiet.admin().erasures(Rows.DATASET).leave(ledger));
            quiet.put(1, 10);
        });
    }

    @Test
    void aPushThatHasBegunToEraseCannotBeAborted() {
        Quiet.play(quiet -> {
            long ledger = eraseAndRemake(quiet);
            Quiet.Written push = quiet.write(quiet.cut(), 1_000);
            PushTarget target = holdInheriting(quiet, push, ledger);

            quiet.world.log.stall(Topic.ledger(ledger));
            quiet.await(quiet.admin().releasePush(Rows.DATASET, target.pushId()));
            quiet.runFor(5_000);
            assertThat(States.currentVersion(quiet.dataset()).getNumber()).isZero();
            assertThatThrownBy(() -> quiet.await(push.job().abort("Too late")))
                    .hasStackTraceContaining("about to be served");
        });
    }

    @Test
    void aGrowthMakesNoTopicsForARewriteThatMustWait() {
        Quiet.play(DatasetSpec.newBuilder().setCheckpointMs(4_000).setRetireMs(3_000), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            quiet.put(2, 20);
            quiet.runFor(20_000);
            quiet.await(quiet.admin()
                    .setSettings(
                            Rows.DATASET,
                            SetSettings.newBuilder().setCheckpointMs(0).build()));
            quiet.runFor(3_000);
            erase(quiet, 1);
            quiet.await(quiet.admin().grow(Rows.DATASET, 2, Duration.ofMinutes(1)));
            quiet.runFor(70_000);
            assertThat(quiet.await(quiet.world.log.memory().topics()))
                    .filteredOn(topic -> topic.kind() == Topic.Kind.BATCH)
                    .hasSize(2);
        });
    }

    @Test
    void aCanaryOfARemadeDatasetWaitsForTheDecision() {
        Quiet.play(quiet -> {
            long ledger = eraseAndRemake(quiet);
            PushTarget target = holdInheriting(quiet, quiet.write(quiet.cut(), 1_000), ledger);
            assertThatThrownBy(() -> quiet.await(
                            quiet.admin().tryPush(Rows.DATASET, target.pushId(), "east", Duration.ofMinutes(1))))
                    .hasStackTraceContaining("--take-over");
        });
    }

    private static PushTarget holdInheriting(Quiet quiet, Quiet.Written push, long ledger) {
        PushTarget target = push.job().target();
        quiet.await(quiet.admin()
                .sealPush(
                        Rows.DATASET,
                        SealPush.newBuilder()
                                .setPushId(target.pushId())
                                .setManifest(
                                        Manifest.newBuilder().addPartitions(PartitionManifest.getDefaultInstance()))
                                .setConfirmed(true)
                                .setHold(true)
                                .addInherits(ledger)
                                .build()));
        return target;
    }

    static long erase(Quiet quiet, long key) {
        return quiet.await(quiet.admin().erasures(Rows.DATASET).erase(List.of(key), new Session()));
    }

    private static long eraseAndRemake(Quiet quiet) {
        erase(quiet, 1);
        return remake(quiet);
    }

    static long remake(Quiet quiet) {
        Dataset first = quiet.dataset();
        quiet.await(quiet.admin().deleteDataset(Rows.DATASET));
        quiet.await(quiet.admin().createDataset(first.getSpec(), Rows.schema(0)));
        return first.getId();
    }

    static String waitingFor(Quiet quiet, long erasure) {
        return String.join(
                "; ",
                quiet.await(quiet.admin().erasures(Rows.DATASET).status(erasure))
                        .waitingFor());
    }

    static long patchedKeys(Quiet quiet) {
        PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), Rows.DATASET, new PushOptions(true, "", "")));
        return quiet.await(job.commit(quiet.write(job, 2_000).tasks())).keys();
    }
}
