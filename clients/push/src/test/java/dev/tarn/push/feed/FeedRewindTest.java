package dev.tarn.push.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Marks;
import dev.tarn.proto.SavedWrites;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedRewindTest {
    @ParameterizedTest
    @CsvSource({"0, false, false", "1, true, false", "1, false, true"})
    void aFeedWithoutMarksSaysNothingOfWhereItsTopicBegins(long rounds, boolean unclaimed, boolean hadBegun) {
        Feed feed = Feed.newBuilder()
                .setName("t@g")
                .setSource("s")
                .setEpoch(2)
                .setRounds(rounds)
                .setUnclaimed(unclaimed)
                .build();
        FeedRewind rewind = rewind(feed, Marks.newBuilder());

        assertThat(rewind.marksStarts(feed)).isFalse();
        assertThat(rewind.hadBegun(feed)).isEqualTo(hadBegun);
    }

    @ParameterizedTest
    @CsvSource({
        "WHOLE, false, false",
        "MAY_BE_PARTIAL, true, false",
        "MAY_BE_PARTIAL, false, true",
        "UNRECORDED, false, true",
        "LOST, true, true"
    })
    void aPartialTableSpoilsOnlyTheFeedsThatMayHaveLostAMark(Feed.Trust trust, boolean hasMark, boolean lacksMarks) {
        Feed feed = Feed.newBuilder().setName("f").setEpoch(3).setTrust(trust).build();
        Marks.Builder marks = Marks.newBuilder().setPartial(true);
        marks.addMarksBuilder().setEpoch(hasMark ? 3 : 2).addPosition(7);

        assertThat(rewind(feed, marks).lacksMarks(feed)).isEqualTo(lacksMarks);
    }

    private static FeedRewind rewind(Feed feed, Marks.Builder marks) {
        KeptMarks kept = KeptMarks.newBuilder().addFeeds(feed).setMarks(marks).build();
        return FeedRewind.of(
                        DatasetSpec.newBuilder().setPartitions(1).build(),
                        SavedWrites.getDefaultInstance(),
                        List.of(kept))
                .orElseThrow();
    }
}
