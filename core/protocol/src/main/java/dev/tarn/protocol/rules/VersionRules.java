package dev.tarn.protocol.rules;

import dev.tarn.proto.Activate;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The fold's rules for versions.
 *
 * <p>No running push has a cut or an as-of time before the newest version's: a push can't begin so, an activation
 * aborts those that it overtakes, and a rollback only lowers the bar.
 */
public final class VersionRules {
    /** So that a pusher can still learn what became of its push. */
    private static final int ENDED_PUSHES_KEPT = 8;

    /** So that a rollback which is run again finds its target served. */
    private static final int EARLIER_NUMBERS_KEPT = 8;

    private VersionRules() {}

    /** Whether the push, and all that were released together with it, can be served now. */
    public static boolean mayActivate(ClusterStateOrBuilder state, DatasetOrBuilder dataset, Push push) {
        return PushState.of(push) == PushState.LOADING
                && Groups.together(state, dataset, push).entrySet().stream()
                        .allMatch(each -> isReady(state, state.getDatasetsOrThrow(each.getKey()), each.getValue()));
    }

    /** Only a full push ends another's trial. The rest wait for its end. */
    private static boolean isReady(ClusterStateOrBuilder state, Dataset dataset, Push push) {
        return PushState.of(push) == PushState.LOADING
                && !PushSchemas.outdated(dataset, push)
                && !ErasureRules.awaitsErasures(dataset, push)
                && !Takeovers.holdUp(dataset, push)
                && States.readyToActivate(state, push)
                && (PushKind.of(push) == PushKind.FULL
                        || !dataset.hasCanary()
                        || push.getVersion() == dataset.getCanary().getNumber());
    }

    static void activate(ClusterState.Builder state, long offset, Activate activate) {
        Dataset named = States.requireDataset(state, activate.getDataset(), 0);
        Push asked = PushRules.notAborted(named.toBuilder(), activate.getPushId());
        if (asked.getStage() == Push.Stage.ACTIVATED) {
            return;
        }
        if (!mayActivate(state, named, asked)) {
            throw Rejections.conflict("The push is not ready to be activated");
        }
        Map<String, Push> pushes = Groups.together(state, named, asked);
        if (PushKind.of(asked).makesVersion() && !Groups.haveOneLabel(state, named.getGroup(), pushes)) {
            Groups.holdReleased(state, offset, named.getGroup());
            return;
        }
        if (Takeovers.begin(state, pushes)) {
            return;
        }
        Succession succession = Succession.of(state, pushes);
        pushes.forEach((name, push) -> change(state, offset, name, dataset -> {
            if (push.getRewrites() != 0) {
                Rewrites.finish(dataset, push);
            } else if ((push.hasOver() || push.getMergesCount() > 0) && States.inFormat(state, 4)) {
                Checkpoints.activate(state, dataset, push);
            } else {
                serve(state, dataset, offset, push, succession);
            }
            dropUnneeded(dataset);
        }));
        Groups.align(state, offset, activate.getDataset(), succession);
    }

    /** Has a rule change a dataset's pushes or versions. */
    static void change(ClusterState.Builder state, long offset, String name, Consumer<Dataset.Builder> rule) {
        Dataset.Builder dataset = state.getDatasetsOrThrow(name).toBuilder();
        rule.accept(dataset);
        RestoreRules.follow(state, dataset, offset);
        TopicRules.noteForgotten(state, dataset);
        state.putDatasets(name, stamped(state, dataset, offset).build());
    }

