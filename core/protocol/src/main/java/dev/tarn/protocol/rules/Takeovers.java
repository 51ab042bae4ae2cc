package dev.tarn.protocol.rules;

import dev.tarn.proto.CarriedErasures;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The rules for a push that inherits erasures. An erasure can't be undone, so none is made while the push could still be refused, held
 * or aborted. Once it is released and loaded, its <em>takeover</em> begins: a controller copies the erasures, and only then activates it.
 * Meanwhile no other push can overtake it, and an abort is refused.
 */
public final class Takeovers {
    /** A takeover that is stuck must not block the dataset for good. */
    private static final long ABORTABLE_AFTER_MS = Duration.ofMinutes(5).toMillis();

    private Takeovers() {}

    /** Whether a controller should copy the push's erasures now. */
    public static boolean isDue(Push push) {
        return hasBegun(push) && push.getInheritsCount() > 0;
    }

    /** Whether the push must wait for its own takeover, or another's. */
    static boolean holdUp(DatasetOrBuilder dataset, Push push) {
        return isDue(push)
                || dataset.getPushesList().stream().anyMatch(other -> other.getId() != push.getId() && hasBegun(other));
    }

    /** Takes the place of an activation if any of these pushes, by their datasets' names, has erasures to take over. */
    static boolean begin(ClusterState.Builder state, Map<String, Push> together) {
        if (together.values().stream().noneMatch(push -> needsOne(state, push))) {
            return false;
        }
        together.forEach((name, push) -> {
            Dataset.Builder dataset = state.getDatasetsOrThrow(name).toBuilder();
            PushRules.replace(dataset, push.toBuilder().setTakeoverHeartbeats(state.getHeartbeats()));
            state.putDatasets(name, dataset.build());
        });
        return true;
    }

    static void finish(Dataset.Builder dataset, CarriedErasures copied) {
        ErasureRules.requireNoLossSince(dataset, copied);
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (isDue(push) && copied.getPushIdsList().contains(push.getId())) {
                PushRules.replace(
                        dataset, ErasureRules.servedOnlyAfter(copied, push).clearInherits());
            }
        }
    }

    static void requireAbortable(ClusterStateOrBuilder state, Push push) {
        long heartbeats = state.getHeartbeats() - push.getTakeoverHeartbeats();
        if (hasBegun(push) && heartbeats * States.HEARTBEAT_MS < ABORTABLE_AFTER_MS * state.getRegionsCount()) {
            throw Rejections.conflict(
                    "The push is taking over its export's erasures, and is about to be served. Roll back once it is");
        }
    }

    static void settle(ClusterStateOrBuilder state, Dataset.Builder dataset, long ledger) {
        States.requireFormat(state, 5, "Deciding about another dataset's erasures");
        if (!dataset.getSettledLedgersList().contains(ledger)) {
            Limits.check(
                    "The number of a dataset's settled ledgers",
                    dataset.getSettledLedgersCount() + 1L,
                    Limits.DATASETS);
            dataset.addSettledLedgers(ledger);
        }
    }

    /** A canary may still be aborted. */
    private static boolean needsOne(ClusterStateOrBuilder state, Push push) {
        return push.getCanaryRegion().isEmpty()
                && push.getInheritsCount() > 0
                && !Collections.disjoint(
                        push.getInheritsList(), OtherLedgers.all(state).keySet());
    }

    private static boolean hasBegun(Push push) {
        return PushState.of(push) == PushState.LOADING && push.hasTakeoverHeartbeats();
    }
}
