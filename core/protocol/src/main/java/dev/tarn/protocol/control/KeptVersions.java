package dev.tarn.protocol.control;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The fold's rules for which versions stay. A push, its repeats and their checkpoints are <em>alike</em>: they have the same
 * pushed rows. From format 4 on they count as one, so that none of them takes the place of the way back.
 */
public final class KeptVersions {
    /** Replicas that lag need the previous version through a swap. A dataset that keeps one retires it soon after. */
    private static final int FEWEST_KEPT = 2;

    /** Beside the newest version of each kept full push. */
    private static final int PATCH_VERSIONS_KEPT = 2;

    private KeptVersions() {}

    public static boolean alike(DatasetOrBuilder dataset, Version first, Version second) {
        return origin(dataset, first) == origin(dataset, second);
    }

    /** What a rollback knows the version by. */
    static long identity(Version version) {
        return version.getFirstNumber() != 0 ? -version.getFirstNumber() : version.getPushId();
    }

    /** Whether the version took the place of one that is alike, and so evicted none. */
    public static boolean addsNoRows(DatasetOrBuilder dataset, Version version) {
        return States.push(dataset, version.getPushId())
                .filter(push -> push.hasCheckpointOf() || push.getRepeats() != 0)
                .isPresent();
    }

    /** The version that the current one repeats, if its base takes more room than the dataset was told to keep. */
    public static Optional<Version> surplusTwin(DatasetOrBuilder dataset) {
        Version current = States.currentVersion(dataset);
        return predecessorAlike(dataset)
                .filter(unused -> dataset.getVersionsCount() > most(dataset))
                .filter(twin -> !States.pushBeneath(dataset, twin.getPushId())
                        .equals(States.pushBeneath(dataset, current.getPushId())));
    }

    /** For {@link Push#getRepeats}, if the push were to replace the current version. */
    static long repeatedBy(DatasetOrBuilder dataset, Push push) {
        Version current = States.currentVersion(dataset);
        return States.pushBeneath(dataset, current.getPushId())
                .filter(served ->
                        current.getFirstNumber() == 0 && served.getLabel().equals(push.getLabel()))
                .filter(served -> PushKind.of(push) == PushKind.FULL && !push.getRestored() && !served.getRestored())
                .filter(served -> sameRows(served.getManifest(), push.getManifest()))
                .map(unused -> origin(dataset, current))
                .orElse(0L);
    }

    private static boolean sameRows(Manifest first, Manifest second) {
        return States.keys(first) == States.keys(second) && rowsChecksum(first) == rowsChecksum(second);
    }

    private static long rowsChecksum(Manifest manifest) {
        return manifest.hasRowsChecksum()
                ? manifest.getRowsChecksum()
                : manifest.getPartitionsList().stream()
                        .mapToLong(PartitionManifest::getChecksum)
                        .sum();
    }

    /** Before format 4, when every version counted. */
    static void evictOldest(Dataset.Builder dataset) {
        while (dataset.getVersionsCount() > most(dataset)) {
            dataset.removeVersions(0);
        }
    }

    /** Of versions that are alike, the newest stays. So does the one that the current one has just replaced. */
    static void evict(Dataset.Builder dataset) {
        long swappedOut = predecessorAlike(dataset)
                .filter(unused -> !States.currentVersion(dataset).hasFormer())
                .map(Version::getNumber)
                .orElse(-1L);
        for (Version version : List.copyOf(dataset.getVersionsList())) {
            if (version.getNumber() != swappedOut
                    && newestAlike(dataset, version).getNumber() > version.getNumber()) {
                dropForNewer(dataset, version.getNumber());
            }
        }
        if (addsNoRows(dataset, States.currentVersion(dataset)) && startIsNoWayBack(dataset)) {
            dataset.removeVersions(0);
        }
        long served = States.currentVersion(dataset).getPushId();
        dataset.getVersionsBuilderList().stream()
                .filter(version -> version.getPushId() != served)
                .forEach(Version.Builder::clearFormer);
        Set<Long> fullPushes = new HashSet<>();
        int patchVersions = 0;
        for (int index = dataset.getVersionsCount() - 1; index >= 0; index--) {
            Version version = dataset.getVersions(index);
            long full = version.getGroupNumber() != 0 ? -version.getGroupNumber() : fullPush(dataset, version);
            boolean kept = version.getNumber() == swappedOut
                    || (fullPushes.contains(full)
                            ? ++patchVersions <= PATCH_VERSIONS_KEPT
                            : fullPushes.size() < most(dataset) && fullPushes.add(full));
            if (!kept) {

                remove(dataset, index);
            }
        }
    }

