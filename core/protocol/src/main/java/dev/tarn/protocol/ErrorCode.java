package dev.tarn.protocol;

/** Why a request failed. */
public enum ErrorCode {
    /** The input is malformed, or doesn't fit the schema. */
    INVALID,
    /** The input is past one of the {@link Limits}. */
    TOO_LARGE,
    NOT_FOUND,
    /** The request doesn't fit the current state, such as a name that is taken. */
    CONFLICT,
    UNAUTHENTICATED,
    FORBIDDEN,
    /** Shed under load, or over a quota. */
    OVERLOADED,
    /** No node could answer in time. Nothing was changed. */
    UNAVAILABLE,
    /** No replica that could be reached has caught up with the session. */
    SESSION_AHEAD,
    /** A change may or may not have been saved. */
    OUTCOME_UNKNOWN,
    /** Stored or received bytes fail their checksum, or make no sense. */
    CORRUPT,
    /** Intact bytes that a newer release wrote. They must be left as they are. */
    NEWER_FORMAT,
    INTERNAL,
    /** The thread that waited was interrupted. The call goes on, and a change may still take effect. No node sends it. */
    INTERRUPTED
}
