package dev.tarn.cli.write;

import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.Replays;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * An input that adds or appends, and has no {@code --feed}. It becomes a feed that is named after its content, so any number
 * can be written at once. It takes the place of an earlier one, and remembers the fingerprints of those that had the place.
 */
public final class UnnamedInput {
    private static final int FINISHED_KEPT = 8;
    private static final int INPUTS_PER_PLACE = 250;
    /** Past this, an input that may have been abandoned loses its place too. */
    private static final int MOST_PLACES = 64;

    private static final long ABANDONED_MS = Duration.ofDays(1).toMillis();
    private static final String PIPE = FeedRules.UNNAMED + "pipe-";

    enum Kind {
        FILES,
        FILES_WITH_IDS,
        /** It is known by its first write, and its rows by their ids in place of marks. */
        PIPE_WITH_IDS
    }

    private final Kind kind;
    private final long fingerprint;
    private final String name;
    private final long writtenMs;
    private final long nowMs;
    private final boolean countsAgain;
    private boolean isRerun;

    /**
     * @param writtenMs of its newest file; 0 for a pipe
     * @param nowMs on the log's clock
     */
    UnnamedInput(Kind kind, long fingerprint, long writtenMs, long nowMs, Confirmed confirmed) {
        this.kind = kind;
        this.fingerprint = fingerprint;
        // A file from the future would make all later ones look old.
        this.writtenMs = kind == Kind.PIPE_WITH_IDS ? 0 : Math.clamp(writtenMs, 1, nowMs);
        this.nowMs = nowMs;
        name = (kind == Kind.PIPE_WITH_IDS ? PIPE : FeedRules.UNNAMED)
                + HexFormat.of().toHexDigits(fingerprint);
        countsAgain = confirmed.has(Check.REPEATED_INPUT);
    }

    /** Whether {@link #placeIn} has last found it to go on from an earlier run. */
    boolean isRerun() {
        return isRerun;
    }

    /** Whether it is the prompt retry of a finished input with ids that has lost its place. Nothing is then left to send. */
    boolean isSaved(Dataset dataset) {
        if (kind != Kind.FILES_WITH_IDS || FeedRules.indexOf(dataset, name) >= 0 || mayHaveLostRows(dataset)) {
            return false;
        }
        return dataset.getFeedsList().stream().anyMatch(feed -> {
            int at = feed.getInputsList().lastIndexOf(fingerprint) - feed.getInputsCount() + feed.getInputTimesCount();
            return at >= 0
                    && !feed.getPaused()
                    && feed.getInputsList().contains(fingerprint)
                    && nowMs - feed.getInputTimes(at).getBeganMs() < Limits.ID_WINDOW_MS;
        });
    }

    /** Throws if the dataset has had the input, and nothing says whether this is a retry. */
    FeedEpoch.Placed placeIn(Dataset dataset) {
        int own = FeedRules.indexOf(dataset, name);
        isRerun = own >= 0
                && !FileFeed.wasLeftByRestore(dataset, dataset.getFeeds(own))
                && continues(dataset.getFeeds(own), FeedRules.generation(dataset));
        if (!isRerun && !countsAgain) {
            requireNew(dataset);
        }
        int index = own >= 0 ? own : placeToTake(dataset);
        Feed before = FeedRules.at(dataset, index);
        Feed.Builder feed = isRerun
                ? before.toBuilder()
                : Feed.newBuilder()
                        .setName(name)
                        .setEpoch(before.getEpoch() + 1)
                        .setPaused(before.getPaused())
                        .addAllInputs(latest(before.getInputsList(), INPUTS_PER_PLACE - 1))
                        .addInputs(fingerprint)
                        .addAllInputTimes(latest(before.getInputTimesList(), INPUTS_PER_PLACE - 1))
                        .addInputTimes(Feed.InputTimes.newBuilder()
                                .setBeganMs(kind == Kind.FILES_WITH_IDS ? nowMs : 0)
                                .setWrittenMs(writtenMs))
                        .setForgottenWrittenMs(forgottenWrittenMs(before, INPUTS_PER_PLACE - 1))
                        .setInputMs(nowMs);
        return new FeedEpoch.Placed(
                index, feed.setInputDetail(FeedRules.generation(dataset)).setUnfinished(true));
    }

