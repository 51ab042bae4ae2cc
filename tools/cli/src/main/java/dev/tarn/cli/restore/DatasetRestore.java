package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Streams;
import dev.tarn.cli.push.FilePush;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.input.InputFiles;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.RestoreRules;
import dev.tarn.push.Compression;
import dev.tarn.push.ExpectedRows;
import dev.tarn.push.Inheritance;
import dev.tarn.push.PushJob;
import dev.tarn.push.RestoreJob;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedRewind;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Reads one dataset's backup for a {@link RestoreJob}. Its steps block. */
final class DatasetRestore {
    private static final long RENEW_EVERY_S = 10;
    private static final long UNDO_WAIT_S = 30;
    private static final long UNDO_WAIT_AT_SIGNAL_S = 5;

    private final TarnClient client;
    private final Dataset dataset;
    private final InputFiles files;
    private final BackupFile backup;
    private final Exported export;
    private final boolean leaveFeeds;
    private final LateNotes lateNotes = new LateNotes();

    record Result(long version, long keys, boolean feedsRewound) {}

    /** Changes nothing, and throws if the backup's definition doesn't fit the dataset. */
    DatasetRestore(TarnClient client, Dataset dataset, InputFiles files, boolean leaveFeeds) {
        this.client = client;
        this.dataset = dataset;
        this.files = files;
        backup = backupIn(files);
        export = files.exported().orElse(Exported.getDefaultInstance());
        BackupRows.requireFit(backup, dataset);
        this.leaveFeeds = leaveFeeds;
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

    /** Restores one dataset, or all members of a group. It undoes a restore that fails. */
    static Result run(
            TarnClient client,
            List<DatasetRestore> all,
            boolean confirmed,
            boolean separateKeys,
            Consumer<String> notes)
            throws IOException {
        all.forEach(one -> RestoreRules.requireConfirmed(one.dataset, confirmed));
        // Replicas should know the backup's ids from the cut on. But the writes of a long search for them must not be
        // lost.
        boolean cutsFirst = !all.stream().allMatch(one -> one.backup.locatesNotes());
        List<RestoreJob.Part> parts =
                cutsFirst ? all.stream().map(DatasetRestore::withoutNotes).toList() : withNotes(all, false);
        RestoreJob restore = new RestoreJob(client, parts);
        Thread onSignal = new Thread(() -> undo(restore, UNDO_WAIT_AT_SIGNAL_S));
        Runtime.getRuntime().addShutdownHook(onSignal);
        List<PushJob> jobs = List.of();
        try {
            if (cutsFirst) {
                jobs = beginWithCut(client, restore, all, confirmed, separateKeys, notes);
            } else {
                await(restore.hold(confirmed, separateKeys));
                jobs = begin(restore, parts);
            }
            jobs.forEach(job -> notes.accept(announcement(job.dataset())));
            long keys = 0;
            for (int i = 0; i < all.size(); i++) {
                keys += all.get(i).upload(jobs.get(i), notes);
            }
            long version = await(restore.serve());
            jobs.forEach(job -> noteFeeds(job.dataset(), notes));
            return new Result(
                    version,
                    keys,
                    jobs.stream().anyMatch(job -> job.dataset().getRestore().getRewinds()));
        } catch (IOException | RuntimeException e) {
            // A push that may yet be served is left to the controllers.
            if (jobs.isEmpty() || TarnException.from(e).code() != ErrorCode.OUTCOME_UNKNOWN) {
                undo(restore, UNDO_WAIT_S);
            }
            throw e;
        } finally {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        }
    }

    /** If the controllers can't be told, they undo it themselves once it goes quiet. */
    private static void undo(RestoreJob restore, long seconds) {
        await(restore.abort().handle((_, _) -> true).completeOnTimeout(false, seconds, SECONDS));
    }

    private static List<PushJob> begin(RestoreJob restore, List<RestoreJob.Part> parts) {
        return await(StreamMarks.all(parts.stream().map(restore::begin).toList()));
    }

    /** For backups that must be read whole to find their notes. */
    private static List<PushJob> beginWithCut(
            TarnClient client,
            RestoreJob restore,
            List<DatasetRestore> all,
            boolean confirmed,
            boolean separateKeys,
            Consumer<String> notes) {
        List<Long> fed = all.stream()
                .filter(one -> BackupFeeds.mayResend(client.admin().state(), one.backup, one.export, one.dataset))
                .map(one -> one.dataset.getId())
                .toList();
        Map<Long, Cut> cuts = await(restore.cutFirst(confirmed, separateKeys, !all.getFirst().leaveFeeds, fed));
        List<Dataset> atCut = all.stream()
                .map(one -> FeedEpoch.current(client.admin(), one.dataset))
                .toList();
        notes.accept("The backup is of an earlier release, and must first be read for its marks and write ids.");
        List<RestoreJob.Part> parts;
        try (ScheduledExecutorService renewals = Executors.newSingleThreadScheduledExecutor()) {
            // A restore that has ended is noticed below.
            var _ = renewals.scheduleWithFixedDelay(
                    () -> await(restore.renew().handle((_, _) -> true)), RENEW_EVERY_S, RENEW_EVERY_S, SECONDS);
            parts = withNotes(all, true);
        }
        await(restore.useNotes(parts));
        List<PushJob> jobs = begin(restore, parts);
        for (int i = 0; i < all.size(); i++) {
            Dataset begun = jobs.get(i).dataset();
            boolean closedLate = ResendRules.refusesWrites(begun) && !ResendRules.refusesWrites(atCut.get(i));
            all.get(i).lateNotes.requireHarmless(client, begun, requireNonNull(cuts.get(begun.getId())), closedLate);
        }
        return jobs;
    }

    private RestoreJob.Part withoutNotes() {
        return new RestoreJob.Part(dataset, export, Optional.empty(), files.listedBytes());
    }

    /** Throws if a backup's notes don't fit its dataset. Otherwise it appends their ids. */
    private static List<RestoreJob.Part> withNotes(List<DatasetRestore> all, boolean isAfterCut) {
        List<Optional<FeedRewind>> feeds =
                all.stream().map(DatasetRestore::checkedFeeds).toList();
        return Streams.zip(all.stream(), feeds.stream(), (one, rewind) -> one.carryIds(rewind, isAfterCut))
                .toList();
    }

    private Optional<FeedRewind> checkedFeeds() {
        Optional<FeedRewind> feeds = leaveFeeds ? Optional.empty() : BackupFeeds.rewind(backup, export, dataset);
        if (feeds.isPresent()) {
            BackupFeeds.requireEventTimes(client.admin().state(), export, dataset);
        }
        BackupRows.requireUnsuspected(backup, Inheritance.of(client, dataset, files.exports(), true, Confirmed.NONE));
        return feeds;
    }

    private RestoreJob.Part carryIds(Optional<FeedRewind> feeds, boolean isAfterCut) {
        Exported carried = BackupRows.carryIds(client, dataset, backup, export, isAfterCut ? lateNotes::add : _ -> {});
        return new RestoreJob.Part(dataset, carried, feeds, files.listedBytes());
    }

    private static String announcement(Dataset begun) {
        String kept = "The restore of " + begun.getSpec().getName()
                + " has taken its cut: writes and patches from now on are kept.";
        return ResendRules.isClosed(begun) ? kept + " But " + ResendRules.explain(begun) + "." : kept;
    }

    /** Returns the number of keys. */
    private long upload(PushJob job, Consumer<String> notes) throws IOException {
        FilePush push = new FilePush(client, job, null, Compression.WHERE_IT_PAYS, ExpectedRows.ANY, notes);
        push.restoreExactly();
        return (dataset.getGroup().isEmpty()
                        ? push.run(files, PushJob.Option.UNCHECKED)
                        : push.run(files, PushJob.Option.UNCHECKED, PushJob.Option.HOLD))
                .keys();
    }

    private static void noteFeeds(Dataset begun, Consumer<String> notes) {
        if (States.push(begun, begun.getRestore().getPushId())
                .filter(Push::getFeedsUnknown)
                .isPresent()) {
            notes.accept(
                    "This cluster has no record of the backup's dataset, so "
                            + begun.getSpec().getName()
                            + " can't wait for a feed that began after the backup. Run any such feed before the other writers.");
        }
        for (Feed feed : begun.getRestore().getFeedsList()) {
            if (feed.getTrust() == Feed.Trust.LOST && !feed.getName().isEmpty()) {
                notes.accept("A loss of the log has taken the record of what the feed " + feed.getName()
                        + " had sent. It won't send anything again, and will say how to go on.");
            }
        }
    }
}
