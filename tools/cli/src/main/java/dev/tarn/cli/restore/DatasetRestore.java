package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.cli.push.FilePush;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.push.AsOf;
import dev.tarn.push.ExpectedRows;
import dev.tarn.push.Inheritance;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedRewind;
import dev.tarn.push.feed.PausedFeeds;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Consumer;

/** One dataset's part in a restore. Its steps block, and their order is explained in journal/restores.md. */
final class DatasetRestore {
    private final TarnClient client;
    private final Dataset dataset;
    private final String name;
    private final InputFiles files;
    private final BackupFile backup;
    private final Exported export;
    private final Optional<FeedRewind> feeds;
    private final Cut start;
    private final boolean confirmed;
    private Exported withIds;
    private PausedFeeds paused = PausedFeeds.NONE;

    /**
     * Changes nothing, and throws if the restore is to be refused.
     *
     * @param start taken before any backup was read. Later writes are to count on top of it
     */
    DatasetRestore(
            TarnClient client, Dataset dataset, Cut start, InputFiles files, boolean confirmed, boolean leaveFeeds) {
        this.start = start;
        this.confirmed = confirmed;
        this.client = client;
        this.dataset = dataset;
        this.files = files;
        name = dataset.getSpec().getName();
        backup = backupIn(files);
        export = files.exported().orElse(Exported.getDefaultInstance());
        withIds = export;
        BackupRows.requireFit(backup, dataset);
        requireConfirmedIf(!States.neverLoaded(dataset));
        feeds = leaveFeeds ? Optional.empty() : BackupFeeds.rewind(backup, export, dataset);
        requireFeedsFree(dataset);
        if (feeds.isPresent()) {
            BackupFeeds.requireEventTimes(client.admin().state(), export, dataset);
        }
        if (dataset.hasCanary()) {
            throw new TarnException(
                    ErrorCode.CONFLICT, "A canary of " + name + " is running. Activate or abort it first");
        }
        // The push asks this again, but by then the feeds have stopped.
        BackupRows.requireUnsuspected(backup, Inheritance.of(client, dataset, files.exports(), true, Confirmed.NONE));
        // This retires nothing, but finds a lack of the admin right while the feeds still run.
        retireBelow(0);
    }

