package dev.tarn.push.feed;

import static dev.tarn.client.TarnClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.Admin;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.FeedRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** What the servers know of how far a feed has come. A sender that resumes asks here, and stops if they can't tell. */
public record FeedMarks(FeedEpoch epoch, List<MarkTable> partitions) {
    private static final int PARTITIONS_ASKED_AT_ONCE = 64;
    private static final int TRIES = 120;
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** Throws UNAVAILABLE unless a replica of each partition answers. Blocks. */
    public static FeedMarks ask(Admin admin, Dataset known, FeedEpoch epoch) {
        List<MarkTable> answers = ofAllFeeds(admin, FeedEpoch.current(admin, known));
        for (int tries = 1;
                tries < TRIES && !haveReached(answers, epoch) && epoch.holdsIn(FeedEpoch.current(admin, known));
                tries++) {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
            answers = ofAllFeeds(admin, FeedEpoch.current(admin, known));
        }
        // Marks are found to be lost only at the end of an acceptance, which may have come since the feed was opened.
        Feed now = FeedRules.at(FeedEpoch.current(admin, known), epoch.index());
        boolean lost = now.getEpoch() == epoch.epoch() && now.getTrust() == Feed.Trust.LOST;
        return new FeedMarks(lost ? new FeedEpoch(epoch.index(), now, epoch.generation()) : epoch, answers);
    }

    /** A restore wakes its feeds once the log has the start of their epochs, which replicas may read a moment later. */
    private static boolean haveReached(List<MarkTable> answers, FeedEpoch epoch) {
        return !epoch.feed().hasMarksFrom()
                || epoch.feed().getTrust() == Feed.Trust.LOST
                || answers.stream().allMatch(marks -> marks.hasBegun(epoch.index(), epoch.epoch()));
    }

    /** By partition. It needs no controller. */
    static List<MarkTable> ofAllFeeds(Admin admin, Dataset dataset) {
        Semaphore room = new Semaphore(PARTITIONS_ASKED_AT_ONCE);
        List<CompletableFuture<MarkTable>> tables = new ArrayList<>();
        for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
            room.acquireUninterruptibly();
            tables.add(ask(admin, dataset, partition).whenComplete((table, failure) -> room.release()));
        }
        return await(StreamMarks.all(tables));
    }

    private static CompletableFuture<MarkTable> ask(Admin admin, Dataset dataset, int partition) {
        return admin.marks(dataset, partition).thenApply(answers -> {
            if (answers.isEmpty()) {
                throw new TarnException(
                        ErrorCode.UNAVAILABLE, "No replica of partition " + partition + " gives its marks");
            }
            MarkTable marks = new MarkTable();
            answers.forEach(marks::add);
            return marks;
        });
    }

    /**
     * The source's position in each partition, which is empty where the rows have nothing of it. Throws if one is unknown.
     *
     * @param wayOn a sentence on what the user can do then, besides a restore
     */
    public List<List<Long>> require(int source, String wayOn) {
        return partitions.stream()
                .map(marks -> marks.lookUp(epoch.index(), epoch.feed(), source)
                        .orElseThrow(() -> new TarnException(
                                ErrorCode.CONFLICT,
                                "Nothing says which messages of the feed "
                                        + epoch.feed().getName()
                                        + " the rows have, since the log has lost that record or a backup was"
                                        + " loaded without it. Sent again, they could count twice or replace newer rows. `tarn restore` brings the record back, from a backup that was made before any such loss was accepted. "
                                        + wayOn)))
                .toList();
    }

    /** The highest position of any source in any partition. Empty if there is none. */
    public List<Long> highest() {
        return partitions.stream()
                .flatMap(marks -> marks.sources(epoch.index(), epoch.epoch()).stream()
                        .flatMap(source -> marks.lookUp(epoch.index(), epoch.feed(), source).stream()))
                .max(MarkTable.ORDER)
                .orElse(List.of());
    }
}
