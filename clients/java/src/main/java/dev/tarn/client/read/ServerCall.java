package dev.tarn.client.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.ReadTrace;
import dev.tarn.client.route.Peer;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.ServerLoad;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.runtime.Lane;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A part that awaits its server's answer. A hedge outlives its read, and its answer still tells about the server. It lets go of
 * the read then, or a slow server would keep the values of every finished read on the heap.
 */
final class ServerCall implements BiFunction<GetReply, @Nullable Throwable, Boolean> {
    /** Behind a queue that is longer than the timeout, only late replies can tell of the cutoff. */
    private static final long LISTEN_MS = 3000;

    private final Lane lane;

    private final Part part;
    private final long deadlineMs;
    private final long prefix;
    private GetRequest sent;
    private @Nullable Read read;
    private @Nullable VersionRead origin;
    private long sentNanos;

    ServerCall(Read read, Lane lane, Part part) {
        this.read = read;
        this.lane = lane;
        this.part = part;
        deadlineMs = read.request.deadlineMs();
        prefix = read.get.batch.prefix;
        origin = read.get.read();
        sent = origin.requestFor(part, read.request);
        sentNanos = part.sentNanos;
    }

    void detach() {
        trace("UNANSWERED", ServerLoad.IDLE);
        read = null;
        origin = null;
    }

    void send(long nowMs) {
        part.peer().inFlight.onSent(nowMs);
        var unused = lane.get(part.peer().address(), sent, Math.max(LISTEN_MS, deadlineMs - nowMs))
                .handle(this);
    }

    @Override
    public Boolean apply(GetReply reply, @Nullable Throwable thrown) {
        if (lane.isCurrent()) {
            onEnd(reply, thrown);
        } else {
            lane.execute(() -> onEnd(reply, thrown));
        }
        return true;
    }

    private void onEnd(GetReply reply, @Nullable Throwable thrown) {
        long nowNanos = lane.nowNanos();
        long nowMs = Read.toMillis(nowNanos);
        TarnException failure = thrown == null ? null : TarnException.from(thrown);
        part.peer().inFlight.onEnded(part.sentMs);
        if (failure == null) {
            onAnswer(reply, nowNanos - part.sentNanos, nowMs);
        } else {
            onFailure(failure, nowMs);
        }
        Read waiting = read;
        if (failure != null && failure.code() == ErrorCode.CORRUPT && sent.asStored()) {
            // Even if nobody waits any more, since this is how the server learns of its damage.
            sent = sent.checkedByServer();
            sentNanos = nowNanos;
            send(nowMs);
        } else if (waiting != null && origin != null) {
            read = null;
            waiting.onEnd(origin, part, reply, failure, nowNanos);
        } else if (failure == null) {
            reply.recycle();
        }
    }

    private void onAnswer(GetReply reply, long tookNanos, long nowMs) {
        Peer peer = part.peer();
        peer.onAnswered(part.sentMs, nowMs);
        if (part.large) {
            peer.answeredLargeRead = true;
        } else if (part.isTypical()) {
            part.replica.waits.onAnswered(reply.load().queueMicros(), part.overdue, part.sentMs, nowMs);
            peer.latency.record(tookNanos, part.siblings, reply.load());
        }
        part.replica.onLoad(reply.load(), prefix, nowMs - part.sentMs, nowMs);
        if (sent.traced()) {
            trace(
                    Arrays.stream(reply.outcomes())
                            .filter(Outcome::isRefusal)
                            .findFirst()
                            .map(Outcome::name)
                            .orElse("ANSWERED"),
                    reply.load());
        }
    }

    private void onFailure(TarnException failure, long nowMs) {
        if (failure.code() != ErrorCode.UNAVAILABLE) {
            part.peer().onAnswered(part.sentMs, nowMs);
        } else if (nowMs < deadlineMs) {
            // A call that merely ran out of its caller's time says nothing about the server.
            part.peer().onFailed(nowMs);
        }
        if (failure instanceof ShedException shed) {
            part.replica.onLoad(shed.load(), prefix, nowMs - part.sentMs, nowMs);
        }
        // A server that has no room or time for a wait may have plenty for other reads.
        boolean ofWait = part.waitMs > 0 || (nowMs >= deadlineMs && !(failure instanceof ShedException));
        if (failure.code() == ErrorCode.OVERLOADED && !ofWait) {
            part.replica.cutoff().guessAbove(part.priority, prefix, nowMs);
        }
        trace(failure.code().name(), ServerLoad.IDLE);
    }

    private void trace(String outcome, ServerLoad load) {
        if (sent.traced() && read != null) {
            requireNonNull(read.request.options().trace())
                    .add(new ReadTrace.Call(
                            part.peer().name,
                            part.peer().region,
                            part.keys,
                            outcome,
                            (sentNanos - read.request.startNanos()) / 1000,
                            (lane.nowNanos() - sentNanos) / 1000,
                            load.queueMicros(),
                            load.diskMicros(),
                            load.workMicros()));
        }
    }
}
