package dev.tarn.push;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** The moment up to which a push's data reflects the world. Streamed writes from then on win over it. */
public final class AsOf {
    /** The dataset's rewind applies. A dataset that takes streamed writes and has no rewind refuses the push. */
    public static final AsOf DEFAULT = new AsOf(BeginPush.newBuilder());

    /** The stream's end when the push begins. It needs no clock, and is exact if the inputs are read after that. */
    public static final AsOf NOW = new AsOf(BeginPush.newBuilder().setNow(Nothing.getDefaultInstance()));

    private final BeginPush request;

    private AsOf(BeginPush.Builder request) {
        this.request = request.build();
    }

    public static AsOf time(Instant time) {
        return new AsOf(BeginPush.newBuilder().setTimeMs(time.toEpochMilli()));
    }

    /** Reads {@code now}, or an ISO-8601 time with its offset. */
    public static AsOf parse(String text) {
        try {
            return text.equalsIgnoreCase("now")
                    ? NOW
                    : time(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "'" + text + "' is neither now nor a time with its zone, such as 2030-01-31T02:00:00Z",
                    e);
        }
    }

    BeginPush.Builder request() {
        return request.toBuilder();
    }
}
