package dev.tarn.protocol.control;

import com.google.common.collect.Iterables;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.TarnException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The fold's rules for serving a kept version's base and cut again, under a new number. */
final class RollbackRules {
    private RollbackRules() {}

    static void rollBack(ClusterState.Builder state, Dataset.Builder dataset, long offset, Command command) {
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
                ? kept(dataset, command.getRollBackTo())
                : previous(dataset, current).orElseThrow(() -> noEarlierBase(dataset, current));
        States.requireVersion(dataset, from);
        PushRules.abortCheckpoint(dataset, "The dataset was rolled back");
        Optional<Version> wayBack = wayBack(dataset, current, target);
        Version added = VersionRules.restore(dataset, offset, target, current);
        if (States.inFormat(state, 3) && command.hasRollBackTo()) {
            Version.Builder restored =
                    dataset.getVersionsBuilder(dataset.getVersionsCount() - 1).clearPreviousPush();
            wayBack.ifPresent(version -> restored.setPreviousPush(KeptVersions.identity(version)));
        }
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

    /**
     * Makes a version that no server knows which still has the lost records, and so can't serve later sessions.
     *
     * <p>The log may have lost a checkpoint too, and one of release 0.2.0 needs writes after its cut that may be lost. So
     * the oldest kept version that reads the same takes the place of the current one, and few are left to roll back to.
     */
    static void renewAfterLoss(Dataset.Builder dataset, long offset) {
        PushRules.abortCheckpoint(dataset, "A loss of the log was accepted");
        Checkpoints.revert(dataset);
        long beneath = pushBeneath(dataset, States.currentVersion(dataset));
        retireCheckpointsOfOthers(dataset, beneath);
        List<Version> alike = dataset.getVersionsList().stream()
                .filter(version -> pushBeneath(dataset, version) == beneath)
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

    private static void retireCheckpointsOfOthers(Dataset.Builder dataset, long beneath) {
        for (Version version : List.copyOf(dataset.getVersionsList())) {
            Push checkpoint = push(dataset, version);
            if (checkpoint.hasCheckpointOf()
                    && pushBeneath(dataset, version) != beneath
                    && !outlastsLoss(dataset, checkpoint, beneath)) {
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
    private static boolean outlastsLoss(Dataset.Builder dataset, Push checkpoint, long beneath) {
        return checkpoint.getSnapshot()
                && dataset.getVersionsList().stream().noneMatch(version -> version.getPushId() == checkpoint.getOver())
                && dataset.getVersionsList().stream()
                        .filter(version -> pushBeneath(dataset, version) == beneath)
                        .map(Version::getCutList)
                        .allMatch(cut -> VersionRules.highest(cut, checkpoint.getMinPositionList())
                                .equals(cut));
    }

    private static Version kept(Dataset.Builder dataset, long number) {
        Version target = States.version(dataset, number)
                .orElseThrow(() -> Rejections.notFound("Dataset " + name(dataset) + " keeps the versions "
                        + dataset.getVersionsList().stream()
                                .map(Version::getNumber)
                                .toList() + ", not " + number));
        Version current = States.currentVersion(dataset);
        boolean twin = KeptVersions.alike(dataset, target, current)
                && target.getCutList().equals(current.getCutList())
                && target.getAsOfMs() == current.getAsOfMs();
        if (twin
                || pushBeneath(dataset, target) == pushBeneath(dataset, current)
                || (push(dataset, current).hasCheckpointOf()
                        && push(dataset, current).getCheckpointOf() == number)) {
            throw Rejections.conflict("Dataset " + name(dataset) + " already reads as version " + number);
        }
        return target;
    }

    /**
     * Where a plain rollback leads after a change by name: to the first push that is older than the target, among the one
     * that is left and those that rollbacks would have reached from it. What the target once replaced may have been
     * rejected since, and a newer push is rejected now.
     */
    private static Optional<Version> wayBack(Dataset.Builder dataset, Version from, Version to) {
        return Stream.iterate(Optional.of(from), Optional::isPresent, last -> previous(dataset, last.get()))
                .limit(dataset.getVersionsCount())
                .map(Optional::get)
                .filter(version -> firstServedAs(dataset, version) < firstServedAs(dataset, to))
                .filter(version -> !KeptVersions.alike(dataset, version, to))
                .findFirst();
    }

    private static long firstServedAs(Dataset.Builder dataset, Version version) {
        return version.getFirstNumber() != 0
                ? version.getFirstNumber()
                : States.push(dataset, pushBeneath(dataset, version))
                        .map(Push::getVersion)
                        .orElse(0L);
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
            return Rejections.conflict(version
                    + " followed one that is no longer kept. Choose one of `tarn versions` with --to, or push again");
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
        return Rejections.conflict(
                current.getRollback()
                        ? version + " is already a rollback, and no earlier base is kept. Push again to change the data"
                        : "Dataset " + name(dataset) + " has no earlier push to roll back to");
    }

    /** Versions with the same one read the same. */
    private static long pushBeneath(Dataset.Builder dataset, Version version) {
        Push push = push(dataset, version);
        return push.hasOver() && version.getFirstNumber() == 0 ? push.getOver() : KeptVersions.identity(version);
    }

    private static Push push(Dataset.Builder dataset, Version version) {
        return States.push(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
    }

    private static String name(Dataset.Builder dataset) {
        return dataset.getSpec().getName();
    }
}
