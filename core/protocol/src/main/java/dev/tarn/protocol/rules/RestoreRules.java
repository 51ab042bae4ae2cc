package dev.tarn.protocol.rules;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.BeginRestore;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.MarksFrom;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Resends;
import dev.tarn.proto.RunningRestore;
import dev.tarn.proto.RunningRestore.Stage;
import dev.tarn.proto.SentFeed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The rules for a restore, of which a dataset has at most one. Each member of a group has its own record, under one id. See
 * journal/restores.md, and {@link ResendRules} for the time until the feeds have caught up.
 *
 * <pre>
 * (none)   to HOLDING   The command begins. Each feed is paused, in a new epoch that goes on where its last one ends.
 * HOLDING  to LOADING   The command has put the backup's marks into the stream, under spare indexes. Its push takes the only cut.
 * LOADING  to SERVED    The push is activated. The feeds become the backup's, and stay paused.
 * SERVED   to RESUMING  The healthy regions serve it. The earlier versions are retired, since what the feeds send again would count twice there.
 * RESUMING to (none)    A controller has appended the start of the feeds' epochs, and wakes them.
 *
 * HOLDING or LOADING to RESUMING  It is undone, and the feeds keep their own marks. That happens if it or its push is aborted, a loss is
 *                                 accepted, another member's restore is undone, or the command falls silent.
 * HOLDING or LOADING to HOLDING   Another restore takes its place.
 * HOLDING to HOLDING              The command has taken the cut itself, and shows that it is still reading an old backup's notes.
 * </pre>
 */
public final class RestoreRules {
    private RestoreRules() {}

    /** Whether no feed may begin or change. */
    public static boolean holdsFeeds(DatasetOrBuilder dataset) {
        return dataset.getRestore().getRewinds() || dataset.getRestore().getHeldFeedsCount() > 0;
    }

    /** Whether a controller should take the next step now. */
    public static boolean isDue(ClusterState state, Dataset dataset) {
        RunningRestore restore = dataset.getRestore();
        return switch (restore.getStage()) {
            case HOLDING, LOADING ->
                party(state, dataset).stream()
                        .anyMatch(member -> member.getRestore().getId() != restore.getId() || !mayBeUndone(member));
            case SERVED ->
                restore.getRetiresBelow() == 0
                        || States.served(
                                state,
                                dataset.getId(),
                                States.currentVersion(dataset).getActivatedOffset() + 1);
            case RESUMING -> !dataset.getLossUnmarked();
            case STAGE_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    }

    /** Whether only its command can move it on, and no push of it would show that command's death. */
    public static boolean awaitsCommand(ClusterState state, Dataset dataset) {
        return mayBeUndone(dataset)
                && party(state, dataset).stream()
                        .flatMap(member -> push(member).stream())
                        .allMatch(push -> PushState.of(push) == PushState.HELD && States.readyToActivate(state, push));
    }

    static void begin(ClusterState.Builder state, Dataset.Builder dataset, long offset, BeginRestore begin) {
        String name = dataset.getSpec().getName();
        RunningRestore earlier = dataset.getRestore();
        if (begin.getId() == 0 || !begin.getDatasetIdsList().contains(dataset.getId())) {
            throw Rejections.conflict(name + " was made anew as the restore began. Nothing was changed. Run it again");
        }
        if (begin.getRenews()) {
            requireHolding(dataset, begin.getId());
        }
        if (dataset.hasRestore() && !mayBeUndone(dataset)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "An earlier restore of " + name + " is still ending");
        }
        if (dataset.hasCanary()) {
            throw Rejections.conflict("A canary of " + name + " is running. Activate or abort it first");
        }
        abortPushes(state, dataset, offset, "Another restore has taken its place");
        requireConfirmed(dataset, begin.getConfirmed());
        RunningRestore.Builder restore = RunningRestore.newBuilder()
                .setId(begin.getId())
                .setStage(Stage.HOLDING)
                .setConfirmed(begin.getConfirmed())
                .setCutsFirst(begin.getCutsFirst())
                .setRewinds(begin.getRewoundIdsList().contains(dataset.getId()))
                .addAllHeldFeeds(earlier.getHeldFeedsList())
                .setLossesAccepted(dataset.getLossesAccepted());
        for (int index : named(dataset)) {
            Feed.Builder feed = dataset.getFeedsBuilder(index);
            if (restore.getRewinds()) {
                // One that release 0.5.0 has left paused has the marks of no served version, so an undo must not wake
                // it.
                restore.addAllHeldFeeds(feed.getPaused() ? List.of() : List.of(index));
                hold(index, feed);
            } else if (feed.getPaused() && !restore.getHeldFeedsList().contains(index)) {
                throw Rejections.conflict("An unfinished restore has set the feeds of " + name
                        + " back, so they can't go on where they were. Nothing was changed. Restore without --leave-feeds, or"
                        + " first give them up with `tarn feeds " + name + " --forget FEED`");
            }
        }
        if (restore.getRewinds()) {
            ResendRules.atHold(dataset, begin).ifPresent(restore::setResends);
        } else {
            ResendRules.requireFeedsMayStay(dataset);
        }
        // Each restore has two spare epochs: one for its marks, and the next to empty those.
        dataset.setRestoreSteps(dataset.getRestoreSteps() + 2)
                .setRestore(restore.setSpareEpoch(dataset.getRestoreSteps()));
    }

