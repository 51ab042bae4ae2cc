package dev.tarn.protocol.rules;

import com.google.common.collect.Iterables;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The fold's rules for serving a kept version's base and cut again, under a new number. */
public final class RollbackRules {
    /** Versions with the same one read the same. */
    private record Reading(long pushBeneath, long firstNumber, long groupNumber) {}

    private RollbackRules() {}

    static void rollBack(ClusterState.Builder state, Dataset.Builder dataset, long offset, Command command) {
        rollBack(state, dataset, offset, command, addsPatches(dataset, command));
    }

    /** @param beneathPatches whether it {@link #addsPatches} in any member of the dataset's group */
    static void rollBack(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, Command command, boolean beneathPatches) {
        RestoreRules.requireWayBack(dataset);
        if (command.getKeepsPatches()) {
            States.requireFormat(state, 5, "A rollback that keeps patches");
        }
        boolean upgraded = States.upgraded(state);
        long from = command.getRollBackFrom();
        Version current = States.currentVersion(dataset);
        // A resend that has an id never gets this far.
        boolean mayBeResent = !upgraded || (command.getId() == 0 && current.getNumber() == from + 1);
        if (mayBeResent
                && States.version(dataset, from + 1)
                        .filter(Version::getRollback)
                        .isPresent()) {
            return;
        }
        if (dataset.hasCanary()) {
            throw Rejections.conflict("Region " + dataset.getCanary().getCanaryRegion() + " is trying version "
                    + dataset.getCanary().getNumber() + " of " + name(dataset) + ". End that first, with `tarn abort`");
        }

        // First, since trying again would not help.
        Version target = upgraded && command.hasRollBackTo()
                ? kept(dataset, command)
                : (command.getKeepsPatches() ? previousPush(dataset) : previous(dataset, current))
                        .orElseThrow(() ->
                                command.getKeepsPatches() ? noEarlierPush(dataset) : noEarlierBase(dataset, current));
        States.requireVersion(dataset, from);
        PushRules.abortCheckpoint(dataset, "The dataset was rolled back");
        if (States.inFormat(state, 3) && command.hasRollBackTo()) {
            target = withWayBack(state, dataset, target);
        }
        Version added = beneathPatches
                ? beneathPatches(dataset, offset, target)
                : VersionRules.restore(dataset, offset, target, current);
        if (added.getPatchesCount() > 0
                || !added.getLabel().equals(current.getLabel())
                || !VersionRules.highest(added.getCutList(), current.getCutList())
                        .equals(current.getCutList())) {
            VersionRules.abortOvertaken(state, dataset, added);
        }
        DeleteRules.outdate(state, dataset);
        VersionRules.evict(state, dataset);
        VersionRules.dropUnneeded(dataset);
    }

    /** Whether the rollback is to lay patches over its target which that never had. */
    static boolean addsPatches(Dataset.Builder dataset, Command command) {
        return command.getKeepsPatches()
                && (command.hasRollBackTo() ? States.version(dataset, command.getRollBackTo()) : previousPush(dataset))
                        .filter(target -> !target.getPatchesList()
                                .containsAll(States.currentVersion(dataset).getPatchesList()))
                        .isPresent();
    }

    /** Serves the target as if it had got the current version's further patches. */
    private static Version beneathPatches(Dataset.Builder dataset, long offset, Version target) {
        Version current = States.currentVersion(dataset);
        Version.Builder patched =
                target.toBuilder().setRollback(true).clearFormer().clearReplacedHeartbeats();
        for (Push patch : Patches.of(dataset, current)) {
            if (target.getPatchesList().contains(patch.getId())) {
                continue;
            }
            if (!Patches.mayMove(dataset, patch, current, patched.build())) {
                throw Rejections.conflict("Some patches of " + name(dataset) + " can't lie over version "
                        + target.getNumber()
                        + ". They have another label, are too many, or a checkpoint has passed them. Roll back with --to "
                        + target.getNumber() + " alone, and push those patches again, without their earlier --id");
            }
            patched.addPatches(patch.getId());
        }
        KeptVersions.recordPlaces(dataset);
        patched.setPlace(KeptVersions.place(dataset, target))
                .setFirstNumber(current.getNumber() + 1)
                .setPreviousPush(KeptVersions.identity(target));
        dataset.addVersions(VersionRules.numbered(patched, offset, current));
        return States.currentVersion(dataset);
    }

