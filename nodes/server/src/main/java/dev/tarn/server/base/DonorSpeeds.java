package dev.tarn.server.base;

import dev.tarn.protocol.runtime.Loop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Sends each step of a rebuild to the peer that should answer it soonest. A step's time includes its way and its wait for the
 * peer's budget, so busy neighbours share the work, and another region gets some only while it is quicker. It lives on the loop.
 */
public final class DonorSpeeds {
    /** A peer that isn't used looks twice as quick after this long, and so is tried again in the end. */
    private static final double FADING_MS = 10_000;

    private static final double NEWEST_WEIGHT = 0.25;

    private final Loop loop;
    private final Map<String, Donor> donors = new HashMap<>();

    private final class Donor {
        int steps;
        /** For each step that it has under way. */
        double nanosPerByte = Double.NaN;

        long measuredMs;

        double expectedNanosPerByte() {
            if (Double.isNaN(nanosPerByte)) {
                return steps == 0 ? 0 : Double.MAX_VALUE;
            }
            return nanosPerByte * (steps + 1) / (1 + (loop.nowMs() - measuredMs) / FADING_MS);
        }

        void measured(double sample) {
            nanosPerByte = Double.isNaN(nanosPerByte) ? sample : nanosPerByte + NEWEST_WEIGHT * (sample - nanosPerByte);
            measuredMs = loop.nowMs();
        }
    }

    public DonorSpeeds(Loop loop) {
        this.loop = loop;
    }

    /**
     * Makes the call to one of the peers. The result completes on the loop.
     *
     * @param usualBytes of a full reply; a shorter one takes about as long
     */
    <T> CompletableFuture<T> call(
            List<String> peers, Function<String, CompletableFuture<T>> call, ToLongFunction<T> bytes, long usualBytes) {
        String peer = Collections.min(
                peers, Comparator.comparingDouble(address -> donor(address).expectedNanosPerByte()));
        Donor donor = donor(peer);
        int together = ++donor.steps;
        long startNanos = loop.nowNanos();
        return call.apply(peer)
                .whenCompleteAsync(
                        (reply, failure) -> {
                            donor.steps--;
                            long size = Math.max(usualBytes, failure == null ? bytes.applyAsLong(reply) : 0);
                            donor.measured((double) (loop.nowNanos() - startNanos) / size / together);
                        },
                        loop);
    }

    private Donor donor(String address) {
        return donors.computeIfAbsent(address, _ -> new Donor());
    }
}
