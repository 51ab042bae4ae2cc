package dev.tarn.server.read;

import dev.tarn.store.LookupBatch;
import dev.tarn.store.LookupBatch.Care;

/**
 * Tells whether a read would wait for the disk. Asking the kernel about a key costs several times as much as reading
 * it from memory. So each miss has only the next few thousand keys asked about, and after those one key a millisecond.
 * A server that keeps missing thus asks about all, and a lone miss doesn't stall a busy one. Threads may lose each
 * other's counts, which does no harm.
 */
final class Residency {
    private static final int KEYS_PER_MISS = 2_000;
    private static final int MAX_KEYS_UNTIL_TRUST = 100_000;

    private volatile long lastSampleMs = Long.MIN_VALUE;
    private volatile int keysUntilTrust = KEYS_PER_MISS;

    /** For locating keys on a network thread. */
    Care care() {
        return keysUntilTrust > 0 ? Care.WARY : Care.TRUSTING;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    boolean needsDisk(LookupBatch lookups, int first, int end, long nowMs) {
        boolean cold = false;
        if (lookups.care() == Care.WARY) {
            for (int slot = first; slot < end && !cold; slot++) {
                cold = !lookups.isResident(slot);
            }
            keysUntilTrust -= end - first;
        } else if (nowMs != lastSampleMs && first < end) {
            lastSampleMs = nowMs;
            cold = !lookups.isResident(first + Math.floorMod(nowMs, end - first));
        }
        return cold;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    void missed() {
        keysUntilTrust = Math.min(MAX_KEYS_UNTIL_TRUST, Math.max(0, keysUntilTrust) + KEYS_PER_MISS);
    }
}
