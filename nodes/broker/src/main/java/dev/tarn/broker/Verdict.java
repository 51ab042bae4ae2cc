package dev.tarn.broker;

import java.util.List;
import java.util.Map;

/** What a starting log node does with its disk. */
sealed interface Verdict {
    /** Formats it as one of a new cluster's voters, given by name with their directory ids. */
    record Found(Map<String, String> founders) implements Verdict {}

    /** Runs on it as it is. */
    record Keep() implements Verdict {}

    /** Nothing speaks against it, but a voter that might is silent or has lost its disk. The servers must be asked. */
    record Doubt(List<String> absent) implements Verdict {}

    /** The log has gone on without saved records that it holds, so it is left as it is. */
    record Forgotten() implements Verdict {}

    /** Records that it is old or empty. */
    record Condemn(String cause) implements Verdict {}

    /** Gives it a new identity, under which it catches up with the others. */
    record Rebuild() implements Verdict {}

    /** Runs a {@link StandIn} for its former self, which had this directory id, and goes on waiting. */
    record LendVote(String directoryId) implements Verdict {}

    record Wait(String reason) implements Verdict {}
}