    private void requireConfirmedIf(boolean discards) {
        if (discards && !confirmed) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "A restore replaces all rows and streamed writes of " + name + ". To go ahead, add --confirm");
        }
    }

    private void requireFeedsFree(Dataset now) {
        if (feeds.isEmpty() && now.getFeedsList().stream().anyMatch(Feed::getPaused)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "An unfinished restore has set the feeds of " + name
                            + " back, so they can't go on where they were. Run that restore again, or first give them up with `tarn feeds "
                            + name + " --forget FEED`");
        }
    }

    static BackupFile backupIn(InputFiles files) {
        return files.backup()
                .orElseThrow(
                        () -> new TarnException(
                                ErrorCode.INVALID,
                                "The input is not one .backup of `tarn export`, or its parts. Use `tarn push` for other files"));
    }

    Exported export() {
        return export;
    }

    boolean hasRewoundFeeds() {
        return !paused.epochs().isEmpty();
    }

    /** Does what may fail and needs no cut, while the feeds still run. It reads the whole backup, and so finds any damage. */
    void rehearse() {
        withIds = BackupRows.carryIds(client, dataset, backup, export);
        if (feeds.isPresent() && dataset.getFeedsCount() > 0) {
            // Only the controllers know all that a push needs, such as room in the log.
            await(beginPush(AsOf.NOW).abort(AbortReasons.BEGUN_AGAIN));
        }
    }

    private PushJob beginPush(AsOf moment) {
        return await(PushJob.begin(client, name, AsOf.restoring(withIds, moment), files.listedBytes()));
    }

    /** Stops the feeds, and takes the cut. */
    PushJob begin(Consumer<String> notes) {
        Dataset now = FeedEpoch.current(client.admin(), dataset);
        requireSameTarget(now);
        requireConfirmedIf(feeds.isPresent() && now.getStreamed() && now.getFeedsCount() > 0);
        paused = feeds.map(rewind -> rewind.pause(client, dataset)).orElse(PausedFeeds.NONE);
        PushJob job = beginPush(AsOf.NOW);
        try {
            job = fromStart(job, notes);
            requireSameTarget(job.dataset());
            if (feeds.isPresent()) {
                paused.requireAllOf(job.dataset());
            }
            return job;
        } catch (TarnException e) {
            await(job.abort(String.valueOf(e.getMessage())));
            throw e;
        }
    }

    /** Reading the backup takes time, in which others may change the dataset. */
    private void requireSameTarget(Dataset now) {
        if (now.getId() != dataset.getId() || !now.getGroup().equals(dataset.getGroup())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    name + " was made anew, or joined or left a group, during the restore. Run the restore again");
        }
        requireFeedsFree(now);
        requireConfirmedIf(States.hasPushedRows(now, States.currentVersion(now)));
    }

    /** Begins the push again at the restore's start, if writes have come since that can count on top of the backup. */
    private PushJob fromStart(PushJob late, Consumer<String> notes) {
        Dataset now = late.dataset();
        if (!now.getStreamed() || now.getId() != start.datasetId()) {
            return late;
        }
        if (now.getLossesAccepted() != start.lossesAccepted()) {
            throw new TarnException(
                    ErrorCode.CONFLICT, "A loss of " + name + " was accepted during the restore. Run it again");
        }
        Push push = States.push(now, late.target().pushId()).orElseThrow();
        String obstacle = "a push or a checkpoint has passed its start";
        // Another restore that took its cut meanwhile would otherwise be served after this one.
        if (Patches.reaches(start.offsets(), States.newestVersion(now).getCutList())
                && now.getPushesList().stream()
                        .filter(other -> other.getOfRestore() && States.running(other) && !other.equals(push))
                        .allMatch(other -> Patches.reaches(start.offsets(), other.getCutList()))) {
            var since = WritesSinceStart.read(client, now, start, push.getCutList(), hasRewoundFeeds(), backup);
            if (since.shouldCount()) {
                await(late.abort(AbortReasons.BEGUN_AGAIN));
                return beginPush(AsOf.cut(start));
            }
            requireConfirmedIf(since.fed() + since.others() > 0);
            if (since.others() == 0) {
                return late;
            }
            obstacle = since.fed() > 0
                    ? "a feed or `tarn write` wrote while the backup was read"
                    : "a write that the backup has was sent again while that was read";
        }
        requireConfirmedIf(true);
        notes.accept("The restore of " + name + " also discards the writes from its start at " + start.time()
                + " until " + Instant.ofEpochMilli(push.getAsOfMs()) + ", since " + obstacle
                + ". Send them again, unless `tarn ingest` has sent them.");
        return late;
    }

    /** The push of a group's member is held. */
    PushResult push(PushJob job, Consumer<String> notes) throws IOException {
        FilePush push = new FilePush(client, job, null, false, ExpectedRows.ANY, notes);
        push.restoreExactly();
        return dataset.getGroup().isEmpty()
                ? push.run(files, PushJob.Option.UNCHECKED)
                : push.run(files, PushJob.Option.UNCHECKED, PushJob.Option.HOLD);
    }

    /** Call it once the backup is served, as that version. */
    void resumeFeeds(long version, Consumer<String> notes) {
        if (hasRewoundFeeds()) {
            // The messages that are sent again would count twice there.
            retireBelow(version);
            if (FeedEpoch.current(client.admin(), dataset).getVersionsList().stream()
                    .anyMatch(Version::getRollback)) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        name + " was rolled back during the restore, so its feeds wait. Run the restore again");
            }
        }
        paused.resume(client.admin(), dataset);
        for (Feed feed : FeedEpoch.current(client.admin(), dataset).getFeedsList()) {
            if (feed.getTrust() == Feed.Trust.LOST && paused.epochs().containsKey(feed.getName())) {
                notes.accept("A loss of the log has taken the record of what the feed " + feed.getName()
                        + " had sent. It won't send anything again, and will say how to go on.");
            }
        }
    }

    private void retireBelow(long version) {
        await(client.admin()
                .submit(Command.newBuilder()
                        .setDataset(name)
                        .setDatasetId(dataset.getId())
                        .setRetireBelow(version)
                        .build()));
    }
}