    private static void serve(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, Push sealed, Succession succession) {
        boolean repeats = succession != Succession.NEW_PUSH && PushKind.of(sealed) == PushKind.FULL;
        Push push = sealed.toBuilder()
                .setRepeats(repeats ? KeptVersions.firstOfRepeats(dataset, States.currentVersion(dataset)) : 0)
                .build();
        if (dataset.hasCanary() && !CanaryRules.onTrial(dataset, push.getId())) {
            CanaryRules.end(state, dataset, offset, "A more recent push ended its trial");
        }
        // A first schema decides how all regions spell keys.
        if (push.getCanaryRegion().isEmpty() || !States.inFormat(state, 5) || PushSchemas.newestShown(dataset) == 0) {
            PushSchemas.show(dataset, push.getSchemasList());
        }
        if (push.getRestored()) {
            dataset.setStreamed(true);
        }
        Version version = versionOf(state, dataset, offset, push, succession).build();
        if (push.getCanaryRegion().isEmpty()) {
            dataset.clearCanary().addVersions(version);
            PushRules.replace(
                    dataset,
                    push.toBuilder()
                            .setStage(Push.Stage.ACTIVATED)
                            .setVersion(version.getNumber())
                            .clearRows());
            Pins.release(state, dataset, push);
            JobRuns.noteServed(dataset, push, version.getNumber());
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

    private static Version.Builder versionOf(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, Push push, Succession succession) {
        Version current = States.currentVersion(dataset);
        Version.Builder version = numbered(Patches.prospect(dataset, push).toBuilder(), offset, current).toBuilder();
        if (push.hasCheckpointOf()) {
            return current.hasPreviousPush() ? version.setPreviousPush(current.getPreviousPush()) : version;
        }
        succession.place(state, dataset, version);
        // Beneath a first push there is something to go back to only if it was streamed.
        boolean reversible = States.upgraded(state) && (hasLayers(current) || push.getOverStream() || push.getPatch());
        return reversible ? version : version.clearPreviousPush();
    }

    static boolean hasLayers(Version version) {
        return version.getPushId() != 0 || version.getPatchesCount() > 0;
    }

    /** Dates a version that the record at this offset made current. */
    static Dataset.Builder stamped(ClusterState.Builder state, Dataset.Builder dataset, long offset) {
        if (States.upgraded(state) && States.currentVersion(dataset).getActivatedOffset() == offset) {
            dataset.getVersionsBuilder(dataset.getVersionsCount() - 1).setActivatedHeartbeats(state.getHeartbeats());
        }
        return dataset;
    }

    static void abortOvertaken(ClusterState.Builder state, Dataset.Builder dataset, Version served) {
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (!States.running(push)
                    || served.getPatchesList().contains(push.getId())
                    || (States.inFormat(state, 4) && !PushKind.of(push).makesVersion())) {
                continue;
            }
            Version version = Patches.floor(dataset, served, push.getPatch());
            Optional<String> misfit = push.getPatch() ? Patches.misfit(push, served) : Optional.empty();
            if (misfit.isEmpty() && States.inFormat(state, 4) && isNewerByCut(push, version)) {
                PushRules.replace(dataset, push.toBuilder().setAsOfMs(Math.max(push.getAsOfMs(), version.getAsOfMs())));
            } else if (misfit.isPresent() || isOlder(dataset, push, served)) {
                String reason = misfit.orElse("Version " + version.getNumber() + " overtook it with more recent data");
                PushRules.replace(
                        dataset,
                        push.toBuilder()
                                .setStage(Push.Stage.ABORTED)
                                .setFailure(PushFailure.newBuilder().setMessage(reason)));
            }
        }
    }

    /** Whether serving a version would abort this running full push. */
    static boolean overtakes(DatasetOrBuilder dataset, Version served, Push push) {
        return !isNewerByCut(push, served) && isOlder(dataset, push, served);
    }

    private static boolean isOlder(DatasetOrBuilder dataset, Push push, Version served) {
        List<Long> ids = dataset.getPushesList().stream().map(Push::getId).toList();
        Version version = Patches.floor(dataset, served, push.getPatch());
        long top = push.getPatch() && served.getPatchesCount() > 0
                ? served.getPatches(served.getPatchesCount() - 1)
                : served.getPushId();
        boolean beganEarlier = !ids.contains(top) ? !push.getPatch() : ids.indexOf(push.getId()) < ids.indexOf(top);
        return push.getAsOfMs() < version.getAsOfMs()
                || (push.getAsOfMs() == version.getAsOfMs() && beganEarlier)
                || !highest(push.getCutList(), version.getCutList()).equals(push.getCutList());
    }

    /** A restore, or a push as of a cut, got its time from a clock that may have been wrong, so its cut decides. */
    private static boolean isNewerByCut(Push push, Version version) {
        return push.getOverStream()
                && !push.hasEventsFromMs()
                && !push.getCutList().equals(version.getCutList())
                && highest(push.getCutList(), version.getCutList()).equals(push.getCutList());
    }

    /** Makes a kept version current again, as the successor of the newest. It then has only its new number. */
    static Version restore(Dataset.Builder dataset, long offset, Version kept, Version newest) {
        Version.Builder renumbered =
                numbered(kept.toBuilder().setRollback(true).clearFormer().clearReplacedHeartbeats(), offset, newest)
                        .toBuilder();
        // Without a place it may be of a format whose commands every node folds for itself.
        if (kept.hasPlace()) {
            List<Long> had = numbers(kept);
            renumbered
                    .addAllNumbers(had.subList(Math.max(0, had.size() - EARLIER_NUMBERS_KEPT), had.size()))
                    .addNumbers(renumbered.getNumber());
        }
        Version restored = renumbered.build();
        dataset.removeVersions(dataset.getVersionsList().indexOf(kept));
        dataset.addVersions(restored);
        return restored;
    }

    /** The numbers under which the version has been served, with its present one last. */
    static List<Long> numbers(Version version) {
        boolean areItsOwn = version.getNumbersCount() > 0
                && version.getNumbers(version.getNumbersCount() - 1) == version.getNumber();
        return areItsOwn ? version.getNumbersList() : List.of(version.getNumber());
    }

    static Version numbered(Version.Builder version, long offset, Version before) {
        List<Long> minPosition = highest(version.getMinPositionList(), before.getMinPositionList());
        return version.setNumber(before.getNumber() + 1)
                .setActivatedOffset(offset)
                .clearNumbers()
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
                        .clearKeptLosses()
                        .clearRowsEnds()
                        .clearManifest()
                        .clearKeySketch()
                        .clearRows()
                        .build());
            }
        }
        dataset.clearPushes().addAllPushes(pushes);

        List<List<Long>> cuts = new ArrayList<>();
        for (Version version : States.withFormer(dataset)) {
            cuts.add(States.push(dataset, version.getPushId())
                    .map(VersionRules::neededFrom)
                    .orElse(version.getCutList()));
            Patches.of(dataset, version)
                    .forEach(patch -> cuts.add(neededFrom(Patches.streamStart(dataset, version, patch))));
        }
        needed.stream().filter(States::running).forEach(push -> cuts.add(neededFrom(push)));
        FeedRules.trim(
                dataset,
                IntStream.range(0, dataset.getTrimCount())
                        .mapToObj(partition -> cuts.stream()
                                .mapToLong(cut -> cut.get(partition))
                                .min()
                                .orElseThrow())
                        .toList());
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
