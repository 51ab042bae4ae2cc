package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Feed;
import dev.tarn.protocol.MarkTable;
import dev.tarn.push.feed.FeedEpoch;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup has no mark of the source. */
class RestoredFeedTest {
    private static final Note.Ends ENDS = new Note.Ends("d", 1, "id");

    @ParameterizedTest
    @CsvSource({"1, 1, 1, 110", "0, 1, 1, 0"})
    void aSourceThatHadSentNothingStartsItsRoundOver(long backupEpoch, long epoch, long round, long start) {
        assertThat(start(backupEpoch, epoch, round, start)).isEqualTo(start);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 1, 110", "1, 1, 2, 110", "1, 2, 0, 0"})
    void aRoundThatBeganAfterTheBackupIsNoStart(long backupEpoch, long epoch, long round, long start) {
        assertThatThrownBy(() -> start(backupEpoch, epoch, round, start)).hasMessageContaining("--replay-from");
    }

    private static long start(long backupEpoch, long epoch, long round, long start) {
        Feed feed = Feed.newBuilder()
                .setEpoch(3)
                .setRestored(true)
                .setBackupEpoch(backupEpoch)
                .setBackupRounds(backupEpoch)
                .build();
        Note note = new Note(
                new Note.Origin(ENDS, 1, false, 0, 1), 0, null, new Note.Round(0, epoch, 0, round, start, start + 1));
        return new Rounds(new WithoutMarks(new FeedEpoch(0, feed, 0)), false)
                .replayed(new TopicPartition("t", 0), note, ENDS)
                .orElseThrow()
                .position()
                .offset();
    }

    private record WithoutMarks(FeedEpoch epoch) implements Rounds.Control {
        @Override
        public void requireCurrent() {}

        @Override
        public long newRound() {
            throw new AssertionError();
        }

        @Override
        public List<MarkTable> marks() {
            return List.of(new MarkTable());
        }
    }
}
