package dev.tarn.server.feed;

/**
 * Why a replica has halted.
 *
 * @param logLost the log no longer holds what the replica applied, so its files may be the only copy. Such a halt is
 *     noted on disk, since a log that grows again may hide the loss. Any other is met again at each start, if it lasts
 */
record Halt(String cause, boolean logLost) {
    static Halt logLost(String how) {
        return new Halt("The log has lost records: " + how, true);
    }

    static Halt because(String cause) {
        return new Halt(cause, false);
    }
}
