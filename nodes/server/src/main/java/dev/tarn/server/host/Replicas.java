package dev.tarn.server.host;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.base.DonorSpeeds;
import dev.tarn.server.base.ReplyArrays;
import dev.tarn.server.base.SpareBases;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.replication.LeaderLinks;
import dev.tarn.server.replication.RecentChunks;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.scan.RowScans;
import dev.tarn.server.source.SlowDonors;
import dev.tarn.server.space.Room;
import dev.tarn.server.space.Sweeper;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.JobBatches;
import dev.tarn.server.work.Resources;
import dev.tarn.server.work.WorkOrder;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens and closes this server's replicas, so that they match the control state. It lives on the loop. */
public final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

    private static final long DESCRIPTION_MS_PER_REPLICA = 40;
    private static final long OLDEST_DESCRIPTION_MS = 2_900;

    private static final long NOTED_BYTES = 256 << 10;
    private static final int NOTES_PER_SEGMENT = 16;
    private static final long NOTE_MS_PER_REPLICA = 500;
    private static final int HEAP_SHARES = 8;
    private static final int SMALLEST_CHUNK_BYTES = 32 << 10;

    private final Host host;
    private final Activity activity;
    private final Sweeper sweeper;
    private final SpareBases spares;
    private final ReplyArrays replyArrays;
    private final DonorSpeeds donorSpeeds;
    private final SlowDonors slowDonors;
    private final WorkOrder order;
    private final JobBatches liveJobs;
    private final LeaderLinks leaderLinks;
    private final RecentChunks recentChunks;
    private final long startedMs;
    private final NavigableMap<ReplicaId, HostedReplica> hosted = new TreeMap<>();
    private final NavigableMap<ReplicaId, Dataset> assigned = new TreeMap<>();
    private final Set<ReplicaId> closing = new HashSet<>();
    private Map<String, Dataset> datasets = Map.of();
    /** Why the catalog lacks the latest state, if it does. */
    private String unpublished = "";

    private long confirmedMs = Freshness.NEVER;
    private long changes;
    private @Nullable ServerReport description;
    private long describedUntilMs;
    private Map<Long, Room.Use> uses = Map.of();
    private boolean usesStale;
    private long servingAtChanges = -1;
    private long unnotedBytes;
    private long nextNoteMs = Long.MIN_VALUE;
    private boolean publishDue;
    private boolean assignedAll = true;
    private boolean controlKnown;
    private OptionalInt firstFormat = OptionalInt.empty();

    public Replicas(Host host) {
        this.host = host;
        activity = new Activity(host.resources().loop());
        spares = new SpareBases(host, activity, this::sweepSoon);
        replyArrays = new ReplyArrays(host.resources().sizes().pushChunk());
        Resources resources = host.resources();
        donorSpeeds = new DonorSpeeds(resources.loop());
        slowDonors =
                new SlowDonors(resources.loop(), activity, resources.sizes().bulkChunk());
        order = new WorkOrder(
                resources.loop(), resources.live().work(), resources.bulk().work(), resources.slowWork());
        liveJobs = new JobBatches(resources.loop(), resources.live().work());
        leaderLinks = new LeaderLinks(
                resources.loop(),
                resources.live().transport(),
                () -> order.isBehind() || host.logEnds().stalls());
        recentChunks = new RecentChunks(resources.loop(), resources.machine().heapBytes());
        sweeper = new Sweeper(
                host,
                activity,
                spares,
                id -> hosted.containsKey(id) || closing.contains(id),
                this::openBases,
                this::openAssigned);
        startedMs = host.nowMs();
        new Upkeep(host.resources(), hosted, this::changes, activity).start();
    }

    /** Follows the host's state, which lacks nothing saved before the given time. Cheap when little has changed. */
    public void follow(Freshness control) {
        if (activity.stopped()) {
            return;
        }
        Map<String, Dataset> latest = host.state().get().getDatasetsMap();
        if (!latest.equals(datasets)) {
            // Until that has succeeded, the catalog must not pass for current.
            unpublished = "It has not applied the control state";
            activity.guard(() -> reconcile(latest));
        }
        if (unpublished.isEmpty() && control.known()) {
            confirmCurrent(control.asOfMs());
        }
        controlKnown = control.known();
        // A state that a stale peer has handed on may be older than this disk.
        if (control.asOfMs() >= startedMs) {
            sweeper.start();
            if (firstFormat.isEmpty() && unpublished.isEmpty()) {
                firstFormat = OptionalInt.of(States.format(host.state().get()));
                hosted.values().stream()
                        .filter(HostedReplica::isFromAGrowthCalledOff)
                        .toList()
                        .forEach(replica -> replica.update(replica.dataset(), false));
            }
        }
    }

    /** The cluster's control format when this process first had a current state. Empty until then. */
    OptionalInt firstFormat() {
        return firstFormat;
    }

    private void confirmCurrent(long asOfMs) {
        host.catalog().confirmCurrent(asOfMs);
        if (asOfMs > confirmedMs) {
            confirmedMs = asOfMs;
            hosted.values().forEach(replica -> replica.controlFreshAsOf(asOfMs));
        }
    }

    /** Looks only at the datasets that have changed. */
    private void reconcile(Map<String, Dataset> latest) {
        Map<String, Dataset> before = datasets;
        datasets = latest;
        changed();
        description = null;
        before.forEach((name, dataset) -> {
            if (!latest.containsKey(name) || latest.get(name).getId() != dataset.getId()) {
                replicasOf(assigned, dataset).clear();
            }
        });
        // After a failure, what is assigned may be of neither state.
        boolean trusted = assignedAll;
        assignedAll = false;
        latest.forEach((name, dataset) -> {
            Dataset old = before.get(name);
            if (old == null || old.getId() != dataset.getId()) {
                assign(dataset, _ -> false, false);
            } else if (!dataset.equals(old)) {
                assign(
                        dataset,
                        trusted ? host.holder().unchanged(old, dataset) : _ -> false,
                        withoutPlaces(dataset).equals(withoutPlaces(old)));
            }
        });
        assignedAll = trusted;
        for (HostedReplica replica : List.copyOf(hosted.values())) {
            if (!assigned.containsKey(replica.id())) {
                drop(replica);
            } else {
                restartIfAccepted(replica);
            }
        }
        if (!latest.keySet().containsAll(before.keySet())) {
            sweeper.sweepSoon();
        }
        openAssigned();
        publish();
    }

    /** Leaves out what no store depends on. */
    private static Dataset withoutPlaces(Dataset dataset) {
        return dataset.toBuilder()
                .clearPlacements()
                .clearUnchangedFrom()
                .clearHorizon()
                .build();
    }

    /** @param onlyMoved as after most changes in a large cluster, which then leave the stores as they are */
    private void assign(Dataset dataset, IntPredicate unchanged, boolean onlyMoved) {
        Map<ReplicaId, Dataset> own = replicasOf(assigned, dataset);
        BitSet held = new BitSet();
        own.keySet().forEach(id -> held.set(id.partition()));
        own.clear();
        for (int partition = 0, placed = Partitions.placed(dataset); partition < placed; partition++) {
            if (unchanged.test(partition) ? held.get(partition) : host.holder().holds(dataset, partition)) {
                assigned.put(new ReplicaId(dataset.getId(), partition), dataset);
            }
        }
        replicasOf(hosted, dataset).forEach((id, replica) -> {
            if (assigned.containsKey(id)) {
                replica.update(dataset, onlyMoved);
            }
        });
    }

    private static <T> Map<ReplicaId, T> replicasOf(NavigableMap<ReplicaId, T> all, Dataset dataset) {
        return all.subMap(new ReplicaId(dataset.getId(), 0), new ReplicaId(dataset.getId(), Integer.MAX_VALUE));
    }

    /** Whether a store could not be opened because it is another's, or a newer release's. */
    public static boolean mustBeLeftAlone(TarnException failure) {
        return failure.code() == ErrorCode.CONFLICT || failure.code() == ErrorCode.NEWER_FORMAT;
    }

    private void openAssigned() {
        assigned.forEach((id, dataset) -> {
            if (!hosted.containsKey(id) && !closing.contains(id) && !sweeper.deleting(id)) {
                hosted.put(id, new HostedReplica(this, host, activity, id, dataset));
                tellNews();
            }
        });
    }

    /** A halt lasts as long as its replica, so a new one takes its place. That finds the note, and acts on it. */
    void restartIfAccepted(HostedReplica replica) {
        if (replica.state() instanceof ReplicaState.Halted(Halt halt) && halt.isOverIn(replica.dataset())) {
            LOG.warn("{} gives up what the log has lost, as an operator has asked", replica);
            drop(replica);
        }
    }

    /** For a halted replica whose note is gone. */
    void resume(HostedReplica replica) {
        LOG.warn("{} goes on, since the log has its records again", replica);
        drop(replica);
    }

    private void drop(HostedReplica replica) {
        hosted.remove(replica.id());
        closing.add(replica.id());
        tellNews();
        Runnable closed = () -> {
            closing.remove(replica.id());
            sweeper.sweepSoon();
            if (assigned.containsKey(replica.id())) {
                openAssigned();
            }
        };
        activity.when(replica.close(), done -> closed.run(), failure -> closed.run());
    }

    /** Some files are no longer in use. */
    private Set<Long> openBases(ReplicaId id) {
        return get(id).map(replica -> replica.bases().open()).orElse(Set.of());
    }

    public SpareBases spares() {
        return spares;
    }

    public ReplyArrays replyArrays() {
        return replyArrays;
    }

    public SlowDonors slowDonors() {
        return slowDonors;
    }

    public DonorSpeeds donorSpeeds() {
        return donorSpeeds;
    }

    /** Rises whenever a replica's files may have changed. Those who then look go through all, so a trickle of records counts only now and then. */
    public long changes() {
        return changes;
    }

    void changed() {
        changes++;
        usesStale = true;
    }

    void streamed(long bytes) {
        usesStale = true;
        unnotedBytes += bytes;
        if (unnotedBytes >= Math.min(NOTED_BYTES, host.resources().sizes().segment() / NOTES_PER_SEGMENT)
                || host.nowMs() >= nextNoteMs) {
            nextNoteMs = host.nowMs() + hosted.size() * NOTE_MS_PER_REPLICA;
            unnotedBytes = 0;
            changes++;
        }
    }

    /** Something has changed that the controller waits for. */
    public void tellNews() {
        changed();
        description = null;
        host.onNews().run();
    }

    JobBatches liveJobs() {
        return liveJobs;
    }

    public LeaderLinks leaderLinks() {
        return leaderLinks;
    }

    public RecentChunks recentChunks() {
        return recentChunks;
    }

    public void sweepSoon() {
        sweeper.sweepSoon();
    }

    /** The size of a chunk of the live stream, such that one for each replica fits in a share of the heap. */
    public int liveChunkBytes() {
        Resources resources = host.resources();
        long share = resources.machine().heapBytes() / HEAP_SHARES / Math.max(1, hosted.size());
        return (int) Math.min(resources.sizes().liveChunk(), Math.max(SMALLEST_CHUNK_BYTES, share));
    }

    /** Replicas that open together share one new catalog. */
    void publishSoon() {
        if (!publishDue) {
            publishDue = true;
            activity.after(0, this::publish);
        }
    }

    private void publish() {
        publishDue = false;
        List<Replica> views = hosted.values().stream()
                .flatMap(replica -> replica.openView().stream())
                .toList();
        try {
            host.catalog()
                    .publish(
                            datasets.values().stream()
                                    .map(dataset -> States.asServedIn(
                                            dataset, host.holder().region()))
                                    .toList(),
                            views);
            unpublished = "";
        } catch (RuntimeException e) {
            LOG.error("Can't apply the control state. Reads go on with an earlier one, and a lag that grows", e);
            unpublished = Troubles.shorten("It can't apply the control state: " + e);
        }
    }

    public Optional<HostedReplica> get(ReplicaId id) {
        return Optional.ofNullable(hosted.get(id));
    }

    /**
     * A snapshot of a replica's rows, which the caller must close. Throws UNAVAILABLE unless it would answer a read of the
     * version at that position: a store that is being fetched again is whole too, as far as it has got.
     */
    public CompletableFuture<RowCursor> snapshot(ReplicaId id, long version, int doublings, long minPosition) {
        HostedReplica replica = get(id).orElseThrow(
                        () -> new TarnException(ErrorCode.UNAVAILABLE, "Partition " + id.partition() + " is not open"));
        if (!replica.view().serves(version) || replica.position() < minPosition) {
            throw new TarnException(ErrorCode.UNAVAILABLE, replica + " doesn't serve version " + version + " now");
        }
        return RowScans.snapshot(replica, version, doublings);
    }

    /** Whether each replica that the state gives it serves the current version. One that has halted never will. */
    public boolean allServing() {
        if (servingAtChanges != changes && eachServes()) {
            servingAtChanges = changes;
        }
        return servingAtChanges == changes;
    }

    public boolean anyServing() {
        return hosted.values().stream().anyMatch(HostedReplica::servesCurrentVersion);
    }

    public boolean anyLacksBase() {
        return hosted.values().stream()
                .anyMatch(replica -> !replica.halted() && replica.bases().lacksCurrent());
    }

    /** Whether each of its partitions can be read from a neighbour instead. */
    public boolean othersTakeReads() {
        return hosted.values().stream().allMatch(replica -> replica.peers().anyTakesReads());
    }

    private boolean eachServes() {
        return (controlKnown || host.logLost().get().isPresent())
                && hosted.size() == assigned.size()
                && hosted.values().stream()
                        .allMatch(replica ->
                                replica.halted() || (replica.servesCurrentVersion() && !replica.mayRefetch()));
    }

    /** Call it about twice a second. */
    public void judgeStreams() {
        boolean behind = hosted.values().stream().anyMatch(HostedReplica::isHeldUp);
        order.judge(behind, behind && prolongsOutage());
    }

    public WorkOrder order() {
        return order;
    }

    /** See {@link HostedReplica#prolongsOutage}. */
    private boolean prolongsOutage() {
        return hosted.values().stream().anyMatch(HostedReplica::prolongsOutage);
    }

    /** Judges which datasets have outgrown the server. */
    public void shareRoom() {
        if (usesStale) {
            usesStale = false;
            uses = new HashMap<>();
            hosted.forEach((id, replica) -> replica.hostedStream()
                    .ifPresent(stream -> uses.merge(
                            id.datasetId(),
                            new Room.Use(
                                    stream.sizes().diskBytes(),
                                    replica.halted() ? 0 : stream.sizes().surplusBytes(),
                                    stream.memoryBytes()),
                            Room.Use::plus)));
        }
        host.room().judge(uses);
    }

    public Collection<HostedReplica> all() {
        return hosted.values();
    }

    /** Unless it must be {@code exact}, the figures of many replicas may be a few seconds old. Their standing never is. */
    public void describe(ServerReport.Builder report, boolean exact) {
        ServerReport replicas = description;
        if (replicas == null || exact || host.nowMs() >= describedUntilMs) {
            ServerReport.Builder fresh = ServerReport.newBuilder();
            for (HostedReplica replica : hosted.values()) {
                fresh.addReplicas(ReplicaReports.of(replica))
                        .addAllFailedPushes(replica.bases().failedPushes());
            }
            replicas = fresh.build();
            description = replicas;
            describedUntilMs =
                    host.nowMs() + Math.min(hosted.size() * DESCRIPTION_MS_PER_REPLICA, OLDEST_DESCRIPTION_MS);
        }
        report.mergeFrom(replicas);
        report.addAllTroubles(sweeper.troubles());
        if (!unpublished.isEmpty()) {
            report.addTroubles(unpublished);
        }
    }

    /** Completes once every job has ended and every file is closed. */
    public CompletableFuture<Void> close() {
        hosted.values().forEach(HostedReplica::close);
        return activity.stop();
    }
}
