package dev.tarn.simulation;

import static dev.tarn.simulation.ErasuresTest.WITHIN_MS;
import static dev.tarn.simulation.ErasuresTest.erase;
import static dev.tarn.simulation.ErasuresTest.patchedKeys;
import static dev.tarn.simulation.ErasuresTest.remake;
import static dev.tarn.simulation.ErasuresTest.waitingFor;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.LedgerState;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.BackupIds;
import dev.tarn.verify.history.Keys;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An erasure reads as purged once no node has its bytes, and no sooner. */
class PurgesTest {
    private static DatasetSpec.Builder quick() {
        return DatasetSpec.newBuilder().setPurgeMs(WITHIN_MS);
    }

    @Test
    void aLaterWriteCountsUntilEveryNodeHasDeletedItThoughNobodyAskedBeforeItsTrim() {
        Quiet.play(quick(), quiet -> {
            quiet.put(1, 10);
            long written = erase(quiet, 1);
            long other = erase(quiet, 2);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, written) + waitingFor(quiet, other)).isEmpty();
            quiet.put(1, 11);
            quiet.runFor(1_000);
            SimServer holder = quiet.world.line("west", 0).getLast();
            holder.crash();
            quiet.runFor(3 * WITHIN_MS);
            assertThat(waitingFor(quiet, written)).contains("it is down");
            assertThat(waitingFor(quiet, other)).isEmpty();
            holder.start();
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, written)).isEmpty();
        });
    }

    /** The command is what a controller sends after an upgrade. */
    @Test
    void writesThatAnEarlierReleaseDidNotNoteCountUntilTheyAreTrimmed() {
        Quiet.play(quick(), quiet -> {
            quiet.put(1, 10);
            long number = erase(quiet, 1);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();
            quiet.await(quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setAdvanceLedger(LedgerState.newBuilder().putUnnotedBelow(0, quiet.logEnd()))
                            .build()));
            assertThat(waitingFor(quiet, number)).contains("after the erasure");
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();
        });
    }

    @Test
    void theIdsThatAFailedRestoreLeftInTheStreamCountUntilTheyAreTrimmed() {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            stopARestoreAfterItsIds(quiet);
            long number = erase(quiet, 1);
            quiet.runFor(Limits.ID_WINDOW_MS + Limits.ID_MARGIN_MS + 30_000);
            assertThat(waitingFor(quiet, number)).contains("a trim");
            quiet.push(quiet.cut(), 1_000);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();
        });
    }

    @Test
    void theIdsThatAFailedRestoreLeftArePurgedInTimeWithoutAPush() {
        Quiet.play(quick(), quiet -> {
            stopARestoreAfterItsIds(quiet);
            long number = erase(quiet, 1);
            quiet.runFor(Limits.ID_WINDOW_MS + Limits.ID_MARGIN_MS + 3 * WITHIN_MS);
            assertThat(waitingFor(quiet, number))
                    .as("what an overdue purge waits for")
                    .isEmpty();
        });
    }

    @Test
    void soAreThoseOfAFinishedOneAndItsRowsStay() {
        Quiet.play(quick(), quiet -> {
            stopARestoreAfterItsIds(quiet);
            quiet.push(AsOf.DEFAULT, 1_000);
            long number = erase(quiet, 1);
            quiet.runFor(Limits.ID_WINDOW_MS + Limits.ID_MARGIN_MS + 3 * WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();

            quiet.rebuildAll();
            assertThat(quiet.read(1, ReadOptions.DEFAULT)).isEqualTo(Quiet.ABSENT);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(1_000);
            quiet.push(AsOf.DEFAULT, 2_000);
            quiet.put(3, 30);
            quiet.runFor(2_000);
            assertThat(quiet.read(2, ReadOptions.DEFAULT)).isEqualTo(2_000);
            assertThat(quiet.read(3, ReadOptions.DEFAULT)).isEqualTo(30);
        });
    }

    private static void stopARestoreAfterItsIds(Quiet quiet) {
        BackupIds ids = new BackupIds(quiet.client.tarn(), quiet.dataset(), ErasedKeys.NONE);
        quiet.await(ids.add(KeptKey.newBuilder()
                .setKey(ByteString.copyFrom(Keys.bytes(1)))
                .setWriteId(ByteString.copyFromUtf8("e"))
                .build()));
        quiet.await(ids.finish(Exported.getDefaultInstance()));
    }

    @Test
    void aRebuildOfAllReplicasDoesNotHideALaterWrite() {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            quiet.put(2, 20);
            long number = erase(quiet, 1);
            quiet.runFor(12_000);
            Cut cut = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET));
            quiet.put(1, 11);
            quiet.push(AsOf.cut(cut), 1_000);
            quiet.runFor(30_000);
            emptyAllServers(quiet);
            assertThat(waitingFor(quiet, number)).contains("after the erasure");
        });
    }

    @Test
    void aDeletedNamesakesFilesHoldUpAPurge() {
        Quiet.play(quick(), quiet -> {
            long deleted = remake(quiet);
            long number = erase(quiet, 1);
            quiet.runFor(10_000);
            Path left = quiet.world.servers.getFirst().disk.dir().resolve("replicas/%016x-0".formatted(deleted));
            assertThat(left.toFile().mkdirs()).isTrue();
            assertThat(waitingFor(quiet, number)).contains("deleted dataset");
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();
            assertThat(left).doesNotExist();
        });
    }

    @Test
    void rewritesCatchUpWithFrequentPatches() {
        long withinMs = 1_500_000;
        Quiet.play(DatasetSpec.newBuilder().setPurgeMs(withinMs), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            long number = erase(quiet, 1);
            quiet.runFor(withinMs / 2 - 30_000);
            for (int patch = 0; patch < 30; patch++) {
                patchedKeys(quiet);
                quiet.runFor(5_000);
            }
            assertThat(waitingFor(quiet, number)).isEmpty();
        });
    }

    @Test
    void aReplicaThatLacksTheErasureDoesNotAnswerFromARewrite() {
        Quiet.play(quick().setPurgeMs(4_000), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            SimServer lagging = quiet.world.line("west", 0).getLast();
            quiet.await(quiet.admin().setRegionDrained("west", true));
            quiet.world
                    .servers("west")
                    .forEach(server -> quiet.world.network.deafToStreams.add(
                            server.machine().name()));
            quiet.world.log.deafToStreams.addAll(quiet.world.network.deafToStreams);
            quiet.runFor(1_500);
            erase(quiet, 1);
            for (int step = 0; step < 100; step++) {
                quiet.runFor(500);
                assertThat(quiet.ask(lagging, 1).stamp()).isIn(1_000L, Quiet.REFUSED);
            }
            assertThat(quiet.dataset().getPushesList()).anyMatch(push -> push.getStoredAs() != 0);
        });
    }

    @Test
    void aReaderThatWasPausedThroughAPurgeDeletesItsOlderFiles() {
        Quiet.play(quick(), quiet -> {
            quiet.push(quiet.cut(), 1_000);
            SimApplication reader = new SimApplication(quiet.world, "app", "east", List.of(0));
            reader.start();
            quiet.runFor(5_000);
            Path base = reader.disk
                    .dir()
                    .resolve("replicas/%016x-0/base-%016x"
                            .formatted(
                                    quiet.dataset().getId(),
                                    States.currentVersion(quiet.dataset()).getPushId()));
            reader.process().pause();
            long number = erase(quiet, 1);
            quiet.runFor(WITHIN_MS);
            assertThat(waitingFor(quiet, number)).isEmpty();
            assertThat(base).exists();
            reader.process().resume();
            quiet.runFor(10_000);
            assertThat(base).doesNotExist();
        });
    }

    static void emptyAllServers(Quiet quiet) {
        for (SimServer server : quiet.world.servers) {
            server.crash();
            server.disk.suffer(SimDisk.Fate.EMPTY);
        }
        quiet.world.servers.forEach(SimNode::start);
        quiet.runFor(30_000);
    }
}
