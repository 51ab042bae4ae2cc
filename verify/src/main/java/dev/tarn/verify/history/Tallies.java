package dev.tarn.verify.history;

import java.util.List;
import java.util.stream.LongStream;

/** What both the traffic and the checker know about the keys that take merges. Every push has them. */
public final class Tallies {
    /** Negative, and so apart from all others. The even ones are counters that go up by one, and the odd ones lists. */
    public static final List<Long> KEYS = LongStream.range(-12, 0).boxed().toList();

    public static final int KEEP_LAST = 4;

    private Tallies() {}

    public static boolean isList(long key) {
        return key % 2 != 0;
    }

    /** So far from any other push's that a count names its base. Push 0 is none. */
    public static long pushedCount(long pushId) {
        return pushId >>> 24 << 20;
    }

    public static List<Long> pushedItems(long pushId) {
        return pushId == 0 ? List.of() : List.of(-pushId);
    }
}
