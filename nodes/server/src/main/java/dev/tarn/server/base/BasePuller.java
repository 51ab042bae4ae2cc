package dev.tarn.server.base;

import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchBase;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Push;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.host.Count;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.HostedStream;
import dev.tarn.server.host.ReplicaState;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replication.PeerReader;
import dev.tarn.server.replication.Timing;
import dev.tarn.server.source.FailedDonors;
import dev.tarn.server.source.PeerSurvey;
import dev.tarn.server.source.SlowDonors;
import dev.tarn.server.source.Source;
import dev.tarn.server.source.SourceRule;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamStore;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills a base with the blocks of its push, from the source that the {@link SourceRule} names. A rebuild takes each step from
 * the quickest peer that holds the base: one in its region or, if all those are busy, in any. It reads the log in place of busy
 * peers while it has a seat in the server's {@link dev.tarn.server.work.LogTurn}.
 */
final class BasePuller {
    private static final long REVIEW_MS = 200;
    private static final long SURVEY_MS = 2_000;
    private static final long LOG_SILENT_MS = 5_000;
    /** Outlasts a failover of the log, so that a slow leader doesn't send all its followers there. */
    private static final long STALLED_MS = 10_000;

    /** For a leader that is being rebuilt too, whose bases take turns. */
    private static final long REBUILD_STALLED_MS = 60_000;

    private final HostedReplica replica;
    private final Host host;
    private final HostedBase hosted;
    private final Base base;
    private final Activity activity;
    private final FailedDonors failedDonors;
    private final boolean beganLate;
    private final boolean beganAsRebuild;
    private Activity reading;
    private Log.@Nullable Cursor cursor;
    private @Nullable Source source;
    /** The donor's equals, once they have answered. Blocks lie at the same offsets in all. */
    private List<String> holders = List.of();

    private boolean endangered;
    private Search search = Search.DUE;
    private long nextSearchMs;
    private boolean inStep;
    private boolean bypassesLeader;
    private boolean sparesDonor;
    private boolean logFailed;
    private long reviewedPosition = -1;
    private long progressedMs;
    private long chosenMs;

    /** For a donor, which a base that is late for its push takes before any other source. */
    private enum Search {
        DUE,
        FIRST,
        FOUND_NONE,
        AGAIN
    }

    BasePuller(HostedReplica replica, HostedBase hosted, Base base, Activity activity) {
        this.replica = replica;
        this.hosted = hosted;
        this.base = base;
        this.activity = activity;
        host = replica.host();
        failedDonors = new FailedDonors(host.resources().loop(), replica.owner().slowDonors());
        beganAsRebuild = use() == Budget.Use.REBUILD;
        beganLate = hosted.push().hasManifest()
                || replica.openView().filter(Replica::caughtUp).isEmpty();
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
        reviewLogTurn();
        if (sparesDonor || source instanceof Source.Donor) {
            return;
        }
        if (source == null && replica.bases().yieldsToCurrent(hosted.push())) {
            return;
        }
        if (beganLate || hosted.push().getStage() == Push.Stage.ACTIVATED || followsOutrunLeader()) {
            if (search == Search.DUE || (search == Search.FOUND_NONE && host.nowMs() >= nextSearchMs)) {
                findDonor();
            }
            if (search == Search.FIRST && source == null) {
                return;
            }
        }
        switch (replica.state()) {
            case ReplicaState.Following(PeerReader leader) -> {
                changeIfStalled(leader.address());
                if (bypassesLeader) {
                    turnToLog();
                } else {
                    take(new Source.Leader(leader.latest()));
                }
            }
            case ReplicaState.Leading _ -> turnToLog();
            default -> {}
        }
    }

    private boolean followsOutrunLeader() {
        return replica.state() instanceof ReplicaState.Following(PeerReader leader)
                && failedDonors.isOutrun(leader.address());
    }

    /** In a mass rebuild all donors refuse steps, so that alone gives no right to the log. */
    private void turnToLog() {
        if (use() == Budget.Use.REBUILD && failedDonors.passesOverBusy()) {
            takeLogTurn();
        } else {
            take(new Source.TheLog());
        }
    }

