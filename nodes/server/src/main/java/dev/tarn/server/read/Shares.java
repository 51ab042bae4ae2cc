package dev.tarn.server.read;

import java.util.HashMap;
import java.util.Map;

/** Bytes that datasets share. A dataset may hold as much as it leaves free, and its last read may pass that. Not thread-safe. */
final class Shares {
    private final Map<Long, Long> bytesByDataset = new HashMap<>();
    private long freeBytes;

    Shares(long bytes) {
        freeBytes = bytes;
    }

    boolean hasRoom(long datasetId) {
        return bytesByDataset.getOrDefault(datasetId, 0L) < freeBytes;
    }

    void take(long datasetId, long bytes) {
        freeBytes -= bytes;
        bytesByDataset.merge(datasetId, bytes, Long::sum);
    }

    void give(long datasetId, long bytes) {
        freeBytes += bytes;
        bytesByDataset.computeIfPresent(datasetId, (_, held) -> held == bytes ? null : held - bytes);
    }
}
