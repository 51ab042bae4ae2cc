package dev.tarn.protocol.rules;

import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rules for checkpoints and merges. From format 4 on they give kept versions other layers that read the same, under the same
 * numbers. One runs at a time, beside patches but no full push. See journal/checkpoints-are-no-versions.md.
 */
public final class Checkpoints {
    private Checkpoints() {}

    /** Whether one may begin. A user's patch is no obstacle. */
    public static boolean mayBegin(DatasetOrBuilder dataset) {
        return !dataset.getRestore().getCutsFirst()
                && running(dataset).allMatch(push -> PushKind.of(push) == PushKind.PATCH);
    }

    /** The latest as-of time at which a checkpoint outdates no running patch. */
    public static long latestMs(DatasetOrBuilder dataset) {
        return running(dataset).mapToLong(push -> push.getAsOfMs() - 1).min().orElse(Long.MAX_VALUE);
    }

    /** Those that the version's checkpoint covers. They share its cut, and no later full push can lie beneath them. */
    public static List<Long> mergeable(DatasetOrBuilder dataset, Version version) {
        return Patches.of(dataset, version).stream()
                .takeWhile(
                        patch -> !Patches.streamStart(dataset, version, patch).getPatch())
                .map(Push::getId)
                .toList();
    }

    /** The newest version that a running checkpoint or merge is for. */
    public static Optional<Version> source(DatasetOrBuilder dataset, Push push) {
        return dataset.getVersionsList().stream()
                .filter(version -> fits(dataset, version, push))
                .reduce((earlier, later) -> later);
    }

    private static boolean fits(DatasetOrBuilder dataset, Version version, Push push) {
        if (push.getMergesCount() > 0) {
            return startsWith(mergeable(dataset, version), push.getMergesList());
        }
        long beneath = States.pushBeneath(dataset, version.getPushId())
                .map(Push::getId)
                .orElse(0L);
        return beneath == push.getOver()
                && Patches.reaches(push.getCutList(), version.getCutList())
                && Patches.coveredBy(dataset, version, push.getCutList(), push.getAsOfMs())
                        .equals(push.getCoversList())
                && push.getCoversCount() >= mergeable(dataset, version).size();
    }

    /** The version as it reads through the checkpoint or the merge. */
    static Version.Builder relaid(Version version, Push push) {
        Version.Builder relaid = version.toBuilder();
        if (push.getMergesCount() > 0) {
            return relaid.clearPatches()
                    .addPatches(push.getId())
                    .addAllPatches(version.getPatchesList().subList(push.getMergesCount(), version.getPatchesCount()));
        }
        return relaid.setPushId(push.getId())
                .clearCut()
                .addAllCut(push.getCutList())
                .setAsOfMs(push.getAsOfMs())
                .clearMinPosition()
                .addAllMinPosition(VersionRules.highest(version.getMinPositionList(), States.minPosition(push)));
    }

    /** A checkpoint holds exactly what lies below its cut, so that may stay behind the running patches'. */
    static List<Long> behindPatches(DatasetOrBuilder dataset, List<Long> cut) {
        List<Push> patches = running(dataset).toList();
        return IntStream.range(0, cut.size())
                .mapToObj(partition ->
                        patches.stream().map(patch -> patch.getCut(partition)).reduce(cut.get(partition), Math::min))
                .toList();
    }

    /** The same for its time. Its server may not have heard of a patch yet. */
    static long behindPatches(DatasetOrBuilder dataset, long asOfMs) {
        return running(dataset).mapToLong(patch -> patch.getAsOfMs() - 1).reduce(asOfMs, Math::min);
    }

    /** Whether a running checkpoint would outdate a patch that begins so. */
    static boolean passes(DatasetOrBuilder dataset, List<Long> cut, long asOfMs) {
        return running(dataset)
                .anyMatch(push -> push.hasCheckpointOf()
                        && (push.getAsOfMs() >= asOfMs || !Patches.reaches(cut, push.getCutList())));
    }

