package dev.tarn.client;

/** Reasons to prefer another replica. They add up, the lowest sum wins, and no sum rules a replica out. */
final class Penalty {
    static final int NONE = 0;
    /** An answer took longer than a hiccup explains. */
    static final int SLOW = 1;
    /** It lags badly, is catching up, or is shedding load. */
    static final int SHUNNED = 2;
    /** It owes answers, and has been silent for that long. */
    static final int SILENT = 4;
    /** It is in another region. That outweighs all of the above together, so a hiccup never sends reads abroad. */
    static final int REMOTE = 8;
    /** The control state calls it or its region drained, unhealthy or behind. */
    static final int AVOIDED = 16;
    /** Its region, another than ours, has already kept this request waiting, or is too far for its deadline. */
    static final int UNREACHED_REGION = 32;
    /** A call failed, it has long been silent, or the control state calls it down. */
    static final int DOWN = 64;

    private Penalty() {}
}
