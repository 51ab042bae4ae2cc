package dev.tarn.cli.restore;

import dev.tarn.client.Admin;
import dev.tarn.input.BackupFile;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.OldPushes;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.SentFeeds;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedRewind;
import dev.tarn.push.feed.FileRun;
import dev.tarn.push.feed.Replays;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** What a backup says of the feeds whose messages it has. */
public final class BackupFeeds {
    private BackupFeeds() {}

    /** Empty if there is no feed to take back. Throws if the backup's marks don't fit the dataset. */
    static Optional<FeedRewind> rewind(BackupFile backup, Exported export, Dataset dataset) {
        List<KeptMarks> marks = new ArrayList<>();
        backup.readNotes(note -> {
            if (note.hasMarks()) {
                marks.add(note.getMarks());
            }
        });
        DatasetSpec saved = backup.definition().getSpec();
        Optional<FeedRewind> known = FeedRewind.of(saved, export.getWrites(), marks);
        boolean samePlaces = placement(saved).equals(placement(dataset.getSpec()))
                && known.stream().allMatch(found -> found.fits(dataset));
        Optional<FeedRewind> rewind = known.filter(_ -> samePlaces);
        if (rewind.isEmpty()
                && (hasNamed(dataset.getFeedsList())
                        || marks.stream().anyMatch(kept -> hasNamed(kept.getFeedsList())))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    (samePlaces
                                    ? "The backup doesn't say exactly which of the feeds' messages it has. That is so for one of release 0.3.0, and for one that was made during a restore or after a failed one, or while a feed was replayed. Add"
                                    : "The backup says how far the feeds had come in each partition, but "
                                            + dataset.getSpec().getName()
                                            + " has other partitions or another --place-by. `tarn dataset restore` of the backup creates a dataset that fits. Or add")
                            + " --leave-feeds, and then replay the feeds yourself");
        }
        return rewind;
    }

    /** Whether a feed may have to send again, as far as the first partition says. In a backup of 0.5.0 or earlier its marks come first. */
    static boolean mayResend(ClusterState state, BackupFile backup, Exported export, Dataset target) {
        List<Feed> feeds = new ArrayList<>();
        backup.readWhile(first -> {
            feeds.addAll(first.getMarks().getFeedsList());
            return false;
        });
        return feeds.stream().anyMatch(ResendRules::hasSent)
                || !SentFeeds.since(
                                state,
                                export.getWrites().getDatasetId(),
                                target.getSpec().getName())
                        .orElse(List.of())
                        .isEmpty();
    }

    /** Throws if the restore would give up rows whose messages might then be refused for their event times. */
    static void requireEventTimes(ClusterState state, Exported export, Dataset dataset) {
        long unknownBeforeMs = export.getEventsUnknownBeforeMs();
        if (export.hasEventsUnknownBeforeMs()
                && hasNamed(dataset.getFeedsList())
                && States.mayTakeEventTimes(state, dataset)
                && OldPushes.refusalOfEvent(state, dataset.getSpec().getName(), unknownBeforeMs - 1)
                        .isEmpty()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The backup doesn't say which keys have the events before " + Instant.ofEpochMilli(unknownBeforeMs)
                            + ", as when release 0.4.0 saved a patched version. A feed would stop at such an event, and no rollback would be left."
                            + " Restore it into a new dataset, or add --leave-feeds");
        }
    }

    private static boolean hasNamed(List<Feed> feeds) {
        return feeds.stream().anyMatch(FeedRules::isNamed);
    }

    private static List<Integer> placement(DatasetSpec spec) {
        return List.of(
                spec.getPartitions(),
                spec.getPlacingColumns() == 0 ? spec.getKeyColumnsCount() : spec.getPlacingColumns());
    }

    /**
     * For a backup that is loaded without its marks: tells the dataset of the inputs that it has never seen, so that a rerun of one is
     * refused. A topic's consumer group and Spark's checkpoint notice another dataset by themselves. Blocks.
     */
    public static void noteInputs(Admin admin, Dataset dataset, Collection<Feed> saved) {
        List<Long> replays = Replays.of(saved.toArray(Feed[]::new));
        if (!replays.isEmpty()) {
            var _ = FeedEpoch.open(
                    admin,
                    dataset,
                    Replays.OF_BACKUP,
                    feed -> feed.clearEarlierReplays().addAllEarlierReplays(replays));
        }
        for (Feed then : saved) {
            if (FileRuns.isOfFiles(then)) {
                var _ = FeedEpoch.open(admin, dataset, then.getName(), feed -> FileRun.noteWithoutMarks(feed, then));
            }
        }
    }
}
