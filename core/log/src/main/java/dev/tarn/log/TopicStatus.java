package dev.tarn.log;

import java.util.Optional;
import java.util.Set;

/**
 * A topic as the log has it.
 *
 * @param identity see {@link Topic#identity}
 * @param danger why a write that it acknowledges might not be saved
 * @param misplaced whether its copies are not where the cluster's members say
 * @param leadingRegions those whose copies lead some partition while they are in sync
 */
public record TopicStatus(
        long identity, int partitions, Optional<String> danger, boolean misplaced, Set<String> leadingRegions) {
    public boolean needsRepair() {
        return danger.isPresent() || misplaced;
    }
}
