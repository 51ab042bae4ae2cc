package dev.tarn.verify.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws one recorder's keys. A few are hot, and reads favour what was written lately, where faults show. */
final class KeyChooser {
    private final TrafficPlan plan;
    private final RandomGenerator random;
    private final List<Long> written = new ArrayList<>();
    private long nextNewSlot;

    KeyChooser(TrafficPlan plan, RandomGenerator random) {
        this.plan = plan;
        this.random = random;
        nextNewSlot = plan.keys() / plan.recorders() + 1L;
    }

    long toOverwrite() {
        return own(skewed(plan.keys() / plan.recorders()));
    }

    long toWriteOnce() {
        return own(nextNewSlot++);
    }

    /** A hot key often comes more than once. */
    List<Long> toRead() {
        List<Long> keys = new ArrayList<>();
        for (int i = 0; i < plan.keysPerRead(); i++) {
            boolean recent = !written.isEmpty() && random.nextBoolean();
            keys.add(recent ? written.get(written.size() - 1 - skewed(written.size())) : skewed(plan.keys()));
        }
        return keys;
    }

    List<Long> everWritten() {
        return written.stream().distinct().toList();
    }

    private long own(long slot) {
        long key = slot * plan.recorders() + plan.recorder();
        written.add(key);
        return key;
    }

    /** Below the bound, with a chance that falls as 1/rank. */
    private int skewed(int bound) {
        return Math.min(bound, (int) StrictMath.pow(bound + 1.0, random.nextDouble())) - 1;
    }
}
