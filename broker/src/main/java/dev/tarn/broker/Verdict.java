package dev.tarn.broker;

import java.util.Map;

/** What a starting log node does with its disk. */
sealed interface Verdict {
    /** Formats it as one of a new cluster's voters, given by name with their directory ids. */
    record Found(Map<String, String> founders) implements Verdict {}

    /** Runs on it as it is. */
    record Keep() implements Verdict {}

    /** Records that it is old or empty. */
    record Condemn(String cause) implements Verdict {}

    /** Erases it, to copy everything from the others. */
    record Rebuild() implements Verdict {}

    record Wait(String reason) implements Verdict {}
}
