package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Which changes to ask for. Start from {@link #SNAPSHOT} or {@link #after}.
 *
 * @param from null to begin with a reset and a snapshot
 * @param parts 0 for the token's part, or without a token for all keys
 * @param waiting how long to wait for a change if there is none
 * @param timeout how much longer to try if no replica answers
 */
public record ChangeOptions(@Nullable String from, int part, int parts, Duration waiting, Duration timeout) {
    public static final ChangeOptions SNAPSHOT = new ChangeOptions(null, 0, 0, Duration.ZERO, Duration.ofSeconds(10));

    public ChangeOptions {
        if (waiting.isNegative() || timeout.toMillis() < 1) {
            throw new TarnException(ErrorCode.INVALID, "A wait can't be negative, and a timeout is at least 1 ms");
        }
        if (part < 0 || parts < 0 || part >= Math.max(1, parts)) {
            throw noSuchPart(part, parts);
        }
        Limits.check("The wait for a change, in ms,", waiting.toMillis(), Limits.CHANGE_WAIT_MS);
        Limits.check(
                "The timeout in ms", timeout.toMillis(), Duration.ofHours(1).toMillis());
    }

    /** Goes on from an answer's {@link Changes#next}, or begins with a snapshot if that is null. */
    public static ChangeOptions after(@Nullable String token) {
        return new ChangeOptions(token, 0, 0, SNAPSHOT.waiting, SNAPSHOT.timeout);
    }

    /** Only one of so many shares of the keys, counted from 0. A share stays the same keys when the dataset grows. */
    public ChangeOptions withPart(int index, int count) {
        if (count < 1) {
            throw noSuchPart(index, count);
        }
        return new ChangeOptions(from, index, count, waiting, timeout);
    }

    public ChangeOptions withWait(Duration longest) {
        return new ChangeOptions(from, part, parts, longest, timeout);
    }

    public ChangeOptions withTimeout(Duration longest) {
        return new ChangeOptions(from, part, parts, waiting, longest);
    }

    private static TarnException noSuchPart(int index, int count) {
        return new TarnException(
                ErrorCode.INVALID, "There is no part " + index + " of " + count + ". Parts are counted from 0");
    }
}
