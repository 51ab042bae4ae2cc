package dev.tarn.input.kafka;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FeedRules;
import dev.tarn.protocol.control.States;
import dev.tarn.push.feed.Replays;
import java.util.List;

/** The replays of a dataset whose backup this one was loaded from. Their offsets may have stayed in a service's command line. */
record OldReplays(Dataset dataset, SourceTopic topic) {
    /** Ask before a replay begins. */
    void requireNone(List<Long> offsets, Doubts doubts) {
        if (isInBackup(offsets) || isInNotes(offsets)) {
            doubts.stopAt(Check.EARLIER_DATASET, offsets).ifPresent(option -> {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "A replay from the offsets of --replay-from has begun before, in the dataset that "
                                + dataset.getSpec().getName()
                                + " was restored from. Here it could skip messages or count them twice. Leave the option out, or give it the first"
                                + " messages that the rows lack. If these are the ones, run once with "
                                + option);
            });
        }
    }

    private boolean isInBackup(List<Long> offsets) {
        int index = FeedRules.indexOf(dataset, Replays.OF_BACKUP);
        return index >= 0 && Replays.hasBegun(dataset.getFeeds(index), offsets);
    }

    /** For a replay that came after the backup. Only a replay has the round 0. */
    private boolean isInNotes(List<Long> offsets) {
        long earlier = States.restoredWrites(dataset).getDatasetId();
        return earlier != 0
                && earlier != dataset.getId()
                && topic.notes().stream()
                        .anyMatch(notes -> notes.entrySet().stream().allMatch(entry -> {
                            Note.Origin origin = entry.getValue().origin();
                            Note.Round round = entry.getValue().round();
                            return origin != null
                                    && origin.ends().datasetId() == earlier
                                    && round != null
                                    && round.number() == 0
                                    && round.start() == offsets.get(entry.getKey());
                        }));
    }
}
