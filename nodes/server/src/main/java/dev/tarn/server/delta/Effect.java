package dev.tarn.server.delta;

/** What became of a streamed write in one version. */
public enum Effect {
    APPLIED,
    /** It was applied, and a later put or delete took its place. */
    REPLACED,
    /** It was applied, and its time to live has ended. */
    EXPIRED,
    /** Its id came shortly before, or its feed's mark kept it out. */
    REPEAT,
    /** By the order column, or the one that settles its ties. */
    LATE,
    /** Its event was before the push's as-of time. */
    IN_PUSH,
    /** It is for versions with another label. */
    OTHER_LABEL,
    /** It restores a backup over another push. */
    OTHER_PUSH,
    /** It changes only a row that exists, and found none. */
    NO_ROW,
    /** The log took it outside the window that its writer gave. */
    FENCED
}
