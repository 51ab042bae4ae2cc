package dev.tarn.protocol.rules;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The rules for which versions stay. Each version has a <em>place</em> in {@code --keep}, which it shares with all that have the same
 * fully pushed rows. Those that have the same patches too are <em>alike</em>. {@link Succession} decides both.
 */
public final class KeptVersions {
    /** Replicas that lag need the previous version through a swap. A dataset that keeps one retires it soon after. */
    private static final int FEWEST_KEPT = 2;

    /** Beside the newest version of each kept full push. */
    private static final int PATCH_VERSIONS_KEPT = 2;

    private KeptVersions() {}

    public static boolean alike(DatasetOrBuilder dataset, Version first, Version second) {
        return firstServedAs(dataset, first) == firstServedAs(dataset, second);
    }

    /** Whether a rollback made the current version. An aborted canary and an accepted loss set the same flag, but leave nothing newer. */
    public static boolean isRolledBack(DatasetOrBuilder dataset) {
        Version current = States.currentVersion(dataset);
        return dataset.getVersionsList().stream()
                        .anyMatch(left -> place(dataset, left) > place(dataset, current)
                                || firstServedAs(dataset, left) > firstServedAs(dataset, current))
                && current.getRollback();
    }

    /** Whether the kept versions differ only in their patches. */
    public static boolean haveOnePush(DatasetOrBuilder dataset) {
        return dataset.getVersionsList().stream()
                        .map(version -> List.of(
                                place(dataset, version),
                                States.pushBeneath(dataset, version.getPushId())
                                        .map(Push::getId)
                                        .orElse(0L)))
                        .distinct()
                        .count()
                == 1;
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
                .filter(twin ->
                        dataset.getVersionsCount() > most(dataset) && !VersionHolds.isHeld(dataset, twin.getNumber()))
                .filter(twin -> !States.pushBeneath(dataset, twin.getPushId())
                        .equals(States.pushBeneath(dataset, current.getPushId())));
    }

    /** The number under which the version's fully pushed rows were first served. Before format 5 it follows from the listed pushes. */
    public static long place(DatasetOrBuilder dataset, Version version) {
        if (version.hasPlace() || version.getGroupNumber() != 0) {
            return version.hasPlace() ? version.getPlace() : version.getGroupNumber();
        }
        long first = firstOfRepeats(dataset, version);
        return dataset.getPushesList().stream()
                .filter(push -> push.getId() == first || (first != 0 && push.getRepeats() == first))
                .mapToLong(Push::getVersion)
                .min()
                .orElse(0);
    }

    /** For the versions from before format 5, whose pushes won't stay listed. */
    static void recordPlaces(Dataset.Builder dataset) {
        dataset.getVersionsBuilderList().forEach(version -> version.setPlace(place(dataset, version.build())));
    }

    /** Has the current version, and all that are alike, count as first served under this number. */
    static void setFirstNumber(Dataset.Builder dataset, long number) {
        long origin = firstServedAs(dataset, States.currentVersion(dataset));
        for (int index = 0; index < dataset.getVersionsCount(); index++) {
            Version version = dataset.getVersions(index);
            if (firstServedAs(dataset, version) == origin) {
                Version.Builder renamed = version.toBuilder().setFirstNumber(number);
                RollbackRules.previous(dataset, version).ifPresent(before -> renamed.setPreviousPush(identity(before)));
                setBeforeFullPush(dataset, renamed, RollbackRules.previousPush(dataset, version));
                replace(dataset, index, renamed);
            }
        }
        dataset.getVersionsBuilderList().stream()
                .filter(later -> later.hasBeforeFullPush() && later.getBeforeFullPush() == origin)
                .forEach(later -> later.setBeforeFullPush(number));
    }

    static void setBeforeFullPush(DatasetOrBuilder dataset, Version.Builder version, Optional<Version> before) {
        version.setBeforeFullPush(
                before.map(kept -> firstServedAs(dataset, kept)).orElse(-1L));
    }

