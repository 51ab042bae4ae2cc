package dev.tarn.protocol.control;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.FindRemains;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a node must delete before an erasure is purged. That is fixed when it is first asked, since all that comes later is free of the
 * erased bytes, unless a key is written again. Otherwise a dataset with frequent pushes or trims would always leave it something to delete.
 */
public final class PurgeGoals {
    private final Map<Long, Goal> byDataset = new ConcurrentHashMap<>();

    /** These pushes' files must go, and the stream below these marks. */
    public record Goal(long through, Set<Long> pushes, List<Long> trim) {}

    public Goal of(FindRemains call, Dataset dataset, Collection<Long> pushesOnDisk) {
        Set<Long> unneeded = new HashSet<>(pushesOnDisk);
        States.storedPushes(dataset).forEach(push -> unneeded.remove(push.getId()));
        return byDataset.merge(
                dataset.getId(),
                new Goal(call.getThrough(), unneeded, dataset.getTrimList()),
                (earlier, now) -> earlier.through() < call.getThrough()
                        ? now
                        : coversLaterWrites(earlier, dataset)
                                ? earlier
                                : new Goal(earlier.through(), earlier.pushes(), now.trim()));
    }

    private static boolean coversLaterWrites(Goal goal, Dataset dataset) {
        return dataset.getLedger().getLaterWritesMap().entrySet().stream()
                .allMatch(end -> end.getValue() <= goal.trim().get(end.getKey()));
    }
}
