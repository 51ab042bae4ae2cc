package dev.tarn.server.space;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.HostedStream;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import dev.tarn.store.file.Residence;
import dev.tarn.store.file.Residence.State;
import dev.tarn.store.io.EntryCache;
import io.micrometer.core.instrument.Gauge;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the {@link MemoryPlan}, round after round: it loads the files that fit, so that reads can trust their
 * mappings, and gives the memory that is left to the cache for those that don't.
 */
public final class MemoryKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryKeeper.class);
    private static final long ROUND_MS = 250;

    /** A round looks at every file, so more replicas than this make rounds rarer. */
    private static final int REPLICAS_PER_ROUND = 32;

    private static final long IDLE_ROUND_MS = 2_000;
    private static final long LOAD_STEP_BYTES = 64 << 20;

    /** Mapped files are checked this often, and loaded again if the kernel has taken pages. */
    private static final long CHECK_MS = 60_000;

    /** What the heap, the stream indexes and the cache must leave to the files, and the other way round. */
    public interface Memory {
        /** For mapped files and stream indexes. It may count on memory that the heap has not taken yet. */
        long forFiles();

        /** For mapped files and the cache, which the kernel can't take back, beside the stream indexes. */
        long forFilesAndCache(long cacheBytes, long indexBytes);
    }

    private final Resources resources;
    private final Replicas replicas;
    private final Activity activity;
    private final Memory memory;
    private final EntryCache cache = new EntryCache();
    private volatile long directBytes;
    private volatile long indexBytes;
    private volatile long mappedBytes;
    private boolean guarding;

    // Only the running round touches these.
    private final Set<Residence> loading = new LinkedHashSet<>();
    private Map<Residence, Long> checkedMs = Map.of();

    public MemoryKeeper(Resources resources, Replicas replicas, Activity activity, Memory memory) {
        this.resources = resources;
        this.replicas = replicas;
        this.activity = activity;
        this.memory = memory;

        Gauge.builder("tarn.server.cache.bytes", cache::bytes).register(resources.meters());
        Gauge.builder("tarn.server.direct.bytes", () -> directBytes).register(resources.meters());
        Gauge.builder("tarn.server.index.bytes", () -> indexBytes).register(resources.meters());
    }

    /** Call it on the loop. */
    public void start() {
        Map<Long, MemoryPlan.Files> datasets = new HashMap<>();
        long bytes = 0;
        for (HostedReplica replica : replicas.all()) {
            addFiles(replica, datasets.computeIfAbsent(replica.id().datasetId(), _ -> new MemoryPlan.Files()));
            bytes += replica.hostedStream().map(HostedStream::memoryBytes).orElse(0L);
        }
        indexBytes = bytes;
        long nowMs = resources.loop().nowMs();
        long changes = replicas.changes();
        activity.when(
                activity.call(resources.bulk().work(), () -> round(datasets.values(), nowMs)),
                more -> {
                    if (!guarding) {
                        guard();
                    }
                    if (more) {
                        activity.after(0, this::start);
                    } else {
                        startOnceChanged(changes, nowMs + IDLE_ROUND_MS);
                    }
                },
                failure -> {
                    LOG.warn("Can't share out the memory: {}", failure.getMessage());
                    activity.after(CHECK_MS, this::start);
                });
    }

    /** While there is a cache. A round can wait long for its thread in an overload, and the memory limit can't. */
    private void guard() {
        guarding = cache.bytes() > 0;
        if (guarding) {
            Runnable again = () -> activity.onBeat(ROUND_MS, this::guard);
            activity.when(
                    activity.run(resources.live().work(), () -> cache.shrinkTo(roomForCache())),
                    _ -> again.run(),
                    _ -> again.run());
        }
    }

    private long roomForCache() {
        return directBytes == 0 ? 0 : Math.max(0, memory.forFilesAndCache(cache.bytes(), indexBytes) - mappedBytes);
    }

    /** The kernel takes mapped pages back by itself, so without a cache only the files' growth needs a quick answer. */
    private void startOnceChanged(long changes, long latestMs) {
        int rounds = Math.clamp(replicas.all().size() / REPLICAS_PER_ROUND, directBytes > 0 ? 1 : 2, 4);
        activity.onBeat(ROUND_MS * rounds, () -> {
            if (directBytes > 0
                    || replicas.changes() != changes
                    || resources.loop().nowMs() >= latestMs) {
                start();
            } else {
                startOnceChanged(changes, latestMs);
            }
        });
    }

    /** The pushes of the earlier versions that reads have named lately. */
    private Set<Long> pushesInUse(HostedReplica replica) {
        DatasetView view = replica.host().catalog().dataset(replica.id().datasetId());
        Set<Long> pushes = new HashSet<>();
        for (Version version : replica.dataset().getVersionsList()) {
            if (view != null
                    && view.reads()
                            .isInUse(version.getNumber(), resources.loop().nowMs())) {
                pushes.addAll(pushesOf(replica.dataset(), version));
            }
        }
        return pushes;
    }

    /** Those whose files may hold the version's rows. */
    private static Set<Long> pushesOf(Dataset dataset, Version version) {
        Set<Long> pushes = new HashSet<>(version.getPatchesList());
        pushes.add(version.getPushId());
        States.push(dataset, version.getPushId()).ifPresent(push -> pushes.add(push.getOver()));
        dataset.getPushesList().stream()
                .filter(push -> pushes.contains(push.getId()))
                .map(Push::getStoredAs)
                .toList()
                .forEach(pushes::add);
        return pushes;
    }

    private void addFiles(HostedReplica replica, MemoryPlan.Files files) {
        Set<Long> inUse = pushesInUse(replica);
        replica.hostedStream()
                .ifPresent(stream ->
                        stream.stores().forEach(store -> files.current().add(store.residence())));
        Set<Long> current = pushesOf(replica.dataset(), States.currentVersion(replica.dataset()));
        for (HostedBase hosted : replica.bases().all()) {
            long push = hosted.push().getId();
            boolean served = current.contains(push);
            hosted.store().ifPresent(base -> {
                if (base.sealed()) {
                    (served ? files.indexes() : files.otherIndexes()).add(base.indexResidence());
                }
                (served
                                ? files.current()
                                : States.running(hosted.push())
                                        ? files.coming()
                                        : inUse.contains(push) ? files.inUse() : files.earlier())
                        .add(base.dataResidence());
            });
        }
    }

    /** True if there is more to load. */
    private boolean round(Collection<MemoryPlan.Files> datasets, long nowMs) {
        MemoryPlan plan = MemoryPlan.of(
                datasets, memory.forFiles() - indexBytes, memory.forFilesAndCache(cache.bytes(), indexBytes));
        mappedBytes = plan.pageCacheBytes();
        directBytes = plan.uncachedBytes();
        plan.direct().forEach(files -> files.leaveMemory(cache));
        cache.resize(roomForCache());
        check(plan, nowMs);
        for (long left = LOAD_STEP_BYTES; left > 0 && !loading.isEmpty(); ) {
            Residence files = loading.iterator().next();
            if (!files.load(left)) {
                break;
            }
            loading.remove(files);
            left -= files.bytes();
        }
        return !loading.isEmpty();
    }

    /** Files that reads have been trusting stay mapped while they are loaded again, since their hot pages are there. */
    private void check(MemoryPlan plan, long nowMs) {
        Map<Residence, Long> checked = new HashMap<>();
        for (Residence files : plan.mapped()) {
            Long lastMs = checkedMs.get(files);
            boolean due = lastMs == null || nowMs - lastMs >= CHECK_MS;
            checked.put(files, lastMs == null || due ? nowMs : lastMs);
            if (due && !loading.contains(files) && (files.state() != State.MAPPED || !files.seemsLoaded())) {
                if (lastMs == null) {
                    files.awaitLoading(cache);
                }
                loading.add(files);
            }
        }
        checkedMs = checked;
        loading.retainAll(checked.keySet());
    }
}
