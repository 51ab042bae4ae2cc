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
        KeptMarks kept = KeptMarks.newBuilder().addFeeds(feed).setMarks(marks).build();

        FeedRewind rewind = FeedRewind.of(
                        DatasetSpec.newBuilder().setPartitions(1).build(),
                        SavedWrites.getDefaultInstance(),
                        List.of(kept))
                .orElseThrow();

        assertThat(rewind.lacksMarks(feed)).isEqualTo(lacksMarks);
    }
}
