package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.TryPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;

/**
 * The fold's rules for a push that one region serves on trial.
 *
 * <p>A canary has the next version number, and every region holds it, so a session that has seen it reads it anywhere.
 * Its push stays sealed and held. Activating it keeps the number. Any other end is a rollback under a higher number, so
 * that no session has to go back.
 */
final class CanaryRules {
    private CanaryRules() {}

    /** The trial begins with the push's activation record, once it is ready. */
    static void request(ClusterState.Builder state, Dataset.Builder dataset, TryPush trial) {
        States.requireUpgraded(state, "A canary");
        Push push = PushRules.notAborted(dataset, trial.getPushId());
        if (push.getCanaryRegion().equals(trial.getRegion())) {
            return;
        }
        if (!state.containsRegions(trial.getRegion())) {
            throw Rejections.invalid("The cluster has no region named " + trial.getRegion() + " that serves reads");
        }
        if (!push.getCanaryRegion().isEmpty()) {
            throw Rejections.conflict("Region " + push.getCanaryRegion() + " is trying the push already");
        }
        if (PushState.of(push) != PushState.HELD) {
            throw Rejections.conflict("Only a push that is held can be tried in one region");
        }
        PushRules.replace(
                dataset,
                push.toBuilder()
                        .setHeld(false)
                        .setCanaryRegion(trial.getRegion())
                        .setTriesFirstSchema(FirstCanary.admit(state, dataset, push)));
    }

    static void begin(Dataset.Builder dataset, Push push, Version version) {
        dataset.setCanary(version.toBuilder().setCanaryRegion(push.getCanaryRegion()));
        PushRules.replace(dataset, push.toBuilder().setHeld(true).setVersion(version.getNumber()));
    }

    static boolean onTrial(Dataset.Builder dataset, long pushId) {
        return States.pushOnTrial(dataset)
                .filter(push -> push.getId() == pushId)
                .isPresent();
    }

    /** A member of a group may have a canary without a push of its own. */
    static void end(ClusterState.Builder state, Dataset.Builder dataset, long offset, String reason) {
        States.pushOnTrial(dataset)
                .ifPresentOrElse(
                        push -> PushRules.abort(
                                state,
                                dataset,
                                offset,
                                push.getId(),
                                PushFailure.newBuilder().setMessage(reason).build()),
                        () -> reject(state, dataset, offset));
    }

    /** The caller aborts its push. */
    static void reject(ClusterState.Builder state, Dataset.Builder dataset, long offset) {
        Version canary = dataset.getCanary();
        long baseHeartbeats = Patches.baseHeartbeats(States.currentVersion(dataset));
        dataset.clearCanary();
        if (States.inFormat(state, 3)) {
            RollbackRules.renumber(dataset, offset, States.currentVersion(dataset), canary);
        } else {
            VersionRules.restore(dataset, offset, States.currentVersion(dataset), canary);
        }
        if (States.inFormat(state, 5)) {
            // Or else each aborted canary would put the next checkpoint off.
            dataset.getVersionsBuilder(dataset.getVersionsCount() - 1).setBaseHeartbeats(baseHeartbeats);
        }
    }
}