    private static void hold(int index, Feed.Builder feed) {
        feed.setMarksFrom(MarksFrom.newBuilder()
                        .setFeed(index)
                        .setFirstEpoch(FeedRules.firstEpoch(index, feed))
                        .setLastEpoch(feed.getEpoch()))
                .setEpoch(feed.getEpoch() + 1)
                .setPaused(true);
    }

    /** Just before its push is added. */
    static void load(ClusterState.Builder state, Dataset.Builder dataset, Push.Builder push, BeginPush begin) {
        String name = dataset.getSpec().getName();
        RunningRestore restore = dataset.getRestore();
        requireHolding(dataset, begin.getRestoreId());
        requireConfirmed(dataset, restore.getConfirmed());
        dataset.getPushesList().forEach(other -> Takeovers.requireAbortable(state, other));
        if (dataset.getStreamed() && !begin.hasNow() && !(restore.getCutsFirst() && begin.getTaken())) {
            throw Rejections.conflict(name + " took its first write as the restore began. Run the restore again");
        }
        List<Feed> feeds = begin.getRestoredFeedsList();
        if (!begin.getOfRestore()
                || begin.getPatch()
                || begin.getRestoredOriginsList().stream()
                        .anyMatch(origins -> origins.getFromCount() == 0 || origins.getToCount() == 0)
                || feeds.size() > (restore.getRewinds() ? FeedRules.MOST_FEEDS : 0)
                || (restore.getRewinds() && !succeed(feeds, dataset.getFeedsList()))) {
            throw Rejections.invalid("The restore's push doesn't fit the dataset's feeds");
        }
        push.addAllKeptLosses(begin.getRestoredOriginsList());
        long source = begin.getExported().getWrites().getDatasetId();
        Optional<List<SentFeed>> sentThere =
                source == dataset.getId() ? Optional.of(List.of()) : SentFeeds.since(state, source, name);
        push.setFeedsUnknown(restore.getRewinds() && sentThere.isEmpty());
        if (restore.getRewinds() && dataset.getFeedsUnknownSince() == 0) {
            dataset.setFeedsUnknownSince(begin.getExported().getFeedsUnknownSince());
        }
        Optional<Resends> resends = ResendRules.atLoad(dataset, feeds, sentThere.orElse(List.of()));
        resends.ifPresent(dataset.getRestoreBuilder().clearResends()::setResends);
        dataset.getRestoreBuilder()
                .setStage(Stage.LOADING)
                .setPushId(begin.getPushId())
                .setRewinds(!feeds.isEmpty())
                .addAllFeeds(feeds);
    }

