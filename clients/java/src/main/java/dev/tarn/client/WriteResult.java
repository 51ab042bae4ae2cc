package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What became of a batch of writes. A batch is not atomic, and Tarn never sends a write twice.
 *
 * @param outcomes one for each write, in order; empty if the batch was refused before anything was sent
 * @param failure null when all were saved. Its code is OUTCOME_UNKNOWN unless the outcome is REFUSED.
 */
public record WriteResult(
        Outcome outcome, List<Outcome> outcomes, @Nullable TarnException failure) {

    public enum Outcome {
        /** On disk in two regions. For a batch: every write is. */
        SAVED,
        /** Not saved, and never will be. For a batch: no write is. */
        REFUSED,
        /** It may be saved, now or later. For a batch: any other mix. */
        UNKNOWN
    }

    @Internal
    public static WriteResult refused(TarnException cause) {
        return new WriteResult(Outcome.REFUSED, List.of(), cause);
    }

    /** From each write's failure, which is null if it was saved. */
    @Internal
    public static WriteResult of(List<@Nullable TarnException> failures) {
        List<Outcome> outcomes = failures.stream().map(WriteResult::outcomeOf).toList();
        TarnException first =
                failures.stream().filter(Objects::nonNull).findFirst().orElse(null);
        if (first == null) {
            return new WriteResult(Outcome.SAVED, outcomes, null);
        }
        if (Collections.frequency(outcomes, Outcome.REFUSED) == outcomes.size()) {
            return new WriteResult(Outcome.REFUSED, outcomes, first);
        }
        String message = Collections.frequency(outcomes, Outcome.SAVED) + " of " + outcomes.size()
                + " writes are known to be saved: " + first.getMessage();
        return new WriteResult(Outcome.UNKNOWN, outcomes, new TarnException(ErrorCode.OUTCOME_UNKNOWN, message, first));
    }

    private static Outcome outcomeOf(@Nullable TarnException failure) {
        if (failure == null) {
            return Outcome.SAVED;
        }
        return failure.code() == ErrorCode.OUTCOME_UNKNOWN ? Outcome.UNKNOWN : Outcome.REFUSED;
    }

    public boolean saved() {
        return outcome == Outcome.SAVED;
    }

    /** Throws the failure unless everything was saved. */
    public void requireSaved() {
        if (failure != null) {
            throw failure;
        }
    }
}
