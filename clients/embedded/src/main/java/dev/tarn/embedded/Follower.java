package dev.tarn.embedded;

import dev.tarn.client.Lifetime;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.state.StateFollower;
import dev.tarn.server.host.Holder;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.replication.LogEnds;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.space.MemoryKeeper;
import dev.tarn.server.space.Room;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.LogTurn;
import dev.tarn.server.work.Resources;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an embedded reader's replicas up to date, with a server's own code, and says which version they serve: the
 * newest that all of them hold. Its state lives on the loop, and any thread may call.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long FOLLOW_MS = 100;
    private static final long MEASURE_MS = 500;
    private static final long RETRY_MS = 1_000;

    /** Each chunk of each partition is news, and a review looks at all of them. */
    private static final long REVIEW_MS = 5;

    final Catalog catalog = new Catalog();

    /** Completes once it first serves. */
    final CompletableFuture<Void> ready = new CompletableFuture<>();

    private final String name;
    private final StateFollower control;
    private final Resources resources;
    private final MemoryKeeper.@Nullable Memory memory;
    private final Host host;
    private final Activity activity;
    private final Lifetime lifetime = new Lifetime();
    private final Consumer<ClusterState> onState;
    private final List<ChangeNotifier> watchers = new ArrayList<>();

    private volatile @Nullable Serving serving;
    private volatile Health health = new Health(0, false, List.of());

    /** The control state, without other datasets. */
    private ClusterState state = ClusterState.getDefaultInstance();

    /** Null until the dataset is known, and while the files are being discarded. */
    private @Nullable Replicas replicas;

    private CompletableFuture<Void> closing = CompletableFuture.completedFuture(null);
    private Activity keeping;
    private Origin origin;
    private boolean discarding;
    private boolean reviewDue;

    /** @param stuck whether waiting won't bring the current version */
    record Health(long diskBytes, boolean stuck, List<String> troubles) {}

    /** Files are of no use once another dataset has the name, or the log's offsets are used again after a loss. */
    private record Origin(long datasetId, int lossesAccepted) {
        static Origin of(Dataset dataset) {
            return new Origin(dataset.getId(), dataset.getLossesAccepted());
        }

        ClusterState asState(String name) {
            Dataset.Builder dataset = Dataset.newBuilder().setId(datasetId).setLossesAccepted(lossesAccepted);
            return ClusterState.newBuilder().putDatasets(name, dataset.build()).build();
        }
    }

    Follower(
            String name,
            Holder.Embedded holder,
            StateFollower control,
            Resources resources,
            ServerDisk disk,
            MemoryKeeper.@Nullable Memory memory) {
        this.memory = memory;
        this.name = name;
        this.control = control;
        this.resources = resources;
        activity = new Activity(resources.loop());
        keeping = activity.child();
        origin = Origin.of(disk.savedState().getDatasetsOrDefault(name, Dataset.getDefaultInstance()));
        onState = _ -> resources.loop().execute(() -> activity.guard(this::follow));
        host = new Host(
                holder,
                resources,
                () -> state,
                catalog,
                control::logLost,
                disk,
                new Room(disk, resources.machine().indexBytes(), resources.loop()::nowMs),
                new Budget(resources.loop(), false, resources.sizes().bulkChunk()),
                new LogTurn(resources.loop(), () -> 0, () -> {}),
                new LogEnds(resources, "", List.of()),
                () -> {},
                () -> {});
    }

    void start() {
        catalog.onChange(this::reviewSoon);
        control.addListener(onState);
        resources.loop().execute(() -> {
            activity.repeat(FOLLOW_MS, this::follow);
            activity.guard(this::measure);
        });
    }

    /** Null until it has caught up, and once it is closed or the dataset is deleted. */
    @Nullable
    Serving serving() {
        return serving;
    }

    Health health() {
        return health;
    }

    /** Makes a watcher on the loop. It runs there whenever {@link #serving} or a position may have changed. */
    void watch(Function<Activity, ChangeNotifier> create) {
        resources.loop().execute(() -> {
            watchers.add(create.apply(activity));
            reviewSoon();
        });
    }

    private void follow() {
        // The state changes on the client's loop, so its freshness is taken first.
        Freshness freshness = new Freshness();
        freshness.advanceTo(control.datasetsFreshness().asOfMs());
        ClusterState whole = control.state();
        resources.clockWitness().follow(whole.getMembers());
        Dataset dataset = whole.getDatasetsMap().get(name);
        ClusterState.Builder own = whole.toBuilder().clearDatasets();
        if (dataset != null) {
            // A quota protects servers, and these reads cost them nothing.
            own.putDatasets(name, dataset.toBuilder().clearQuota().build());
        }
        state = own.build();
        if (discarding) {
            return;
        }
        if (dataset != null && !Origin.of(dataset).equals(origin)) {
            discardFiles(Origin.of(dataset));
            return;
        }
        if (replicas == null && dataset != null) {
            replicas = new Replicas(host);
            keeping = activity.child();
            if (memory != null) {
                new MemoryKeeper(resources, replicas, keeping, memory).start();
            }
        }
        if (replicas != null) {
            replicas.follow(freshness);
        }
    }

    private void discardFiles(Origin next) {
        discarding = true;
        serving = null;
        CompletableFuture<Void> closed = closeReplicas();
        Runnable job = () -> {
            host.disk().discardReplicas();
            host.disk().save(next.asState(name));
        };
        activity.when(
                closed.thenCompose(_ -> activity.run(resources.slowWork(), job)),
                done -> {
                    origin = next;
                    discarding = false;
                    follow();
                },
                failure -> {
                    LOG.warn("The embedded reader of {} can't prepare its files: {}", name, failure.getMessage());
                    activity.after(RETRY_MS, () -> discarding = false);
                });
    }

    private CompletableFuture<Void> closeReplicas() {
        if (replicas != null) {
            closing = CompletableFuture.allOf(keeping.stop(), replicas.close());
            replicas = null;
            catalog.publish(List.of(), List.of());
        }
        return closing;
    }

    private void reviewSoon() {
        if (!reviewDue) {
            reviewDue = true;
            activity.after(REVIEW_MS, () -> {
                reviewDue = false;
                review();
            });
        }
    }

    private void review() {
        DatasetView view = catalog.dataset(origin.datasetId());
        serving = view == null ? null : choose(view, serving);
        if (serving != null) {
            ready.complete(null);
        }
        watchers.forEach(Runnable::run);
    }

    /** It starts only on the current version, and never goes back to an earlier one. */
    private @Nullable Serving choose(DatasetView view, @Nullable Serving before) {
        if (before == null || before.doublings() < Partitions.readDoublings(view.dataset())) {
            Serving fresh = afresh(view, before);
            // Partitions that a growth has split serve on until it ends.
            if (fresh != null
                    || before == null
                    || before.doublings() < view.dataset().getSpec().getDoublings()) {
                return fresh;
            }
        }
        for (Version version : view.dataset().getVersionsList().reversed()) {
            Serving next = new Serving(view, version.getNumber(), before.partitions(), before.announced());
            if (next.version() > before.version() && next.isWhole()) {
                return next;
            }
        }
        return new Serving(view, before.version(), before.partitions(), before.announced());
    }

    private @Nullable Serving afresh(DatasetView view, @Nullable Serving before) {
        int count = Partitions.read(view.dataset());
        int[] partitions = IntStream.range(0, count)
                .filter(partition -> host.holder().holds(view.dataset(), partition))
                .toArray();
        long[] announced = IntStream.range(0, count)
                .mapToLong(partition -> before == null ? 0 : before.announced().get(before.holder(partition)))
                .toArray();
        Serving first = new Serving(view, view.currentVersion(), partitions, new AtomicLongArray(announced));
        return partitions.length > 0 && first.isWhole() ? first : null;
    }

    private void measure() {
        ServerReport.Builder report = ServerReport.newBuilder();
        if (replicas != null) {
            replicas.shareRoom();
            replicas.describe(report, true);
        }
        List<ReplicaReport> held = report.getReplicasList();
        List<String> troubles = new ArrayList<>(report.getTroublesList());
        held.stream()
                .filter(replica -> !replica.getTrouble().isEmpty())
                .forEach(replica -> troubles.add("Partition " + replica.getPartition() + ": " + replica.getTrouble()));
        watchers.forEach(watcher -> watcher.trouble().ifPresent(troubles::add));
        health = new Health(
                held.stream().mapToLong(ReplicaReport::getDiskBytes).sum(),
                held.stream().anyMatch(replica -> replica.getHalted() || replica.getOutOfRoom()),
                List.copyOf(troubles));
        Runnable again = () -> activity.after(MEASURE_MS, this::measure);
        activity.when(activity.run(resources.bulk().work(), host.room()::measure), _ -> again.run(), _ -> again.run());
    }

    /** The caller must close it. */
    CompletableFuture<RowCursor> snapshot(Serving of, int partition) {
        ReplicaId id = new ReplicaId(of.view().dataset().getId(), partition);
        return untilClosed(CompletableFuture.completedFuture(id)
                .thenComposeAsync(
                        _ -> replicas == null
                                ? CompletableFuture.failedFuture(notServing())
                                : replicas.snapshot(
                                        id,
                                        of.version(),
                                        of.doublings(),
                                        of.announced().get(partition)),
                        resources.loop()));
    }

    /** Fails the future if it is still waiting when this closes, since the loop then runs no more. */
    <T> CompletableFuture<T> untilClosed(CompletableFuture<T> future) {
        return future.isDone() ? future : lifetime.bound(future);
    }

    TarnException notServing() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The embedded reader of " + name + " is not serving");
    }

    /** Completes once its files are closed and its directory is free. The loop and executors must run until then. */
    CompletableFuture<Void> close() {
        control.removeListener(onState);
        lifetime.close();
        ready.completeExceptionally(notServing());
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(
                        _ -> {
                            serving = null;
                            return CompletableFuture.allOf(activity.stop(), closeReplicas());
                        },
                        resources.loop())
                .whenComplete((_, _) -> host.disk().close());
    }
}