    private void takeLogTurn() {
        if (!logFailed && host.logTurn().ask(this)) {
            take(new Source.TheLog());
            sparesDonor = true;
            progressedMs = host.nowMs();
        }
    }

    private void reviewLogTurn() {
        if (sparesDonor) {
            progressedMs = inStep || base.position() != reviewedPosition ? host.nowMs() : progressedMs;
            reviewedPosition = base.position();
            logFailed |= host.nowMs() - progressedMs >= LOG_SILENT_MS;
            if (logFailed || !host.logTurn().ask(this)) {
                leave();
            }
        } else if (source instanceof Source.Donor(PeerSurvey.Answer donor)
                && donor.reply().getBusy()
                && use() == Budget.Use.REBUILD) {
            takeLogTurn();
        }
    }

    /**
     * A leader whose stream goes on may still be unable to store a base, or to read it. Once the manifest shows that blocks are missing,
     * a follower that gets none turns to the log, and back if that gives none either.
     */
    private void changeIfStalled(String leader) {
        boolean awaited = hosted.push().hasManifest() && !host.embedded();
        boolean hurries = States.running(hosted.push()) || bypassesLeader || failedDonors.contains(leader);
        if (!awaited || base.position() != reviewedPosition) {
            reviewedPosition = base.position();
            progressedMs = host.nowMs();
        } else if (!inStep && host.nowMs() - progressedMs >= (hurries ? STALLED_MS : REBUILD_STALLED_MS)) {
            progressedMs = host.nowMs();
            bypassesLeader = !bypassesLeader;
        }
        bypassesLeader &= awaited;
    }

    private void findDonor() {
        search = search == Search.DUE ? Search.FIRST : Search.AGAIN;
        SourceRule rule = new SourceRule(replica, failedDonors);
        Consumer<Optional<Source>> found = donor -> {
            search = donor.isPresent() ? Search.DUE : Search.FOUND_NONE;
            nextSearchMs = host.nowMs() + SURVEY_MS;
            donor.ifPresent(this::take);
            if (donor.isPresent() && use() == Budget.Use.REBUILD && !host.embedded()) {
                findHolders(rule);
            }
            review();
        };
        activity.when(
                rule.donorOfBase(hosted.push().getId(), base.position()),
                donor -> found.accept(donor.filter(_ -> !sparesDonor)),
                failure -> found.accept(Optional.empty()));
    }

    private void findHolders(SourceRule rule) {
        long pushId = hosted.push().getId();
        reading.when(
                rule.holdersAtHome(pushId),
                atHome -> {
                    endangered = atHome.size() <= 1;
                    addHolders(atHome);
                    // With none at home, the base crosses to this region only for its first replica.
                    boolean abroad = atHome.isEmpty()
                            ? !replica.peers()
                                    .inRegion()
                                    .contains(source().peer().orElse(""))
                            : atHome.stream().allMatch(peer -> peer.reply().getBusy());
                    if (abroad) {
                        reading.when(rule.holdersAbroad(pushId), this::addHolders, _ -> {});
                    }
                },
                _ -> {});
    }

    private Source source() {
        return Objects.requireNonNull(source);
    }

    private void addHolders(List<PeerSurvey.Answer> more) {
        holders = Stream.concat(holders.stream(), more.stream().map(PeerSurvey.Answer::address))
                .distinct()
                .toList();
    }

    private void take(Source wanted) {
        boolean same = source != null && source.peer().equals(wanted.peer());
        source = wanted;
        if (!same) {
            chosenMs = host.nowMs();
            stopReading();
            wanted.peer().ifPresentOrElse(this::awaitBlocks, this::openLog);
        }
    }

    /** The next review chooses again. */
    private void leave() {
        source = null;
        sparesDonor = false;
        host.logTurn().leave(this);
        stopReading();
    }