    /** Before format 4, when every version counted. */
    static void evictOldest(Dataset.Builder dataset) {
        while (dataset.getVersionsCount() > most(dataset)) {
            dataset.removeVersions(0);
        }
    }

    /** Of versions that are alike, the newest stays. So does the one that the current one has just replaced. Rejected pushes go before others. */
    static void evict(Dataset.Builder dataset) {
        long swappedOut = predecessorAlike(dataset)
                .filter(unused -> !States.currentVersion(dataset).hasFormer())
                .map(Version::getNumber)
                .orElse(-1L);
        Set<Long> heldTwins = new HashSet<>();
        for (Version version : List.copyOf(dataset.getVersionsList())) {
            if (version.getNumber() != swappedOut
                    && newestAlike(dataset, version).getNumber() > version.getNumber()) {
                if (VersionHolds.isHeld(dataset, version.getNumber())) {
                    heldTwins.add(version.getNumber());
                    redirect(dataset, identity(version), identity(newestAlike(dataset, version)));
                } else {
                    dropForNewer(dataset, version.getNumber());
                }
            }
        }
        if (addsNoRows(dataset, States.currentVersion(dataset))
                && startIsNoWayBack(dataset)
                && !VersionHolds.isHeld(dataset, 0)) {
            dataset.removeVersions(0);
        }
        long served = States.currentVersion(dataset).getPushId();
        dataset.getVersionsBuilderList().stream()
                .filter(version -> version.getPushId() != served)
                .forEach(Version.Builder::clearFormer);
        Set<Long> places = new HashSet<>();
        int patchVersions = 0;
        int room = most(dataset);
        Version newer = States.currentVersion(dataset);
        // After a rollback, the patches of the rejected push are newer than those that can still be undone.
        long servedPlace = place(dataset, States.currentVersion(dataset));
        Set<Long> unrejected = RollbackRules.earlierPushes(dataset)
                .map(version -> place(dataset, version))
                .collect(toSet());
        // Replicas that lag still serve the version that a rollback has just rejected.
        long replaced =
                dataset.getVersions(Math.max(0, dataset.getVersionsCount() - 2)).getNumber();
        List<Version> byWorth = Lists.reverse(dataset.getVersionsList()).stream()
                .filter(version -> !heldTwins.contains(version.getNumber()))
                .sorted(Comparator.comparing((Version version) -> place(dataset, version) != servedPlace)
                        .thenComparing(version ->
                                version.getNumber() != replaced && !unrejected.contains(place(dataset, version))))
                .toList();
        for (Version version : byWorth) {
            long place = place(dataset, version);
            if (!places.contains(place) && places.size() < most(dataset)) {
                room = Succession.mayHaveSameRows(dataset, version, newer) ? most(dataset) + 1 : room;
                newer = version;
            }
            boolean kept = version.getNumber() == swappedOut
                    || (places.contains(place)
                            ? ++patchVersions <= PATCH_VERSIONS_KEPT
                            : places.size() < room && places.add(place));
            if (!kept && !VersionHolds.isHeld(dataset, version.getNumber())) {
                remove(dataset, indexOf(dataset, version.getNumber()));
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
                        .noneMatch(version -> (version.hasPreviousPush()
                                        && version.getPreviousPush() == identity(start))
                                || RollbackRules.previousPush(dataset, version).equals(Optional.of(start)));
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
        return Lists.reverse(dataset.getVersionsList()).stream()
                .skip(1)
                .findFirst()
                .filter(before -> alike(dataset, before, current));
    }

    private static Version newestAlike(DatasetOrBuilder dataset, Version version) {
        return Lists.reverse(dataset.getVersionsList()).stream()
                .filter(other -> alike(dataset, other, version))
                .findFirst()
                .orElseThrow();
    }

    /** The number under which the version's rows, with its patches, were first served. */
    static long firstServedAs(DatasetOrBuilder dataset, Version version) {
        return version.getFirstNumber() != 0 ? version.getFirstNumber() : place(dataset, version);
    }

    /** For {@link Push#getRepeats}. */
    static long firstOfRepeats(DatasetOrBuilder dataset, Version version) {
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
