package dev.tarn.server.host;

import dev.tarn.proto.Dataset;
import dev.tarn.server.source.PeerSurvey;

/**
 * Why a replica has halted.
 *
 * @param loss 0, unless the log no longer holds what the replica applied, so that its files may be the only copy. It
 *     then numbers that loss among the dataset's, and the halt is noted on disk until an operator has accepted so many
 *     or the very records are back, since a log that grows again may hide it. Any other halt is met again at each start, if it lasts
 * @param refuses whether it answers no reads, since it may have gone past the lost records without them
 */
public record Halt(String cause, int loss, boolean refuses) {
    /** A store from before an accepted loss has met that loss, and needs no second acceptance. */
    public static Halt logLost(HostedReplica replica, String how) {
        return logLost(replica.lossesPerhapsSeen(), how);
    }

    static Halt logLost(int lossesBefore, String how) {
        return new Halt("The log has lost records: " + how, lossesBefore + 1, false);
    }

    public static Halt witnessed(PeerSurvey.Answer witness, boolean refuses) {
        return new Halt(
                "The log has lost records: " + witness.address() + " has halted over them"
                        + (refuses ? ". This replica may lack them, and answers no reads" : ""),
                witness.reply().getLost().getLoss(),
                refuses);
    }

    public static Halt because(String cause) {
        return new Halt(cause, 0, false);
    }

    public boolean logLost() {
        return loss > 0;
    }

    public boolean acceptedIn(Dataset dataset) {
        return logLost() && loss <= dataset.getLossesAccepted();
    }

    /** Until the next generation begins, the replica may still be asked to hand over its marks and ids. */
    public boolean isOverIn(Dataset dataset) {
        return acceptedIn(dataset) && !dataset.getLossUnmarked();
    }
}
