package dev.tarn.protocol.control;

import dev.tarn.proto.Activate;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fold's rules for versions.
 *
 * <p>No running push has a cut or an as-of time before the newest version's: a push can't begin so, an activation
 * aborts those that it overtakes, and a rollback only lowers the bar.
 */
final class VersionRules {
    /** So that a pusher can still learn what became of its push. */
    private static final int ENDED_PUSHES_KEPT = 8;

    private VersionRules() {}

    static void activate(ClusterState.Builder state, long offset, Activate activate) {
        Dataset.Builder dataset = States.requireDataset(state, activate.getDataset(), 0).toBuilder();
        Push push = PushRules.notAborted(dataset, activate.getPushId());
        if (push.getStage() == Push.Stage.ACTIVATED) {
            return;
        }
        if (PushState.of(push) != PushState.LOADING
                || PushSchemas.outdated(dataset, push)
                || !States.readyToActivate(state, push)) {
            throw Rejections.conflict("The push is not ready to be activated");
        }
        if (push.hasCheckpointOf()
                && push.getCheckpointOf() != States.currentVersion(dataset).getNumber()
                && States.inFormat(state, 4)) {
            rebaseEarlier(dataset, push);
        } else {
            serve(state, dataset, offset, push);
        }
        dropUnneeded(dataset);
        TopicRules.noteForgotten(state, dataset);
        state.putDatasets(activate.getDataset(), stamped(state, dataset, offset).build());
    }

    private static void rebaseEarlier(Dataset.Builder dataset, Push checkpoint) {
        Optional<Version> kept = States.version(dataset, checkpoint.getCheckpointOf());
        if (kept.isEmpty()) {
            PushRules.abortCheckpoint(dataset, "Its version was retired");
            return;
        }
        KeptVersions.rebase(dataset, kept.get(), checkpoint);
        PushRules.replace(
                dataset,
                checkpoint.toBuilder()
                        .setStage(Push.Stage.ACTIVATED)
                        .setVersion(kept.get().getNumber()));
    }

    private static void serve(ClusterState.Builder state, Dataset.Builder dataset, long offset, Push sealed) {
        Push push = States.inFormat(state, 4)
                ? sealed.toBuilder()
                        .setRepeats(KeptVersions.repeatedBy(dataset, sealed))
                        .build()
                : sealed;
        if (dataset.hasCanary() && !CanaryRules.onTrial(dataset, push.getId())) {
            PushRules.abort(
                    state,
                    dataset,
                    offset,
                    dataset.getCanary().getPushId(),
                    PushFailure.newBuilder()
                            .setMessage("A more recent push ended its trial")
                            .build());
        }
        PushSchemas.show(dataset, push.getSchemasList());
        if (push.getRestored()) {
            dataset.setStreamed(true);
        }
        Version version = numbered(versionOf(state, dataset, push), offset, States.currentVersion(dataset));
        if (push.getCanaryRegion().isEmpty()) {
            dataset.clearCanary().addVersions(version);
            PushRules.replace(
                    dataset,
                    push.toBuilder()
                            .setStage(Push.Stage.ACTIVATED)
                            .setVersion(version.getNumber())
                            .clearRows());
            Pins.release(state, dataset, push);
            DeleteRules.outdate(state, dataset);
        } else {
            CanaryRules.begin(dataset, push, version);
        }
        abortOvertaken(state, dataset, version);
        evict(state, dataset);
    }

    static void evict(ClusterState.Builder state, Dataset.Builder dataset) {
        if (States.inFormat(state, 4)) {
            KeptVersions.evict(dataset);
        } else {
            KeptVersions.evictOldest(dataset);
        }
    }

    private static Version.Builder versionOf(ClusterState.Builder state, Dataset.Builder dataset, Push push) {
        Version current = States.currentVersion(dataset);
        Version.Builder version = Version.newBuilder()
                .setPushId(push.getId())
                .addAllCut(push.getCutList())
                .addAllMinPosition(States.minPosition(push))
                .setAsOfMs(push.getAsOfMs());
        if (push.getRepeats() != 0 || (push.hasCheckpointOf() && States.inFormat(state, 4))) {
            RollbackRules.previous(dataset, current).ifPresent(before -> version.setPreviousPush(before.getPushId()));
            return version;
        }
        if (push.hasCheckpointOf()) {
            return current.hasPreviousPush() ? version.setPreviousPush(current.getPreviousPush()) : version;
        }
        // Beneath a first push there is something to go back to only if it was streamed.
        boolean reversible = States.upgraded(state) && (current.getPushId() != 0 || push.getOverStream());
        return reversible ? version.setPreviousPush(current.getPushId()) : version;
    }

