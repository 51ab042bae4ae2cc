package dev.tarn.cli;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Admin;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import java.time.Duration;
import java.util.Optional;

/**
 * How current the control state is, for a command that must work with the log lost too.
 *
 * @param doubt unless the state is proven to have every change from before the command
 * @param mayLackChanges whether most regions didn't answer, and so may have gone on without those that did
 */
public record StateAge(Optional<String> doubt, boolean mayLackChanges) {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** Brings the state as far up to date as it can be. */
    public static StateAge ask(Admin admin, ClusterConfig cluster) {
        try {
            await(admin.currentState(PATIENCE));
            return new StateAge(Optional.empty(), false);
        } catch (TarnException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
        }
        int heard = await(admin.syncWithAllRegions());
        int regions = cluster.regions().size();
        long lagMs = admin.stateLagMs();
        return new StateAge(
                Optional.of(
                        "No controller confirms the control state. It is the newest that servers of %d of %d regions have, and %s."
                                .formatted(
                                        heard,
                                        regions,
                                        lagMs == GetReply.UNKNOWN_LAG_MS
                                                ? "of unknown age"
                                                : "%,d ms old".formatted(lagMs))),
                2 * heard <= regions);
    }
}
