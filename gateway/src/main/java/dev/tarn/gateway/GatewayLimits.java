package dev.tarn.gateway;

import dev.tarn.protocol.Limits;
import java.time.Duration;

/**
 * What clients may take of a gateway.
 *
 * @param connections over both protocols
 * @param bufferBytes large requests and replies that are held at once, over all connections
 * @param stall the time to send one request, or to take one reply
 * @param idle the time that a connection may go without a request
 */
record GatewayLimits(int connections, long bufferBytes, Duration stall, Duration idle) {
    /** A request is copied several times on its way to the log, so buffers get an eighth of the heap. */
    static final GatewayLimits DEFAULT = new GatewayLimits(
            10_000, Runtime.getRuntime().maxMemory() / 8, Duration.ofSeconds(30), Duration.ofMinutes(10));

    /** When all connections are taken, one that has been idle this long gives way to a new one. */
    Duration idleWhenFull() {
        return stall.dividedBy(6);
    }

    /** JSON can be several times the size of the stored values. */
    int replyBytes() {
        return (int) Math.min(4L * Limits.REQUEST_BYTES, bufferBytes);
    }

    long requestBytes() {
        return Math.min(Limits.REQUEST_BYTES, bufferBytes);
    }
}
