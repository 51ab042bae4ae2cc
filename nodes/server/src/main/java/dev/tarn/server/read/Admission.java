package dev.tarn.server.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.get.GetQueue;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService.Exchange;
import dev.tarn.protocol.get.Line;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.Turn;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** Joins one network thread to its {@link GetQueue}. A thread that keeps up answers each get as it reads it, and queues none. */
final class Admission implements GetQueue.Worker<Admission.Queued> {
    /** Further gets stay in their sockets. */
    private static final long MAX_BYTES = 8 << 20;

    /** The gets that the thread is answering. */
    final ReadGroup group;

    private final ReadService reads;
    private final ReadMeters meters;
    private final GetQueue<Queued> queue = new GetQueue<>(this);
    /** One object, so that a first backlog shows the compiled caller no second class. */
    private final Runnable work = this::work;

    private @Nullable Turn turn;
    private long bytes;
    private long backlogNanos;

    /** A copy of a request that outlives its network buffer. */
    final class Queued extends Line.Get {
        final ByteBuf request;
        final Exchange exchange;
        final long inSocketNanos = group.waitedNanos;

        Queued(ByteBuf request, Exchange exchange, int keys, int priority, int timeoutMs) {
            // A probe keeps its place at the end of its line.
            super(keys, priority, timeoutMs, RequestCodec.datasetIdOf(request) == 0 ? null : exchange.connection());
            this.request = request;
            this.exchange = exchange;
            bytes += request.readableBytes();
        }
    }

    Admission(ReadService reads, ReadGroup group, ReadMeters meters) {
        this.reads = reads;
        this.group = group;
        this.meters = meters;
    }

    /** Takes the get, unless it is to be answered at once. */
    boolean queues(BatchRead read) {
        if (!queue.takes(group.waitedNanos, group.startNanos) || read.exchange().turn() == null) {
            return false;
        }
        turn = requireNonNull(read.exchange().turn());
        Queued get = new Queued(read.withdraw(), read.exchange(), read.keys(), read.priority(), read.timeoutMs());
        queue.add(get, read.dataset().getId(), read.prefix(), group.startNanos);
        turn.afterSockets(work, backlogNanos);
        return true;
    }

    /** The same for a request that names no dataset. */
    boolean queuesProbe(ByteBuf request, Exchange exchange) {
        if (queue.isEmpty()) {
            return false;
        }
        queue.addProbe(
                new Queued(
                        Unpooled.wrappedBuffer(ByteBufUtil.getBytes(request)), exchange, 0, 0, GetRequest.NO_TIMEOUT),
                nowNanos());
        return true;
    }

    /** Call it between gets. */
    void makeRoom() {
        while (bytes > MAX_BYTES) {
            queue.work();
        }
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    private void work() {
        try {
            backlogNanos = queue.work();
        } finally {
            if (queue.isEmpty()) {
                backlogNanos = 0;
            } else {
                requireNonNull(turn).afterSockets(work, backlogNanos);
            }
        }
    }

    @Override
    public long nowNanos() {
        return meters.nanoTime();
    }

    @Override
    public void answer(Queued get, long waitedNanos, int cutoff, boolean ofPrefix) {
        bytes -= get.request.readableBytes();
        requireNonNull(turn).noteCutoff(cutoff);
        reads.serveQueued(group, get, get.inSocketNanos + waitedNanos, cutoff, ofPrefix);
    }

    @Override
    public void refuse(Queued get, int cutoff, boolean ofPrefix) {
        if (RequestCodec.datasetIdOf(get.request) == 0) {
            answer(get, 0, 0, false);
            return;
        }
        bytes -= get.request.readableBytes();
        get.exchange.fail(meters.shed(cutoff, ofPrefix));
    }

    @Override
    public void flush() {
        reads.flush(group);
        requireNonNull(turn).sendReplies();
    }
}
