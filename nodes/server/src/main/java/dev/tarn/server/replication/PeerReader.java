package dev.tarn.server.replication;

import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Recycler;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.host.Count;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.source.FailedDonors;
import dev.tarn.server.source.PeerSurvey.Answer;
import dev.tarn.server.source.SlowDonors;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources.Lane;
import dev.tarn.store.stream.StreamChunk;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies a replica with chunks from another's store: the live stream, a catch-up and a rebuild alike. */
public final class PeerReader {
    private static final long RETRY_MS = 50;
    private static final long LAP_MS = 5_000;
    private static final byte[] NO_ROOM = {};

    private final HostedReplica replica;
    private final Host host;
    private final Activity activity;
    private final boolean leader;
    private final FailedDonors failedDonors;
    private final Consumer<Ending> onEnd;
    /** What the peer has taken since is the live stream. */
    private final long backlogEnd;

    private final long chosenMs;
    private final Polled polled = new Polled();

    /** Null unless this is a server that follows a leader. */
    private final LeaderLinks.@Nullable Link link;

    private final @Nullable Vouching vouching;

    private Answer latest;
    private long peerMovedMs;
    private @Nullable Lap lap;

    enum Ending {
        /** The peer is silent or stale, or its chunk could not be stored. */
        FAILED,
        COPIED,
        /** The peer is in another region, and one chunk for each round trip gains too little on its stream. */
        OUTRUN,
        /** The peer's chunks don't end at the position that is held. */
        NEEDS_LOG
    }

    private record Step(Answer answer, boolean taken) {}

    /** Where this replica and its peer stood at a time. */
    private record Lap(long startMs, long position, long peerPosition) {}

    /** A leader is followed while it stays fresh. Any other peer is copied until it has no more to give. */
    PeerReader(
            HostedReplica replica,
            Activity activity,
            Answer peer,
            boolean leader,
            FailedDonors failedDonors,
            Consumer<Ending> onEnd) {
        this.replica = replica;
        this.leader = leader;
        this.failedDonors = failedDonors;
        this.onEnd = onEnd;
        host = replica.host();
        this.activity = activity;
        latest = peer;
        chosenMs = host.nowMs();
        peerMovedMs = host.nowMs();
        backlogEnd = peer.position();
        replica.freshOnceAt(peer.position(), peer.freshAsOfMs());
        link = leader && !host.embedded() ? replica.owner().leaderLinks().join(peer.address(), polled) : null;
        vouching = link == null ? null : new Vouching(replica, activity, link);
        next();
    }

    /** Call it each second, on the beat. */
    void beat() {
        if (vouching != null) {
            vouching.beat();
        }
    }

    public String address() {
        return latest.address();
    }

    /** What the peer said last. */
    public Answer latest() {
        return latest;
    }

    public void close() {
        activity.stop();
        if (link != null) {
            link.leave(polled);
        }
    }

    private void next() {
        if (replica.writer().isPausedAtHold()) {
            activity.after(RETRY_MS, this::next);
            return;
        }
        boolean bulk = !leader || (!replica.view().caughtUp() && replica.position() < latest.position());
        if (!bulk && link != null) {
            link.poll(polled);
        } else {
            fetchAlone(bulk);
        }
    }

    private void fetchAlone(boolean bulk) {
        // A replica must gain on its stream, which may run faster than the budget for copies.
        boolean paced = bulk && (host.embedded() || (!replica.view().caughtUp() && replica.position() < backlogEnd));
        CompletableFuture<Step> step = paced
                ? host.inbound()
                        .run(
                                Budget.Use.REBUILD,
                                replica.id().datasetId(),
                                Timing.BULK_TIMEOUT_MS,
                                () -> activity.start(() -> fetch(true, true)),
                                done -> done.answer().reply().getChunk().size())
                : fetch(bulk, false);
        activity.when(step, done -> stepped(done, bulk), this::failed);
    }

