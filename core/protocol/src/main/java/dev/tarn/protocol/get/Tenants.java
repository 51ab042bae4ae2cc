package dev.tarn.protocol.get;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides in whose {@link Line} a get waits. A tenant is a dataset or a popular prefix, since all reads of a prefix go to the same few
 * servers however large the cluster is. Not thread-safe.
 */
public final class Tenants<T extends Tenants.Tenant<?>> {
    private static final int KEPT = 64;

    /** A line, and the gets that it has turned down. */
    public static class Tenant<G extends Line.Get> {
        public final Queue<G> refused = new ArrayDeque<>();
        public final Line<G> line;

        /** Null for a dataset. */
        final @Nullable Long datasetOfPrefix;

        public Tenant(@Nullable Long datasetOfPrefix, long nowNanos) {
            this.datasetOfPrefix = datasetOfPrefix;
            line = new Line<>(refused::add, nowNanos);
        }

        public final boolean isPrefix() {
            return datasetOfPrefix != null;
        }

        public final int size() {
            return line.size() + refused.size();
        }
    }

    /** The constructor of a tenant. */
    @FunctionalInterface
    public interface Maker<T> {
        T make(@Nullable Long datasetOfPrefix, long nowNanos);
    }

    private final Maker<T> maker;
    private final Map<Long, T> tenants = new HashMap<>();
    private final RecentPrefixes recent = new RecentPrefixes();

    public Tenants(Maker<T> maker) {
        this.maker = maker;
    }

    /** Counts a get, and returns its tenant. The prefix is a hash of the dataset and the prefix, or {@link GetQueue#NO_PREFIX}. */
    public T of(long datasetId, long prefix, long nowNanos) {
        recent.note(prefix);
        T known = prefix == GetQueue.NO_PREFIX ? null : tenants.get(prefix);
        if (known != null && !known.line.isCalm(nowNanos)) {
            return known;
        }
        boolean popular = prefix != GetQueue.NO_PREFIX && recent.isPopular(prefix);
        T tenant = popular ? known : tenants.get(datasetId);
        if (tenant == null) {
            if (tenants.size() >= KEPT) {
                tenants.values().removeIf(old -> old.size() == 0 && old.line.isCalm(nowNanos));
            }
            tenant = maker.make(popular ? datasetId : null, nowNanos);
            tenants.put(popular ? prefix : datasetId, tenant);
        }
        return tenant;
    }

    /** A client takes any cutoff that isn't of a prefix for the whole dataset's, so a prefix's replies say at least this. */
    public int datasetsCutoff(T tenant, long nowNanos) {
        T dataset = tenant.datasetOfPrefix == null ? null : tenants.get(tenant.datasetOfPrefix);
        return dataset == null || dataset.line.isCalm(nowNanos) ? 0 : dataset.line.cutoff();
    }
}
