package dev.tarn.push;

import com.google.common.collect.Sets;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.protocol.TarnException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends blocks for any number of tasks, and keeps the bytes that the log has not confirmed within a window. */
final class BlockSender {
    private final Log log;
    private final Topic topic;
    private final long windowBytes;
    private final Queue<Send> waiting = new ArrayDeque<>();
    private final Set<CompletableFuture<Long>> appending = Sets.newIdentityHashSet();
    private long bytesInFlight;
    private volatile @Nullable TarnException stopped;

    /** The block has entered the window once {@code admitted} completes. {@code saved} gives its offset. */
    record Send(int partition, byte[] block, CompletableFuture<Void> admitted, CompletableFuture<Long> saved) {}

    BlockSender(Log log, Topic topic, long windowBytes) {
        this.log = log;
        this.topic = topic;
        this.windowBytes = windowBytes;
    }

    Send send(int partition, byte[] block) {
        Send send = new Send(partition, block, new CompletableFuture<>(), new CompletableFuture<>());
        synchronized (this) {
            waiting.add(send);
        }
        admit(0);
        return send;
    }

    synchronized boolean hasRoom() {
        return bytesInFlight < windowBytes;
    }

    /** Fails all blocks that have not been saved yet, and all later ones. */
    void stop(TarnException reason) {
        stopped = reason;
        admit(0);
        cancelAppends();
    }

    /** The log would try a deleted topic for minutes, while other pushes wait for the room. */
    private void cancelAppends() {
        List<CompletableFuture<Long>> open;
        synchronized (this) {
            open = List.copyOf(appending);
        }
        open.forEach(append -> append.cancel(false));
    }

    private void admit(long freedBytes) {
        List<Send> admitted = new ArrayList<>();
        synchronized (this) {
            bytesInFlight -= freedBytes;
            while (!waiting.isEmpty() && (bytesInFlight < windowBytes || stopped != null)) {
                Send send = waiting.remove();
                bytesInFlight += send.block.length;
                admitted.add(send);
            }
        }
        admitted.forEach(this::append);
    }

    @SuppressWarnings("UndefinedEquals") // The set goes by identity.
    private void append(Send send) {
        TarnException reason = stopped;
        CompletableFuture<Long> appended =
                reason == null ? log.append(topic, send.partition, send.block) : CompletableFuture.failedFuture(reason);
        synchronized (this) {
            appending.add(appended);
        }
        if (stopped != null) {
            // The stop may have come too early to see it.
            appended.cancel(false);
        }
        appended.whenComplete((offset, failure) -> {
            synchronized (this) {
                appending.remove(appended);
            }
            if (failure == null) {
                send.saved.complete(offset);
            } else {
                send.saved.completeExceptionally(Objects.requireNonNullElse(stopped, failure));
            }
            admit(send.block.length);
        });
        send.admitted.complete(null);
    }
}
