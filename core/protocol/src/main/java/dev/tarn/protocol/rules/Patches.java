package dev.tarn.protocol.rules;

import com.google.common.collect.Iterables;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Questions about patches, and their rules. A key reads as the row of its <em>owner</em>, with the stream from that owner's cut on. The
 * owner is the version's newest patch that names the key, or else its full push. See journal/patches.md.
 */
public final class Patches {
    private Patches() {}

    /** Oldest first. */
    public static List<Push> of(DatasetOrBuilder dataset, Version version) {
        return version.getPatchesList().stream()
                .map(id -> States.push(dataset, id).orElseThrow())
                .toList();
    }

    /** The push from whose cut on a patch's keys read the stream: the version's checkpoint if that covers the patch, else the patch. */
    public static Push streamStart(DatasetOrBuilder dataset, Version version, Push patch) {
        return States.push(dataset, version.getPushId())
                .filter(base -> base.getCoversList().contains(patch.getId()) || patch.getMergesCount() > 0)
                .orElse(patch);
    }

    /** The version, with the cut and the as-of time that a new push must reach. A full push needn't reach those of the patches. */
    public static Version floor(DatasetOrBuilder dataset, Version version, boolean forPatch) {
        Version.Builder floor = version.toBuilder();
        for (Push patch : forPatch ? of(dataset, version) : List.<Push>of()) {
            List<Long> cut = VersionRules.highest(floor.getCutList(), patch.getCutList());
            floor.clearCut().addAllCut(cut).setAsOfMs(Math.max(floor.getAsOfMs(), patch.getAsOfMs()));
        }
        return floor.build();
    }

    /** The layers that a running push would have if it were served now. The version has no number. */
    public static Version prospect(DatasetOrBuilder dataset, Push push) {
        if (push.hasOver() || push.getMergesCount() > 0) {
            Optional<Version> source =
                    Checkpoints.source(dataset, push).filter(version -> version.getPatchesCount() > 0);
            if (source.isPresent()) {
                return Checkpoints.relaid(source.get(), push).clearNumber().build();
            }
        }
        Version current = States.currentVersion(dataset);
        Version.Builder version = Version.newBuilder().setLabel(push.getLabel());
        if (push.getPatch()) {
            version.setPushId(current.getPushId())
                    .addAllCut(current.getCutList())
                    .setAsOfMs(current.getAsOfMs())
                    .setBaseHeartbeats(baseHeartbeats(current));
        } else {
            version.setPushId(push.getId()).addAllCut(push.getCutList()).setAsOfMs(push.getAsOfMs());
        }
        switch (PushKind.of(push)) {
            case PATCH -> version.addAllPatches(current.getPatchesList()).addPatches(push.getId());
            case CHECKPOINT, MERGE, REWRITE, DELTAS -> {}
            case FULL ->
                of(dataset, current).stream()
                        .filter(patch ->
                                streamStart(dataset, current, patch).getPatch() && staysOver(dataset, patch, push))
                        .forEach(patch -> version.addPatches(patch.getId()));
        }
        return version.addAllMinPosition(
                        version.getPatchesCount() == 0
                                ? States.minPosition(push)
                                : VersionRules.highest(States.minPosition(push), current.getMinPositionList()))
                .build();
    }

    /** The count of heartbeats at which the version's base became current. */
    public static long baseHeartbeats(Version version) {
        return version.hasBaseHeartbeats() ? version.getBaseHeartbeats() : version.getActivatedHeartbeats();
    }

    /** Otherwise a slow nightly job would undo hourly ones. Before a dataset's first write, cuts say nothing of the data's age. */
    public static boolean staysOver(DatasetOrBuilder dataset, Push patch, Push full) {
        boolean patchReaches = reaches(patch.getCutList(), full.getCutList());
        if (!patch.getLabel().equals(full.getLabel())) {
            return false;
        }
        if (patch.getOverStream()
                && full.getOverStream()
                && patchReaches != reaches(full.getCutList(), patch.getCutList())) {
            return patchReaches;
        }
        return patch.getAsOfMs() != full.getAsOfMs()
                ? patch.getAsOfMs() > full.getAsOfMs()
                : place(dataset, patch) > place(dataset, full);
    }

    /** The patches whose keys a checkpoint takes over. A later one may yet be rolled back, or stay over the next full push. */
    static List<Long> coveredBy(DatasetOrBuilder dataset, Version source, List<Long> cut, long asOfMs) {
        return of(dataset, source).stream()
                .takeWhile(patch -> patch.getAsOfMs() <= asOfMs && reaches(cut, patch.getCutList()))
                .map(Push::getId)
                .toList();
    }

    static void checkBegin(ClusterStateOrBuilder state, DatasetOrBuilder dataset, String label) {
        States.requireFormat(state, 4, "A patch");
        Version current = States.currentVersion(dataset);
        String name = dataset.getSpec().getName();
        if (!label.isEmpty() && !label.equals(current.getLabel())) {
            throw Rejections.conflict("A patch can't change the label, and that of " + name + " is '"
                    + current.getLabel() + "', not '" + label + "'. Push all rows");
        }
        if (dataset.hasCanary()) {
            throw Rejections.conflict(
                    "Region " + dataset.getCanary().getCanaryRegion() + " is trying another version of " + name
                            + ". End that first, with `tarn activate` or `tarn abort`");
        }
        long running = dataset.getPushesList().stream()
                .filter(push -> push.getPatch() && States.running(push))
                .count();
        if (current.getPatchesCount() + running >= Limits.PATCHES) {
            throw Rejections.conflict(
                    "Dataset " + name + " has " + Limits.PATCHES
                            + " patches that are too recent to be merged, which is the limit. Push all rows, or lower its --checkpoint age");
        }
    }

    /** Why a running patch can no longer lie over a version that has just become current, if it can't. */
    static Optional<String> misfit(Push patch, Version version) {
        if (!patch.getLabel().equals(version.getLabel())) {
            return Optional.of("Version " + version.getNumber() + " has another label than the patch");
        }
        return version.getPatchesCount() >= Limits.PATCHES
                ? Optional.of("Version " + version.getNumber() + " has no room for another patch")
                : Optional.empty();
    }

    /** Whether a served patch can be laid over another version. One that a checkpoint covers has no cut of its own left. */
    static boolean mayMove(DatasetOrBuilder dataset, Push patch, Version from, Version onto) {
        Version floor = floor(dataset, onto, true);
        return streamStart(dataset, from, patch).getPatch()
                && misfit(patch, onto).isEmpty()
                && patch.getAsOfMs() >= floor.getAsOfMs()
                && reaches(patch.getCutList(), floor.getCutList());
    }

    public static boolean reaches(List<Long> cut, List<Long> other) {
        return IntStream.range(0, cut.size()).allMatch(partition -> cut.get(partition) >= other.get(partition));
    }

    /** Pushes are listed in the order in which they began. */
    private static int place(DatasetOrBuilder dataset, Push push) {
        return Iterables.indexOf(dataset.getPushesList(), other -> other.getId() == push.getId());
    }
}
