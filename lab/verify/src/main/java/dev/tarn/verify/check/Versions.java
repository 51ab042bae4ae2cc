package dev.tarn.verify.check;

import static dev.tarn.verify.history.Promise.ONE_VERSION;
import static dev.tarn.verify.history.Promise.WRITTEN;

import dev.tarn.verify.history.Event.CanarySeen;
import dev.tarn.verify.history.Event.PushBegun;
import dev.tarn.verify.history.Event.PushSealed;
import dev.tarn.verify.history.Event.VersionSeen;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The versions and pushes that any recorder knows of. */
final class Versions {
    /**
     * One key in one version.
     *
     * @param baseStamp what its cells hold before any write from the cut on: the push's stamp, or EMPTY
     * @param minPosition the highest cut of this version and all before it
     */
    record Footing(long pushId, long cut, long baseStamp, long minPosition) {}

    private final NavigableMap<Long, VersionSeen> byNumber = new TreeMap<>();
    private final Map<Long, long[]> minPositions = new HashMap<>();
    private final Map<Long, PushBegun> pushes = new HashMap<>();
    private final Set<Long> sealed = new HashSet<>();
    private final Set<Long> servedEverywhere;

    Versions(List<History> histories, Findings findings) {
        for (History history : histories) {
            history.events(PushBegun.class).forEach(push -> pushes.put(push.pushId(), push));
            history.events(PushSealed.class).forEach(push -> sealed.add(push.pushId()));
        }
        histories.forEach(history -> history.events(VersionSeen.class).forEach(seen -> add(seen, findings)));
        servedEverywhere = Set.copyOf(byNumber.keySet());
        histories.forEach(history -> history.events(CanarySeen.class).forEach(seen -> add(seen.version(), findings)));
        long[] highest = new long[partitions()];
        for (VersionSeen version : byNumber.values()) {
            for (int partition = 0; partition < highest.length; partition++) {
                highest[partition] = Math.max(highest[partition], version.cut().get(partition));
            }
            minPositions.put(version.number(), highest.clone());
        }
    }

    private void add(VersionSeen seen, Findings findings) {
        VersionSeen first = byNumber.computeIfAbsent(seen.number(), number -> seen);
        findings.check(
                ONE_VERSION,
                first.pushId() == seen.pushId() && first.cut().equals(seen.cut()),
                () -> "One number stands for two versions: " + first + " and " + seen);
        findings.check(
                WRITTEN,
                seen.pushId() == 0 || sealed.contains(seen.pushId()),
                () -> "A push that was never sealed became a version: " + seen);
    }

    /** Whether the version was only ever a canary. */
    boolean onTrial(long number) {
        return !servedEverywhere.contains(number);
    }

    int partitions() {
        return byNumber.isEmpty() ? 1 : byNumber.firstEntry().getValue().cut().size();
    }

    /** Whether the stamp is that of any version's base. */
    boolean isBase(long stamp) {
        return byNumber.values().stream().anyMatch(version -> version.pushId() == -stamp);
    }

    /** Null if the push didn't become a version. */
    @Nullable
    List<Long> cutOf(long pushId) {
        return byNumber.values().stream()
                .filter(version -> version.pushId() == pushId)
                .map(VersionSeen::cut)
                .findFirst()
                .orElse(null);
    }

    /** Null if no recorder saw the version. */
    @Nullable
    Footing footing(long number, long key) {
        VersionSeen version = byNumber.get(number);
        long[] minPosition = minPositions.get(number);
        if (version == null || minPosition == null) {
            return null;
        }
        int partition = Keys.partition(key, partitions());
        PushBegun push = pushes.get(version.pushId());
        boolean inBase = push != null && Keys.inBase(key, push.pushId(), push.keys());
        return new Footing(
                version.pushId(), version.cut().get(partition), inBase ? -version.pushId() : 0, minPosition[partition]);
    }
}
