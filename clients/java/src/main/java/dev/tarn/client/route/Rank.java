package dev.tarn.client.route;

/**
 * Orders the replicas of a partition, lowest first. A rank is a place plus a grade within that place. Hedges and overload move
 * a read only within a place, so it goes abroad only if no replica at home can serve it.
 */
public final class Rank {
    // Grades, beside those that follow from Health.
    static final int FAR = 1;
    static final int WARMING = 6;
    /** Its cutoff is above the read's priority. A read with no better choice waits. */
    private static final int REFUSING = 8;

    static final int STALE = 10;
    static final int SILENT = 12;
    static final int DOWN = 14;

    private static final int GRADES = 32;

    // Places.
    static final int HOME = 0;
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

    static int grade(Health health) {
        return switch (health) {
            case WELL -> 0;
            case SLOW -> 2;
            case NEW -> 4;
            case STALE -> STALE;
            case SILENT -> SILENT;
            case DOWN -> DOWN;
        };
    }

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
