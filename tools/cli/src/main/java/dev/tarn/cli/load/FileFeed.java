package dev.tarn.cli.load;

import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedIds;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.WriteRules;
import java.util.List;

/** Marks an input's rows by their numbers, so that each counts once however often it is written. Each input has its own epoch. */
final class FileFeed {
    private static final int INPUTS_KEPT = 100;

    private final Admin admin;
    private final Dataset dataset;
    private final FeedEpoch epoch;
    private final Marker marker;
    private final FeedIds ids;
    private long rows;

    /** @param input the fingerprint of the files and options */
    FileFeed(Admin admin, Dataset dataset, WriteRules rules, String name, long input, boolean confirmed) {
        this.admin = admin;
        this.dataset = dataset;
        epoch = FeedEpoch.open(admin, dataset, name, feed -> begin(feed, input, confirmed));
        marker = new Marker(dataset.getSpec(), epoch.index(), epoch.epoch(), 0);
        ids = new FeedIds(rules, epoch, 0);
    }

    /** For each row in turn. */
    List<Change> mark(List<Change> row) {
        long number = rows++;
        return row.stream()
                .map(change -> marker.mark(ids.scoped(change), number))
                .toList();
    }

    /** Once all rows are saved. */
    void finish() {
        if (!epoch.holdsIn(FeedEpoch.current(admin, dataset))) {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "Some rows may not have counted, since the feed was given another input meanwhile, or the dataset lost writes. Run it again");
        }
        var _ = FeedEpoch.open(
                admin,
                dataset,
                epoch.feed().getName(),
                feed -> feed.setUnfinished(feed.getUnfinished() && feed.getEpoch() != epoch.epoch()));
    }

    private static void begin(Feed.Builder feed, long input, boolean confirmed) {
        List<Long> inputs = List.copyOf(feed.getInputsList());
        if (!inputs.isEmpty() && inputs.getLast() == input) {
            return;
        }
        if (!confirmed && (feed.getUnfinished() || inputs.contains(input))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The feed " + feed.getName()
                            + (inputs.contains(input)
                                    ? " has had this input before its last one. To count its rows again, add --confirm"
                                    : " has not finished its last input, and these files or options differ. Run that command again. To go on"
                                            + " without the rest of it, though rows that are in both count twice, add --confirm"));
        }
        FeedEpoch.nextEpoch(feed)
                .clearInputs()
                .addAllInputs(inputs.subList(Math.max(0, inputs.size() + 1 - INPUTS_KEPT), inputs.size()))
                .addInputs(input)
                .setUnfinished(true);
    }
}
