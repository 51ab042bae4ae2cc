package dev.tarn.cli.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tarn.cli.write.UnnamedInput.Kind;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.feed.FeedEpoch;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UnnamedInputTest {
    private static final long MINUTE = 60_000;

    private final Dataset.Builder dataset = Dataset.newBuilder().addVersions(Version.getDefaultInstance());
    private final Map<Long, Long> writtenMs = new HashMap<>();
    private long nowMs = MINUTE;

    @ParameterizedTest
    @EnumSource(names = {"FILES_WITH_IDS", "PIPE_WITH_IDS"})
    void aRerunWithIdsGoesOnOrIsRefusedHoweverLateItIs(Kind kind) {
        assertThat(isRerun(kind, 1, true)).isFalse();
        assertThat(isRerun(kind, 2, false)).isFalse();
        nowMs += 9 * MINUTE;
        assertThat(isRerun(kind, 1, true)).isTrue();

        nowMs += 11 * MINUTE;
        assertThatThrownBy(() -> isRerun(kind, 1, true)).hasMessageContaining("--confirm=repeated-input");
        assertThat(isRerun(kind, 2, true)).isTrue();
    }

    @Test
    void theLatestInputsAreRememberedInAFewPlacesAndAnUnfinishedOneKeepsItsOwn() {
        isRerun(Kind.FILES, -1, false);
        LongStream.range(0, 2_500).forEach(input -> isRerun(Kind.FILES, input, true));

        assertThat(dataset.getFeedsCount()).isEqualTo(9);
        assertThatThrownBy(() -> isRerun(Kind.FILES, 500, true)).hasMessageContaining("has had this input");
        assertThat(isRerun(Kind.FILES, -1, true)).isTrue();
    }

    @Test
    void aPromptRerunWithIdsSucceedsHoweverManyInputsCameInBetween() {
        LongStream.range(0, 100).forEach(input -> isRerun(Kind.FILES_WITH_IDS, input, true));
        assertThat(input(Kind.FILES_WITH_IDS, 0).isSaved(dataset.build())).isTrue();
        assertThat(input(Kind.FILES_WITH_IDS, 100).isSaved(dataset.build())).isFalse();
        assertThat(input(Kind.FILES_WITH_IDS, 0)
                        .isSaved(dataset.clone().setLossesAccepted(1).build()))
                .isFalse();
        nowMs += 10 * MINUTE;
        assertThat(input(Kind.FILES_WITH_IDS, 0).isSaved(dataset.build())).isFalse();
    }

    @Test
    void theFilesOfAForgottenInputAreRefusedByTheirAge() {
        LongStream.range(0, 2_500).forEach(input -> isRerun(Kind.FILES, input, true));

        assertThatThrownBy(() -> isRerun(Kind.FILES, 0, true)).hasMessageContaining("may have had this input");
        assertThat(isRerun(Kind.FILES, 2_500, true)).isFalse();
    }

    @Test
    @KnownBug(value = "W665", failsWith = "the refusal of the rerun")
    void aFreshCopyOfAnInputIsKnownHoweverManyFollow() {
        LongStream.range(0, 2_500).forEach(input -> isRerun(Kind.FILES, input, true));
        writtenMs.clear();

        assertThat(catchThrowable(() -> isRerun(Kind.FILES, 0, true)))
                .as("the refusal of the rerun")
                .isNotNull();
    }

    @Test
    void abandonedInputsDoNotUseUpTheFeeds() {
        for (int input = 0; input < 300; input++, nowMs += 60 * MINUTE) {
            isRerun(Kind.FILES, input, false);
        }
        assertThat(dataset.getFeedsCount()).isEqualTo(64);
    }

    @Test
    void aFinishedInputIsSentAgainAfterALoss() {
        isRerun(Kind.FILES, 1, true);
        dataset.setLossesAccepted(1);
        assertThat(isRerun(Kind.FILES, 1, true)).isTrue();
    }

    private UnnamedInput input(Kind kind, long fingerprint) {
        return new UnnamedInput(
                kind, fingerprint, writtenMs.computeIfAbsent(fingerprint, _ -> nowMs), nowMs++, Confirmed.NONE);
    }

    private boolean isRerun(Kind kind, long fingerprint, boolean finishes) {
        UnnamedInput input = input(kind, fingerprint);
        FeedEpoch.Placed placed = input.placeIn(dataset.build());
        Feed.Builder feed = placed.feed().setUnfinished(!finishes);
        if (placed.index() == dataset.getFeedsCount()) {
            dataset.addFeeds(feed);
        } else {
            dataset.setFeeds(placed.index(), feed);
        }
        return input.isRerun();
    }
}
