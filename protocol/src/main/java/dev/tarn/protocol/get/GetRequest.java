package dev.tarn.protocol.get;

import org.jspecify.annotations.Nullable;

/**
 * One server's part of a batch-get.
 *
 * @param minPositions per key, the stream position that its replica must have reached; 0 when the session saw nothing
 * @param waitMs how long the server may wait for its replicas to reach the version and those positions
 * @param view what to return in place of whole values
 */
public record GetRequest(
        long datasetId,
        long version,
        byte[][] keys,
        long[] minPositions,
        int waitMs,
        @Nullable View view) {}
