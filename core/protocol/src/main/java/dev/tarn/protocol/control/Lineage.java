package dev.tarn.protocol.control;

import com.google.common.collect.Lists;
import dev.tarn.proto.Claim;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.LogPosition;
import dev.tarn.protocol.rules.ControlFold;
import java.util.Optional;

/**
 * Tells whether two states come from one history of one log. Offsets alone can't: a log that was founded anew, or that
 * lost its end, uses the same offsets again. The first has another id. The second goes on in another epoch,
 * and its controllers claim their regions again. Both count as claims, which thus differ from those of the lost end.
 */
public final class Lineage {
    private static final int CLAIMS_KEPT = 256;

    private Lineage() {}

    public static LogPosition position(ClusterStateOrBuilder state) {
        LogPosition.Builder position = LogPosition.newBuilder()
                .setKnownFormat(ControlFold.FORMAT)
                .setResumedOffset(state.getResumedOffset())
                .setLogId(state.getLogId())
                .setFoundedOffset(state.getFoundedOffset())
                .setNextOffset(state.getNextOffset());
        if (state.getClaimsCount() > 0) {
            position.setLastClaim(state.getClaims(state.getClaimsCount() - 1));
        }
        return position.build();
    }

    /** Why neither state can have grown out of the other. Only the one that is further on may be able to tell. */
    public static Optional<String> conflict(ClusterStateOrBuilder state, LogPosition other) {
        if (state.getLogId() != other.getLogId() && !adopted(position(state), other)) {
            return Optional.of(
                    "they come from different logs, " + name(state.getLogId()) + " and " + name(other.getLogId()));
        }
        if (resumedPast(position(state), other) || resumedPast(other, position(state))) {
            return Optional.empty();
        }
        Claim theirs = other.getLastClaim();
        if (other.hasLastClaim() && theirs.getOffset() >= state.getNextOffset()) {
            return Optional.empty();
        }
        return Lists.reverse(state.getClaimsList()).stream()
                .filter(claim -> claim.getOffset() < other.getNextOffset())
                .findFirst()
                .filter(ours -> !ours.equals(theirs))
                .map(ours -> "they differ from offset " + Math.max(ours.getOffset(), theirs.getOffset())
                        + " or earlier, so log " + name(state.getLogId()) + " has lost records");
    }

    /** An operator has had the log go on from the furthest state at hand. That replaces every earlier one. */
    private static boolean resumedPast(LogPosition later, LogPosition earlier) {
        return later.getResumedOffset() > Math.max(earlier.getResumedOffset(), earlier.getNextOffset());
    }

    /** Whether one is from before the other's log got its identity. */
    private static boolean adopted(LogPosition first, LogPosition second) {
        return (first.getLogId() == 0 && first.getNextOffset() <= second.getFoundedOffset())
                || (second.getLogId() == 0 && second.getNextOffset() <= first.getFoundedOffset());
    }

    public static String name(long logId) {
        return logId == 0 ? "one without an identity" : "%016x".formatted(logId);
    }

    public static void addClaim(ClusterState.Builder state, long offset, long nonce) {
        state.addClaims(Claim.newBuilder().setOffset(offset).setNonce(nonce));
        if (state.getClaimsCount() > CLAIMS_KEPT) {
            state.removeClaims(0);
        }
    }
}
