package dev.tarn.server.feed;

import dev.tarn.proto.Dataset;

/**
 * Why a replica has halted.
 *
 * @param loss 0, unless the log no longer holds what the replica applied, so that its files may be the only copy. It
 *     then numbers that loss among the dataset's, and the halt is noted on disk until an operator has accepted so many,
 *     since a log that grows again may hide it. Any other halt is met again at each start, if it lasts
 */
record Halt(String cause, int loss) {
    static Halt logLost(Dataset dataset, String how) {
        return new Halt("The log has lost records: " + how, dataset.getLossesAccepted() + 1);
    }

    static Halt because(String cause) {
        return new Halt(cause, 0);
    }

    boolean logLost() {
        return loss > 0;
    }

    boolean acceptedIn(Dataset dataset) {
        return logLost() && loss <= dataset.getLossesAccepted();
    }
}