    /**
     * Makes a version that no server knows which still has the lost records, and so can't serve later sessions.
     *
     * <p>The log may have lost a checkpoint too, and one of release 0.2.0 needs writes after its cut that may be lost. So
     * the oldest kept version that reads the same takes the place of the current one, and few are left to roll back to.
     */
    static void renewAfterLoss(Dataset.Builder dataset, long offset) {
        PushRules.abortCheckpoint(dataset, "A loss of the log was accepted");
        Checkpoints.revert(dataset);
        Reading served = reading(dataset, States.currentVersion(dataset));
        // One that says where its rows end gets origins, by which no write counts twice over it.
        retireCheckpointsOfOthers(dataset, checkpoint -> checkpoint.getRowsEndsCount() > 0);
        List<Version> alike = dataset.getVersionsList().stream()
                .filter(version -> reading(dataset, version).equals(served))
                .toList();
        Version oldest = Collections.min(
                alike,
                Comparator.comparingInt(version -> dataset.getPushesList().indexOf(push(dataset, version))));
        if (dataset.hasCanary()) {
            throw Rejections.conflict("Region " + dataset.getCanary().getCanaryRegion() + " is trying a push of "
                    + name(dataset) + ". End that first, with `tarn abort`");
        }
        dataset.setLossVersion(renumber(dataset, offset, oldest, States.currentVersion(dataset)));
        alike.stream()
                .filter(version -> !version.equals(oldest))
                .forEach(version ->
                        dataset.removeVersions(dataset.getVersionsList().indexOf(version)));
        VersionRules.dropUnneeded(dataset);
    }

    /** {@link VersionRules#restore}, after which a plain rollback leads where it did. Returns the new number. */
    static long renumber(Dataset.Builder dataset, long offset, Version kept, Version newest) {
        Optional<Version> wayBack = previous(dataset, kept);
        Version renewed = VersionRules.restore(dataset, offset, kept, newest);
        // A version of format 1 names none, and has now lost the number by which it is found.
        wayBack.ifPresent(version -> dataset.getVersionsBuilder(dataset.getVersionsCount() - 1)
                .setPreviousPush(KeptVersions.identity(version)));
        return renewed.getNumber();
    }

    /** Gives up the earlier pushes' checkpoints over which a lost write could count twice if it is sent again. */
    public static void retireCheckpointsOfOthers(Dataset.Builder dataset, Predicate<Push> spared) {
        Reading served = reading(dataset, States.currentVersion(dataset));
        for (Version version : List.copyOf(dataset.getVersionsList())) {
            Push checkpoint = push(dataset, version);
            if (checkpoint.hasCheckpointOf()
                    && !reading(dataset, version).equals(served)
                    && !spared.test(checkpoint)
                    && !outlastsLoss(dataset, checkpoint, served)) {
                dataset.removeVersions(Iterables.indexOf(
                        dataset.getVersionsList(), other -> other.getNumber() == version.getNumber()));
                dataset.getVersionsBuilderList().stream()
                        .filter(later -> checkpoint.hasOver() && later.getPreviousPush() == checkpoint.getId())
                        .forEach(later -> later.setPreviousPush(checkpoint.getOver()));
            }
        }
        VersionRules.dropUnneeded(dataset);
    }

    /**
     * One stays if no version beneath can take its place, and the served cut lies past all its writes. A lost one from after that
     * cut gets written back, and would count twice over it.
     */
    private static boolean outlastsLoss(Dataset.Builder dataset, Push checkpoint, Reading served) {
        return checkpoint.getSnapshot()
                && dataset.getVersionsList().stream().noneMatch(version -> version.getPushId() == checkpoint.getOver())
                && dataset.getVersionsList().stream()
                        .filter(version -> reading(dataset, version).equals(served))
                        .map(Version::getCutList)
                        .allMatch(cut -> VersionRules.highest(cut, checkpoint.getMinPositionList())
                                .equals(cut));
    }

