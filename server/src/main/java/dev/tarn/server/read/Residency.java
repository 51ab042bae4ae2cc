package dev.tarn.server.read;

import dev.tarn.store.LookupBatch;
import dev.tarn.store.LookupBatch.Care;

/**
 * Tells whether a read would wait for the disk. Asking the kernel about a key costs several times as much as reading
 * it from memory. So every key is asked about from the start and after each miss, until a long run of them was in memory.
 * From then on, only one key a millisecond is. Threads may lose each other's counts, which does no harm.
 */
final class Residency {
    private static final int KEYS_UNTIL_TRUST = 100_000;

    private volatile long lastSampleMs = Long.MIN_VALUE;
    private volatile int keysUntilTrust = KEYS_UNTIL_TRUST;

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

    void missed() {
        keysUntilTrust = KEYS_UNTIL_TRUST;
    }
}
