package dev.tarn.protocol.get;

/** The prefixes of the latest reads. One that has about a tenth of them is popular. Threads that race only lose a note. */
public final class RecentPrefixes {
    private static final int KEPT = 128;
    private static final int POPULAR = 12;

    private final long[] latest = new long[KEPT];
    private int next;

    /** The prefix is a hash that is never 0. */
    public void note(long prefix) {
        latest[next++ & (KEPT - 1)] = prefix;
    }

    public boolean isPopular(long prefix) {
        int count = 0;
        for (long one : latest) {
            count += one == prefix ? 1 : 0;
        }
        return count >= POPULAR;
    }
}
