package dev.tarn.client.route;

/**
 * Orders the replicas of a partition, lowest first. A rank is a place plus a grade within that place. Hedges and overload move
 * a read only within a place, so it goes abroad only if no replica at home can serve it.
 */
public final class Rank {
    // Grades.
    static final int FAR = 1;
    public static final int OFTEN_LATE = 2;
    static final int UNCONNECTED = 6;
    /** A hiccup is soon over, while a cold server that all clients turned to would be behind for far longer. */
    static final int BRIEFLY_STALLED = 8;

    /** Or has just been. If that ranked better, the first of several cold servers to be done would get all their reads. */
    public static final int WARMING = 10;
    /** Its cutoff is above the read's priority. A read with no better choice waits. */
    private static final int REFUSING = 12;

    static final int STALE = 14;
    static final int STALLED = 16;
    static final int FAILED = 18;
    private static final int GRADES = 32;

    // Places.
    public static final int HOME = 0;
    public static final int ABROAD = GRADES;
    /** The server or our region is drained, or the replica lags and the control state blames our region. */
    static final int HOME_AVOIDED = 2 * GRADES;

    static final int ABROAD_AVOIDED = 3 * GRADES;
    private static final int OUT_OF_REACH = 4 * GRADES;
    /** The server is down, or has just said that it doesn't serve the partition. */
    public static final int FAILING = 5 * GRADES;

    /** Of no replica. */
    public static final int NONE = Integer.MAX_VALUE;

    private Rank() {}

    public static int place(int rank) {
        return rank & -GRADES;
    }

    public static int refusing(int rank) {
        return Math.max(rank, place(rank) + REFUSING);
    }

    public static int avoided(int rank) {
        return Math.max(rank, HOME_AVOIDED + rank - place(rank));
    }

    public static int outOfReach(int rank) {
        return Math.max(rank, OUT_OF_REACH + rank - place(rank));
    }
}
