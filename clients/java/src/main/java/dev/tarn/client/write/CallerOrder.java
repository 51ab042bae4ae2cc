package dev.tarn.client.write;

import dev.tarn.client.Lifetime;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps the write of a {@link RemoteCaller} who may have gone from following a newer one through the same client. A log leader does
 * that between clients, but takes one client's batches in the order of their sending.
 *
 * <p>A batch is held back while another caller's write to one of its keys was sent after its own caller was last known to be there.
 * That caller's later batches wait behind it. Thread-safe.
 */
final class CallerOrder {
    /** Past either limit keys are forgotten, and any of them may then be one of a batch's. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int MOST_KEYS = 100_000;
    private static final long POLL_MS = 5;
    private static final long NEVER = Long.MIN_VALUE;

    /** When a key was last sent and for whom, and when it was last sent for anyone else. */
    private record Sent(RemoteCaller caller, long atNanos, long othersNanos) {
        long notFor(RemoteCaller asking) {
            return caller.equals(asking) ? othersNanos : atNanos;
        }
    }

    private record Held(EncodedWrites writes, Runnable send, Consumer<TarnException> refuse, long sinceMs) {}

    private final Loop loop;
    private final Lifetime lifetime;
    /** Oldest first. */
    private final Map<Long, Sent> recent = new LinkedHashMap<>();

    private final Map<RemoteCaller, Deque<Held>> lines = new HashMap<>();
    private long forgottenNanos = NEVER;

    CallerOrder(Loop loop, Lifetime lifetime) {
        this.loop = loop;
        this.lifetime = lifetime;
    }

    /** Runs one of the two, now or later. No other batch comes between the decision and {@code send}, which must not block. */
    void submit(RemoteCaller caller, EncodedWrites writes, Runnable send, Consumer<TarnException> refuse) {
        // It asks the kernel, so the usual case does that outside the lock.
        long thereNanos = thereNanos(caller);
        synchronized (this) {
            if (!lines.containsKey(caller) && sendUnlessOvertaken(caller, thereNanos, writes, send)) {
                return;
            }
            Deque<Held> line = lines.computeIfAbsent(caller, unused -> new ArrayDeque<>());
            line.add(new Held(writes, send, refuse, loop.nowMs()));
            if (line.size() == 1) {
                caller.lookAgain();
                loop.schedule(POLL_MS, () -> review(caller));
            }
        }
        if (lifetime.closed()) {
            review(caller);
        }
    }

    private void review(RemoteCaller caller) {
        long thereNanos = thereNanos(caller);
        Optional<TarnException> gone = lifetime.closed() ? Optional.of(Lifetime.closedError()) : caller.refusalIfGone();
        List<Held> refused = new ArrayList<>();
        synchronized (this) {
            Deque<Held> line = lines.getOrDefault(caller, new ArrayDeque<>());
            for (Held first = line.peek(); first != null; first = line.peek()) {
                if (gone.isPresent() || loop.nowMs() - first.sinceMs >= WriteQueue.PATIENCE_MS) {
                    refused.add(first);
                } else if (!sendUnlessOvertaken(caller, thereNanos, first.writes, first.send)) {
                    break;
                }
                line.remove();
            }
            if (line.isEmpty()) {
                lines.remove(caller);
            } else {
                caller.lookAgain();
                loop.schedule(POLL_MS, () -> review(caller));
            }
        }
        refused.forEach(held -> held.refuse.accept(gone.orElseGet(CallerOrder::neverSeen)));
    }

    /** Refuses what is held. The lifetime must have ended. */
    void close() {
        List<RemoteCaller> callers;
        synchronized (this) {
            callers = List.copyOf(lines.keySet());
        }
        callers.forEach(this::review);
    }

    private long thereNanos(RemoteCaller caller) {
        return loop.nowNanos() - TimeUnit.MILLISECONDS.toNanos(caller.doubtMs());
    }

    private boolean sendUnlessOvertaken(RemoteCaller caller, long thereNanos, EncodedWrites writes, Runnable send) {
        if (isOvertaken(caller, thereNanos, writes) && caller.doubtMs() > 0) {
            return false;
        }
        send.run();
        long nowNanos = loop.nowNanos();
        for (int i = 0; i < writes.size(); i++) {
            Long key = key(writes, i);
            Sent before = recent.remove(key);
            recent.put(key, new Sent(caller, nowNanos, before == null ? NEVER : before.notFor(caller)));
        }
        forgetOld(nowNanos);
        return true;
    }

    private boolean isOvertaken(RemoteCaller caller, long thereNanos, EncodedWrites writes) {
        for (int i = 0; i < writes.size(); i++) {
            Sent last = recent.get(key(writes, i));
            if (last != null && last.notFor(caller) >= thereNanos) {
                return true;
            }
        }
        return thereNanos <= forgottenNanos;
    }

    private void forgetOld(long nowNanos) {
        for (Iterator<Sent> oldest = recent.values().iterator(); oldest.hasNext(); oldest.remove()) {
            long atNanos = oldest.next().atNanos;
            if (recent.size() <= MOST_KEYS && nowNanos - atNanos <= MEMORY_NANOS) {
                return;
            }
            forgottenNanos = atNanos;
        }
    }

    private static long key(EncodedWrites writes, int index) {
        return writes.keyHash(index) ^ writes.dataset.getId();
    }

    private static TarnException neverSeen() {
        return TarnException.remote(
                ErrorCode.OVERLOADED,
                "Nothing was written: others keep writing the same keys, and the gateway can't tell whether this caller still waits"
                        + " behind its pipeline. Send the writes again in shorter pipelines");
    }
}