    private static void requireHolding(DatasetOrBuilder dataset, long id) {
        if (dataset.getRestore().getId() != id || dataset.getRestore().getStage() != Stage.HOLDING) {
            throw Rejections.conflict(
                    "The restore of " + dataset.getSpec().getName() + " was undone, or another has taken its place");
        }
    }

    private static boolean succeed(List<Feed> planned, List<Feed> present) {
        return planned.size() >= present.size()
                && IntStream.range(0, present.size())
                        .allMatch(index -> planned.get(index).getEpoch()
                                >= present.get(index).getEpoch());
    }

    /** Throws CONFLICT if a restore would replace anything but an unfinished restore. */
    public static void requireConfirmed(DatasetOrBuilder dataset, boolean confirmed) {
        if (!confirmed
                && (dataset.getStreamed()
                        || !States.neededPushes(dataset).stream()
                                .allMatch(push -> mayBeUndone(dataset) && isOwn(dataset, push)))) {
            throw Rejections.conflict("A restore replaces all rows and streamed writes of "
                    + dataset.getSpec().getName() + ". Nothing was changed. To go ahead, add --confirm");
        }
    }

    /** Runs after every rule that changes the dataset, so that the record never disagrees with its push. */
    static void follow(ClusterState.Builder state, Dataset.Builder dataset, long offset) {
        if (!mayBeUndone(dataset)) {
            return;
        }
        Optional<Push> push = push(dataset);
        if (push.filter(own -> own.getStage() == Push.Stage.ACTIVATED).isPresent()) {
            serve(dataset, push.get());
        } else if (dataset.getRestore().getStage() == Stage.LOADING
                && push.filter(States::running).isEmpty()) {
            undo(state, dataset, offset, "Its restore has ended");
        } else if (dataset.getLossesAccepted() != dataset.getRestore().getLossesAccepted()
                && push.filter(Push::hasTakeoverHeartbeats).isEmpty()) {
            undo(state, dataset, offset, "A loss was accepted during the restore");
        } else {
            push.ifPresent(own -> abortWhatItWouldDrop(state, dataset, offset, own));
        }
    }

    /** Such a push or patch would be served, and then vanish. One that is still being written or held may yet outlast an undo. */
    private static void abortWhatItWouldDrop(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, Push own) {
        for (Push other : List.copyOf(dataset.getPushesList())) {
            PushState standing = PushState.of(other);
            if ((standing == PushState.LOADING || standing == PushState.ON_TRIAL)
                    && other.getId() != own.getId()
                    && wouldDrop(dataset, own, other)) {
                abort(
                        state,
                        dataset,
                        offset,
                        other,
                        "A running restore would drop it, since its data is older than the restore's cut, or it is a patch of another label");
            }
        }
    }

    private static boolean wouldDrop(DatasetOrBuilder dataset, Push own, Push other) {
        return switch (PushKind.of(other)) {
            case PATCH -> !Patches.staysOver(dataset, other, own);
            case FULL -> !VersionRules.overtakes(dataset, Patches.prospect(dataset, other), own);
            case MERGE, DELTAS, CHECKPOINT, REWRITE -> false;
        };
    }

    private static void serve(Dataset.Builder dataset, Push push) {
        RunningRestore.Builder restore = dataset.getRestoreBuilder().setStage(Stage.SERVED);
        if (push.getFeedsUnknown() && dataset.getFeedsUnknownSince() == 0) {
            dataset.setFeedsUnknownSince(push.getId());
        }
        if (restore.getRewinds()) {
            dataset.clearFeeds().addAllFeeds(restore.getFeedsList()).setRestoreSteps(dataset.getRestoreSteps() + 1);
            dataset.clearResends();
            if (restore.hasResends()) {
                dataset.setResends(restore.getResends());
            }
            List<Integer> rewound = named(dataset);
            rewound.forEach(
                    index -> dataset.getFeedsBuilder(index).setPaused(true).setRestoredPush(push.getId()));
            restore.clearFeeds()
                    .clearResends()
                    .clearHeldFeeds()
                    .addAllHeldFeeds(rewound)
                    .setRetiresBelow(rewound.isEmpty() ? 0 : push.getVersion());
        }
    }

