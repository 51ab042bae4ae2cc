package dev.tarn.server.replica;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.records.DatasetCodec;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A dataset as one control state has it, with this server's replicas of it. Any thread may read it. */
public final class DatasetView {
    private final Dataset dataset;
    private final DatasetCodec codec;
    private final KeyPlacement placement;
    private final int settled;
    private final long currentVersion;
    private final Set<Long> doubtfulVersions;
    private final DatasetReads reads;
    private final DatasetWrites writes;
    private final @Nullable Replica[] replicas;
    /** By version, and shared with later views. Only the current version's advances. */
    private final Map<Long, Freshness> knownCurrent = new HashMap<>();
    /** By the version that it replaced. It outlasts the trial, for as long as that version is kept. */
    private final Map<Long, CanaryAbroad> canariesAbroad = new HashMap<>();

    /**
     * A canary of another region than this server's.
     *
     * @param untriedAsOfMs the last time at which it was known not to have begun, or {@link Freshness#NEVER}
     */
    public record CanaryAbroad(String region, long version, long untriedAsOfMs) {}

    DatasetView(Dataset dataset, Collection<Replica> held, @Nullable DatasetView previous) {
        this.dataset = dataset;
        reads = previous == null ? new DatasetReads() : previous.reads;
        writes = previous == null ? new DatasetWrites() : previous.writes;
        codec = DatasetCodec.of(dataset);
        placement = KeyPlacement.of(dataset.getSpec(), Partitions.placedDoublings(dataset));
        settled = Partitions.count(dataset);
        currentVersion = States.currentVersion(dataset).getNumber();
        doubtfulVersions = DurationKeys.doubtfulVersions(dataset);
        replicas = new Replica[placement.partitions()];
        held.forEach(replica -> replicas[replica.id().partition()] = replica);
        Map<Long, Freshness> before = previous == null ? Map.of() : previous.knownCurrent;
        for (Version version : dataset.getVersionsList()) {
            Freshness known = before.get(version.getNumber());
            if (known == null) {
                known = new Freshness();
                // While an earlier version was still current, none had replaced this one.
                known.advanceTo(
                        previous == null ? Freshness.NEVER : previous.controlFreshAsOfMs(previous.currentVersion));
            }
            knownCurrent.put(version.getNumber(), known);
        }
        if (previous != null) {
            canariesAbroad.putAll(previous.canariesAbroad);
            canariesAbroad.keySet().retainAll(knownCurrent.keySet());
        }
        if (dataset.getCanary().getNumber() > currentVersion && !canariesAbroad.containsKey(currentVersion)) {
            noteCanaryAbroad(dataset.getCanary());
        }
    }

    private void noteCanaryAbroad(Version canary) {
        long asOfMs = controlFreshAsOfMs(currentVersion);
        canariesAbroad.put(currentVersion, new CanaryAbroad(canary.getCanaryRegion(), canary.getNumber(), asOfMs));
        // Reads may still hold an earlier view, which lacks the canary, and so must get no fresher.
        Freshness unshared = new Freshness();
        unshared.advanceTo(asOfMs);
        knownCurrent.put(currentVersion, unshared);
    }

    public Dataset dataset() {
        return dataset;
    }

    public DatasetReads reads() {
        return reads;
    }

    public DatasetWrites writes() {
        return writes;
    }

    public DatasetCodec codec() {
        return codec;
    }

    public KeyPlacement placement() {
        return placement;
    }

    public long currentVersion() {
        return currentVersion;
    }

    /**
     * What a reply to a read of this version gives as current. A canary or a held push is not behind the current one.
     *
     * @param abroad whether the caller is in another region, which doesn't serve this one's canary
     */
    public long currentVersionFor(long asked, boolean abroad) {
        if (asked < 0 || !dataset.hasCanary()) {
            return asked < 0 ? asked : currentVersion;
        }
        long canary = dataset.getCanary().getNumber();
        if (asked == canary) {
            return canary;
        }
        return abroad ? canary - 1 : currentVersion;
    }

    /** The canary that has replaced this version in another region, if any. */
    public @Nullable CanaryAbroad canaryAbroadAfter(long version) {
        return canariesAbroad.get(version);
    }

    /** Whether a key that isn't found in that version may have a row under another spelling. */
    public boolean doubtsAbsence(long version) {
        // A replica may hold a new checkpoint a moment before this view lists it.
        return !doubtfulVersions.isEmpty() && doubtfulVersions.contains(Math.min(version, currentVersion));
    }

    /** Whether streamed writes have a time to live. */
    public boolean expires() {
        return dataset.getSpec().getTtlMs() > 0;
    }

    /** Not if a streamed value can expire, nor once a loss has been accepted, as offsets are then used again. */
    public boolean positionsNameValues() {
        return !expires() && dataset.getLossesAccepted() == 0;
    }

    /** The partition that a running growth takes this one's keys from, or else this one. Until the growth ends, both have them. */
    public int parent(int partition) {
        return partition < settled ? partition : partition % settled;
    }

    public int partitions() {
        return replicas.length;
    }

    public @Nullable Replica replica(int partition) {
        return partition >= 0 && partition < replicas.length ? replicas[partition] : null;
    }

    /** The last time at which the version was known to be current, or {@link Freshness#NEVER}. */
    public long controlFreshAsOfMs(long version) {
        Freshness freshness = knownCurrent.get(version);
        return freshness == null ? Freshness.NEVER : freshness.asOfMs();
    }

    void confirmCurrent(long asOfMs) {
        knownCurrent.getOrDefault(currentVersion, new Freshness()).advanceTo(asOfMs);
    }
}
