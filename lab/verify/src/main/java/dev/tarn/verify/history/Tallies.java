package dev.tarn.verify.history;

import java.util.List;
import java.util.stream.LongStream;

/** What both the traffic and the checker know about the keys that take merges. Every push has them. */
public final class Tallies {
    /** Negative, and so apart from all others. The even ones are counters that go up by one, and the odd ones lists. */
    public static final List<Long> KEYS = LongStream.range(-12, 0).boxed().toList();

    /** Those, and the registers of a dataset with an order column, which take puts, sets and deletes. */
    public static final List<Long> ORDERED_KEYS =
            LongStream.range(-18, 0).boxed().toList();

    public static final int KEEP_LAST = 4;

    /** A put or a set leaves its id as the count, and a put as the only item too. */
    public enum Kind {
        ADD,
        APPEND,
        PUT,
        SET,
        DELETE
    }

    private static final List<Kind> REGISTER_KINDS = List.of(Kind.PUT, Kind.SET, Kind.PUT, Kind.SET, Kind.DELETE);

    private Tallies() {}

    public static Kind kind(long key, long id) {
        if (key < KEYS.getFirst()) {
            return REGISTER_KINDS.get((int) (id % REGISTER_KINDS.size()));
        }
        return key % 2 == 0 ? Kind.ADD : Kind.APPEND;
    }

    /** So far from any other push's that a count names its base. Push 0 is none. */
    public static long pushedCount(long pushId) {
        return pushId >>> 24 << 20;
    }

    public static List<Long> pushedItems(long pushId) {
        return pushId == 0 ? List.of() : List.of(-pushId);
    }
}
