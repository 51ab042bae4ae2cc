package dev.tarn.cli.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.client.Admin;
import dev.tarn.input.InputFiles;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedIds;
import dev.tarn.push.feed.FeedMarks;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.WriteRules;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Marks an input's rows by their numbers, so that each counts once however often it is written. Each input has its own epoch. */
public final class FileFeed {
    public static final int INPUTS_KEPT = 100;

    private final Admin admin;
    private final Dataset dataset;
    private final FeedEpoch epoch;
    private final Marker marker;
    private final UnaryOperator<Change> ids;
    private final boolean isRerun;
    private long rows;

    /** A feed, and the run if the user has named one. */
    record Name(String feed, @Nullable String run) {
        Identity of(InputFiles files, WriteRules rules) {
            long content = files.fingerprint(rules.text());
            return run == null
                    ? new Identity(content, files.stamp(), false)
                    : new Identity(KeyHash.of(run.getBytes(UTF_8)), content, true);
        }
    }

    /**
     * @param key the run, or else the content
     * @param detail a run's content, or else the files' names and times
     */
    record Identity(long key, long detail, boolean isRun) {}

    static FileFeed named(
            Admin admin,
            Dataset dataset,
            WriteRules rules,
            String name,
            Identity input,
            long nowMs,
            Confirmed confirmed) {
        AtomicBoolean isNew = new AtomicBoolean();
        FeedEpoch epoch = FeedEpoch.open(admin, dataset, name, feed -> {
            boolean wasLeft = wasLeftByRestore(
                    States.requireDataset(admin.state(), dataset.getSpec().getName(), dataset.getId()), feed);
            isNew.set(begin(feed, input, wasLeft, confirmed));
            feed.setInputMs(isNew.get() ? nowMs : feed.getInputMs());
        });
        return new FileFeed(admin, dataset, epoch, !isNew.get(), new FeedIds(rules, epoch, 0)::scoped);
    }

    /** Its ids match those of any client. */
    static FileFeed unnamed(Admin admin, Dataset dataset, UnnamedInput input) {
        FeedEpoch epoch = FeedEpoch.put(admin, dataset, input::placeIn);
        return new FileFeed(admin, dataset, epoch, input.isRerun(), UnaryOperator.identity());
    }

    private FileFeed(Admin admin, Dataset dataset, FeedEpoch epoch, boolean isRerun, UnaryOperator<Change> ids) {
        this.admin = admin;
        this.dataset = dataset;
        this.epoch = epoch;
        this.isRerun = isRerun;
        this.ids = ids;
        if (isRerun && epoch.mayLackMarks()) {
            var _ = FeedMarks.ask(admin, dataset, epoch)
                    .require(
                            0,
                            "Or push rows that have this input, and go on with the next one"
                                    + (epoch.feed().getUnfinished() && !FeedRules.isUnnamed(epoch.feed())
                                            ? ", adding " + Check.UNFINISHED_INPUT.flag()
                                            : ""));
        }
        marker = new Marker(dataset.getSpec(), epoch.index(), epoch.epoch(), 0).onlyIn(epoch.generation());
    }

    boolean isRerun() {
        return isRerun;
    }

    /** For each row in turn. */
    List<Change> mark(List<Change> row) {
        long number = rows++;
        return row.stream()
                .map(change -> marker.mark(ids.apply(change), number))
                .toList();
    }

    /** Once all rows are saved. */
    void finish() {
        if (!epoch.holdsIn(FeedEpoch.current(admin, dataset))) {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "Some rows may not have counted, since the feed was given another input meanwhile, or the dataset lost writes. Run it again");
        }
        var _ = epoch.change(admin, dataset, Feed.Builder::clearUnfinished);
    }

    /** Whether a restore has replaced the rows since the last input began, and left its marks as they were. */
    static boolean wasLeftByRestore(Dataset dataset, FeedOrBuilder feed) {
        return feed.getTrust() != Feed.Trust.LOST
                && States.pushBeneath(dataset, States.currentVersion(dataset).getPushId())
                        .filter(push -> push.getOfRestore() && feed.getInputMs() <= push.getAsOfMs())
                        .filter(push -> !feed.getRestored()
                                || (feed.getRestoredPush() != 0 && feed.getRestoredPush() != push.getId()))
                        .isPresent();
    }

    /** Returns whether the input is a new one, whose rows will all count. Throws if that is in doubt. */
    static boolean begin(Feed.Builder feed, Identity input, boolean wasLeft, Confirmed confirmed) {
        List<Long> inputs = List.copyOf(feed.getInputsList());
        boolean isLast = !inputs.isEmpty() && inputs.getLast() == input.key;
        if (isLast && wasLeft && !confirmed.has(Check.REPEATED_INPUT)) {
            throw refusal(
                    feed,
                    "has had this input before a restore that left the feeds as they were, so nothing says which of its rows are there. If the backup is older than the input, add "
                            + Check.REPEATED_INPUT.flag() + " to count them all");
        }
        // A retry may fetch its files anew.
        if (isLast && !wasLeft && (feed.getInputDetail() == input.detail || (feed.getUnfinished() && !input.isRun))) {
            return false;
        }
        if (!confirmed.has(Check.REPEATED_INPUT) && inputs.contains(input.key)) {
            throw refusal(
                    feed,
                    "has had this input before"
                            + (input.isRun
                                    ? ", by its run's name"
                                    : ", by its bytes. Name each input with --run if new ones can be equal")
                            + ". To count its rows again, add " + Check.REPEATED_INPUT.flag());
        }
        if (!confirmed.has(Check.UNFINISHED_INPUT) && feed.getUnfinished() && !(isLast && wasLeft)) {
            throw refusal(
                    feed,
                    "has not finished its last input, and this one differs. Run that command again. To go on without the rest"
                            + " of it, though rows that are in both count twice, add " + Check.UNFINISHED_INPUT.flag());
        }
        FeedEpoch.nextEpoch(feed)
                .clearInputs()
                .addAllInputs(inputs.subList(Math.max(0, inputs.size() + 1 - INPUTS_KEPT), inputs.size()))
                .addInputs(input.key)
                .setInputDetail(input.detail)
                .setUnfinished(true);
        return true;
    }

    private static TarnException refusal(Feed.Builder feed, String cause) {
        return new TarnException(ErrorCode.CONFLICT, "The feed " + feed.getName() + " " + cause);
    }
}
