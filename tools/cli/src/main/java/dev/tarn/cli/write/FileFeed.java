package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.RestoreRules;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedIds;
import dev.tarn.push.feed.FeedMarks;
import dev.tarn.push.feed.FileRun;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.WriteRules;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Marks the rows of a {@link FileRun}, so that each counts once however often it is written. Blocks. */
final class FileFeed {
    private static final int TRIES = 12;
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final TarnClient client;
    private final Dataset dataset;
    private final long run;
    private final FeedEpoch epoch;
    private final boolean isRerun;
    private final boolean numbersMarks;
    private final Marker marker;
    private final FeedIds ids;
    private long rows;

    /** The values of {@code --feed} and {@code --run}. */
    record Name(String feed, String run) {}

    /** Begins or resumes the run. Throws if its rows could count twice, or only in part. */
    FileFeed(TarnClient client, Dataset dataset, WriteRules rules, String name, FileRun input, Confirmed confirmed) {
        this.client = client;
        this.dataset = dataset;
        run = input.number();
        long nowMs = await(Cut.logTime(client, dataset)).toEpochMilli();
        Dataset before = FeedEpoch.current(client.admin(), dataset);
        UnknownFeeds.requireNew(client, before, name, confirmed);
        endNeedlessWait(before, name, input);
        AtomicBoolean isNew = new AtomicBoolean();
        epoch = FeedEpoch.open(client.admin(), dataset, name, feed -> {
            Dataset now = States.requireDataset(
                    client.admin().state(), dataset.getSpec().getName(), dataset.getId());
            isNew.set(
                    input.begin(now, feed, nowMs, (asked, wanted) -> positions(now, asked, input, wanted), confirmed));
        });
        isRerun = !isNew.get();
        numbersMarks = !epoch.feed().getRun().getUnnumberedMarks();
        marker = new Marker(dataset.getSpec(), epoch.index(), epoch.epoch(), 0).onlyIn(epoch.generation());
        ids = new FeedIds(rules, epoch, numbersMarks ? run : 0);
    }

    /** An accepted loss awaits every feed. If it took nothing of this one, the job's next run needs no operator. */
    private void endNeedlessWait(Dataset now, String name, FileRun input) {
        int index = FeedRules.indexOf(now, name);
        if (ResendRules.awaits(now, index)
                && !now.getLossUnmarked()
                && !RestoreRules.holdsFeeds(now)
                && input.findsNothingMissing(now, index, (asked, wanted) -> positions(now, asked, input, wanted))) {
            new FeedEpoch(index, now.getFeeds(index), FeedRules.generation(now)).reportCaughtUp(client.admin(), now);
        }
    }

    private List<List<Long>> positions(Dataset now, Feed feed, FileRun input, Predicate<List<List<Long>>> wanted) {
        FeedEpoch stored = new FeedEpoch(FeedRules.indexOf(now, feed.getName()), feed, FeedRules.generation(now));
        String wayOn = "Or push rows that have this input, and go on with run "
                + (feed.getRun().getNumber() + 1) + ". If the rows have none of it, " + input.underAnotherName(feed);
        for (int tries = 1; ; tries++) {
            List<List<Long>> positions =
                    FeedMarks.ask(client.admin(), now, stored).require(0, wayOn);
            if (tries == TRIES || wanted.test(positions)) {
                return positions;
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }

    boolean isRerun() {
        return isRerun;
    }

    /** For each row in turn. */
    List<Change> mark(List<Change> row) {
        long[] position = numbersMarks ? new long[] {run, rows++} : new long[] {rows++};
        return row.stream()
                .map(change -> marker.mark(ids.scoped(change), position))
                .toList();
    }

    /** Once all rows are saved. */
    void finish() {
        if (numbersMarks) {
            markEnd();
        }
        Dataset now = FeedEpoch.current(client.admin(), dataset);
        Feed.Run highest = epoch.feed().getRun();
        if (!epoch.holdsIn(now) || !now.getFeeds(epoch.index()).getRun().equals(highest)) {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "Some rows may not have counted, since the feed began another run meanwhile, or the dataset was restored or lost writes. Run it again");
        }
        var _ = epoch.change(client.admin(), dataset, feed -> {
            if (feed.getRun().getNumber() == run) {
                feed.clearUnfinished();
            }
        });
        FeedEpoch.outwaitOpening(client.admin(), dataset);
    }

    /** Lets a backup or a loss show that a partition has all of the run. A missing mark only makes the run look unfinished there. */
    private void markEnd() {
        Dataset now = FeedEpoch.current(client.admin(), dataset);
        marker.reach(Longs.toArray(FileRuns.end(run)));
        await(StreamMarks.all(IntStream.range(
                                0, now.getStreamed() ? now.getSpec().getPartitions() : 0)
                        .mapToObj(partition -> client.log()
                                .append(
                                        Topic.stream(now),
                                        partition,
                                        MarkRecords.passing(
                                                now,
                                                marker.passing(partition).stream()
                                                        .toList())))
                        .toList())
                .exceptionally(_ -> List.of()));
    }
}
