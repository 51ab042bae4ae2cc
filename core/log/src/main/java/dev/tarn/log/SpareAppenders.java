package dev.tarn.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the appenders of closed sequences a while for the next ones. A new one costs handshakes, and every copy of every
 * partition that it writes remembers its producer for a minute. Thread-safe.
 */
final class SpareAppenders implements AutoCloseable {
    private static final long KEPT_MS = 10_000;

    /** The time tells two stays of one appender apart. */
    private record Spare(Appender appender, long sinceNanos) {}

    private final Deque<Spare> spares = new ArrayDeque<>();
    private boolean closed;

    /** The one that was used last, so that the others can go. */
    synchronized Optional<Appender> take() {
        return Optional.ofNullable(spares.pollLast()).map(Spare::appender).filter(Appender::hasSavedAll);
    }

    /** Returns whether it has taken the appender, which nobody else may still use. */
    synchronized boolean offer(Appender appender) {
        if (closed || !appender.hasSavedAll()) {
            return false;
        }
        Spare spare = new Spare(appender, System.nanoTime());
        spares.add(spare);
        CompletableFuture.delayedExecutor(KEPT_MS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> expire(spare));
        return true;
    }

    private synchronized void expire(Spare spare) {
        if (spares.remove(spare)) {
            spare.appender.beginClose();
        }
    }

    @Override
    public void close() {
        List<Spare> left;
        synchronized (this) {
            closed = true;
            left = List.copyOf(spares);
            spares.clear();
        }
        left.forEach(spare -> spare.appender.beginClose());
        left.forEach(spare -> spare.appender.close());
    }
}
