package dev.tarn.server.replication;

/** The times of replication. They decide how soon a fault is routed around, and never what is applied. */
public final class Timing {
    /** How long a source holds a poll when it has nothing new. */
    public static final int POLL_WAIT_MS = 700;

    /** A leader that is silent for this long is passed over. */
    public static final long POLL_TIMEOUT_MS = 1_500;

    /** After a reply without records, a poll waits out a heartbeat, so that an idle link costs one reply for each. */
    static final int QUIET_POLL_WAIT_MS = 1_050;

    static final long QUIET_POLL_TIMEOUT_MS = 1_700;

    /** A poll waits this long while its followers know from elsewhere that they are fresh. */
    static final int RESTING_POLL_WAIT_MS = 20_000;

    /** For an answer that is due at once. A quiet poll leaves its leader as much. */
    static final long ROUSING_POLL_TIMEOUT_MS = QUIET_POLL_TIMEOUT_MS - QUIET_POLL_WAIT_MS;

    /** Added while the follower's own server finds the log late, or is short of CPU. The leader is then more likely busy than dead, and the log no better. */
    static final long STALL_PATIENCE_MS = 2_000;

    /** A reader of the log lags by more at its beat only if it has missed one. */
    public static final long MISSED_BEAT_MS = 1_800;

    /** A replica that lags by more doesn't lead. One that has just started serves once it lags by less. */
    public static final long STALE_MS = 2_500;

    /** A replica that lags by more looks for any peer to copy from, before the log. */
    public static final long FAR_BEHIND_MS = 5_000;

    /** How long a source lets a bulk fetch wait for its budget, before it tells the caller to ask again. */
    static final long BULK_PATIENCE_MS = 2_000;

    /** How long a leader holds a question for a push's blocks. Its silence is noticed sooner, on the stream's poll. */
    public static final int BLOCKS_WAIT_MS = 4_000;

    /** A step of a copy is given up once its link has been silent for so long. */
    public static final long BULK_TIMEOUT_MS = 6_000;

    /** An embedded reader's poll waits for the source's budget too. */
    static final long EMBEDDED_POLL_TIMEOUT_MS = POLL_TIMEOUT_MS + BULK_PATIENCE_MS;

    private Timing() {}
}
