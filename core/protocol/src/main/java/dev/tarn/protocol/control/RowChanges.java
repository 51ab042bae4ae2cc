package dev.tarn.protocol.control;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.HeldRows;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells which layers have the keys that may read differently in two versions. It compares rows and not numbers, since a group's other
 * member or an aborted canary changes the number alone. A layer is named by its patch's id, or by its place in the version.
 *
 * <p>A consumer is reset unless the step is proven harmless. That takes all of these:
 *
 * <ol>
 *   <li>Every number since the consumer's is a kept version, or is known to have added no rows.
 *   <li>Each of those versions has the consumer's full push, or a repeat of it over no stream, and its schema and its losses.
 *   <li>Each patch that came or went is still held, and a merge has all keys of the consumer's patches.
 * </ol>
 */
public final class RowChanges {
    public static final long CHECKPOINT = 0;
    public static final long BASE = -1;

    private RowChanges() {}

    /** What the version reads as under that schema. */
    public static HeldRows rows(Dataset dataset, Version version, int schemaId) {
        Hasher reading =
                Hashing.farmHashFingerprint64().newHasher().putInt(schemaId).putInt(dataset.getLossesAccepted());
        // A checkpoint may hold lost writes, which an earlier version of the same push lacks.
        States.push(dataset, version.getPushId()).stream()
                .flatMap(top -> top.getKeptLossesList().stream())
                .forEach(loss -> reading.putBytes(loss.toByteArray()));
        Push full = States.pushBeneath(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
        return HeldRows.newBuilder()
                .setPush(full.getId())
                .setFirstPush(full.getRepeats() != 0 ? full.getRepeats() : full.getId())
                .setReading(reading.hash().asLong())
                .addAllPatches(version.getPatchesList())
                .build();
    }

    /** With the stream from the version's cut on, they have every key. */
    public static List<Long> allLayers(HeldRows rows) {
        return Stream.concat(Stream.of(CHECKPOINT, BASE), rows.getPatchesList().stream())
                .toList();
    }

    /** The patches that only one of the two has. Empty if any row may differ. */
    private static Optional<List<Long>> between(Dataset dataset, HeldRows before, HeldRows now) {
        // A repeat has a later cut, and so hides streamed writes.
        boolean samePush = before.getPush() == now.getPush()
                || (before.getFirstPush() == now.getFirstPush() && !dataset.getStreamed());
        if (!samePush || before.getReading() != now.getReading()) {
            return Optional.empty();
        }
        List<Long> had = new ArrayList<>(before.getPatchesList());
        List<Long> has = now.getPatchesList();
        List<Long> merged = has.isEmpty() ? List.of() : merges(dataset, has.get(0));
        int shared = commonStart(had, merged);
        if (!had.subList(0, shared).stream().allMatch(patch -> mergeHasKeysOf(dataset, patch))) {
            return Optional.empty();
        }
        had.subList(0, shared).clear();
        if (shared > 0 && shared == merged.size()) {
            had.add(0, has.get(0));
        }
        int kept = commonStart(had, has);
        // Without a patch, a key may show writes that expire, and that lie below all that a snapshot has read.
        if (kept < had.size() && dataset.getSpec().getTtlMs() > 0) {
            return Optional.empty();
        }
        return Optional.of(Stream.concat(had.stream().skip(kept), has.stream().skip(kept))
                .distinct()
                .toList());
    }

    /**
     * The same for a consumer that may also have applied, and not saved, an answer of any version since its own. Each number in between
     * must be accounted for, since a bad push or patch and its rollback leave no other trace.
     *
     * @param state without the dataset, only kept versions count as accounted for
     */
    public static Optional<List<Long>> since(
            ClusterState state, Dataset dataset, long number, HeldRows before, long current, int schemaId) {
        Set<Long> layers = new LinkedHashSet<>();
        Set<Long> harmless = current > number + 1 ? harmlessNumbers(state, dataset) : Set.of();
        for (long next = current; next > number || next == current; next--) {
            Optional<Version> kept = States.version(dataset, next);
            Optional<List<Long>> changed =
                    kept.flatMap(served -> between(dataset, before, rows(dataset, served, schemaId)));
            if (changed.isEmpty() && (kept.isPresent() || !harmless.contains(next))) {
                return Optional.empty();
            }
            changed.ifPresent(layers::addAll);
        }
        return Optional.of(List.copyOf(layers));
    }

    /** Those of the served patches, of aborted canaries, and of the patches of the group's other members. */
    private static Set<Long> harmlessNumbers(ClusterState state, Dataset dataset) {
        List<Long> served = States.currentVersion(dataset).getPatchesList();
        Set<Long> numbers = new HashSet<>();
        for (Dataset member : state.getDatasetsMap().values()) {
            boolean own = member.getId() == dataset.getId();
            boolean grouped = !dataset.getGroup().isEmpty() && member.getGroup().equals(dataset.getGroup());
            for (Push push : own || grouped ? member.getPushesList() : List.<Push>of()) {
                boolean addsNothing = push.getStage() == Push.Stage.ABORTED
                        || (PushKind.of(push) == PushKind.PATCH
                                && (own ? served.contains(push.getId()) : push.getTogetherCount() <= 1));
                if (addsNothing && (own || push.getVersion() > dataset.getGroupFrom())) {
                    numbers.add(push.getVersion());
                }
            }
        }
        return numbers;
    }

    /** The layer that has that one's keys now: itself, or the merge that took it in. Empty if none is sure to. */
    public static Optional<Long> holder(Dataset dataset, Version version, long layer) {
        if (layer == CHECKPOINT || layer == BASE || version.getPatchesList().contains(layer)) {
            return Optional.of(layer);
        }
        Optional<Long> merge = version.getPatchesList().stream()
                .filter(patch -> merges(dataset, patch).contains(layer))
                .findFirst();
        boolean isKept = States.withFormer(dataset).stream()
                .anyMatch(kept -> kept.getPatchesList().contains(layer));
        return merge.filter(unused -> mergeHasKeysOf(dataset, layer))
                .or(() -> Optional.of(layer).filter(own -> isKept));
    }

    /** Whether the version has that patch, by itself or in a merge. */
    public static boolean serves(Dataset dataset, Version version, long patch) {
        return version.getPatchesList().stream()
                .anyMatch(own -> own == patch || merges(dataset, own).contains(patch));
    }

    /** An erased prefix's keys are sought in the layers. A merge doesn't show that a rewrite had left them out of one of its patches. */
    private static boolean mergeHasKeysOf(Dataset dataset, long patch) {
        return dataset.getSpec().getPlacingColumns() == 0 || !dataset.hasLedger() || !mayBeRewritten(dataset, patch);
    }

    public static boolean mayBeRewritten(Dataset dataset, long patch) {
        return States.push(dataset, patch)
                .map(listed -> listed.getStoredAs() != 0)
                .orElse(true);
    }

    private static List<Long> merges(Dataset dataset, long patch) {
        return States.push(dataset, patch).map(Push::getMergesList).orElse(List.of());
    }

    private static int commonStart(List<Long> one, List<Long> other) {
        int count = 0;
        while (count < Math.min(one.size(), other.size()) && one.get(count).equals(other.get(count))) {
            count++;
        }
        return count;
    }
}
