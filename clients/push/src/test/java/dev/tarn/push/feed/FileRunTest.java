package dev.tarn.push.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.MarksFrom;
import dev.tarn.proto.Resends;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.RunHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileRunTest {
    private final Dataset.Builder dataset = Dataset.newBuilder().addVersions(Version.getDefaultInstance());
    private Feed feed = Feed.newBuilder()
            .setName("hourly")
            .setEpoch(1)
            .setTrust(Feed.Trust.WHOLE)
            .build();
    private List<List<Long>> marks = List.of(List.of());
    private Confirmed confirmed = Confirmed.NONE;

    @Test
    void aLowerRunIsRefusedHoweverManyFollowAndTheFeedDoesNotGrow() {
        IntStream.rangeClosed(1000 - RunHistory.RUNS_KEPT, 1000).forEach(run -> write(String.valueOf(run), 7));
        int bytes = feed.getSerializedSize();
        IntStream.rangeClosed(1001, 8000).forEach(run -> write(String.valueOf(run), 7));

        assertThatThrownBy(() -> begin("1000", 7))
                .hasMessageContainingAll("has had run 8000", "--feed hourly-backfill");
        assertThat(feed.getSerializedSize()).isEqualTo(bytes);
        assertThat(feed.getEpoch()).isOne();
    }

    @Test
    void anEqualRunResumesOnlyWithItsOwnBytes() {
        assertThat(begin("0", 7)).isTrue();
        assertThat(begin("00", 7)).isFalse();
        assertThatThrownBy(() -> begin("0", 8)).hasMessageContainingAll("other bytes", "--run 1");
    }

    @Test
    void aHigherRunWaitsForAnUnfinishedOne() {
        begin("5", 7);
        assertThatThrownBy(() -> begin("6", 8)).hasMessageContainingAll("not finished run 5", "unfinished-input");
        confirmed = Confirmed.parse("unfinished-input@5");
        assertThat(begin("6", 8)).isTrue();
        assertThatThrownBy(() -> begin("7", 9)).hasMessageContaining("--confirm=unfinished-input@6");
    }

    @Test
    void afterALossEarlierRunsMayComeAgainUntilTheHighestHas() {
        write("5", 7);
        write("6", 8);
        dataset.setLossesAccepted(1);

        marks = List.of(FileRuns.end(4), FileRuns.end(6));
        assertThat(begin("5", 7)).isFalse();
        marks = List.of(FileRuns.end(5), FileRuns.end(6));
        assertThatThrownBy(() -> begin("5", 7)).hasMessageContaining("is lower");
        assertThat(begin("6", 8)).isFalse();
        assertThat(feed.getUnfinished()).isTrue();
        assertThatThrownBy(() -> begin("5", 7)).hasMessageContaining("is lower");
    }

    @Test
    void noRunThatIsSentAgainShutsAnEarlierOneOutUnasked() {
        List.of("10", "20", "30").forEach(run -> write(run, 7));
        dataset.setLossesAccepted(1);
        marks = List.of(FileRuns.end(10), FileRuns.end(30));

        assertThatThrownBy(() -> begin("30", 7)).hasMessageContainingAll("from the run after 10 on", "first is run 20");
        assertThatThrownBy(() -> begin("20", 8)).hasMessageContaining("other bytes");
        assertThat(begin("20", 7)).isFalse();

        // As release 0.6.0 stored it.
        feed = feed.toBuilder()
                .setRun(feed.getRun().toBuilder().clearEarlierNumbers().clearEarlierChecksums())
                .build();
        assertThatThrownBy(() -> begin("30", 7)).hasMessageContaining("from the run after 10 on");
        assertThatThrownBy(() -> begin("20", 7)).hasMessageContaining("--confirm=unfinished-input@10");
        confirmed = Confirmed.parse("unfinished-input@10");
        assertThat(begin("20", 7)).isFalse();
        marks = List.of(List.of(20L, 5L, 2L), FileRuns.end(30));
        assertThatThrownBy(() -> begin("30", 7)).hasMessageContaining("from run 20 on");
        assertThat(begin("20", 7)).isFalse();
        marks = List.of(FileRuns.end(20), FileRuns.end(30));
        assertThat(begin("30", 7)).isFalse();
    }

    /** S1894. */
    @Test
    void afterARestoreOnlyTheNextMissingRunIsTakenAndWithItsOwnBytes() {
        write("10", 1);
        Feed saved = feed;
        write("20", 2);
        write("30", 3);
        restore(saved, Resends.Awaited.newBuilder().setRun(30).setRecord(feed.getRun()));
        marks = List.of(FileRuns.end(10));

        assertThatThrownBy(() -> begin("40", 4)).hasMessageContainingAll("after run 10", "--caught-up hourly");
        assertThatThrownBy(() -> begin("30", 3))
                .hasMessageContainingAll("The first is run 20", "all others before run 30");
        assertThatThrownBy(() -> begin("11", 3)).hasMessageContaining("The first is run 20");
        assertThatThrownBy(() -> begin("20", 3)).hasMessageContaining("--confirm=changed-input@20");
        write("20", 2);

        // A loss has taken the end of the run that was just sent again.
        dataset.setLossesAccepted(1);
        marks = List.of(FileRuns.end(20), List.of(20L, 5L, 2L));
        assertThatThrownBy(() -> begin("30", 3)).hasMessageContaining("The first is run 20");
        marks = List.of(FileRuns.end(20));
        confirmed = Confirmed.parse("changed-input@30");
        assertThat(begin("30", 9)).isTrue();
    }

    @Test
    void whereNothingSaysWhichRunIsNextOnlyTheNextNumberNeedsNoWord() {
        write("10", 1);
        restore(feed, Resends.Awaited.newBuilder().setUntilTold(true));
        marks = List.of(FileRuns.end(10));

        assertThatThrownBy(() -> begin("12", 3)).hasMessageContainingAll("Nothing says", "unfinished-input@10");
        write("11", 2);
        marks = List.of(FileRuns.end(11));
        confirmed = Confirmed.parse("unfinished-input@11");
        assertThat(begin("20", 3)).isTrue();
    }

    /** S2060. */
    @Test
    void givingUpAnUnfinishedRunGivesUpNoOther() {
        begin("1", 1);
        Feed saved = feed;
        confirmed = Confirmed.parse("unfinished-input@1");
        write("2", 2);
        write("3", 3);
        restore(saved, Resends.Awaited.newBuilder().setRun(3).setRecord(feed.getRun()));
        marks = List.of(List.of(1L, 5L, 2L));

        assertThatThrownBy(() -> begin("3", 3))
                .hasMessageContainingAll("The first is run 2", "unfinished-input@after-1");
        assertThat(begin("2", 2)).isTrue();
        feed = saved;
        confirmed = Confirmed.parse("unfinished-input@1,unfinished-input@after-1");
        assertThat(begin("3", 3)).isTrue();
    }

    @Test
    void aFeedThatBeganAfterTheBackupBeginsWithItsFirstRun() {
        Feed saved = feed;
        write("10", 1);
        write("20", 2);
        restore(saved, Resends.Awaited.newBuilder().setRun(20).setRecord(feed.getRun()));

        assertThatThrownBy(() -> begin("20", 2)).hasMessageContaining("The first is run 10");
        assertThat(begin("10", 1)).isTrue();
    }

    @Test
    void aNewRunEndsTheWaitAfterALossOnlyIfNothingIsMissing() {
        write("5", 7);
        restore(feed, Resends.Awaited.newBuilder().setRun(5).setRecord(feed.getRun()));
        dataset.setLossesAccepted(1);
        FileRun next = new FileRun("6", 8);

        marks = List.of(FileRuns.end(5), List.of(5L, 0L, 2L));
        assertThat(next.findsNothingMissing(dataset.build(), 0, (asked, wanted) -> marks))
                .isFalse();
        assertThatThrownBy(() -> begin("6", 8)).hasMessageContaining("has not finished run 5");
        marks = List.of(FileRuns.end(5), FileRuns.end(5));
        assertThat(next.findsNothingMissing(dataset.build(), 0, (asked, wanted) -> marks))
                .isTrue();
    }

    /** S1895. */
    @Test
    void inputsOfAnEarlierReleaseAreSentAgainInTheirOrderToo() {
        Feed saved = feed.toBuilder().addInputs(hash("1")).setInputDetail(7).build();
        restore(saved, Resends.Awaited.newBuilder().setUntilTold(true));
        assertThatThrownBy(() -> begin("3", 9)).hasMessageContaining("from the run after 1 on");
        assertThat(begin("2", 8)).isTrue();

        feed = saved;
        dataset.setLossesAccepted(1);
        assertThatThrownBy(() -> begin("2", 8)).hasMessageContaining("The first is run 1");
        write("1", 7);
        assertThat(begin("2", 8)).isTrue();
    }

    @Test
    void theirStoredHashesSayWhichIsNext() {
        restore(
                feed,
                Resends.Awaited.newBuilder()
                        .addInputs(hash("010"))
                        .addInputs(hash("020"))
                        .addInputs(hash("030")));

        assertThatThrownBy(() -> begin("020", 2)).hasMessageContaining("unfinished-input@start");
        write("010", 1);
        marks = List.of(FileRuns.end(10));
        assertThatThrownBy(() -> begin("030", 3)).hasMessageContaining("unfinished-input@10");
        assertThat(begin("020", 2)).isTrue();
    }

    @Test
    void aStartThatRelease060NotedCountsOnlyInTheFeedsFirstEpoch() {
        Feed saved = feed;
        Feed.Builder stored =
                feed.toBuilder().setRun(Feed.Run.newBuilder().setNumber(5).setPrevious(-1));

        restore(saved, Resends.Awaited.newBuilder().setRun(5).setRecord(RunHistory.recordOf(stored)));
        assertThat(begin("5", 7)).isTrue();
        restore(saved, Resends.Awaited.newBuilder().setRun(5).setRecord(RunHistory.recordOf(stored.setEpoch(2))));
        assertThatThrownBy(() -> begin("5", 7)).hasMessageContaining("Nothing says which is the first");
    }

    @Test
    void aRunOfAnEarlierEpochIsNeitherSentAgainNorPassedOverUnasked() {
        write("5", 7);
        feed = feed.toBuilder().setTrust(Feed.Trust.MAY_BE_PARTIAL).build();
        write("6", 8);
        dataset.setLossesAccepted(1);

        assertThatThrownBy(() -> begin("5", 7)).hasMessageContaining("no longer has the record");
        assertThatThrownBy(() -> begin("6", 8)).hasMessageContaining("unfinished-input@start");
    }

    private void restore(Feed saved, Resends.Awaited.Builder awaited) {
        feed = saved;
        dataset.clearFeeds().addFeeds(saved).setResends(Resends.newBuilder().addFeeds(awaited));
    }

    @Test
    void aNewRunLeavesLostMarksBehind() {
        write("5", 7);
        feed = feed.toBuilder().setTrust(Feed.Trust.LOST).build();
        write("6", 7);
        assertThat(feed.getEpoch()).isEqualTo(2);
        assertThat(feed.getTrust()).isNotEqualTo(Feed.Trust.LOST);
    }

    @Test
    void aNewRunDoesNotRestOnARestoresMarksThatALossMayHaveTaken() {
        write("5", 7);
        feed = feed.toBuilder().setMarksFrom(MarksFrom.getDefaultInstance()).build();
        write("6", 7);
        assertThat(feed.getEpoch()).isOne();
        dataset.setLossesAccepted(1);
        write("7", 7);
        assertThat(feed.getEpoch()).isEqualTo(2);
    }

    @Test
    void aTopicsFeedTakesNoFile() {
        feed = feed.toBuilder().setSource("topic/rules").build();
        assertThatThrownBy(() -> begin("1", 7)).hasMessageContaining("not a feed of files");
    }

    @Test
    void storedRunsWithNumbersForNamesKeepTheirOrderThoughMostAreForgotten() {
        Feed.Builder old = feed.toBuilder().setInputDetail(7);
        IntStream.rangeClosed(901, 1000).forEach(run -> old.addInputs(hash("%04d".formatted(run))));
        feed = old.build();

        assertThatThrownBy(() -> begin("0003", 7)).hasMessageContaining("has had run 1000");
        assertThatThrownBy(() -> begin("1000", 8)).hasMessageContaining("other bytes");
        assertThat(begin("1000", 7)).isFalse();
        assertThat(feed.getRun().getUnnumberedMarks()).isTrue();
        assertThat(feed.getEpoch()).isOne();

        feed = old.build();
        assertThat(begin("1001", 7)).isTrue();
        assertThat(feed.getRun().getUnnumberedMarks()).isFalse();
        assertThat(feed.getEpoch()).isEqualTo(2);
        assertThat(feed.getInputsList()).isEmpty();
    }

    @Test
    void aStoredBackfillDoesNotMakeTheRunsAboveItNew() {
        feed = feed.toBuilder()
                .addInputs(hash("5"))
                .addInputs(hash("3"))
                .setInputDetail(7)
                .build();
        write("3", 7);
        assertThatThrownBy(() -> begin("5", 9)).hasMessageContaining("has had run 5");
    }

    @Test
    void aStoredInputWithoutANumberIsResumedOrRefusedByItsBytes() {
        Feed named = feed.toBuilder()
                .addInputs(6)
                .addInputs(hash("2030-01-31T09"))
                .setInputDetail(7)
                .build();
        feed = named.toBuilder().setUnfinished(true).build();
        assertThatThrownBy(() -> begin("2030013110", 8)).hasMessageContaining("not finished its last input");
        assertThat(begin("2030013109", 7)).isFalse();

        feed = named;
        assertThatThrownBy(() -> begin("2030013108", 6)).hasMessageContaining("--confirm=repeated-input");
        assertThatThrownBy(() -> begin("2030013109", 7)).hasMessageContaining("--confirm=repeated-input");
        confirmed = Confirmed.parse("repeated-input@2030013110");
        assertThat(begin("2030013110", 7)).isTrue();
    }

    @Test
    void aStoredInputWithoutAFeedDoesNotCountAgainUnderOne() {
        Feed unnamed = Feed.newBuilder()
                .setName("unnamed:07")
                .setEpoch(4)
                .addInputs(6)
                .addInputs(7)
                .setUnfinished(true)
                .build();
        dataset.addFeeds(unnamed);
        assertThatThrownBy(() -> begin("1", 6)).hasMessageContaining("--confirm=repeated-input");
        assertThatThrownBy(() -> begin("1", 7)).hasMessageContaining("--feed unnamed:07 --run 0");
        write("1", 8);
        assertThat(begin("2", 6)).isTrue();

        feed = unnamed;
        assertThat(begin("0", 7)).isFalse();
        assertThat(feed.getEpoch()).isEqualTo(4);
    }

    private void write(String run, long checksum) {
        begin(run, checksum);
        feed = feed.toBuilder().clearUnfinished().build();
    }

    private boolean begin(String run, long checksum) {
        Feed.Builder changed = feed.toBuilder();
        if (dataset.hasResends()) {
            dataset.setFeeds(0, feed);
        }
        boolean isNew =
                new FileRun(run, checksum).begin(dataset.build(), changed, 1, (asked, wanted) -> marks, confirmed);
        feed = changed.build();
        return isNew;
    }

    private static long hash(String name) {
        return KeyHash.of(name.getBytes(UTF_8));
    }
}
