package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Feed;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.protocol.MarkTable;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup has no mark of the source. */
class RestoredFeedTest {
    private static final Note.Ends ENDS = new Note.Ends("d", 1, "id");

    private int notedIndex;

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

    @Test
    void norIsOneOfAFeedThatWasForgottenAndBegunAnew() {
        notedIndex = 1;
        assertThatThrownBy(() -> start(1, 1, 1, 110)).hasMessageContaining("--replay-from");
    }

    @Test
    void aRestoreWhoseMarksAreGoneGivesNoStart() {
        assertThatThrownBy(() -> start(1, 1, 1, 0, new MarkTable()))
                .hasMessageContaining("Nothing says which messages");
    }

    private long start(long backupEpoch, long epoch, long round, long start) {
        Mark begun = Mark.newBuilder()
                .setEpoch(3)
                .setSource(MarkTable.NO_SOURCE)
                .addPosition(0)
                .build();
        return start(
                backupEpoch,
                epoch,
                round,
                start,
                new MarkTable().add(Marks.newBuilder().addMarks(begun).build()));
    }

    private long start(long backupEpoch, long epoch, long round, long start, MarkTable table) {
        Feed feed = Feed.newBuilder()
                .setEpoch(3)
                .setRestored(true)
                .setBackupEpoch(backupEpoch)
                .setBackupRounds(backupEpoch)
                .setBackupIndex(0)
                .build();
        Note note = new Note(
                new Note.Origin(ENDS, 1, false, 1),
                0,
                null,
                new Note.Round(notedIndex, epoch, 0, round, start, start + 1));
        return new Rounds(new WithoutMarks(new FeedEpoch(0, feed, 0), table), false)
                .replayed(new TopicPartition("t", 0), true, note, ENDS)
                .orElseThrow()
                .position()
                .offset();
    }

    private record WithoutMarks(FeedEpoch epoch, MarkTable table) implements Rounds.Control {
        @Override
        public void requireCurrent() {}

        @Override
        public long newRound() {
            throw new AssertionError();
        }

        @Override
        public FeedMarks marks() {
            return new FeedMarks(epoch, List.of(table));
        }
    }
}
