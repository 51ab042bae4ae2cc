package dev.tarn.protocol.control;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Generation;
import dev.tarn.proto.KeptLoss;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushOrBuilder;
import dev.tarn.proto.Version;
import dev.tarn.protocol.rules.Checkpoints;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.PushRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which writes a layer has that the stream lacks. An <em>origin</em> stands for such writes: a position that the log has lost, or a
 * negative number for a backup or for the keys of a patch. Their ids and marks are carried into the stream under that origin. A write that is sent again then
 * counts only in the layers that lack it. See journal/origins.md.
 */
public final class Origins {
    /** No position has this bit. */
    private static final long STRAY = 1L << 62;

    private Origins() {}

    /**
     * For a write that the log took at a lost position, before the loss was known. The layers that have this origin end past that position, and so
     * hide the write.
     */
    public static long stray(long origin) {
        return origin | STRAY;
    }

    /** Whether it is of a {@linkplain #stray stray} write that a layer with these origins hides. */
    public static boolean isHidden(long origin, RangeSet<Long> ofLayer) {
        return origin >= STRAY && ofLayer.contains(origin - STRAY);
    }

    /** For the lost writes that a patch has of its own keys. A layer that takes the patch's place has those, but not the other keys' from that time. */
    public static long ofKeys(PushOrBuilder patch) {
        return patch.getId() | Long.MIN_VALUE;
    }

    /** For the keys that no patch names, in one partition of the rows. */
    public static ImmutableRangeSet<Long> of(PushOrBuilder push, int partition) {
        return of(push.getKeptLossesList(), push.getIdsOrigin(), partition);
    }

    /** For the keys of one of the version's patches. */
    public static ImmutableRangeSet<Long> of(DatasetOrBuilder dataset, Version version, Push patch, int partition) {
        return of(losses(dataset, version, patch), patch.getIdsOrigin(), partition);
    }

    private static ImmutableRangeSet<Long> of(List<KeptLoss> losses, long backup, int partition) {
        List<Range<Long>> all = new ArrayList<>();
        for (KeptLoss loss : losses) {
            long to = Partitions.at(loss.getToList(), partition);
            all.add(Range.closedOpen(Math.min(to, Partitions.at(loss.getFromList(), partition)), to));
        }
        if (backup != 0) {
            all.add(Range.singleton(backup));
        }
        return all.isEmpty() ? ImmutableRangeSet.of() : ImmutableRangeSet.unionOf(all);
    }

    private static List<KeptLoss> losses(DatasetOrBuilder dataset, Version version, Push patch) {
        return Stream.concat(
                        patch.getKeptLossesList().stream(),
                        base(dataset, version).getKeptLossesList().stream()
                                .filter(loss -> loss.getPatchesList().contains(patch.getId())))
                .toList();
    }

    /** The layers over which the stream is read, or may come to be. A version without a push is given as one with only a cut. */
    public static List<Push> layers(DatasetOrBuilder dataset) {
        List<Push> layers = new ArrayList<>();
        for (Version version : States.withFormer(dataset)) {
            layers.add(base(dataset, version));
            Patches.of(dataset, version).forEach(patch -> layers.add(Patches.streamStart(dataset, version, patch)));
        }
        dataset.getPushesList().stream()
                .filter(push -> States.running(push) && push.getRewrites() == 0)
                .forEach(layers::add);
        return layers;
    }

    /** The layer has exactly the writes below these positions, unless it is a checkpoint of release 0.4.0, which may have more. */
    public static List<Long> ends(PushOrBuilder layer) {
        if (layer.getRowsEndsCount() > 0) {
            return layer.getRowsEndsList();
        }
        return layer.getRowCutsCount() > 0 ? layer.getRowCutsList() : layer.getCutList();
    }

    /** A merged patch has one set of origins, so patches that differ in theirs stay apart while the lost ids are remembered. */
    public static boolean mayMerge(DatasetOrBuilder dataset) {
        Version current = States.currentVersion(dataset);
        return base(dataset, current).getKeepFromList().stream()
                        .allMatch(from -> Generations.of(from) == dataset.getGenerationsCount())
                || haveSameLosses(dataset, current, Patches.of(dataset, current));
    }

    /** A layer goes on from the version before, as far as its own data is recent enough. A backup says by itself which ids it has. */
    public static void begin(
            DatasetOrBuilder dataset, Push.Builder push, Version before, BeginPush begin, List<Long> cut) {
        Push source = base(dataset, before);
        Exported export = begin.getExported();
        boolean isOfSource = export.getWrites().getDatasetId() == dataset.getId()
                && export.hasVersion()
                && export.getVersion() == before.getNumber();
        push.setIdsOrigin(
                export.getIdsOrigin() == 0 && (isOfSource || !begin.hasExported())
                        ? source.getIdsOrigin()
                        : export.getIdsOrigin());
        if (begin.hasCheckpointOf()) {
            push.addAllKeptLosses(source.getKeptLossesList());
        } else if (export.getIdsOrigin() == 0) {
            source.getKeptLossesList()
                    .forEach(loss -> stretch(loss.getFromList(), combine(loss.getToList(), cut, Math::min))
                            .ifPresent(push::addKeptLosses));
            Patches.of(dataset, before).stream()
                    .filter(patch -> Patches.reaches(cut, patch.getCutList()) && hasMoreLost(dataset, before, patch))
                    .forEach(patch ->
                            push.addKeptLossesBuilder().addFrom(ofKeys(patch)).addTo(ofKeys(patch) + 1));
        }
    }