    private static Version kept(Dataset.Builder dataset, Command command) {
        long number = command.getRollBackTo();
        Version target = States.version(dataset, number)
                .orElseThrow(() -> Rejections.notFound("Dataset " + name(dataset) + " keeps the versions "
                        + dataset.getVersionsList().stream()
                                .map(Version::getNumber)
                                .toList() + ", not " + number));
        if (dataset.getGroup().isEmpty() && changesNothing(dataset, command)) {
            throw Rejections.conflict("Dataset " + name(dataset) + " already reads as version " + number
                    + (command.getKeepsPatches() ? " with its patches kept" : ""));
        }
        return target;
    }

    /**
     * Whether a rollback names what all regions are to serve already, as when it is run again. Its sender then only waits. A controller
     * refuses such a command, which would make no new version.
     */
    public static boolean isDone(Dataset dataset, Command command) {
        Version current = States.currentVersion(dataset);
        return command.hasRollBackTo()
                && command.getRollBackFrom() == current.getNumber()
                && !dataset.hasCanary()
                && (VersionRules.numbers(current).contains(command.getRollBackTo())
                        || changesNothing(dataset.toBuilder(), command));
    }

    /** For a rollback that names its target. Each new version would push an older one out. */
    static boolean changesNothing(Dataset.Builder dataset, Command command) {
        Version current = States.currentVersion(dataset);
        return readsAs(dataset, command.getRollBackTo())
                || (command.getKeepsPatches()
                        && States.version(dataset, command.getRollBackTo())
                                .filter(target -> target.getPushId() == current.getPushId()
                                        && current.getPatchesList().containsAll(target.getPatchesList()))
                                .isPresent());
    }

    static boolean readsAs(Dataset.Builder dataset, long number) {
        Version current = States.currentVersion(dataset);
        Push base = push(dataset, current);
        // A checkpoint of format 1 has all rows, and names only the version that it is of.
        boolean wholeCheckpoint = base.hasCheckpointOf() && !base.hasOver() && current.getFirstNumber() == 0;
        return States.version(dataset, number)
                .filter(target -> reading(dataset, target).equals(reading(dataset, current))
                        || (wholeCheckpoint && base.getCheckpointOf() == number)
                        || (KeptVersions.alike(dataset, target, current)
                                && target.getCutList().equals(current.getCutList())
                                && target.getAsOfMs() == current.getAsOfMs()))
                .isPresent();
    }

    /**
     * Has the rollbacks of a version that is served by name lead to older ones that rollbacks would have reached from the version that is
     * left, or to that itself. What the target once replaced may have been rejected since, and a newer push is rejected now.
     */
    private static Version withWayBack(ClusterState.Builder state, Dataset.Builder dataset, Version target) {
        long place = KeptVersions.place(dataset, target);
        Predicate<Version> isOfOlderPush = version -> KeptVersions.place(dataset, version) < place;
        Predicate<Version> isOfNewerPush = version -> KeptVersions.place(dataset, version) > place;
        Predicate<Version> leavesRows = version -> !States.inFormat(state, 5)
                || dataset.getStreamed()
                || VersionRules.hasLayers(version)
                || !VersionRules.hasLayers(target);
        Version.Builder named = target.toBuilder().clearPreviousPush();
        goingBack(
                        dataset,
                        version -> isOfNewerPush.test(version)
                                ? previousPush(dataset, version)
                                : previous(dataset, version))
                .filter(version -> isOfOlderPush.test(version)
                        || (!isOfNewerPush.test(version)
                                && KeptVersions.firstServedAs(dataset, version)
                                        < KeptVersions.firstServedAs(dataset, target)))
                .findFirst()
                .filter(leavesRows)
                .ifPresent(version -> named.setPreviousPush(KeptVersions.identity(version)));
        if (States.inFormat(state, 5)) {
            KeptVersions.setBeforeFullPush(
                    dataset,
                    named,
                    goingBack(dataset, version -> previousPush(dataset, version))
                            .filter(isOfOlderPush)
                            .findFirst()
                            .filter(leavesRows));
        }
        dataset.setVersions(dataset.getVersionsList().indexOf(target), named);
        return named.build();
    }

