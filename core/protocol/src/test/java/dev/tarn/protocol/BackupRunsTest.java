package dev.tarn.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.protocol.control.FileRuns;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupRunsTest {
    @Test
    void aRunThatEveryPartitionHasIsFinished() {
        Feed feed = aligned(saved(5, FileRuns.end(5)), saved(5, FileRuns.end(5)));
        assertThat(feed).isEqualTo(saved(5, List.of()).getFeeds(0));
    }

    @Test
    void anyNumberOfRunsMayPassDuringABackup() {
        for (KeptMarks first : List.of(saved(1, FileRuns.end(1)), KeptMarks.getDefaultInstance())) {
            Feed feed = aligned(first, saved(100_000, FileRuns.end(100_000)));
            assertThat(feed.getRun().getNumber()).isEqualTo(100_000);
            assertThat(feed.getRun().hasGeneration()).isFalse();
            assertThat(feed.getUnfinished()).isTrue();
            assertThat(feed.getTrust()).isEqualTo(Feed.Trust.WHOLE);
        }
    }

    @Test
    void theMarksDecideWhereAReplicasStateIsAheadOrBehind() {
        assertThat(aligned(saved(7, FileRuns.end(5))).getUnfinished()).isTrue();
        Feed behind = aligned(saved(5, List.of(6L, 0L, 2L)));
        assertThat(behind.getRun()).isEqualTo(Feed.Run.newBuilder().setNumber(6).build());
        assertThat(behind.getUnfinished()).isTrue();
    }

    @Test
    void inputsOfSeveralEpochsCannotBeSentAgain() {
        KeptMarks.Builder old = KeptMarks.newBuilder();
        old.addFeedsBuilder().setName("unnamed:07").setEpoch(1).addInputs(7);
        assertThat(aligned(old.build(), saved(5, FileRuns.end(5))).getTrust()).isEqualTo(Feed.Trust.LOST);
    }

    @Test
    void aTopicsFeedIsLeftAsItIs() {
        KeptMarks.Builder topic = KeptMarks.newBuilder();
        topic.addFeedsBuilder().setName("t@g").setEpoch(1).setRounds(1);
        List<KeptMarks> saved = List.of(topic.build(), saved(5, FileRuns.end(5)));
        assertThat(BackupRuns.align(saved)).isEqualTo(saved);
    }

    private static Feed aligned(KeptMarks... partitions) {
        List<Feed> feeds = BackupRuns.align(List.of(partitions)).stream()
                .map(kept -> kept.getFeeds(0))
                .distinct()
                .toList();
        assertThat(feeds).hasSize(1);
        return feeds.get(0);
    }

    private static KeptMarks saved(long run, List<Long> mark) {
        KeptMarks.Builder kept = KeptMarks.newBuilder();
        kept.addFeedsBuilder()
                .setName("hourly")
                .setEpoch(2)
                .setTrust(Feed.Trust.WHOLE)
                .setRun(Feed.Run.newBuilder().setNumber(run).setChecksum(run).setGeneration(0));
        kept.getMarksBuilder().addMarksBuilder().setEpoch(2).addAllPosition(mark);
        return kept.build();
    }
}