    private CompletableFuture<Step> fetch(boolean bulk, boolean paced) {
        Lane lane = isSpare(bulk) ? host.resources().bulk() : host.resources().live();
        Call call = Call.newBuilder()
                .setFetchStream(
                        request(bulk).setWaitMs(bulk ? 0 : Timing.POLL_WAIT_MS).setRebuild(paced))
                .build();
        long sentMs = host.nowMs();
        long pollTimeoutMs = host.embedded() ? Timing.EMBEDDED_POLL_TIMEOUT_MS : Timing.POLL_TIMEOUT_MS;
        SlowDonors.Fetch fetch = new SlowDonors.Fetch(
                lane.transport(),
                call,
                bulk ? Timing.BULK_TIMEOUT_MS : pollTimeoutMs,
                () -> replica.peers().all());
        return replica.owner()
                .slowDonors()
                .transfer(address(), chosenMs, fetch, NO_ROOM)
                .thenComposeAsync(
                        reply -> store(Answer.of(host, address(), reply.getStreamReply(), sentMs), bulk),
                        host.resources().loop())
                .whenCompleteAsync(
                        (_, failure) -> judgeDonor(bulk, failure),
                        host.resources().loop());
    }

    /** An embedded reader is rationed on purpose, and has no log to turn to. */
    private void judgeDonor(boolean bulk, @Nullable Throwable failure) {
        if (failure == null) {
            failedDonors.gave(address());
        } else if (bulk && !host.embedded()) {
            failedDonors.failed(address(), TarnException.from(failure));
        }
    }

    /** On full cores spare threads hardly run, so a replica that serves catches up on live ones. */
    private boolean isSpare(boolean bulk) {
        return bulk && !replica.view().caughtUp();
    }

    private FetchStream.Builder request(boolean bulk) {
        return FetchStream.newBuilder()
                .setDatasetId(replica.id().datasetId())
                .setPartition(replica.id().partition())
                .setFormat(StreamChunk.FORMAT)
                .setRecordFormat(StreamRecords.FORMAT)
                .setFrom(replica.position())
                .setLossesAccepted(replica.lossesAccepted())
                .setMaxBytes(isSpare(bulk) ? 0 : replica.owner().liveChunkBytes())
                .setEmbedded(host.embedded());
    }