    private static Stream<Version> goingBack(Dataset.Builder dataset, Function<Version, Optional<Version>> step) {
        return Stream.iterate(
                        Optional.of(States.currentVersion(dataset)), Optional::isPresent, last -> last.flatMap(step))
                .limit(dataset.getVersionsCount())
                .map(Optional::get);
    }

    /** The versions to which rollbacks of one full push after another would lead. */
    static Stream<Version> earlierPushes(Dataset.Builder dataset) {
        return goingBack(dataset, version -> previousPush(dataset, version)).skip(1);
    }

    static Optional<Version> previousPush(Dataset.Builder dataset) {
        return previousPush(dataset, States.currentVersion(dataset));
    }

    /** The version that this one's full push replaced, whatever patches and repeats have come since. */
    static Optional<Version> previousPush(Dataset.Builder dataset, Version current) {
        long place = KeptVersions.place(dataset, current);
        if (KeptVersions.firstServedAs(dataset, current) == place) {
            return previous(dataset, current);
        }
        if (current.hasBeforeFullPush()) {
            return dataset.getVersionsList().stream()
                    .filter(version -> KeptVersions.firstServedAs(dataset, version) == current.getBeforeFullPush())
                    .reduce((earlier, later) -> later);
        }
        // It is from before format 5. A rejected push is always followed by an older one, so it is never the last.
        return dataset.getVersionsList().stream()
                .filter(version -> KeptVersions.place(dataset, version) < place)
                .reduce((earlier, later) -> later)
                .filter(version -> VersionRules.hasLayers(version)
                        || States.pushBeneath(dataset, current.getPushId())
                                .map(Push::getOverStream)
                                .orElse(true));
    }

    /** What was served before the version's base first was. So a second rollback never restores what the first rejected. */
    static Optional<Version> previous(Dataset.Builder dataset, Version current) {
        if (current.hasPreviousPush()) {
            return dataset.getVersionsList().stream()
                    .filter(version -> KeptVersions.identity(version) == current.getPreviousPush())
                    .reduce((earlier, later) -> later);
        }
        // Of format 1, or a first push. A group's version, or one with patches, names its way back if it has one.
        Optional<Version> before =
                current.getFirstNumber() != 0 || current.getRollback() || KeptVersions.addsNoRows(dataset, current)
                        ? Optional.empty()
                        : States.version(dataset, current.getNumber() - 1);
        return before.filter(version -> version.getPushId() != 0);
    }

    private static TarnException noEarlierBase(Dataset.Builder dataset, Version current) {
        String version = "Version " + current.getNumber() + " of " + name(dataset);
        if (current.hasPreviousPush() && current.getFirstNumber() != 0) {
            return Rejections.conflict(
                    version
                            + " followed one that is no longer kept. Choose one of `tarn versions` with --to, or undo only the full push with --keep-patches");
        }
        if (push(dataset, current).hasCheckpointOf()) {
            return Rejections.conflict(
                    version
                            + " has only a checkpoint of its stream, and no earlier push is kept. Push again to change the data");
        }
        if (push(dataset, current).getRepeats() != 0 && !current.getRollback()) {
            return Rejections.conflict(
                    version + " has the same rows as the push before it, and no earlier push is kept."
                            + " Push again to change the data. To undo only its as-of time, name that version with --to");
        }
        return current.getRollback()
                ? Rejections.conflict(
                        version + " is already a rollback, and no earlier base is kept. Push again to change the data")
                : noEarlierPush(dataset);
    }

    private static TarnException noEarlierPush(Dataset.Builder dataset) {
        return Rejections.conflict("Dataset " + name(dataset) + " has no earlier push to roll back to");
    }

    private static Reading reading(Dataset.Builder dataset, Version version) {
        Push push = push(dataset, version);
        return new Reading(
                push.hasOver() ? push.getOver() : version.getPushId(),
                version.getFirstNumber(),
                version.getGroupNumber());
    }

    private static Push push(Dataset.Builder dataset, Version version) {
        return States.push(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
    }

    private static String name(Dataset.Builder dataset) {
        return dataset.getSpec().getName();
    }
}
