package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.Cut;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Write;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.RestoreJob;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of a feed's messages adds 1 to one key. The backup has 10 of them, and the dataset has 20 and a bad write of another key. */
class RestoreStagesTest {
    private static final long KEY = 1;
    private static final long BAD_KEY = 2;
    private static final long LATER_KEY = 3;

    enum Step {
        HOLD,
        CUT,
        UPLOAD,
        SEAL
    }

    private static final class Run {
        final Quiet quiet;
        final SimFeed feed;
        SimBackup backup;
        SimClient command;
        RestoreJob restore;

        Run(Quiet quiet) {
            this.quiet = quiet;
            feed = new SimFeed(quiet.world, quiet.client, Rows.DATASET, null);
            quiet.world.scheduler.datasetsWithLosses.add(quiet.dataset().getId());
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            feed.send(messages(10), 0);
            quiet.runFor(2_000);
            backup = quiet.backUp();
            feed.send(messages(20), 10);
            quiet.put(BAD_KEY, 13);
        }

        List<Change> messages(int count) {
            return Collections.nCopies(count, addition(KEY));
        }

        Change addition(long key) {
            Write add = Write.add(
                    Keys.bytes(key), DatasetCodec.of(quiet.dataset()).updates().amounts(Map.of("whole", 1L)));
            return new Change(Change.Kind.ADD, Keys.bytes(key), add, 0, null);
        }

        void restoreThrough(Step last, boolean rewinds) {
            command = quiet.world.newClient("command at " + quiet.world.scheduler.nowMs(), "west");
            RestoreJob.Part part = backup.part(quiet.dataset(), rewinds);
            restore = new RestoreJob(command.tarn(), List.of(part));
            quiet.await(restore.hold(true));
            if (last == Step.HOLD) {
                return;
            }
            PushJob job = quiet.await(restore.begin(part));
            if (last != Step.CUT) {
                var task = quiet.await(backup.writeTo(job));
                if (last == Step.SEAL) {
                    quiet.await(job.seal(List.of(task), PushJob.Option.UNCHECKED));
                }
            }
        }

        void restoreWhole() {
            restoreThrough(Step.SEAL, true);
            quiet.await(restore.serve());
        }

        void assertAllRead(long key, long stamp) {
            quiet.runFor(10_000);
            assertThat(quiet.servers())
                    .extracting(server -> quiet.ask(server, key).stamp())
                    .containsOnly(stamp);
        }

        void lose(long from) {
            quiet.runFor(2_000);
            quiet.lose(quiet.stream(), from);
            quiet.runFor(8_000);
            quiet.acceptLoss();
            quiet.runFor(10_000);
        }

        PushJob beginPatch(Cut cut) {
            return quiet.await(
                    PushJob.begin(quiet.client.tarn(), Rows.DATASET, AsOf.cut(cut), 0, PushOptions.DEFAULT.asPatch()));
        }

        Cut cut() {
            return quiet.await(Cut.take(quiet.client.tarn(), Rows.DATASET, Duration.ZERO));
        }
    }

    /** H426. */
    @ParameterizedTest
    @EnumSource
    void aKilledCommandLeavesNoFeedWaiting(Step last) {
        play(run -> {
            run.restoreThrough(last, true);
            run.command.process().kill();
            run.feed.sendIn(1, run.messages(25), 20);

            run.feed.send(run.messages(30), 0);

            run.assertAllRead(KEY, 30);
            run.assertAllRead(BAD_KEY, last == Step.SEAL ? Quiet.ABSENT : 13);
            run.quiet.rebuildAll();
            run.feed.send(run.messages(31), 5);
            run.assertAllRead(KEY, 31);
        });
    }

    /** S1360. */
    @Test
    void aWriteAfterTheCutCountsThoughAFeedWroteToo() {
        play(run -> {
            RestoreJob.Part part = run.backup.part(run.quiet.dataset(), true);
            PushJob job = run.quiet.await(SimBackup.beginRestore(run.quiet.client, part));
            run.feed.sendIn(1, run.messages(25), 20);
            run.quiet.put(LATER_KEY, 7);
            run.quiet.await(job.commit(List.of(run.quiet.await(run.backup.writeTo(job))), PushJob.Option.UNCHECKED));

            run.assertAllRead(KEY, 10);
            run.assertAllRead(LATER_KEY, 7);
            run.feed.send(run.messages(25), 0);
            run.assertAllRead(KEY, 25);
        });
    }

