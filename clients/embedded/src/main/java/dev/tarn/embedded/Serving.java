package dev.tarn.embedded;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.HeldRows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.RowChanges;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.rows.ChangedKeys;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.DamagedBaseException;
import dev.tarn.store.lookup.Lookup;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The version that a reader answers from, in all the partitions that it holds. Any thread may read it.
 *
 * @param announced by partition, the position up to which a listener or a scan has been told. It lasts as long as the files do, and
 *     so tells them from those of a dataset that was replaced
 */
record Serving(DatasetView view, long version, int[] partitions, AtomicLongArray announced) {
    /** How often the dataset had been doubled when these partitions were chosen. */
    int doublings() {
        return Integer.numberOfTrailingZeros(
                announced.length() / view.dataset().getSpec().getPartitions());
    }

    /** That of these partitions which has the keys of one that reads go to. */
    int holder(int partition) {
        return partition % announced.length();
    }

    KeyShare share(int partition) {
        return KeyShare.of(view.dataset().getSpec(), doublings(), partition);
    }

    /** Whether each partition can answer for the version now. */
    boolean isWhole() {
        for (int partition : partitions) {
            Replica replica = view.replica(partition);
            if (replica == null || !replica.serves(version)) {
                return false;
            }
        }
        return true;
    }

    /** Whether it has only the stream while a push is current, so that every pushed key would read as absent. */
    boolean lacksThePush() {
        if (version >= view.currentVersion()) {
            return false;
        }
        Dataset dataset = view.dataset();
        return States.hasPushedRows(dataset, States.currentVersion(dataset))
                && dataset.getVersionsList().stream()
                        .noneMatch(kept -> kept.getNumber() == version && States.hasPushedRows(dataset, kept));
    }

    /** Every write saved before this time is in all partitions. */
    long streamFreshAsOfMs() {
        long asOfMs = Long.MAX_VALUE;
        for (int partition : partitions) {
            Replica replica = view.replica(partition);
            asOfMs = Math.min(asOfMs, replica == null ? Freshness.NEVER : replica.freshAsOfMs());
        }
        return asOfMs;
    }

    /** When a server last held back any partition's stream. */
    long rationedMs() {
        long latestMs = Freshness.NEVER;
        for (int partition : partitions) {
            Replica replica = view.replica(partition);
            latestMs = Math.max(latestMs, replica == null ? Freshness.NEVER : replica.rationedMs());
        }
        return latestMs;
    }

    long freshAsOfMs() {
        return Math.min(streamFreshAsOfMs(), view.controlFreshAsOfMs(version));
    }

    /** Throws UNAVAILABLE unless the partition can answer for the version now. */
    HeldVersion held(int partition) {
        Replica replica = view.replica(partition);
        HeldVersion held = replica == null || !replica.serves(version) ? null : replica.version(version);
        if (held == null) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "Partition " + partition + " doesn't hold version " + version + " now");
        }
        return held;
    }

    /** Damage that it meets is copied again, and is UNAVAILABLE until then. */
    <T extends @Nullable Object> T read(int partition, Function<Layers, T> reading) {
        Stores stores = stores(partition);
        T result = stores.read(() -> reading.apply(stores.layers()));
        // A listener may have kept this through the end of a growth.
        if (stores.replica != null && stores.replica.keptDoublings() > doublings()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Partition " + partition + " has given up keys in a growth");
        }
        return result;
    }

    /** Throws as {@link #held} does. */
    Stores stores(int partition) {
        return new Stores(view.replica(partition), held(partition).layers());
    }

    /** A partition's stores at one time. Damage that is met in them later says nothing against their successors. */
    record Stores(@Nullable Replica replica, Layers layers) {
        /** As {@link Serving#read}, also from a snapshot of them. */
        <T extends @Nullable Object> T read(Supplier<T> reading) {
            try {
                return reading.get();
            } catch (TarnException e) {
                if (replica == null || e.code() != ErrorCode.CORRUPT) {
                    throw e;
                }
                replica.reportDamage(damagedBase(e), e.getMessage());
                throw new TarnException(ErrorCode.UNAVAILABLE, e.getMessage(), e);
            }
        }

        /** Null for the stream store. */
        private @Nullable Base damagedBase(TarnException damage) {
            return switch (damage) {
                case Lookup.Failed lookup -> lookup.damagedBase();
                case DamagedBaseException named ->
                    Stream.concat(layers.bases(), replica == null ? Stream.empty() : replica.bases())
                            .filter(base -> base.directory().equals(named.directory()))
                            .findFirst()
                            .orElse(layers.beneath().base());
                default -> null;
            };
        }
    }

    /** A stream that was fetched again may have writes that an earlier release had left out. */
    @SuppressWarnings("ReferenceEquality")
    boolean hasSameFilesAs(Serving other) {
        return announced == other.announced
                && Arrays.stream(partitions)
                        .allMatch(partition -> view.replica(partition) == other.view.replica(partition));
    }

    /** Empty once the version is no longer kept. */
    Optional<HeldRows> rows() {
        return States.version(view.dataset(), version)
                .map(kept -> RowChanges.rows(
                        view.dataset(), kept, view.codec().schemas().currentId()));
    }

    /** Throws as {@link #held} does. */
    ChangedKeys changedKeys(int partition) {
        var _ = held(partition);
        return new ChangedKeys(requireNonNull(view.replica(partition)), version, view.dataset());
    }
}
