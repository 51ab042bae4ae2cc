package dev.tarn.push;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/**
 * Refuses an as-of time that is later than the push's input. Such a time hides the writes and patches in between, and also the
 * additions of those events that are yet to be sent, so it makes no difference what the dataset has taken so far.
 */
final class HiddenWrites {
    /** S3, and some file systems, keep only whole seconds. */
    private static final Duration FILE_TIME_SLACK = Duration.ofSeconds(1);

    private HiddenWrites() {}

    /** @param written when each part of the input was written. It is read only until one is new enough */
    static void require(Dataset dataset, Push push, Instant asOf, Stream<Instant> written) {
        if (correctsServedPush(dataset, push)) {
            return;
        }
        LongAccumulator newestMs = new LongAccumulator(Math::max, Long.MIN_VALUE);
        boolean newEnough = written.anyMatch(part -> {
            newestMs.accumulate(part.toEpochMilli());
            return !part.plus(FILE_TIME_SLACK).isBefore(asOf);
        });
        if (!newEnough && newestMs.get() != Long.MIN_VALUE) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The input dates from " + Instant.ofEpochMilli(newestMs.get())
                            + ", so it can't have the writes, events and patches up to " + asOf
                            + " that the push would hide. Nothing was pushed. Give --as-of the time up to which the"
                            + " job's input was complete. If nothing has changed since, or you mean to discard it, add "
                            + Check.HIDDEN_WRITES.flagOrSparkOption(
                                    States.currentVersion(dataset).getNumber()));
        }
    }

    /**
     * A standing file of corrections names the time that the full push was given, which covers every key already. No other time of a
     * version does: a patch's covers its own keys, and that of a cut or of an undated push covers no event.
     */
    private static boolean correctsServedPush(Dataset dataset, Push push) {
        return push.getPatch()
                && States.pushBeneath(dataset, States.currentVersion(dataset).getPushId())
                        .filter(full -> full.hasEventsFromMs() && push.getAsOfMs() <= full.getEventsFromMs())
                        .isPresent();
    }
}