    /** S1501. */
    @Test
    void aPatchIsKeptOrRefused() {
        play(run -> {
            Cut early = run.cut();
            PushJob begunBefore = run.beginPatch(early);
            RestoreJob.Part part = run.backup.part(run.quiet.dataset(), true);
            PushJob job = run.quiet.await(SimBackup.beginRestore(run.quiet.client, part));

            assertThatThrownBy(() -> run.quiet.push(begunBefore, 5)).hasStackTraceContaining("restore would drop it");
            assertThatThrownBy(() -> run.quiet.push(run.beginPatch(early), 6))
                    .hasStackTraceContaining("restore would drop it");
            run.quiet.push(run.beginPatch(run.cut()), 7);
            run.quiet.await(job.commit(List.of(run.quiet.await(run.backup.writeTo(job))), PushJob.Option.UNCHECKED));

            run.assertAllRead(LATER_KEY, 7);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextRestoreTakesTheFeedsOver(boolean rewinds) {
        play(run -> {
            run.restoreThrough(Step.UPLOAD, true);
            run.restoreThrough(Step.HOLD, true);
            RestoreJob overtaken = run.restore;
            run.restoreThrough(Step.SEAL, rewinds);
            assertThatThrownBy(() -> run.quiet.await(overtaken.begin(run.backup.part(run.quiet.dataset(), true))))
                    .hasStackTraceContaining("another has taken its place");
            run.quiet.await(overtaken.abort());
            run.quiet.await(run.restore.serve());

            run.feed.send(run.messages(30), 0);
            run.assertAllRead(KEY, rewinds ? 30 : 20);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLogLosesTheStartOfTheFeedsEpoch(boolean served) {
        play(run -> {
            long beforeHold = run.quiet.logEnd();
            run.restoreThrough(served ? Step.SEAL : Step.UPLOAD, true);
            long afterCut = run.quiet.logEnd();
            run.quiet.await(served ? run.restore.serve() : run.restore.abort().thenApply(_ -> 0L));
            run.feed.send(run.messages(30), 0);
            run.lose(served ? afterCut : beforeHold);

            assertThat(run.feed.feed().getTrust()).isNotEqualTo(Feed.Trust.LOST);
            run.feed.send(run.messages(35), 0);
            run.assertAllRead(KEY, 35);
        });
    }

    @Test
    void theLogLosesAllOfAServedRestore() {
        play(run -> {
            long beforeHold = run.quiet.logEnd();
            run.restoreWhole();
            run.feed.send(run.messages(30), 0);
            run.lose(beforeHold);

            assertThat(run.feed.feed().getTrust()).isNotEqualTo(Feed.Trust.LOST);
            run.feed.send(run.messages(35), 0);
            run.assertAllRead(KEY, 35);
        });
    }

    /** H1275. The keys lie in all partitions, each of which is saved a few messages after the one before. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGrownDatasetsBackupTakesRunningFeedsBack(boolean withLoss) {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            Run run = new Run(quiet);
            quiet.await(quiet.admin().grow(Rows.DATASET, 4, Duration.ofMinutes(1)));
            quiet.runFor(60_000);
            List<Change> messages = new ArrayList<>(run.messages(20));
            Runnable round = () -> {
                LongStream.range(10, 40).forEach(key -> messages.add(run.addition(key)));
                run.feed.send(messages, messages.size() - 30);
                quiet.runFor(2_000);
            };
            run.backup = new SimBackup(new Oracle.Backup(null, 0, false));
            for (int partition = 0; partition < 4; partition++) {
                round.run();
                quiet.await(run.backup.takePartition(quiet.world, quiet.client, quiet.dataset(), partition));
            }
            round.run();
            long beforeHold = quiet.logEnd();

            run.restoreWhole();
            if (withLoss) {
                run.lose(beforeHold);
            }
            run.feed.send(messages, 0);

            quiet.runFor(5_000);
            assertThat(LongStream.range(10, 40).map(key -> quiet.read(key, ReadOptions.DEFAULT)))
                    .containsOnly(5L);
        });
    }

    @Test
    void anAcceptedLossUndoesIt() {
        play(run -> {
            long beforeHold = run.quiet.logEnd();
            run.restoreThrough(Step.UPLOAD, true);
            run.lose(beforeHold);

            assertThat(run.quiet.dataset().hasRestore()).isFalse();
            run.feed.send(run.messages(30), 0);
            run.assertAllRead(KEY, 30);
            run.assertAllRead(BAD_KEY, 13);
        });
    }

    @Test
    void feedsThatTheLastReleaseLeftPausedWaitForARestoreThatIsServed() {
        play(run -> {
            Feed paused = Feed.newBuilder()
                    .setName("feed")
                    .setEpoch(2)
                    .setRestored(true)
                    .setPaused(true)
                    .build();
            run.quiet.await(run.quiet
                    .admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setPutFeed(PutFeed.newBuilder()
                                    .setBefore(run.feed.feed())
                                    .setAfter(paused))
                            .build()));

            assertThatThrownBy(() -> run.restoreThrough(Step.HOLD, false)).hasStackTraceContaining("--forget FEED");
            run.restoreThrough(Step.UPLOAD, true);
            run.quiet.await(run.restore.abort());
            assertThat(run.feed.feed().getPaused()).isTrue();

            run.restoreWhole();
            run.feed.send(run.messages(30), 0);
            run.assertAllRead(KEY, 30);
            assertThat(States.currentVersion(run.quiet.dataset()).getNumber()).isEqualTo(1);
        });
    }

    private static void play(Consumer<Run> script) {
        Quiet.play(quiet -> script.accept(new Run(quiet)));
    }
}
