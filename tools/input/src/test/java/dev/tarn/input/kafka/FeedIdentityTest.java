package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FeedIdentityTest {
    private static final FeedIdentity NEW_GROUP = new FeedIdentity("t", "t@new", "source", () -> List.of("t@default"));

    @Test
    void aFeedOfTheLastReleaseIsKnownOnlyByItsDefaultGroup() {
        assertThat(predecessor(restored("t@default", ""))).contains("t@default");
        assertThatThrownBy(() -> predecessor(restored("t@chosen", ""))).hasMessageContaining("group.id");
        assertThatThrownBy(() -> predecessor(restored("t@default", ""), restored("t@chosen", "")))
                .hasMessageContaining("group.id");
    }

    @Test
    void aGroupThatHadEndedBeforeTheBackupIsNotContinued() {
        assertThatThrownBy(() -> predecessor(restored("t@ended", "source"), restored("t@last", "source")))
                .hasMessageContaining("t@ended and t@last");
        assertThat(predecessor(
                        restored("t@ended", "source"),
                        restored("t@last", "source").clearUnclaimed()))
                .isEmpty();
    }

    @Test
    void theRulesTellTwoFeedsOfATopicApart() {
        assertThat(predecessor(restored("t@adds", "source"), restored("t@appends", "other"), restored("u@adds", "")))
                .contains("t@adds");
    }

    @Test
    void aGroupWhoseFeedHasPassedOnStops() {
        assertThatThrownBy(() -> predecessor(
                        restored("t@heir", "source").clearUnclaimed().setFormerName("t@new")))
                .hasMessageContaining("no longer hold");
    }

    @Test
    void noFeedPassesOnOverALaterPush() {
        assertThatThrownBy(() -> predecessor(false, restored("t@old", "source")))
                .hasMessageContaining("--forget");
    }

    @Test
    void aRestoreByTheLastReleaseStartsNoOtherGroupOver() {
        Dataset dataset = Dataset.newBuilder()
                .addFeeds(restored("t@default", "").clearUnclaimed())
                .addFeeds(restored("t@new", "").clearUnclaimed().clearBackupEpoch())
                .build();

        assertThatThrownBy(() -> NEW_GROUP.refuseRestoreOfLastRelease(dataset, _ -> true))
                .hasMessageContaining("`tarn restore` again");
        NEW_GROUP.refuseRestoreOfLastRelease(dataset, _ -> false);
        NEW_GROUP.refuseRestoreOfLastRelease(dataset.toBuilder().removeFeeds(0).build(), _ -> true);
    }

    private static Feed.Builder restored(String name, String source) {
        return Feed.newBuilder()
                .setName(name)
                .setSource(source)
                .setRestored(true)
                .setUnclaimed(true)
                .setBackupEpoch(1);
    }

    private static Optional<String> predecessor(Feed.Builder... feeds) {
        return predecessor(true, feeds);
    }

    private static Optional<String> predecessor(boolean servesRestore, Feed.Builder... feeds) {
        Dataset.Builder dataset = Dataset.newBuilder();
        dataset.addVersionsBuilder().setPushId(7);
        dataset.addPushesBuilder().setId(7).setOfRestore(servesRestore);
        List.of(feeds).forEach(dataset::addFeeds);
        return NEW_GROUP.predecessor(dataset.build(), null).map(Feed::getName);
    }
}