    /** Whether the patch has lost positions that the version's base lacks. */
    private static boolean hasMoreLost(DatasetOrBuilder dataset, Version version, Push patch) {
        List<KeptLoss> own = losses(dataset, version, patch);
        List<KeptLoss> ofBase = base(dataset, version).getKeptLossesList();
        return !own.isEmpty()
                && IntStream.range(0, Partitions.count(dataset))
                        .anyMatch(partition -> !of(ofBase, 0, partition)
                                .enclosesAll(of(own, 0, partition).subRangeSet(Range.atLeast(0L))));
    }

    public static void beginMerge(DatasetOrBuilder dataset, Push.Builder merge, Version current) {
        Push oldest = Patches.of(dataset, current).get(0);
        merge.addAllKeptLosses(losses(dataset, current, oldest)).setIdsOrigin(oldest.getIdsOrigin());
    }

    /**
     * Records what each layer has of a loss, before that loss's generation is added.
     *
     * @return false if a merge of patches could blur that while feeds still have messages to send again
     */
    static boolean noteLoss(Dataset.Builder dataset, Generation next) {
        List<Long> lostFrom = survivingEnds(dataset, next);
        for (Push push : Set.copyOf(layers(dataset))) {
            Push.Builder noted = push.toBuilder();
            // What an earlier loss took is not the layer's merely because it lies below the layer's end.
            for (int generation = 0; generation <= dataset.getGenerationsCount(); generation++) {
                List<Long> from = combine(lostFrom, List.of(Generations.first(generation)), Math::max);
                List<Long> to = generation == dataset.getGenerationsCount()
                        ? ends(push)
                        : combine(ends(push), survivingEnds(dataset, dataset.getGenerations(generation)), Math::min);
                stretch(from, to).ifPresent(loss -> noted.addKeptLosses(loss.addAllPatches(covered(dataset, push))));
            }
            if (push.getId() != 0) {
                PushRules.replace(dataset, noted);
            }
        }
        List<Push> running = dataset.getPushesList().stream()
                .filter(push -> push.getPatch() && States.running(push))
                .toList();
        return haveSameLosses(dataset, States.currentVersion(dataset), running)
                && dataset.getVersionsList().stream()
                        .allMatch(version -> haveSameLosses(dataset, version, Patches.of(dataset, version)));
    }

    private static List<Long> covered(DatasetOrBuilder dataset, Push checkpoint) {
        return dataset.getVersionsList().stream()
                .filter(version -> version.getPushId() == checkpoint.getId())
                .flatMap(version -> Checkpoints.mergeable(dataset, version).stream())
                .distinct()
                .toList();
    }

    private static boolean haveSameLosses(DatasetOrBuilder dataset, Version version, List<Push> patches) {
        List<KeptLoss> ofBase = base(dataset, version).getKeptLossesList();
        return patches.stream()
                .map(patch -> losses(dataset, version, patch))
                .allMatch(own -> own.equals(ofBase)
                        || IntStream.range(0, Partitions.count(dataset))
                                .allMatch(partition -> of(own, 0, partition).equals(of(ofBase, 0, partition))));
    }

    private static List<Long> survivingEnds(DatasetOrBuilder dataset, Generation generation) {
        return IntStream.range(0, dataset.getSpec().getPartitions())
                .mapToObj(partition -> generation.getSurvivingEndsOrDefault(partition, Long.MAX_VALUE))
                .toList();
    }

    /** Empty if it is empty in all partitions. */
    private static Optional<KeptLoss.Builder> stretch(List<Long> from, List<Long> to) {
        List<Long> start = combine(from, to, Math::min);
        return start.equals(combine(start, to, Math::max))
                ? Optional.empty()
                : Optional.of(KeptLoss.newBuilder().addAllFrom(start).addAllTo(to));
    }

    private static List<Long> combine(List<Long> one, List<Long> other, LongBinaryOperator choice) {
        return IntStream.range(0, Math.max(one.size(), other.size()))
                .mapToObj(i -> choice.applyAsLong(Partitions.at(one, i), Partitions.at(other, i)))
                .toList();
    }

    private static Push base(DatasetOrBuilder dataset, Version version) {
        return States.push(dataset, version.getPushId())
                .orElseGet(
                        () -> Push.newBuilder().addAllCut(version.getCutList()).build());
    }
}
