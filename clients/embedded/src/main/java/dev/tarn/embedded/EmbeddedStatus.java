package dev.tarn.embedded;

import java.util.List;

/**
 * How an {@link EmbeddedReader} stands.
 *
 * @param ready whether it has caught up since it started. Until then the servers answer its reads
 * @param version the one that it answers from, or -1 until it is ready
 * @param lagMs of its worst partition, as a read would report it; {@code GetReply.UNKNOWN_LAG_MS} if there is no bound
 * @param localReads batch-gets that it has answered itself
 * @param forwardedReads those that it has sent to the servers
 * @param troubles what keeps it from loading or catching up, if anything
 */
public record EmbeddedStatus(
        boolean ready,
        long version,
        long lagMs,
        long diskBytes,
        long localReads,
        long forwardedReads,
        List<String> troubles) {}