    static void beginMerge(Dataset.Builder dataset, long offset, BeginPush begin) {
        Version current = States.currentVersion(dataset);
        if (!mayBegin(dataset) || !mergeable(dataset, current).equals(begin.getMergesList())) {
            throw Rejections.conflict("Another version is served, or is on its way");
        }
        Push.Builder merge = Push.newBuilder()
                .setId(begin.getPushId())
                .setPatch(true)
                .addAllMerges(begin.getMergesList())
                .setKeySketch(
                        KeyCounts.mergedSketch(Patches.of(dataset, current).subList(0, begin.getMergesCount())))
                .addAllDiscards(Discards.of(dataset, current))
                .setLabel(current.getLabel())
                .setStage(Push.Stage.WRITING)
                .addAllCut(current.getCutList())
                .setAsOfMs(current.getAsOfMs())
                .setTouchedOffset(offset);
        Patches.of(dataset, current).stream()
                .limit(begin.getMergesCount())
                .filter(Push::hasEventsFromMs)
                .mapToLong(Push::getEventsFromMs)
                .max()
                .ifPresent(merge::setEventsFromMs);
        Patches.of(dataset, current).stream()
                .limit(begin.getMergesCount())
                .mapToLong(patch -> Rewrites.storage(dataset, patch).getOmitsThrough())
                .min()
                .ifPresent(merge::setOmitsThrough);
        States.push(dataset, current.getPushId()).ifPresent(base -> merge.addAllKeptIdsFrom(base.getKeptIdsFromList()));
        Origins.beginMerge(dataset, merge, current);
        dataset.addPushes(merge);
    }

    static void activate(ClusterState.Builder state, Dataset.Builder dataset, Push push) {
        Optional<Version> source = source(dataset, push);
        if (source.isEmpty()) {
            PushRules.abortCheckpoint(dataset, "Its version was retired");
            return;
        }
        long current = States.currentVersion(dataset).getNumber();
        for (int index = 0; index < dataset.getVersionsCount(); index++) {
            Version version = dataset.getVersions(index);
            if (fits(dataset, version, push)) {
                Version.Builder relaid = relaid(version, push);
                RollbackRules.previous(dataset, version)
                        .ifPresent(before -> relaid.setPreviousPush(KeptVersions.identity(before)));
                // A merge follows its checkpoint at once, when some may have loaded neither.
                if (version.getNumber() == current && (push.hasCheckpointOf() || !version.hasFormer())) {
                    relaid.setFormer(version.toBuilder().clearFormer().setReplacedHeartbeats(state.getHeartbeats()));
                } else if (push.hasCheckpointOf()) {
                    relaid.clearFormer();
                }
                KeptVersions.replace(
                        dataset,
                        index,
                        push.hasCheckpointOf() ? relaid.setBaseHeartbeats(state.getHeartbeats()) : relaid);
            }
        }
        Push.Builder activated = push.toBuilder()
                .setStage(Push.Stage.ACTIVATED)
                .setVersion(source.get().getNumber());
        PushRules.replace(
                dataset,
                push.getRowsEndsCount() > 0 ? activated.setActivatedHeartbeats(state.getHeartbeats()) : activated);
        Pins.release(state, dataset, push);
        KeptVersions.evict(dataset);
    }

    static void retireFormer(Dataset.Builder dataset, long number) {
        dataset.getVersionsBuilderList().stream()
                .filter(version -> version.getNumber() == number)
                .forEach(Version.Builder::clearFormer);
        VersionRules.dropUnneeded(dataset);
    }

    /** For when the log may have lost the last checkpoint, or writes that it holds. */
    static void revert(Dataset.Builder dataset) {
        for (int index = 0; index < dataset.getVersionsCount(); index++) {
            Version version = dataset.getVersions(index);
            if (version.hasFormer()) {
                Version.Builder former = version.getFormer().toBuilder()
                        .setReplacedHeartbeats(version.getReplacedHeartbeats())
                        .setFirstNumber(version.getFirstNumber())
                        .clearMinPosition()
                        .addAllMinPosition(version.getMinPositionList());
                if (version.hasPlace()) {
                    former.setPlace(version.getPlace());
                }
                KeptVersions.replace(
                        dataset,
                        index,
                        version.hasPreviousPush() ? former.setPreviousPush(version.getPreviousPush()) : former);
            }
        }
    }

    private static Stream<Push> running(DatasetOrBuilder dataset) {
        return dataset.getPushesList().stream().filter(States::running);
    }

    private static boolean startsWith(List<Long> ids, List<Long> start) {
        return ids.size() >= start.size() && ids.subList(0, start.size()).equals(start);
    }
}