    /** Dates a version that the record at this offset made current. */
    static Dataset.Builder stamped(ClusterState.Builder state, Dataset.Builder dataset, long offset) {
        if (States.upgraded(state) && States.currentVersion(dataset).getActivatedOffset() == offset) {
            dataset.getVersionsBuilder(dataset.getVersionsCount() - 1).setActivatedHeartbeats(state.getHeartbeats());
        }
        return dataset;
    }

    static void abortOvertaken(ClusterState.Builder state, Dataset.Builder dataset, Version version) {
        boolean beganEarlier = true;
        for (Push push : List.copyOf(dataset.getPushesList())) {
            beganEarlier &= push.getId() != version.getPushId();
            boolean older =
                    push.getAsOfMs() < version.getAsOfMs() || (push.getAsOfMs() == version.getAsOfMs() && beganEarlier);
            if (States.running(push) && States.inFormat(state, 4) && isNewerByCut(push, version)) {
                PushRules.replace(dataset, push.toBuilder().setAsOfMs(Math.max(push.getAsOfMs(), version.getAsOfMs())));
            } else if (States.running(push)
                    && (older
                            || !highest(push.getCutList(), version.getCutList()).equals(push.getCutList()))) {
                String reason = "Version " + version.getNumber() + " overtook it with more recent data";
                PushRules.replace(
                        dataset,
                        push.toBuilder()
                                .setStage(Push.Stage.ABORTED)
                                .setFailure(PushFailure.newBuilder().setMessage(reason)));
            }
        }
    }

    /** A push as of a cut or of now got its time from a clock that may have been wrong, so its cut decides. */
    private static boolean isNewerByCut(Push push, Version version) {
        return push.getOverStream()
                && !push.hasEventsFromMs()
                && !push.getCutList().equals(version.getCutList())
                && highest(push.getCutList(), version.getCutList()).equals(push.getCutList());
    }

    /** Makes a kept version current again, as the successor of the newest. It then has only its new number. */
    static Version restore(Dataset.Builder dataset, long offset, Version kept, Version newest) {
        Version restored = numbered(kept.toBuilder().setRollback(true).clearReplacedHeartbeats(), offset, newest);
        dataset.removeVersions(dataset.getVersionsList().indexOf(kept));
        dataset.addVersions(restored);
        return restored;
    }

    private static Version numbered(Version.Builder version, long offset, Version before) {
        List<Long> minPosition = highest(version.getMinPositionList(), before.getMinPositionList());
        return version.setNumber(before.getNumber() + 1)
                .setActivatedOffset(offset)
                .clearMinPosition()
                .addAllMinPosition(minPosition)
                .build();
    }

    static void retireBelow(ClusterState.Builder state, Dataset.Builder dataset, long number) {
        States.requireUpgraded(state, "Retiring a version");
        while (dataset.getVersionsCount() > 1 && dataset.getVersions(0).getNumber() < number) {
            dataset.removeVersions(0);
        }
        dropUnneeded(dataset);
    }

    /** Forgets old pushes, and raises the trim mark to the lowest cut still needed. */
    static void dropUnneeded(Dataset.Builder dataset) {
        List<Push> needed = States.neededPushes(dataset);
        int excess = dataset.getPushesCount() - needed.size() - ENDED_PUSHES_KEPT;
        List<Push> pushes = new ArrayList<>();
        for (Push push : dataset.getPushesList()) {
            if (needed.contains(push)) {
                pushes.add(push);
            } else if (excess-- <= 0) {
                pushes.add(push.toBuilder()
                        .clearCut()
                        .clearMinPosition()
                        .clearKeepFrom()
                        .clearManifest()
                        .clearRows()
                        .build());
            }
        }
        dataset.clearPushes().addAllPushes(pushes);

        List<List<Long>> cuts = Stream.concat(
                        dataset.getVersionsList().stream()
                                .map(version -> States.push(dataset, version.getPushId())
                                        .map(VersionRules::neededFrom)
                                        .orElse(version.getCutList())),
                        needed.stream().filter(States::running).map(VersionRules::neededFrom))
                .toList();
        for (int partition = 0; partition < dataset.getTrimCount(); partition++) {
            long lowest = Long.MAX_VALUE;
            for (List<Long> cut : cuts) {
                lowest = Math.min(lowest, cut.get(partition));
            }
            dataset.setTrim(partition, lowest);
        }
    }

    private static List<Long> neededFrom(Push push) {
        return push.getKeepFromCount() > 0 ? push.getKeepFromList() : push.getCutList();
    }

    static List<Long> highest(List<Long> first, List<Long> second) {
        return IntStream.range(0, first.size())
                .mapToObj(i -> Math.max(first.get(i), second.get(i)))
                .toList();
    }
}
