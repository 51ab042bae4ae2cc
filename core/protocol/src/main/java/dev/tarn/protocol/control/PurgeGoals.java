package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.FindRemains;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * What a node must delete before an erasure is purged. That is fixed when it is first asked, since all that comes later is free of the
 * erased bytes, unless a key is written again. Otherwise a dataset with frequent pushes or trims would always leave it something to delete.
 */
public final class PurgeGoals {
    private final Map<Long, Goal> byDataset = new ConcurrentHashMap<>();

    /** These pushes' and deleted datasets' files must go, and the stream below these marks. */
    public record Goal(long through, Set<Long> pushes, Set<Long> datasets, List<Long> trim) {}

    /** The state doesn't keep every deleted dataset's name, so any of them may be a namesake with the same rows. */
    public Goal of(
            FindRemains call,
            ClusterState state,
            Dataset dataset,
            Collection<Long> pushesOnDisk,
            Collection<Long> datasetsOnDisk) {
        Set<Long> unneeded = new HashSet<>(pushesOnDisk);
        States.storedPushes(dataset).forEach(push -> unneeded.remove(push.getId()));
        Set<Long> deleted = new HashSet<>(datasetsOnDisk);
        deleted.retainAll(Set.copyOf(state.getRetiredIdsList()));
        Goal first = byDataset.merge(
                dataset.getId(),
                new Goal(call.getThrough(), unneeded, deleted, dataset.getTrimList()),
                (earlier, now) -> earlier.through() < now.through() ? now : earlier);
        List<Long> trim = IntStream.range(0, first.trim().size())
                .mapToObj(
                        partition -> Math.max(first.trim().get(partition), call.getWrittenBelowOrDefault(partition, 0)))
                .toList();
        return new Goal(first.through(), first.pushes(), first.datasets(), trim);
    }
}
