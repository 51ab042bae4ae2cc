package dev.tarn.gateway.connection;

import dev.tarn.net.ConnectionLimit;
import dev.tarn.protocol.Limits;
import java.time.Duration;

/**
 * What clients may take of a gateway.
 *
 * @param connections over both protocols
 * @param bufferBytes of large requests that are held at once over all connections, and as much of large replies
 * @param stall the time to send one request, or to take more of the replies
 * @param idle the time that a connection may go without a request
 */
public record GatewayLimits(int connections, long bufferBytes, Duration stall, Duration idle) {
    /** A request is copied several times on its way to the log, so each budget is an eighth of the heap. */
    public static final GatewayLimits DEFAULT = new GatewayLimits(
            ConnectionLimit.withinDescriptors(
                    Math.clamp(Runtime.getRuntime().maxMemory() / (128 << 10), 1000, 10_000), 2),
            Runtime.getRuntime().maxMemory() / 8,
            Duration.ofSeconds(30),
            Duration.ofMinutes(10));

    /** When all connections are taken, one that has been idle this long gives way to a new one. */
    Duration idleWhenFull() {
        return stall.dividedBy(6);
    }

    /** When others wait for memory, a client has this long to send or take a large message, and more for its size. */
    Duration graceWhenFull() {
        return stall.dividedBy(30);
    }

    Duration waitForRoom() {
        return stall.dividedBy(3);
    }

    /** JSON can be several times the size of the stored values. */
    public int replyBytes() {
        return (int) Math.min(4L * Limits.REQUEST_BYTES, bufferBytes);
    }

    public long requestBytes() {
        return Math.min(Limits.REQUEST_BYTES, bufferBytes);
    }
}
