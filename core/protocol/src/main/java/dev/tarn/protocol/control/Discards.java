package dev.tarn.protocol.control;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Discard;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.rules.Rejections;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The stretches of a stream that restores have taken back. A push keeps them while replicas may remember their ids, so that such a
 * write counts when it is sent again. See journal/bugs/S419-ids-after-a-restore.md.
 */
public final class Discards {
    private Discards() {}

    public static List<Discard> of(DatasetOrBuilder dataset, Version version) {
        return States.push(dataset, version.getPushId())
                .map(Push::getDiscardsList)
                .orElse(List.of());
    }

    /** For one partition of the rows. */
    public static ImmutableRangeSet<Long> positions(List<Discard> discards, int partition) {
        return discards.isEmpty()
                ? ImmutableRangeSet.of()
                : ImmutableRangeSet.unionOf(Lists.transform(discards, discard -> range(discard, partition)));
    }

    /** The same, with all positions from before the ids that the push knows. */
    public static ImmutableRangeSet<Long> forgotten(Push push, int partition) {
        return push.getKeptIdsFromCount() == 0
                ? ImmutableRangeSet.of()
                : positions(push.getDiscardsList(), partition)
                        .union(ImmutableRangeSet.of(
                                Range.closedOpen(0L, Partitions.at(push.getKeptIdsFromList(), partition))));
    }

    /** An export says what its rows lack, and any other push goes on from the version before. */
    public static void begin(
            Dataset.Builder dataset, Push.Builder push, Version before, BeginPush begin, List<Long> cut) {
        List<Long> cuts = push.getRowCutsCount() > 0 ? push.getRowCutsList() : cut;
        List<Discard> all = new ArrayList<>();
        if (begin.getDiscardsFromCount() > 0) {
            all.addAll(begin.getExported().getDiscardsList());
            all.add(Discard.newBuilder()
                    .addAllFrom(begin.getDiscardsFromList())
                    .addAllTo(cuts)
                    .build());
        } else {
            all.addAll(of(dataset, before));
        }
        int partitions = Partitions.count(dataset);
        for (Discard discard : all) {
            if (IntStream.of(discard.getFromCount(), discard.getToCount())
                    .anyMatch(count -> count == 0 || partitions % count != 0)) {
                throw Rejections.invalid("The export doesn't fit the dataset's partitions");
            }
            if (dataset.getTakesIds()
                    && IntStream.range(0, partitions)
                            .allMatch(i -> range(discard, i).upperEndpoint() <= Partitions.at(cuts, i))
                    && IntStream.range(0, partitions).anyMatch(i -> isRecent(range(discard, i), push, i))) {
                push.addDiscards(discard);
            }
        }
        if (push.getDiscardsCount() > 0) {
            push.addAllKeptIdsFrom(
                    begin.getDiscardsFromCount() > 0
                            ? List.copyOf(push.getKeepFromList())
                            : States.push(dataset, before.getPushId())
                                    .orElseThrow()
                                    .getKeptIdsFromList());
            for (int i = 0; i < push.getKeptIdsFromCount(); i++) {
                push.setKeepFrom(i, Math.min(push.getKeepFrom(i), push.getKeptIdsFrom(i)));
            }
        }
    }

    private static boolean isRecent(Range<Long> range, Push.Builder push, int partition) {
        return !range.isEmpty() && range.upperEndpoint() > Partitions.at(push.getKeepFromList(), partition);
    }

    private static Range<Long> range(Discard discard, int partition) {
        long to = Math.max(0, Partitions.at(discard.getToList(), partition));
        return Range.closedOpen(Math.min(to, Partitions.at(discard.getFromList(), partition)), to);
    }
}