    private CompletableFuture<Step> store(Answer answer, boolean bulk) {
        if (!answer.reply().getExact()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Its stream was stored by an earlier release");
        }
        if (answer.reply().getDoublings() > replica.doublings()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "It has given up keys that this replica still keeps");
        }
        if (answer.position() > latest.position()) {
            peerMovedMs = host.nowMs();
        }
        if (answer.reply().getChunk().isEmpty()) {
            return CompletableFuture.completedFuture(new Step(answer, true));
        }
        if (answer.reply().getRestoreSteps() > replica.dataset().getRestoreSteps()) {
            host.refreshState().run();
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "It knows of a restore that this replica has yet to hear of");
        }
        int bytes = answer.reply().getChunk().size();
        Supplier<Step> job = () -> {
            host.room().takeForStream(replica.id().datasetId(), bytes);
            byte[] room = Recycler.ARRAYS.take(bytes);
            boolean taken = replica.writer().write(parse(answer, room));
            // Not after a failure, when the writer may keep the chunk to try again.
            Recycler.ARRAYS.giveBack(room, room.length);
            return new Step(answer, taken);
        };
        replica.noteBacklog(true);
        return isSpare(bulk)
                ? replica.jobs().change(activity, host.resources().bulk().work(), job)
                : replica.jobs().changeLive(activity, bytes, job);
    }

    private static StreamChunk parse(Answer answer, byte[] room) {
        try {
            return StreamChunk.parse(answer.reply().getChunk(), room);
        } catch (TarnException damaged) {
            // The fault is the peer's or the network's, so it must not pass for damage to this replica.
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, answer.address() + " sent a bad chunk: " + damaged.getMessage(), damaged);
        }
    }

    private void stepped(Step step, boolean bulk) {
        int bytes = step.answer().reply().getChunk().size();
        // The chunk would keep the whole reply on the heap.
        latest = bytes == 0 ? step.answer() : step.answer().withoutChunk();
        if (latest.reply().getRationed()) {
            replica.view().markRationed(host.nowMs());
        }
        host.count(bulk ? Count.STREAM_FROM_COPY : Count.STREAM_FROM_LEADER, bytes);
        replica.freshOnceAt(latest.position(), latest.freshAsOfMs());
        replica.noteBacklog(
                replica.position() < latest.position() && !replica.writer().isPausedAtHold());
        if (!step.taken() && !replica.writer().isPausedAtHold()) {
            onEnd.accept(Ending.NEEDS_LOG);
        } else if (!leader && (replica.position() >= latest.position() || canGoOnAlone())) {
            onEnd.accept(Ending.COPIED);
        } else if (!leader && !replica.peers().inRegion().contains(address()) && isOutrun()) {
            onEnd.accept(Ending.OUTRUN);
        } else if (!bulk && isStale(latest.reply()) && !host.logEnds().stalls()) {
            onEnd.accept(Ending.FAILED);
        } else {
            next();
        }
    }

    /**
     * By the leader's own figure, since the time that its chunk took to be stored here is not its fault. The log's records cost
     * more CPU than a leader's chunks, so a server that is short of it puts up with more from a leader that still moves.
     */
    private boolean isStale(StreamReply leader) {
        boolean patient = replica.owner().order().isBehind() && host.nowMs() - peerMovedMs <= Timing.STALE_MS;
        return !leader.hasFreshMs() || -leader.getFreshMs() > (patient ? Timing.FAR_BEHIND_MS : Timing.STALE_MS);
    }

    /** True if the copy was under twice as fast as the stream. The backlog isn't judged, as the budget paces it. */
    private boolean isOutrun() {
        Lap last = lap;
        if (replica.position() < backlogEnd || (last != null && host.nowMs() - last.startMs() < LAP_MS)) {
            return false;
        }
        lap = new Lap(host.nowMs(), replica.position(), latest.position());
        return last != null && replica.position() - last.position() < 2 * (latest.position() - last.peerPosition());
    }

    /** A copy from a compacted store can't serve before it is complete, which the peer gets it to sooner than the log. */
    private boolean canGoOnAlone() {
        return replica.lagMs() <= Timing.STALE_MS && replica.stream().state().complete();
    }

    private void failed(TarnException failure) {
        if (failure.code() == ErrorCode.OVERLOADED && !failedDonors.passesOver(address())) {
            replica.view().markRationed(host.nowMs());
            activity.after(RETRY_MS, this::next);
        } else if (failure.code() == ErrorCode.CONFLICT && leader) {
            // A fresh peer has what the log has now, so it is this replica's records that the log has lost.
            replica.halt(
                    Halt.logLost(replica, address() + " follows it, and has another history. " + failure.getMessage()));
        } else {
            replica.troubles().note("can't replicate from " + address(), failure.getMessage());
            onEnd.accept(Ending.FAILED);
        }
    }

    /** A fault in here is this replica's alone, and doesn't reach those that share its poll. */
    private final class Polled implements LeaderLinks.Follower {
        /** Only a poll that doesn't rest can judge such a leader. */
        private boolean leaderLags;

        @Override
        public FetchStream.Builder request() {
            return PeerReader.this.request(false).setLagMs(replica.lagMs());
        }

        @Override
        public boolean mayRest() {
            return vouching != null && vouching.holds() && !leaderLags;
        }

        @Override
        public void answered(StreamReply reply, long sentMs, Runnable doneWithBytes) {
            leaderLags = !reply.hasFreshMs() || sentMs + reply.getFreshMs() < host.nowMs() - Timing.MISSED_BEAT_MS;
            activity.guard(() -> {
                try {
                    CompletableFuture<Step> step = store(Answer.of(host, address(), undrifted(reply), sentMs), false);
                    if (step.state() == Future.State.SUCCESS) {
                        doneWithBytes.run();
                        stepped(step.resultNow(), false);
                    } else {
                        step.thenRun(doneWithBytes);
                        activity.when(step, done -> stepped(done, false), PeerReader.this::failed);
                    }
                } catch (TarnException e) {
                    failed(e);
                }
            });
        }

        /** Over a long wait, the two clocks' rates would matter. */
        private static StreamReply undrifted(StreamReply reply) {
            return reply.getFreshMs() > Timing.QUIET_POLL_WAIT_MS
                    ? reply.toBuilder().setFreshMs(Timing.QUIET_POLL_WAIT_MS).build()
                    : reply;
        }

        @Override
        public void refused(TarnException failure) {
            activity.guard(() -> failed(failure));
        }
    }
}
