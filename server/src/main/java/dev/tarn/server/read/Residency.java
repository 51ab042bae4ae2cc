package dev.tarn.server.read;

import dev.tarn.store.LookupBatch;

/**
 * Tells whether a read would wait for the disk. Asking the kernel about a key costs several times as much as reading
 * it from memory. So while data fits in memory one key a millisecond is asked about, and only after a miss every key.
 */
final class Residency {
    private static final long WARY_MS = 5000;

    private volatile long lastSampleMs = Long.MIN_VALUE;
    private volatile long waryUntilMs = Long.MIN_VALUE;

    boolean needsDisk(LookupBatch lookups, int first, int end, long nowMs) {
        boolean cold = false;
        if (nowMs < waryUntilMs) {
            for (int slot = first; slot < end && !cold; slot++) {
                cold = !lookups.isResident(slot);
            }
        } else if (nowMs != lastSampleMs && first < end) {
            lastSampleMs = nowMs;
            cold = !lookups.isResident(first + Math.floorMod(nowMs, end - first));
        }
        if (cold) {
            waryUntilMs = nowMs + WARY_MS;
        }
        return cold;
    }
}
