package dev.tarn.push.feed;

import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import java.util.Map;
import java.util.Objects;

/**
 * The feeds that one restore has set back. Another restore may set them back again, to marks that don't fit this one's rows.
 *
 * @param epochs by name, those that this restore began
 */
public record PausedFeeds(Map<String, Long> epochs) {
    public static final PausedFeeds NONE = new PausedFeeds(Map.of());

    /** Ask once the restore has its cut. Any other feed may have saved messages below that, and wouldn't send them again. */
    public void requireAllOf(Dataset dataset) {
        for (Feed feed : dataset.getFeedsList()) {
            if (!feed.getName().isEmpty()) {
                requireOwn(feed);
            }
        }
    }

    /** Wakes no feed that waits for another restore, and throws if there is one. Blocks. */
    public void resume(Admin admin, Dataset dataset) {
        Dataset served = FeedEpoch.current(admin, dataset);
        long push = States.pushBeneath(served, States.currentVersion(served).getPushId())
                .map(Push::getId)
                .orElse(0L);
        for (Feed feed : served.getFeedsList()) {
            if (feed.getPaused()) {
                var unused = FeedEpoch.open(admin, dataset, feed.getName(), now -> {
                    requireOwn(now);
                    now.clearPaused().setRestoredPush(push);
                    if (FeedRules.isUnnamed(now) && now.getInputsCount() == 0) {
                        // The backup lacks that input, so there is nothing to remember.
                        now.clear().setEpoch(feed.getEpoch());
                    }
                });
            }
        }
    }

    private void requireOwn(FeedOrBuilder feed) {
        if (!Objects.equals(epochs.get(feed.getName()), feed.getEpoch())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Another command has begun the feed " + feed.getName()
                            + ", or set it back, during this restore. Once no other restore runs, run this one again");
        }
    }
}