    /** A finished input may lack rows again after a loss or a restore. */
    private boolean continues(Feed feed, long generation) {
        // The log may not show the ids that a backup has.
        if (feed.getInputsCount() == 0
                || (kind == Kind.PIPE_WITH_IDS && feed.getRestored())
                || (countsAgain && feed.getTrust() == Feed.Trust.LOST)) {
            return false;
        }
        return feed.getUnfinished()
                || (kind != Kind.FILES && nowMs - feed.getInputMs() < Limits.ID_WINDOW_MS)
                || (!countsAgain && (feed.getRestored() || feed.getInputDetail() != generation));
    }

    private void requireNew(Dataset dataset) {
        List<String> places = dataset.getFeedsList().stream()
                .filter(feed -> feed.getInputsList().contains(fingerprint))
                .map(Feed::getName)
                .toList();
        if (!places.isEmpty()) {
            boolean isInDoubt = places.contains(Replays.OF_BACKUP) || mayHaveLostRows(dataset);
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    dataset.getSpec().getName() + " has had this input before, by its "
                            + (kind == Kind.PIPE_WITH_IDS ? "first row" : "bytes")
                            + ", so its additions and appends would count twice. A run that finished needs no retry"
                            + (isInDoubt ? ", unless a loss or an older backup has taken its rows since" : "")
                            + ". To count them all again, add "
                            + Check.REPEATED_INPUT.flag()
                            + ". If a job's new files can equal earlier ones, name them with --feed and --run");
        }
        if (writtenMs > 0
                && dataset.getFeedsList().stream().anyMatch(feed -> writtenMs <= feed.getForgottenWrittenMs())) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    dataset.getSpec().getName()
                            + " may have had this input before, since it no longer remembers all inputs of that age."
                            + " Its additions and appends would then count twice. If it is new, add "
                            + Check.REPEATED_INPUT.flag() + ", or give --feed");
        }
    }

    private static boolean mayHaveLostRows(Dataset dataset) {
        return States.restoredWrites(dataset).getDatasetId() != 0 || FeedRules.generation(dataset) > 0;
    }

    /** Once the place has kept only so many of its inputs. */
    private static long forgottenWrittenMs(Feed place, int kept) {
        return place.getInputTimesList().stream()
                .limit(Math.max(0, place.getInputTimesCount() - kept))
                .mapToLong(Feed.InputTimes::getWrittenMs)
                .reduce(place.getForgottenWrittenMs(), Math::max);
    }

    private int placeToTake(Dataset dataset) {
        List<Feed> places = dataset.getFeedsList().stream()
                .filter(feed -> FeedRules.isUnnamed(feed)
                        && !feed.getPaused()
                        && !feed.getName().equals(Replays.OF_BACKUP))
                .sorted(Comparator.comparingLong(Feed::getInputMs))
                .toList();
        List<Feed> finished =
                places.stream().filter(feed -> !feed.getUnfinished()).toList();
        Optional<Feed> taken = finished.size() >= FINISHED_KEPT
                ? Optional.of(finished.getFirst())
                : places.stream()
                        .filter(_ -> places.size() >= MOST_PLACES)
                        .filter(feed -> feed.getName().startsWith(PIPE) || nowMs - feed.getInputMs() > ABANDONED_MS)
                        .findFirst();
        return FeedEpoch.indexFor(dataset, taken.map(Feed::getName).orElse(name));
    }

    /** Has a dataset refuse the unnamed inputs and the replays of a backup that it gets without their marks. Blocks. */
    public static void noteAll(Admin admin, Dataset dataset, Collection<Feed> saved) {
        List<Long> inputs = saved.stream()
                .filter(FeedRules::isUnnamed)
                .sorted(Comparator.comparingLong(Feed::getInputMs))
                .flatMap(feed -> feed.getInputsList().stream())
                .toList();
        List<Long> replays = Replays.of(saved.toArray(Feed[]::new));
        if (!inputs.isEmpty() || !replays.isEmpty()) {
            var _ = FeedEpoch.open(
                    admin,
                    dataset,
                    Replays.OF_BACKUP,
                    feed -> feed.clearEarlierReplays()
                            .addAllEarlierReplays(replays)
                            .setForgottenWrittenMs(saved.stream()
                                    .mapToLong(Feed::getForgottenWrittenMs)
                                    .reduce(feed.getForgottenWrittenMs(), Math::max))
                            .clearInputs()
                            .addAllInputs(latest(inputs, 2 * FINISHED_KEPT * INPUTS_PER_PLACE)));
        }
    }

    private static <T> List<T> latest(List<T> inputs, int count) {
        return inputs.subList(Math.max(0, inputs.size() - count), inputs.size());
    }
}