    static void retireRepeated(Dataset.Builder dataset, long number) {
        if (surplusTwin(dataset).filter(twin -> twin.getNumber() == number).isPresent()) {
            dropForNewer(dataset, number);
            VersionRules.dropUnneeded(dataset);
        }
    }

    /** Gives a kept version other layers. Rollbacks still lead to it. */
    static void replace(Dataset.Builder dataset, int index, Version.Builder relaid) {
        long before = identity(dataset.getVersions(index));
        dataset.setVersions(index, relaid);
        redirect(dataset, before, identity(dataset.getVersions(index)));
    }

    /** Version 0, beneath a first push that replaced nothing. It would hold on to the whole stream. */
    private static boolean startIsNoWayBack(Dataset.Builder dataset) {
        Version start = dataset.getVersions(0);
        return start.getNumber() == 0
                && dataset.getVersionsCount() > 1
                && !alike(dataset, start, States.currentVersion(dataset))
                && dataset.getVersionsList().stream()
                        .noneMatch(
                                version -> version.hasPreviousPush() && version.getPreviousPush() == start.getPushId());
    }

    private static void dropForNewer(Dataset.Builder dataset, long number) {
        int index = indexOf(dataset, number);
        Version dropped = dataset.getVersions(index);
        redirect(dataset, identity(dropped), identity(newestAlike(dataset, dropped)));
        remove(dataset, index);
    }

    private static void remove(Dataset.Builder dataset, int index) {
        if (index > 0 && dataset.getVersions(index - 1).getReplacedHeartbeats() == 0) {
            dataset.getVersionsBuilder(index - 1)
                    .setReplacedHeartbeats(dataset.getVersions(index).getActivatedHeartbeats());
        }
        dataset.removeVersions(index);
    }

    /** Rollbacks that led to one push lead to the other. */
    private static void redirect(Dataset.Builder dataset, long from, long to) {
        dataset.getVersionsBuilderList().stream()
                .filter(version -> version.hasPreviousPush() && version.getPreviousPush() == from)
                .forEach(version -> version.setPreviousPush(to));
    }

    private static Optional<Version> predecessorAlike(DatasetOrBuilder dataset) {
        Version current = States.currentVersion(dataset);
        return States.version(dataset, current.getNumber() - 1).filter(before -> alike(dataset, before, current));
    }

    private static Version newestAlike(DatasetOrBuilder dataset, Version version) {
        return Lists.reverse(dataset.getVersionsList()).stream()
                .filter(other -> alike(dataset, other, version))
                .findFirst()
                .orElseThrow();
    }

    private static long origin(DatasetOrBuilder dataset, Version version) {
        return version.getFirstNumber() != 0 ? identity(version) : fullPush(dataset, version);
    }

    private static long fullPush(DatasetOrBuilder dataset, Version version) {
        return States.pushBeneath(dataset, version.getPushId())
                .map(push -> push.getRepeats() != 0 ? push.getRepeats() : push.getId())
                .orElse(0L);
    }

    private static int indexOf(DatasetOrBuilder dataset, long number) {
        return Iterables.indexOf(dataset.getVersionsList(), version -> version.getNumber() == number);
    }

    private static int most(DatasetOrBuilder dataset) {
        return Math.max(FEWEST_KEPT, dataset.getSpec().getKeep());
    }
}
