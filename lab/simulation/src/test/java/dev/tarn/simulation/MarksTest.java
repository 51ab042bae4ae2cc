package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Write;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ScanRows;
import dev.tarn.protocol.MarkTable;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Marks outlive the records that moved them. A feed's message N puts the stamp N. */
class MarksTest {
    private static final long PUSHED = 9_000;

    @Test
    void aReplicaThatHasOnlyTheTrimmedLogTellsRepeatsFromNewWrites() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            Quiet.Written push = quiet.write(quiet.cut(), PUSHED);
            // This copy lies between the cut and the note.
            send(quiet, messages.subList(0, 3));
            finish(quiet, push);

            quiet.rebuildAll();
            assertAllRead(quiet, PUSHED);
            send(quiet, messages.subList(3, 4));
            assertAllRead(quiet, 3);
        });
    }

    @Test
    void aNewLeaderReadsBackToTheLastSummary() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 2_500));
            finish(quiet, quiet.write(quiet.cut(), PUSHED));
            send(quiet, messages.subList(2_500, 4_000));
            quiet.servers().forEach(SimNode::crash);
            quiet.servers().forEach(SimNode::start);
            send(quiet, messages.subList(0, 3));
            assertAllRead(quiet, 3_999);
            send(quiet, messages.subList(4_000, 4_001));
            assertAllRead(quiet, 4_000);
        });
    }

    @Test
    void marksGoBackWithALoss() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            long kept = quiet.logEnd();
            send(quiet, messages.subList(3, 200));
            lose(quiet, kept);

            assertThat(lookUp(quiet).orElseThrow()).startsWith(2L);
            send(quiet, messages.subList(200, 201));
            assertAllRead(quiet, 2);
            send(quiet, messages.subList(2, 201));
            assertAllRead(quiet, 200);
        });
    }

    @Test
    void aSenderThatHasMissedALossMovesNoMarkPastTheLostMessages() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            long kept = quiet.logEnd();
            send(quiet, messages.subList(3, 200));
            lose(quiet, kept);

            send(quiet, List.of(firstOfARun(quiet, 0, 200)));
            assertAllRead(quiet, 2);
            send(quiet, List.of(firstOfARun(quiet, 1, 3)));
            assertAllRead(quiet, 3);
        });
    }

    @Test
    void norOnceAnAcceptanceHasBeenSentTwice() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            var _ = quiet.admin()
                    .submit(Command.newBuilder()
                            .setDataset(Rows.DATASET)
                            .setAcceptLoss(Nothing.getDefaultInstance())
                            .build());
            quiet.runFor(1_000);
            quiet.acceptLoss();
            quiet.runFor(10_000);
            assertThat(quiet.dataset().getLossesAccepted()).isEqualTo(2);
            assertThat(quiet.dataset().getGenerationsCount()).isEqualTo(1);
            long kept = quiet.logEnd();
            send(quiet, messages.subList(3, 200));
            lose(quiet, kept);

            send(quiet, List.of(firstOfARun(quiet, 2, 200)));
            assertAllRead(quiet, 2);
        });
    }

    private static Write firstOfARun(Quiet quiet, long generation, long message) {
        byte[] value = DatasetCodec.of(quiet.dataset()).values().fromJava(Rows.fields(message));
        return new Marker(quiet.dataset().getSpec(), 0, 1, 0)
                .onlyIn(generation)
                .mark(Change.put(Keys.bytes(1), value), message)
                .write();
    }

    @Test
    void aFeedGoesOnThoughTheLogHasLostTheNote() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            finish(quiet, quiet.write(quiet.cut(), PUSHED));
            lose(quiet, quiet.dataset().getMarkNotes(0));
            quiet.rebuildAll();
            send(quiet, messages.subList(3, 4));
            assertAllRead(quiet, 3);
        });
    }

    @Test
    void marksAreUnknownOnceTheirNoteAndAllReplicasAreLostAndALateRepeatDoesNotCount() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            Quiet.Written push = quiet.write(quiet.cut(), PUSHED);
            send(quiet, Collections.nCopies(200, messages.getFirst()));
            finish(quiet, push);
            loseWithAllReplicas(quiet, quiet.dataset().getTrim(0));

            assertThat(lookUp(quiet)).isEmpty();
            assertThat(quiet.dataset().getFeeds(0).getTrust()).isEqualTo(Feed.Trust.LOST);
            send(quiet, List.of(firstOfARun(quiet, 0, 2)));
            // These name no generation, like those of `tarn write --feed` and Spark in release 0.4.0.
            send(quiet, messages.subList(0, 3));
            assertAllRead(quiet, PUSHED);
        });
    }

    @Test
    void marksAreUnknownIfAPushHasMessagesThatTheLogAndAllReplicasHaveLost() {
        Quiet.play(quiet -> {
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            quiet.push(quiet.cut(), 1_000);
            send(quiet, List.of(firstOfARun(quiet, 0, 1)));
            long kept = quiet.logEnd();
            send(
                    quiet,
                    LongStream.range(2, 200)
                            .mapToObj(n -> firstOfARun(quiet, 0, n))
                            .toList());
            quiet.push(quiet.cut(), PUSHED);
            loseWithAllReplicas(quiet, kept);

            assertAllRead(quiet, PUSHED);
            assertThat(lookUp(quiet)).isEmpty();
        });
    }

    @Test
    void aBackupFromAHaltedReplicaHasTheMarksOfTheLostWritesAndOfLaterOnes() {
        play((quiet, messages) -> {
            send(quiet, messages.subList(0, 3));
            long kept = quiet.logEnd();
            send(quiet, messages.subList(3, 200));
            quiet.lose(quiet.stream(), kept);
            quiet.runFor(8_000);

            ScanRows.Builder scan = ScanRows.newBuilder()
                    .setDatasetId(quiet.dataset().getId())
                    .setScanId(1)
                    .setBackup(true);
            for (int later : List.of(200, 202)) {
                scan.addLaterBuilder()
                        .setValue(messages.get(later).record().toBuilder()
                                .setFormat(4)
                                .build()
                                .toByteString());
            }
            Reply reply = quiet.await(quiet.world
                    .network
                    .transport(quiet.client.process())
                    .call(
                            quiet.servers().getFirst().config.address(),
                            Call.newBuilder().setScanRows(scan).build(),
                            10_000));

            KeptMarks saved = reply.getRowPage().getKept(0).getMarks();
            assertThat(new MarkTable()
                            .add(saved.getMarks())
                            .lookUp(0, saved.getFeeds(0), 0)
                            .orElseThrow())
                    .startsWith(200L);
        });
    }

    private static Optional<List<Long>> lookUp(Quiet quiet) {
        MarkTable marks = new MarkTable();
        quiet.await(quiet.admin().marks(quiet.dataset(), 0)).forEach(marks::add);
        return marks.lookUp(0, quiet.dataset().getFeeds(0), 0);
    }

    private static void play(BiConsumer<Quiet, List<Write>> script) {
        Quiet.play(DatasetSpec.newBuilder().setRetireMs(1_000), quiet -> {
            quiet.await(quiet.admin().submit(UserFeed.creation(Rows.DATASET)));
            Marker marker = new Marker(quiet.dataset().getSpec(), 0, 1, 0);
            DatasetCodec codec = DatasetCodec.of(quiet.dataset());
            script.accept(
                    quiet,
                    LongStream.rangeClosed(0, 4_000)
                            .mapToObj(n -> marker.mark(
                                            Change.put(
                                                    Keys.bytes(1),
                                                    codec.values().fromJava(Rows.fields(n))),
                                            n)
                                    .write())
                            .toList());
        });
    }

    private static void send(Quiet quiet, List<Write> writes) {
        quiet.await(quiet.client.tarn().raw(Rows.DATASET).writeAsync(writes, null))
                .requireSaved();
        quiet.runFor(2_000);
    }

    private static void finish(Quiet quiet, Quiet.Written push) {
        quiet.await(push.job().seal(push.tasks()));
        quiet.await(push.job().awaitDone());
        quiet.runFor(40_000);
        assertThat(quiet.dataset().getTrim(0)).isGreaterThan(2);
    }

    private static void lose(Quiet quiet, long from) {
        quiet.lose(quiet.stream(), from);
        quiet.runFor(8_000);
        quiet.acceptLoss();
        quiet.runFor(10_000);
    }

    private static void loseWithAllReplicas(Quiet quiet, long from) {
        quiet.lose(quiet.stream(), from);
        quiet.rebuildAll();
        quiet.runFor(8_000);
        quiet.acceptLoss();
        quiet.runFor(10_000);
    }

    private static void assertAllRead(Quiet quiet, long stamp) {
        quiet.runFor(10_000);
        assertThat(quiet.servers())
                .extracting(server -> quiet.ask(server, 1).stamp())
                .containsOnly(stamp);
    }
}
