package dev.tarn.bench;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/** When the reads fell due that failed or took over 5 ms. That tells a stall from a steady queue. Thread-safe. */
final class SlowReads {
    private static final long SLOW_NANOS = 5_000_000;
    private static final int SPELLS_PER_SECOND = 2;
    private static final int SPELLS_SHOWN = 6;

    private final AtomicIntegerArray bySpell;

    SlowReads(int seconds) {
        bySpell = new AtomicIntegerArray(seconds * SPELLS_PER_SECOND);
    }

    /** Both times count from the end of the warm-up. */
    void record(long dueNanos, long endNanos, boolean failed) {
        long spell = dueNanos * SPELLS_PER_SECOND / 1_000_000_000;
        if ((failed || endNanos - dueNanos > SLOW_NANOS) && dueNanos >= 0 && spell < bySpell.length()) {
            bySpell.incrementAndGet((int) spell);
        }
    }

    @Override
    public String toString() {
        return IntStream.range(0, bySpell.length()).mapToLong(bySpell::get).sum()
                + IntStream.range(0, bySpell.length())
                        .filter(spell -> bySpell.get(spell) > 0)
                        .boxed()
                        .sorted(Comparator.comparingInt(bySpell::get).reversed())
                        .limit(SPELLS_SHOWN)
                        .sorted()
                        .map(spell -> String.format(
                                Locale.ROOT, ", %d at %.1f s", bySpell.get(spell), (double) spell / SPELLS_PER_SECOND))
                        .collect(joining());
    }
}
