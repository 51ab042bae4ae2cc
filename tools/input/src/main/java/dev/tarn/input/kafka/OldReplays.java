package dev.tarn.input.kafka;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.Replays;
import dev.tarn.push.feed.TopicReads;
import java.util.List;
import java.util.stream.IntStream;

/** The replays of a dataset whose backup this one was loaded from. Their offsets may have stayed in a service's command line. */
record OldReplays(Dataset dataset, SourceTopic topic) {
    /** Ask before a replay begins. */
    void requireNone(List<Long> offsets, Feed feed, Incidents incidents) {
        boolean isKnown = isInBackup(offsets);
        if (isKnown || mayBeFromAfterBackup(offsets, feed)) {
            incidents.stopAt(Check.EARLIER_DATASET, offsets).ifPresent(option -> {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A replay from the offsets of --replay-from " + (isKnown ? "has" : "may have")
                                + " begun before, in the dataset that "
                                + dataset.getSpec().getName()
                                + " was restored from. Here it could skip messages or count them twice. Leave the option out, or give it the first"
                                + " messages that the rows lack. If these are the ones, add " + option);
            });
        }
    }

    private boolean isInBackup(List<Long> offsets) {
        int index = FeedRules.indexOf(dataset, Replays.OF_BACKUP);
        return index >= 0 && Replays.hasBegun(dataset.getFeeds(index), offsets);
    }

    /** No record of such a replay need be left. It does no harm only if it begins where the rows end. */
    private boolean mayBeFromAfterBackup(List<Long> offsets, Feed feed) {
        SavedWrites restored = States.restoredWrites(dataset);
        if (restored.getDatasetId() == 0 || restored.getDatasetId() == dataset.getId()) {
            return false;
        }
        boolean hasRun =
                feed.getRestored() ? !feed.getUnclaimed() : feed.getRounds() > 0 || feed.getReplayFromCount() > 0;
        List<Long> read = TopicReads.offsets(restored.getTopics(), topic.sourceName());
        return hasRun
                || read.isEmpty()
                || IntStream.range(0, offsets.size())
                        .anyMatch(partition -> offsets.get(partition)
                                != (partition < read.size()
                                        ? read.get(partition).longValue()
                                        : 0));
    }
}
