package dev.tarn.protocol.control;

import dev.tarn.proto.Activate;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The fold's rules for versions.
 *
 * <p>No running push has a cut or an as-of time before the current version's: a push can't begin so, an activation
 * aborts those that it overtakes, and a rollback only lowers the bar.
 */
final class VersionRules {
    private static final int VERSIONS_KEPT = 2;

    /** So that a pusher can still learn what became of its push. */
    private static final int ENDED_PUSHES_KEPT = 8;

    private VersionRules() {}

    static void activate(ClusterState.Builder state, long offset, Activate activate) {
        Dataset.Builder dataset = States.requireDataset(state, activate.getDataset(), 0).toBuilder();
        Push push = PushRules.notAborted(dataset, activate.getPushId());
        if (push.getStage() == Push.Stage.ACTIVATED) {
            return;
        }
        if (push.getStage() != Push.Stage.SEALED || push.getHeld() || !States.readyToActivate(state, push.getId())) {
            throw Rejections.conflict("The push is not ready to be activated");
        }
        Version version = addVersion(
                dataset,
                offset,
                Version.newBuilder()
                        .setPushId(push.getId())
                        .addAllCut(push.getCutList())
                        .addAllMinPosition(States.minPosition(push))
                        .setAsOfMs(push.getAsOfMs()));
        PushRules.replace(
                dataset, push.toBuilder().setStage(Push.Stage.ACTIVATED).setVersion(version.getNumber()));
        abortOvertaken(dataset, version);
        dropUnneeded(dataset);
        state.putDatasets(activate.getDataset(), dataset.build());
    }

    private static void abortOvertaken(Dataset.Builder dataset, Version version) {
        boolean beganEarlier = true;
        for (Push push : List.copyOf(dataset.getPushesList())) {
            beganEarlier &= push.getId() != version.getPushId();
            boolean older =
                    push.getAsOfMs() < version.getAsOfMs() || (push.getAsOfMs() == version.getAsOfMs() && beganEarlier);
            if (States.running(push)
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

    static void rollBack(Dataset.Builder dataset, long offset, long from) {
        if (States.version(dataset, from + 1).filter(Version::getRollback).isPresent()) {
            return;
        }
        Version current = States.currentVersion(dataset);
        String name = dataset.getSpec().getName();
        // First, since checkpoints keep changing the number, and trying again would not help.
        if (States.push(dataset, current.getPushId())
                .filter(Push::hasCheckpointOf)
                .isPresent()) {
            throw Rejections.conflict("Version " + current.getNumber() + " of " + name
                    + " is a checkpoint of its stream, and no earlier push is kept. Push again to change the data");
        }
        if (current.getNumber() != from) {
            throw Rejections.conflict("Dataset " + name + " is at version " + current.getNumber() + ", not " + from);
        }
        if (current.getRollback()) {
            throw Rejections.conflict("Version " + from + " of " + name
                    + " is already a rollback, and no earlier base is kept. Push again to change the data");
        }
        Version previous = States.version(dataset, from - 1)
                .filter(version -> version.getPushId() != 0)
                .orElseThrow(() -> Rejections.conflict("Dataset " + name + " has no earlier push to roll back to"));
        PushRules.abortCheckpoint(dataset, "The dataset was rolled back");
        addVersion(dataset, offset, previous.toBuilder().setRollback(true));
        dropUnneeded(dataset);
    }

    private static Version addVersion(Dataset.Builder dataset, long offset, Version.Builder version) {
        Version current = States.currentVersion(dataset);
        List<Long> minPosition = highest(version.getMinPositionList(), current.getMinPositionList());
        Version added = version.setNumber(current.getNumber() + 1)
                .setActivatedOffset(offset)
                .clearMinPosition()
                .addAllMinPosition(minPosition)
                .build();
        dataset.addVersions(added);
        return added;
    }

    /** Retires old versions, forgets old pushes, and raises the trim mark to the lowest cut still needed. */
    static void dropUnneeded(Dataset.Builder dataset) {
        while (dataset.getVersionsCount() > VERSIONS_KEPT) {
            dataset.removeVersions(0);
        }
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
