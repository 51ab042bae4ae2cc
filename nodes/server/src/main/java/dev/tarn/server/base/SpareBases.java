package dev.tarn.server.base;

import dev.tarn.server.host.Host;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.space.Sweeper;
import dev.tarn.server.work.Activity;
import dev.tarn.store.base.SpareBase;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps each replica's last retired base, wiped, for its next push to overwrite. On a virtual machine fresh pages can
 * cost more than all else that a push does. The {@link Sweeper} deletes what this doesn't keep. Call it on the loop alone.
 */
public final class SpareBases {
    /** Long enough for a nightly push. */
    private static final long LIFE_MS = Duration.ofHours(25).toMillis();

    /** Together they take at most this part of the free disk, so they go well before anything lacks room. */
    private static final int FREE_DIVISOR = 8;

    /** What can be wiped in time. */
    private static final long MOST_BYTES = 2L << 30;

    /** Retired rows leave the disk within a minute, so a spare that isn't wiped by then is deleted. */
    private static final long WIPE_WITHIN_MS = 45_000;

    /** A swap has enough else to do. */
    private static final long FIRST_STEP_MS = 2_000;

    private static final long STEP_MS = 100;

    private static final class Spare {
        final long pushId;
        final long bytes;
        final long sinceMs;
        long cursor;

        Spare(long pushId, long bytes, long sinceMs) {
            this.pushId = pushId;
            this.bytes = bytes;
            this.sinceMs = sinceMs;
        }

        boolean wiped() {
            return cursor == SpareBase.WIPED;
        }
    }

    private final Host host;
    private final Activity activity;
    private final Runnable sweep;
    private final Map<ReplicaId, Spare> spares = new HashMap<>();
    private boolean wiping;

    public SpareBases(Host host, Activity activity, Runnable sweep) {
        this.host = host;
        this.activity = activity;
        this.sweep = sweep;
    }

    /** Whether a base is to take the place of its replica's spare. The caller then moves it there. */
    boolean offer(ReplicaId id, long pushId, long bytes) {
        spares.put(id, new Spare(pushId, bytes, host.nowMs()));
        if (!keeps(id, pushId)) {
            return false;
        }
        activity.after(WIPE_WITHIN_MS, sweep);
        if (!wiping) {
            wiping = true;
            activity.after(FIRST_STEP_MS, this::wipeNext);
        }
        return true;
    }

    /** It is then the caller's. */
    Optional<SpareBase> take(ReplicaId id) {
        return Optional.ofNullable(spares.get(id)).filter(Spare::wiped).map(spare -> {
            spares.remove(id);
            return files(id, spare);
        });
    }

    public boolean isWiped(ReplicaId id, long pushId) {
        Spare spare = spares.get(id);
        return spare != null && spare.pushId == pushId && spare.wiped();
    }

    public void forget(ReplicaId id) {
        spares.remove(id);
    }

    public boolean keeps(ReplicaId id, long pushId) {
        spares.values().removeIf(spare -> host.nowMs() - spare.sinceMs >= (spare.wiped() ? LIFE_MS : WIPE_WITHIN_MS));
        long bytes = spares.values().stream().mapToLong(spare -> spare.bytes).sum();
        if (bytes > Math.min(MOST_BYTES, host.room().freeBytes() / FREE_DIVISOR)) {
            spares.remove(id);
        }
        Spare spare = spares.get(id);
        return spare != null && spare.pushId == pushId;
    }

    private void wipeNext() {
        spares.entrySet().stream()
                .filter(entry -> !entry.getValue().wiped())
                .min(Map.Entry.comparingByValue((one, other) -> Long.compare(one.sinceMs, other.sinceMs)))
                .ifPresentOrElse(entry -> wipeStep(entry.getKey(), entry.getValue()), () -> wiping = false);
    }

    private void wipeStep(ReplicaId id, Spare spare) {
        long cursor = spare.cursor;
        activity.when(
                activity.call(
                        host.resources().slowWork(), () -> files(id, spare).wipe(cursor)),
                next -> {
                    spare.cursor = next;
                    activity.after(STEP_MS, this::wipeNext);
                },
                failure -> {
                    spares.remove(id, spare);
                    sweep.run();
                    activity.after(STEP_MS, this::wipeNext);
                });
    }

    private SpareBase files(ReplicaId id, Spare spare) {
        return new SpareBase(host.disk().spareDir(id, spare.pushId));
    }
}
