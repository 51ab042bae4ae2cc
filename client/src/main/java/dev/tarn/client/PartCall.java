package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import org.jspecify.annotations.Nullable;

/**
 * A part that awaits its server's answer. A hedge outlives its request, and its answer still tells about the server. It
 * lets go of the request then, or a slow server would keep the values of every finished request on the heap.
 */
final class PartCall {
    private record Owner(RunningGet get, VersionRead read) {}

    final Part part;

    private final Loop loop;
    private final Transport transport;
    private final long deadlineMs;
    private volatile @Nullable Owner owner;

    PartCall(RunningGet get, VersionRead read, Part part, Reader reader, long deadlineMs) {
        this.part = part;
        loop = reader.loop;
        transport = reader.transport;
        this.deadlineMs = deadlineMs;
        owner = new Owner(get, read);
    }

    void detach() {
        owner = null;
    }

    void send(GetRequest request, long nowMs) {
        part.peer().sent(nowMs);
        var unused = transport
                .get(part.peer().address, request, deadlineMs - nowMs)
                .whenComplete((reply, thrown) -> onEnd(request, reply, thrown));
    }

    private void onEnd(GetRequest request, GetReply reply, @Nullable Throwable thrown) {
        long nowMs = loop.nowMs();
        TarnException failure = thrown == null ? null : TarnException.from(thrown);
        judgePeer(failure, nowMs);
        if (failure != null && failure.code() == ErrorCode.CORRUPT && request.asStored()) {
            // Even if nobody waits any more, since this is how the server learns of its damage.
            send(request.checkedByServer(), nowMs);
            return;
        }
        Owner waiting = owner;
        if (waiting == null) {
            return;
        }
        if (failure == null) {
            waiting.get().onReply(waiting.read(), part, reply, nowMs);
        } else {
            waiting.get().onFailure(waiting.read(), part, failure, nowMs);
        }
    }

    private void judgePeer(@Nullable TarnException failure, long nowMs) {
        Peer peer = part.peer();
        peer.inFlight.decrementAndGet();
        if (failure == null || failure.code() != ErrorCode.UNAVAILABLE) {
            peer.heard(nowMs);
        } else if (nowMs < deadlineMs) {
            // A call that merely ran out of its caller's time says nothing about the server.
            peer.suspect(Penalty.DOWN, nowMs);
        }
        if (failure == null && part.waitMs == 0) {
            if (nowMs - part.sentMs > peer.pace.hiccupMs()) {
                peer.suspect(Penalty.SLOW, nowMs);
            }
            peer.pace.record(nowMs - part.sentMs);
        }
    }
}
