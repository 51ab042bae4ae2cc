package dev.tarn.server.feed;

import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.BaseFeed;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchBase;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.server.feed.Survey.Answer;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.store.Base;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills a base with the blocks of its push. They come the way that the replica's stream does: from its leader, or from
 * the log. A replica that is late for the push first looks for a donor: a peer that holds the base whole, or one in its
 * region that has more of it.
 */
final class BasePuller {
    private static final long REVIEW_MS = 200;
    private static final long SURVEY_MS = 2_000;
    private static final String LOG = "log";

    private final HostedReplica replica;
    private final Host host;
    private final HostedBase hosted;
    private final Base base;
    private final Activity activity;
    private final boolean beganLate;
    private final boolean beganAsRebuild;
    private Activity reading;
    private Log.@Nullable Cursor cursor;
    /** A peer's address, or {@link #LOG}. */
    private @Nullable String source;

    private @Nullable String donor;
    private boolean surveying;
    private boolean surveyed;
    private long nextSurveyMs = Long.MIN_VALUE;

    BasePuller(HostedReplica replica, HostedBase hosted, Base base, Activity activity) {
        this.replica = replica;
        this.hosted = hosted;
        this.base = base;
        this.activity = activity;
        host = replica.host();
        beganAsRebuild = use() == Budget.Use.REBUILD;
        beganLate = hosted.push().hasManifest() || !replica.view().caughtUp();
        reading = activity.child();
        activity.after(0, () -> activity.repeat(REVIEW_MS, this::review));
    }

    void stop() {
        leave();
        activity.stop();
    }

    private void review() {
        // A job of an earlier source may have brought the last block.
        hosted.sealIfComplete();
        if (activity.stopped()) {
            return;
        }
        boolean late = beganLate || hosted.push().getStage() == Push.Stage.ACTIVATED;
        if (late && donor == null && !surveying && host.nowMs() >= nextSurveyMs) {
            findDonor();
        }
        if (late && !surveyed && source == null) {
            return;
        }
        String wanted = donor != null
                ? donor
                : replica.puller().leader().orElse(replica.puller().readsLog() ? LOG : source);
        if (wanted != null && !wanted.equals(source)) {
            leave();
            source = wanted;
            if (wanted.equals(LOG)) {
                openLog();
            } else {
                awaitBlocks(wanted);
            }
        }
    }

    /** A follower leaves other regions to its leader, so that the base crosses to this one once. */
    private void findDonor() {
        surveying = true;
        Survey survey = new Survey(host, replica.id());
        long pushId = hosted.push().getId();
        List<String> neighbours = replica.peers().inRegion();
        Predicate<Answer> hasMore = peer -> peer.feed().getWholeBasesList().contains(pushId)
                || (neighbours.contains(peer.address())
                        && peer.feed().getPartialBasesOrDefault(pushId, 0) > base.position());
        Consumer<Optional<Answer>> found = answer -> {
            surveying = false;
            surveyed = true;
            nextSurveyMs = host.nowMs() + SURVEY_MS;
            donor = answer.map(Answer::address).orElse(null);
            review();
        };
        boolean follower = replica.puller().leader().isPresent();
        activity.when(
                follower ? survey.first(neighbours, hasMore) : survey.nearest(replica.peers(), hasMore),
                found,
                failure -> found.accept(Optional.empty()));
    }