    /** Does nothing once that restore is served, or has ended. */
    static void abort(ClusterState.Builder state, Dataset.Builder dataset, long offset, long id) {
        if (dataset.getRestore().getId() == id && mayBeUndone(dataset)) {
            undo(state, dataset, offset, AbortReasons.RESTORE_UNDONE);
        }
    }

    /** @param seen the record as the controller saw it */
    static void advance(ClusterState.Builder state, Dataset.Builder dataset, long offset, RunningRestore seen) {
        RunningRestore restore = dataset.getRestore();
        ClusterState now = state.build();
        if (restore.getId() != seen.getId()
                || restore.getStage() != seen.getStage()
                || !(isDue(now, dataset.build()) || awaitsCommand(now, dataset.build()))) {
            return;
        }
        if (mayBeUndone(dataset)) {
            undo(state, dataset, offset, "Its restore has stopped, or has failed in another member of the group");
        } else if (restore.getStage() == Stage.SERVED) {
            VersionRules.retireBelow(state, dataset, restore.getRetiresBelow());
            dataset.getRestoreBuilder().setStage(Stage.RESUMING);
        } else {
            restore.getHeldFeedsList()
                    .forEach(index -> dataset.getFeedsBuilder(index).clearPaused());
            VersionRules.dropUnneeded(dataset.clearRestore().setRestoreSteps(dataset.getRestoreSteps() + 1));
        }
    }

    private static void undo(ClusterState.Builder state, Dataset.Builder dataset, long offset, String reason) {
        abortPushes(state, dataset, offset, reason);
        dataset.getRestoreBuilder().setStage(Stage.RESUMING).clearFeeds().clearResends();
    }

    private static void abortPushes(ClusterState.Builder state, Dataset.Builder dataset, long offset, String reason) {
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (States.running(push) && isOwn(dataset, push)) {
                Takeovers.requireAbortable(state, push);
                abort(state, dataset, offset, push, reason);
            }
        }
    }

    private static void abort(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, Push push, String reason) {
        PushRules.abort(
                state,
                dataset,
                offset,
                push.getId(),
                PushFailure.newBuilder().setMessage(reason).build());
    }

    static void requireFeedsFree(DatasetOrBuilder dataset) {
        if (holdsFeeds(dataset)) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "The feed waits for a restore of " + dataset.getSpec().getName());
        }
    }

    static void requireWayBack(DatasetOrBuilder dataset) {
        if (dataset.getRestore().getStage() == Stage.SERVED
                && dataset.getRestore().getRetiresBelow() > 0) {
            throw Rejections.conflict(
                    "A restore has taken the feeds of "
                            + dataset.getSpec().getName()
                            + " back, and is giving up the earlier versions. Nothing was changed. Restore another backup, or push again");
        }
    }

    private static boolean isOwn(DatasetOrBuilder dataset, Push push) {
        long own = dataset.getRestore().getPushId();
        return own != 0 && (push.getId() == own || push.getOver() == own);
    }

    private static boolean mayBeUndone(DatasetOrBuilder dataset) {
        return dataset.getRestore().getStage() == Stage.HOLDING
                || dataset.getRestore().getStage() == Stage.LOADING;
    }

    private static Optional<Push> push(DatasetOrBuilder dataset) {
        return States.push(dataset, dataset.getRestore().getPushId());
    }

    private static List<Dataset> party(ClusterState state, Dataset dataset) {
        return dataset.getGroup().isEmpty() ? List.of(dataset) : Groups.members(state, dataset.getGroup());
    }

    private static List<Integer> named(DatasetOrBuilder dataset) {
        return IntStream.range(0, dataset.getFeedsCount())
                .filter(index -> !dataset.getFeeds(index).getName().isEmpty())
                .boxed()
                .toList();
    }
}
