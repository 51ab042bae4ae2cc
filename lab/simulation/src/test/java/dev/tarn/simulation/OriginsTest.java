package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.TaskWriter;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A write that is sent again counts once in every version, though only some have the copy that the stream has lost. Each adds 1 to one key. */
class OriginsTest {
    private static final long KEY = 1;

    enum Sender {
        IDS,
        FEED
    }

    @ParameterizedTest
    @EnumSource
    void overAPushAndTheVersionBeforeIt(Sender sender) {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, sender);
            send(quiet, sender, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            send(quiet, sender, 200, 300);
            lose(quiet, kept);

            send(quiet, sender, 0, 310);
            send(quiet, sender, 0, 310);
            assertAllRead(quiet, 5_310);
            quiet.rebuildAll();
            assertAllRead(quiet, 5_310);
            quiet.await(quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setRollBackFrom(
                                    States.currentVersion(quiet.dataset()).getNumber())
                            .build()));
            assertAllRead(quiet, 1_310);
        });
    }

    @ParameterizedTest
    @EnumSource
    void overCheckpointsOfAGrownDatasetWhoseTrimIsLost(Sender sender) {
        play(DatasetSpec.newBuilder().setRetireMs(1_000).setCheckpointMs(5_000), quiet -> {
            quiet.await(quiet.admin().grow(Rows.DATASET, 4, Duration.ofMinutes(1)));
            long kept = sendWhatSurvives(quiet, sender);
            for (int from = 10; from < 290; from += 10) {
                send(quiet, sender, from, from + 10);
            }
            // The loss follows too soon for a checkpoint to take these.
            quiet.await(trySend(quiet, sender, 290, 300)).requireSaved();
            quiet.runFor(100);
            quiet.await(trySend(quiet, sender, 300, 305)).requireSaved();
            lose(quiet, kept);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT))
                    .as("what the checkpoint has kept")
                    .isBetween(1_011L, 1_300L);
            quiet.runFor(30_000);

            send(quiet, sender, 0, 310);
            assertThat(quiet.read(KEY, ReadOptions.DEFAULT)).isEqualTo(1_310);
            assertThat(quiet.dataset().getFeeds(0).getTrust()).isNotEqualTo(Feed.Trust.LOST);
        });
    }

    @ParameterizedTest
    @EnumSource
    void afterASecondLossHasTakenWhatTheFirstHandedOver(Sender sender) {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, sender);
            send(quiet, sender, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            lose(quiet, kept + 50);
            send(quiet, sender, 0, 300);
            lose(quiet, kept);

            send(quiet, sender, 0, 310);
            assertAllRead(quiet, 5_310);
        });
    }

    @ParameterizedTest
    @EnumSource
    void thoughAllServersRestartDuringTheAcceptance(Sender sender) {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, sender);
            send(quiet, sender, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            quiet.lose(quiet.stream(), kept);
            quiet.runFor(8_000);
            var _ = quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setAcceptLoss(Nothing.getDefaultInstance())
                            .build());
            while (!quiet.dataset().getLossUnmarked()) {
                quiet.runFor(100);
            }
            quiet.runFor(500);
            quiet.servers().forEach(SimNode::crash);
            quiet.servers().forEach(SimNode::start);
            quiet.runFor(20_000);

            send(quiet, sender, 0, 310);
            assertAllRead(quiet, 5_310);
        });
    }

    @Test
    void aBackupHasTheMarksOfItsRowsBeforeTheFeedHasCaughtUp() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.FEED);
            send(quiet, Sender.FEED, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            lose(quiet, kept);

            Feed feed = quiet.dataset().getFeeds(0);
            MarkTable ofStream = new MarkTable()
                    .add(quiet.await(quiet.admin().marks(quiet.dataset(), 0)).getFirst());
            assertThat(ofStream.lookUp(0, feed, 0).orElseThrow()).startsWith(9L);
            MarkTable ofBackup = new MarkTable().add(quiet.backUp().marks().getMarks());
            assertThat(ofBackup.lookUp(0, feed, 0).orElseThrow()).startsWith(199L);
        });
    }

    @Test
    void overTheRunbooksBackupFromHaltedReplicas() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 200);
            quiet.lose(quiet.stream(), kept);
            quiet.runFor(8_000);
            SimBackup backup = quiet.backUp();
            quiet.acceptLoss();
            quiet.runFor(10_000);
            send(quiet, Sender.IDS, 150, 250);
            quiet.restore(backup);

            send(quiet, Sender.IDS, 0, 310);
            assertAllRead(quiet, 1_310);
        });
    }

    @Test
    void overARestoreThatFellIntoTheLostPeriod() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 100);
            SimBackup backup = quiet.backUp();
            send(quiet, Sender.IDS, 100, 200);
            quiet.restore(backup);
            lose(quiet, kept);

            send(quiet, Sender.IDS, 0, 310);
            assertAllRead(quiet, 1_310);
        });
    }

    @Test
    void overABackupOfARestore() {
        play(DatasetSpec.newBuilder(), quiet -> {
            sendWhatSurvives(quiet, Sender.IDS);
            SimBackup first = quiet.backUp();
            send(quiet, Sender.IDS, 10, 100);
            quiet.restore(first);
            send(quiet, Sender.IDS, 50, 150);
            quiet.restore(quiet.backUp());

            send(quiet, Sender.IDS, 0, 310);
            assertAllRead(quiet, 1_310);
        });
    }

    @Test
    void overAnExportOfARestoreThatIsPushedBack() {
        play(DatasetSpec.newBuilder(), quiet -> {
            sendWhatSurvives(quiet, Sender.IDS);
            SimBackup backup = quiet.backUp();
            quiet.runFor(Limits.ID_WINDOW_MS + 10_000);
            quiet.restore(backup);
            Exported.Builder export = Exported.newBuilder()
                    .setAsOfMs(0)
                    .setVersion(States.currentVersion(quiet.dataset()).getNumber())
                    .addEnds(quiet.logEnd());
            export.getWritesBuilder().setDatasetId(quiet.dataset().getId());
            quiet.push(quiet.cut().withEventsOf(export.build()), 1_010);

            send(quiet, Sender.IDS, 0, 20);
            assertAllRead(quiet, 1_020);
        });
    }

    @Test
    void aWriteThatGotBelowALostCutCountsWhenItIsRetried() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            quiet.lose(quiet.stream(), kept);
            var _ = trySend(quiet, Sender.IDS, 5, 15);
            assertThat(quiet.await(trySend(quiet, Sender.IDS, 200, 210)).saved())
                    .isFalse();
            accept(quiet);

            send(quiet, Sender.IDS, 0, 210);
            send(quiet, Sender.IDS, 0, 210);
            assertAllRead(quiet, 5_210);
        });
    }

    @Test
    void aFeedStopsIfItsMessageHasCountedBelowALostCut() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.FEED);
            send(quiet, Sender.IDS, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            quiet.lose(quiet.stream(), kept);
            var _ = trySend(quiet, Sender.FEED, 10, 11);
            accept(quiet);

            assertThat(quiet.dataset().getFeeds(0).getTrust()).isEqualTo(Feed.Trust.LOST);
        });
    }

    @Test
    void aLostPatchStopsFeedsAndKeepsIds() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 200);
            Quiet.Written patch = quiet.write(
                    quiet.await(FreshCut.begin(quiet.client.tarn(), Rows.DATASET, new PushOptions(true, "", ""))),
                    5_200);
            quiet.await(patch.job().seal(patch.tasks()));
            quiet.await(patch.job().awaitDone());
            lose(quiet, kept);

            assertThat(quiet.dataset().getFeeds(0).getTrust()).isEqualTo(Feed.Trust.LOST);
            send(quiet, Sender.IDS, 0, 210);
            assertAllRead(quiet, 5_210);
        });
    }

    /** W1974. The lost patch has either the key or only another. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void theNextLayerHasTheIdsOfALostPatchsKeysAlone(boolean patchHasKey, boolean nextIsPatch) {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 200);
            patch(quiet, patchHasKey ? KEY : KEY + 1, 1_200);
            lose(quiet, kept);
            long served = quiet.read(KEY, ReadOptions.DEFAULT);
            assertThat(served).isEqualTo(patchHasKey ? 1_200 : 1_010);

            for (int night = 0; night < 2; night++) {
                if (nextIsPatch) {
                    patch(quiet, KEY, served);
                } else {
                    quiet.push(quiet.cut(), served);
                }
            }
            send(quiet, Sender.IDS, 0, 210);

            assertAllRead(quiet, 1_210);
        });
    }

    private static void patch(Quiet quiet, long key, long stamp) {
        PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), Rows.DATASET, new PushOptions(true, "", "")));
        TaskWriter writer = job.newTask(1 << 20);
        quiet.await(writer.putAsync(
                Keys.bytes(key), DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(stamp))));
        quiet.await(job.seal(List.of(quiet.await(writer.finish()))));
        quiet.await(job.awaitDone());
    }

    /** S1975. */
    @Test
    void aWriteThatARestoreDiscardedStillCountsOverABackupWithoutEnds() {
        play(DatasetSpec.newBuilder(), quiet -> {
            sendWhatSurvives(quiet, Sender.IDS);
            SimBackup first = quiet.backUp();
            send(quiet, Sender.IDS, 10, 200);
            quiet.restore(first);
            quiet.runFor(5_000);
            long beforeMs = quiet.await(Cut.logTime(quiet.client.tarn(), quiet.dataset()))
                    .toEpochMilli();
            SimBackup second = quiet.backUp();
            second.withoutEnds(beforeMs);
            quiet.restore(second);

            send(quiet, Sender.IDS, 0, 210);

            assertAllRead(quiet, 1_210);
        });
    }

    @Test
    void thoughEveryReplicaIsLostTooAndThePushIsNot() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            quiet.lose(quiet.stream(), kept);
            quiet.rebuildAll();
            assertThatThrownBy(() -> accept(quiet)).hasStackTraceContaining("when the ids expire");

            quiet.runFor(Limits.ID_WINDOW_MS - 60_000);
            assertThat(quiet.await(trySend(quiet, Sender.IDS, 0, 200)).outcome())
                    .isEqualTo(WriteResult.Outcome.REFUSED);
            quiet.runFor(Limits.ID_MARGIN_MS + 70_000);
            send(quiet, Sender.IDS, 200, 210);
            assertAllRead(quiet, 5_210);
        });
    }

    @ParameterizedTest
    @EnumSource(Sender.class)
    void theCheckpointToRollBackToStaysThoughItHasLostWrites(Sender sender) {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, sender);
            Cut cut = quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET));
            send(quiet, sender, 10, 200);
            setCheckpointAge(quiet, 2_000);
            setCheckpointAge(quiet, 3_600_000);
            assertThat(States.neededPushes(quiet.dataset())).anyMatch(Push::hasCheckpointOf);
            quiet.push(AsOf.cut(cut), 5_010);
            lose(quiet, kept);
            send(quiet, sender, 0, 210);
            assertAllRead(quiet, 5_210);

            quiet.await(
                    quiet.admin().versions(Rows.DATASET, Duration.ofMinutes(1)).rollBack(null, false));
            assertAllRead(quiet, 1_210);
            quiet.rebuildAll();
            assertAllRead(quiet, 1_210);
        });
    }

    private static void setCheckpointAge(Quiet quiet, long ms) {
        quiet.await(quiet.admin()
                .submit(Command.newBuilder()
                        .setDataset(Rows.DATASET)
                        .setSetSettings(SetSettings.newBuilder().setCheckpointMs(ms))
                        .build()));
        quiet.runFor(40_000);
    }

    @Test
    void writersWaitForTheReplicasThatHaveTheIds() {
        play(DatasetSpec.newBuilder(), quiet -> {
            long kept = sendWhatSurvives(quiet, Sender.IDS);
            send(quiet, Sender.IDS, 10, 200);
            quiet.push(quiet.cut(), 5_200);
            quiet.runFor(8_000);
            quiet.servers().forEach(SimNode::crash);
            quiet.lose(quiet.stream(), kept);
            assertThatThrownBy(() -> accept(quiet, "east", "north", "west"))
                    .hasStackTraceContaining("when the ids expire");

            quiet.servers().forEach(SimNode::start);
            quiet.runFor(30_000);
            send(quiet, Sender.IDS, 0, 210);
            assertAllRead(quiet, 5_210);
        });
    }

    private static void play(DatasetSpec.Builder spec, Consumer<Quiet> script) {
        Quiet.play(spec, quiet -> {
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            quiet.push(quiet.cut(), 1_000);
            quiet.world.scheduler.datasetsWithLosses.add(quiet.dataset().getId());
            script.accept(quiet);
        });
    }

    /** Returns the log's end. */
    private static long sendWhatSurvives(Quiet quiet, Sender sender) {
        send(quiet, sender, 0, 10);
        return quiet.logEnd();
    }

    private static void send(Quiet quiet, Sender sender, int from, int to) {
        quiet.await(trySend(quiet, sender, from, to)).requireSaved();
        quiet.runFor(2_000);
    }

    private static CompletableFuture<WriteResult> trySend(Quiet quiet, Sender sender, int from, int to) {
        Dataset dataset = quiet.dataset();
        Marker marker = new Marker(dataset.getSpec(), 0, 1, 0).onlyIn(dataset.getLossesAccepted());
        Change add = new Change(
                Change.Kind.ADD,
                Keys.bytes(KEY),
                Write.add(Keys.bytes(KEY), DatasetCodec.of(dataset).updates().amounts(Map.of("whole", 1L))),
                0,
                null);
        List<Write> writes = IntStream.range(from, to)
                .mapToObj(n -> sender == Sender.FEED
                        ? marker.mark(add, n).write()
                        : add.write().withId("write " + n))
                .toList();
        return quiet.client.tarn().raw(Rows.DATASET).writeAsync(writes, null);
    }

    private static void lose(Quiet quiet, long from) {
        quiet.lose(quiet.stream(), from);
        accept(quiet);
    }

    private static void accept(Quiet quiet, String... without) {
        quiet.runFor(8_000);
        quiet.acceptLoss(without);
        quiet.runFor(10_000);
    }

    private static void assertAllRead(Quiet quiet, long sum) {
        quiet.runFor(10_000);
        assertThat(quiet.servers())
                .extracting(server -> quiet.ask(server, KEY).stamp())
                .containsOnly(sum);
    }
}