    private void stopReading() {
        reading.stop();
        inStep = false;
        holders = List.of();
        reading = activity.child();
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    private void openLog() {
        Topic topic = Topic.batch(replica.id().datasetId(), hosted.push().getId());
        // Read once, since a job of an earlier source may still move it.
        long from = base.position();
        cursor = host.resources()
                .log()
                .open(
                        topic,
                        replica.id().partition() % Partitions.of(replica.dataset(), hosted.push()),
                        from,
                        LogRecord.NO_EPOCH);
        readLog(cursor, from);
    }

    private void readLog(Log.Cursor open, long from) {
        Activity by = reading;
        by.when(
                open.next(),
                records -> {
                    BaseReply reply = asReply(records);
                    long dueMs = host.nowMs() + (sparesDonor ? host.logTurn().chargeMs(reply.getSerializedSize()) : 0);
                    host.count(Count.BASE_REREAD, beganAsRebuild && !sparesDonor ? reply.getSerializedSize() : 0);
                    budgeted(
                            sparesDonor ? Count.BASE_FROM_LOG_TURN : Count.BASE_FROM_LOG,
                            () -> append(by, from, reply, () -> records.forEach(LogRecord::recycle)),
                            done -> readLogAt(dueMs, open, reply.getTo()));
                },
                failure -> {
                    logFailed = true;
                    failedDonors.retryAll();
                    replica.warn("can't read a batch log", failure.getMessage());
                    leave();
                });
    }

    private void readLogAt(long dueMs, Log.Cursor open, long from) {
        if (dueMs > host.nowMs()) {
            reading.after(dueMs - host.nowMs(), () -> readLog(open, from));
        } else {
            readLog(open, from);
        }
    }

    private static BaseReply asReply(List<LogRecord> records) {
        BaseReply.Builder reply = BaseReply.newBuilder().setTo(records.getLast().offset() + 1);
        records.forEach(record -> reply.addBlocks(OffsetBlock.newBuilder()
                .setOffset(record.offset())
                .setBlock(UnsafeByteOperations.unsafeWrap(record.array(), 0, record.length()))));
        return reply.build();
    }

    /** Waits outside the budget, so that a slow push holds up no other copy. */
    private void awaitBlocks(String peer) {
        int waitMs = source instanceof Source.Donor ? 0 : Timing.BLOCKS_WAIT_MS;
        Call probe = call(fetch().setProbe(true).setWaitMs(waitMs));
        reading.when(
                host.resources().live().transport().call(peer, probe, waitMs + Timing.POLL_TIMEOUT_MS),
                reply -> copy(peer, reply.getBaseReply().getTo()),
                failure -> {
                    // A leader that has yet to open the base is no worse for that.
                    if (source instanceof Source.Donor) {
                        failedDonors.failed(peer, failure);
                    }
                    leave();
                });
    }

    private void copy(String peer, long available) {
        if (base.position() >= available && source instanceof Source.Donor) {
            leave();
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
                reply -> copy(peer, fetchesOn(reply) ? available : 0));
    }

    /** While the push writes more, the next chunk is left to fill. */
    private boolean fetchesOn(BaseReply last) {
        return last.getBlocksCount() > 0
                && (source instanceof Source.Donor || hosted.push().hasManifest());
    }

    private CompletableFuture<BaseReply> fetchBlocks(Activity by, String peer) {
        FetchBase.Builder fetch =
                fetch().setRebuild(use() == Budget.Use.REBUILD).setEndangered(isEndangered());
        ReplyArrays arrays = replica.owner().replyArrays();
        byte[] room = arrays.take();
        SlowDonors.Fetch step = new SlowDonors.Fetch(
                host.resources().bulk().transport(), call(fetch), Timing.BULK_TIMEOUT_MS, this::rivals);
        Function<String, CompletableFuture<Reply>> ask = address -> replica.owner()
                .slowDonors()
                .transfer(address, chosenMs, step, room)
                .whenCompleteAsync(
                        (reply, failure) -> judge(address, reply, failure),
                        host.resources().loop());
        int chunkBytes = host.resources().sizes().bulkChunk();
        return (holders.isEmpty()
                        ? ask.apply(peer)
                        : replica.owner().donorSpeeds().call(holders, ask, Reply::getSerializedSize, chunkBytes))
                .thenComposeAsync(
                        reply -> append(by, fetch.getFrom(), reply.getBaseReply(), () -> arrays.giveBack(room)),
                        host.resources().loop());
    }

    /** While a push is being written, no peer has the base whole. */
    private List<String> rivals() {
        return hosted.push().hasManifest() ? replica.peers().all() : List.of();
    }

    private void judge(String peer, @Nullable Reply reply, @Nullable Throwable failure) {
        if (failure != null) {
            failedDonors.failed(peer, TarnException.from(failure));
        } else if (reply != null && reply.getBaseReply().getBlocksCount() > 0) {
            failedDonors.gave(peer);
        } else {
            failedDonors.gaveNothing(peer);
        }
    }

    /** Whether a peer that refuses its steps has done so for too long. An embedded reader is rationed on purpose. */
    private boolean isRefusedForGood() {
        return !host.embedded()
                && source != null
                && Stream.concat(source.peer().stream(), holders.stream()).anyMatch(failedDonors::passesOver);
    }

    /** @param then runs in the job, once the base has the blocks */
    private CompletableFuture<BaseReply> append(Activity by, long from, BaseReply reply, Runnable then) {
        Push push = hosted.push();
        StreamStore served = replica.hostedStream()
                .filter(_ -> States.running(push))
                .map(HostedStream::store)
                .orElse(null);
        long cut = push.getCutCount() == 0 ? 0 : push.getCut(replica.streamPartition());
        return replica.jobs()
                .change(by, host.resources().bulk().work(), () -> {
                    host.room().takeForBase(reply.getSerializedSize());
                    boolean appended = base.append(from, reply, served, cut);
                    if (appended) {
                        then.run();
                    }
                    return appended;
                })
                .thenApply(appended -> {
                    if (!appended) {
                        throw new TarnException(ErrorCode.CONFLICT, "The blocks came from an earlier source first");
                    }
                    return reply;
                });
    }

    private void budgeted(Count from, Supplier<CompletableFuture<BaseReply>> step, Consumer<BaseReply> next) {
        Activity by = reading;
        inStep = true;
        by.when(
                host.inbound()
                        .run(
                                isRescue() ? Budget.Use.RESCUE : isEndangered() ? Budget.Use.ENDANGERED : use(),
                                replica.id().datasetId(),
                                Timing.BULK_TIMEOUT_MS,
                                () -> by.start(step),
                                BaseReply::getSerializedSize),
                reply -> {
                    inStep = false;
                    host.count(from, reply.getSerializedSize());
                    hosted.sealIfComplete();
                    if (!by.stopped()) {
                        next.accept(reply);
                    }
                },
                failure -> {
                    if (failure.code() == ErrorCode.OVERLOADED && !isRefusedForGood()) {
                        by.after(REVIEW_MS, () -> budgeted(from, step, next));
                    } else {
                        replica.troubles().note("can't load a base", failure.getMessage());
                        leave();
                    }
                });
    }

    /** Whether it reads the log because no peer has the base of a version that is being served. */
    private boolean isRescue() {
        return source instanceof Source.TheLog
                && !sparesDonor
                && use() == Budget.Use.REBUILD
                && !replica.servesCurrentVersion();
    }

    /** Whether the region has at most one other copy of what the replica needs to serve. */
    private boolean isEndangered() {
        return endangered && !replica.servesCurrentVersion();
    }

    private Budget.Use use() {
        return States.running(hosted.push()) ? Budget.Use.PUSH : Budget.Use.REBUILD;
    }

    private FetchBase.Builder fetch() {
        return FetchBase.newBuilder()
                .setRecordFormat(StreamRecords.FORMAT)
                .setDatasetId(replica.id().datasetId())
                .setPartition(replica.id().partition())
                .setPushId(hosted.push().getId())
                .setEmbedded(host.embedded())
                .setFrom(base.position());
    }

    private static Call call(FetchBase.Builder fetch) {
        return Call.newBuilder().setFetchBase(fetch).build();
    }
}
