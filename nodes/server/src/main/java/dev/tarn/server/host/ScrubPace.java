package dev.tarn.server.host;

import java.time.Duration;

/**
 * How fast a server checks its files: at 1 MiB/s, or as fast as it takes to get round in a third of a day. A base that
 * arrives during a round waits for the next, so a nightly one is checked while it is still current.
 *
 * @param stepMs from the start of one step to that of the next
 */
record ScrubPace(int stepBytes, long stepMs) {
    private static final long ROUND_MS = Duration.ofHours(8).toMillis();
    private static final long LONGEST_STEP_MS = 250;
    private static final int SMALLEST_STEP_BYTES = 256 << 10;
    private static final int LARGEST_STEP_BYTES = 4 << 20;

    static ScrubPace of(long bytes) {
        long bytesPerMs = bytes / ROUND_MS + 1;
        int stepBytes = Math.clamp(bytesPerMs * LONGEST_STEP_MS, SMALLEST_STEP_BYTES, LARGEST_STEP_BYTES);
        return new ScrubPace(stepBytes, Math.min(LONGEST_STEP_MS, stepBytes / bytesPerMs));
    }
}