    private void leave() {
        reading.stop();
        reading = activity.child();
        source = null;
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    /** The next review chooses again. */
    private void giveUpSource() {
        if (donor != null) {
            donor = null;
            surveyed = false;
            nextSurveyMs = Long.MIN_VALUE;
        }
        leave();
    }

    private void openLog() {
        Topic topic = Topic.batch(replica.id().datasetId(), hosted.push().getId());
        cursor = host.resources().log().open(topic, replica.id().partition(), base.position(), LogRecord.NO_EPOCH);
        readLog(cursor, base.position());
    }

    private void readLog(Log.Cursor open, long from) {
        Activity by = reading;
        by.when(
                open.next(),
                records -> {
                    BaseFeed feed = asFeed(records);
                    host.count(Count.BASE_REREAD, beganAsRebuild ? feed.getSerializedSize() : 0);
                    budgeted(Count.BASE_FROM_LOG, () -> append(by, from, feed), done -> readLog(open, feed.getTo()));
                },
                failure -> {
                    replica.warn("can't read a batch log", failure.getMessage());
                    giveUpSource();
                });
    }

    private static BaseFeed asFeed(List<LogRecord> records) {
        BaseFeed.Builder feed = BaseFeed.newBuilder().setTo(records.getLast().offset() + 1);
        records.forEach(record -> feed.addBlocks(OffsetBlock.newBuilder()
                .setOffset(record.offset())
                .setBlock(UnsafeByteOperations.unsafeWrap(record.value()))));
        return feed.build();
    }

    /** Waits outside the budget, so that a slow push holds up no other copy. */
    private void awaitBlocks(String peer) {
        Call probe = call(fetch().setProbe(true).setWaitMs(peer.equals(donor) ? 0 : Timing.POLL_WAIT_MS));
        reading.when(
                host.resources().live().transport().call(peer, probe, Timing.POLL_TIMEOUT_MS),
                reply -> copy(peer, reply.getBaseFeed().getTo()),
                failure -> giveUpSource());
    }

    private void copy(String peer, long available) {
        if (base.position() >= available && peer.equals(donor)) {
            giveUpSource();
            return;
        }
        if (base.position() >= available) {
            awaitBlocks(peer);
            return;
        }
        Activity by = reading;
        budgeted(
                Count.BASE_FROM_PEER,
                () -> fetchBlocks(by, peer),
                feed -> copy(peer, feed.getBlocksCount() == 0 ? 0 : available));
    }

    private CompletableFuture<BaseFeed> fetchBlocks(Activity by, String peer) {
        FetchBase.Builder fetch = fetch().setRebuild(use() == Budget.Use.REBUILD);
        return host.resources()
                .bulk()
                .transport()
                .call(peer, call(fetch), Timing.BULK_TIMEOUT_MS)
                .thenComposeAsync(
                        reply -> append(by, fetch.getFrom(), reply.getBaseFeed()),
                        host.resources().loop());
    }

    private CompletableFuture<BaseFeed> append(Activity by, long from, BaseFeed feed) {
        return replica.change(by, host.resources().bulk().work(), () -> base.append(from, feed))
                .thenApply(appended -> {
                    if (!appended) {
                        throw new TarnException(ErrorCode.CONFLICT, "The blocks came from an earlier source first");
                    }
                    return feed;
                });
    }

    private void budgeted(Count from, Supplier<CompletableFuture<BaseFeed>> step, Consumer<BaseFeed> next) {
        Activity by = reading;
        by.when(
                host.inbound()
                        .run(
                                isRescue() ? Budget.Use.RESCUE : use(),
                                Timing.BULK_TIMEOUT_MS,
                                () -> by.start(step),
                                BaseFeed::getSerializedSize),
                feed -> {
                    host.count(from, feed.getSerializedSize());
                    hosted.sealIfComplete();
                    if (!by.stopped()) {
                        next.accept(feed);
                    }
                },
                failure -> {
                    if (failure.code() == ErrorCode.OVERLOADED) {
                        by.after(REVIEW_MS, () -> budgeted(from, step, next));
                    } else {
                        giveUpSource();
                    }
                });
    }

    /** The log is read for a version that is being served only when no peer has its base. */
    private boolean isRescue() {
        return LOG.equals(source) && use() == Budget.Use.REBUILD && !replica.servesCurrentVersion();
    }

    private Budget.Use use() {
        return States.running(hosted.push()) ? Budget.Use.PUSH : Budget.Use.REBUILD;
    }

    private FetchBase.Builder fetch() {
        return FetchBase.newBuilder()
                .setDatasetId(replica.id().datasetId())
                .setPartition(replica.id().partition())
                .setPushId(hosted.push().getId())
                .setFrom(base.position());
    }

    private static Call call(FetchBase.Builder fetch) {
        return Call.newBuilder().setFetchBase(fetch).build();
    }
}
