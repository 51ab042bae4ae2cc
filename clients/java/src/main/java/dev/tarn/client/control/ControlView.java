package dev.tarn.client.control;

import dev.tarn.client.Lifetime;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Server;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The client's copy of the control state. It comes from servers, so that reads need neither controllers nor the log. */
public final class ControlView {
    private static final long SYNC_TIMEOUT_MS = 500;
    private static final long CATCH_UP_TIMEOUT_MS = 3000;
    private static final long PROOF_PATIENCE_MS = 5000;
    private static final long USUAL_PROOF_MS = 2000;
    private static final long PROOF_POLL_MS = 50;
    private static final int SYNC_SOURCES = 3;

    public final StateFollower follower;
    public final HeardSchemas heardSchemas;

    private final ClusterConfig cluster;
    private final String region;
    private final Loop loop;
    private final Transport transport;
    private final Lifetime lifetime;
    private final int salt;
    private final OtherRegions otherRegions;

    private CompletableFuture<?> runningSync = CompletableFuture.completedFuture(null);
    private @Nullable CompletableFuture<ClusterState> nextSync;
    private volatile @Nullable Sources lastSources;
    /** The log that a server has been heard to follow, when this client did too. */
    private volatile @Nullable Long witnessedLog;

    private long nextWitnessMs = Long.MIN_VALUE;
    private int witnessesAsked;

    /** Only the loop touches these. */
    private final Queue<Proof> proofs = new ArrayDeque<>();

    private boolean proving;

    private record Proof(
            long askedMs,
            long deadlineMs,
            Predicate<ClusterState> needless,
            Predicate<ClusterState> denies,
            String doubt,
            CompletableFuture<ClusterState> result) {}

    private record Sources(Map<String, Server> servers, List<String> addresses) {}

    /** The salt spreads clients over the servers. */
    public ControlView(
            ClusterConfig cluster, String region, Loop loop, Transport transport, Lifetime lifetime, int salt) {
        this.cluster = cluster;
        this.region = region;
        this.loop = loop;
        this.transport = transport;
        this.lifetime = lifetime;
        this.salt = salt;
        follower = new StateFollower(loop, transport, this::sources, ControlFold.EMPTY).preferringDatasets();
        heardSchemas = new HeardSchemas(
                loop,
                follower,
                cluster.nodes(Role.CONTROLLER).stream().map(NodeConfig::address).collect(Collectors.toSet()),
                this::sources);
        follower.beforeUpdate(heardSchemas::beforeUpdate);
        otherRegions = new OtherRegions(
                loop, follower, regionsFromOurs().stream().skip(1).toList(), this::servers);
    }

    public ClusterState state() {
        return follower.state();
    }

    /** What refuses every write and command, if the log that the state came from is gone. */
    public Optional<TarnException> logLost() {
        return follower.logLost()
                .map(reason -> new TarnException(ErrorCode.UNAVAILABLE, "The cluster takes no writes. " + reason));
    }

    public boolean ready() {
        return state().getNextOffset() > 0;
    }

    public CompletableFuture<ClusterState> await(Predicate<ClusterState> condition, long timeoutMs) {
        return lifetime.bound(follower.await(condition, timeoutMs));
    }

    /** As {@link #await}, for a change that a server's answer has shown. Our region may not get it for long, so others are asked too. */
    public CompletableFuture<ClusterState> fetch(Predicate<ClusterState> condition, long timeoutMs) {
        CompletableFuture<ClusterState> reached = await(condition, timeoutMs);
        otherRegions.askUntil(reached);
        return reached;
    }

    /** Completes once there is any state. */
    public CompletableFuture<ClusterState> awaitReady(long timeoutMs) {
        return await(state -> state.getNextOffset() > 0, timeoutMs).exceptionally(failure -> {
            throw lifetime.closed() ? Lifetime.closedError() : unreachable();
        });
    }

    private TarnException unreachable() {
        TarnException cause = follower.lastFailure().orElse(null);
        return new TarnException(
                cause == null ? ErrorCode.UNAVAILABLE : cause.code(),
                "No server or controller of the cluster gave its state in time. The cluster is down or out of"
                        + " reach, or it or this machine is overloaded."
                        + (cause == null ? "" : " The last failure was: " + cause.getMessage()),
                cause);
    }

    /** Completes with a state that has every change that a server knew when this was called, if one can be reached. */
    public CompletableFuture<ClusterState> sync(long timeoutMs) {
        if (!ready()) {
            return awaitReady(timeoutMs);
        }
        CompletableFuture<ClusterState> synced = lifetime.bound(joinNextSync().copy());
        Loop.Timer timer = loop.schedule(timeoutMs, () -> synced.complete(state()));
        return synced.whenComplete((state, failure) -> timer.cancel());
    }

    /** See {@link Admin#currentState}. The proof is a later heartbeat in the control log, so it takes about a second. */
    public CompletableFuture<ClusterState> current(long timeoutMs) {
        return awaitProof(state -> false, state -> state.getDatasetsCount() == 0, timeoutMs, "");
    }

    /** A state that has the dataset, or else a {@link #current} one. */
    public CompletableFuture<ClusterState> syncFor(String dataset, long timeoutMs) {
        return syncFor(dataset, found -> true, timeoutMs);
    }

    /** The same for a dataset that fits. A refusal reports no lag, so it must not come from a state that could lack a change. */
    public CompletableFuture<ClusterState> syncFor(String dataset, Predicate<Dataset> fits, long timeoutMs) {
        long deadlineMs = loop.nowMs() + timeoutMs;
        Predicate<ClusterState> hasIt =
                state -> state.containsDatasets(dataset) && fits.test(state.getDatasetsOrThrow(dataset));
        return sync(timeoutMs).thenCompose(state -> {
            if (hasIt.test(state)) {
                return CompletableFuture.completedFuture(state);
            }
            // A region that has long been cut off sends its callers elsewhere sooner.
            long hopelessMs =
                    Math.max(loop.nowMs(), follower.freshness().asOfMs() + PROOF_PATIENCE_MS) + PROOF_PATIENCE_MS;
            return awaitProof(
                    hasIt,
                    later -> !later.containsDatasets(dataset),
                    Math.min(deadlineMs, hopelessMs) - loop.nowMs(),
                    state.containsDatasets(dataset)
                            ? "The version or the session that the read names is not known here, but it may be new. "
                            : "No such dataset is known here, but it may be new. ");
        });
    }

    /** See {@link Admin#syncWithAllRegions}. */
    public CompletableFuture<Integer> syncWithAllRegions() {
        List<CompletableFuture<Long>> offsets = cluster.regions().stream()
                .map(name -> newestOffset(servers(name)))
                .toList();
        return CompletableFuture.allOf(offsets.toArray(CompletableFuture<?>[]::new))
                .thenCompose(all -> {
                    List<Long> heard = offsets.stream()
                            .map(CompletableFuture::join)
                            .filter(offset -> offset >= 0)
                            .toList();
                    long newest = heard.stream().reduce(0L, Math::max);
                    return await(state -> state.getNextOffset() >= newest, TarnClient.CONNECT_TIMEOUT_MS * 3)
                            .thenApply(state -> heard.size());
                });
    }

    /** A small call to the server of our region that the state usually comes from, so it needs no handshake. */
    public CompletableFuture<?> callNearestServer() {
        return notableOffset(sources().get(0), CATCH_UP_TIMEOUT_MS);
    }

    /** -1 if none of the first few answers. */
    private CompletableFuture<Long> newestOffset(List<String> servers) {
        return servers.stream()
                .limit(SYNC_SOURCES)
                .map(address -> notableOffset(address, CATCH_UP_TIMEOUT_MS).exceptionally(failure -> -1L))
                .reduce(CompletableFuture.completedFuture(-1L), (one, other) -> one.thenCombine(other, Math::max));
    }

    /** @param denies whether the caller would take a state to mean that a dataset doesn't exist */
    private CompletableFuture<ClusterState> awaitProof(
            Predicate<ClusterState> needless, Predicate<ClusterState> denies, long timeoutMs, String doubt) {
        long nowMs = loop.nowMs();
        Proof proof =
                new Proof(nowMs, nowMs + timeoutMs, needless, denies, doubt, lifetime.bound(new CompletableFuture<>()));
        loop.execute(() -> {
            proofs.add(proof);
            if (!proving) {
                prove();
            }
        });
        return proof.result;
    }

    private void prove() {
        for (int left = proofs.size(); left > 0; left--) {
            Proof proof = proofs.remove();
            boolean fresh = follower.freshness().asOfMs() > proof.askedMs;
            boolean needsWitness = needsWitness(proof.denies);
            if ((fresh && !needsWitness) || proof.needless.test(state())) {
                proof.result.complete(state());
            } else if (fresh && loop.nowMs() >= proof.deadlineMs) {
                proof.result.completeExceptionally(new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "No server is in reach, and only servers can confirm which datasets don't exist"));
            } else if (loop.nowMs() >= proof.deadlineMs) {
                proof.result.completeExceptionally(new TarnException(
                        ErrorCode.UNAVAILABLE,
                        proof.doubt
                                + "No node in reach has a current control state: the controllers or the log are down, or this"
                                + " region is cut off"
                                + (proof.deadlineMs - proof.askedMs < USUAL_PROOF_MS
                                        ? ", or the timeout is too short to tell"
                                        : "")));
            } else if (!proof.result.isDone()) {
                proofs.add(proof);
                if (needsWitness) {
                    askWitnesses();
                }
            }
        }
        proving = !proofs.isEmpty();
        if (proving) {
            follower.refresh();
            loop.schedule(PROOF_POLL_MS, this::prove);
        }
    }

    /** A log that was founded anew while the servers were away knows none of the datasets that they hold. */
    private boolean needsWitness(Predicate<ClusterState> denies) {
        ClusterState state = state();
        return denies.test(state)
                && !Objects.equals(witnessedLog, state.getLogId())
                && !(Servers.of(state).isEmpty() && cluster.nodes(Role.SERVER).isEmpty());
    }

    /** One server of each region, in turn. */
    private void askWitnesses() {
        if (loop.nowMs() < nextWitnessMs) {
            return;
        }
        nextWitnessMs = loop.nowMs() + PROOF_POLL_MS;
        for (String name : cluster.regions()) {
            List<String> servers = servers(name);
            if (!servers.isEmpty()) {
                var unused =
                        notableOffset(servers.get(Math.floorMod(witnessesAsked, servers.size())), CATCH_UP_TIMEOUT_MS);
            }
        }
        witnessesAsked++;
    }

    private void noteWitness(String address, LogPosition theirs) {
        if (theirs.getNextOffset() > 0
                && theirs.getLogId() == state().getLogId()
                && !Objects.equals(witnessedLog, theirs.getLogId())
                && cluster.regions().stream().anyMatch(name -> servers(name).contains(address))) {
            witnessedLog = theirs.getLogId();
        }
    }

    /** Callers share the next round, since the running one may have been answered before they came. */
    private CompletableFuture<ClusterState> joinNextSync() {
        CompletableFuture<ClusterState> round = new CompletableFuture<>();
        CompletableFuture<?> previous;
        synchronized (this) {
            if (nextSync != null) {
                return nextSync;
            }
            nextSync = round;
            previous = runningSync;
            runningSync = round;
        }
        var unused = previous.thenCompose(done -> {
                    synchronized (this) {
                        nextSync = null;
                    }
                    return latestOffset();
                })
                .thenCompose(offset -> await(state -> state.getNextOffset() >= offset, CATCH_UP_TIMEOUT_MS))
                .whenComplete((state, failure) -> round.complete(state()));
        return round;
    }

    /**
     * Asks a few servers at once and takes the first answer, so that a silent one costs nothing. Heartbeats are left
     * out: they don't wake the follower's poll, so waiting for one would be slow.
     */
    private CompletableFuture<Long> latestOffset() {
        CompletableFuture<Long> first = new CompletableFuture<>();
        var unused = CompletableFuture.allOf(sources().stream()
                        .limit(SYNC_SOURCES)
                        .map(address -> notableOffset(address, SYNC_TIMEOUT_MS).thenAccept(first::complete))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((done, failure) -> first.complete(0L));
        return first;
    }

    private CompletableFuture<Long> notableOffset(String address, long timeoutMs) {
        Call call = Call.newBuilder()
                .setSyncState(SyncState.newBuilder()
                        .setNextOffset(state().getNextOffset())
                        .setPosition(Lineage.position(state())))
                .build();
        return transport.call(address, call, timeoutMs).thenApply(reply -> {
            noteWitness(address, reply.getStateUpdate().getPosition());
            return reply.getStateUpdate().getNotableOffset();
        });
    }

    /**
     * A few servers of each region, ours first, then the controllers, and then the other servers. So a silent region
     * costs the same time whatever its size.
     */
    private List<String> sources() {
        Map<String, Server> servers = Servers.of(state());
        Sources last = lastSources;
        if (last == null || !last.servers().equals(servers)) {
            last = new Sources(servers, findSources());
            lastSources = last;
        }
        return last.addresses();
    }

    private List<String> findSources() {
        List<String> regions = regionsFromOurs();
        List<List<String>> servers = regions.stream().map(this::servers).toList();
        Set<String> sources = new LinkedHashSet<>();
        servers.forEach(inRegion -> inRegion.stream().limit(SYNC_SOURCES).forEach(sources::add));
        regions.forEach(name -> cluster.nodes(Role.CONTROLLER, name).forEach(node -> sources.add(node.address())));
        servers.forEach(sources::addAll);
        return List.copyOf(sources);
    }

    private List<String> servers(String inRegion) {
        List<String> addresses = new ArrayList<>(States.servers(state(), inRegion).stream()
                .filter(Server::getUp)
                .map(Server::getAddress)
                .toList());
        if (addresses.isEmpty()) {
            cluster.nodes(Role.SERVER, inRegion).forEach(node -> addresses.add(node.address()));
        }
        Collections.rotate(addresses, salt);
        return addresses;
    }

    /** Controllers, the likeliest to answer first: those of live regions, and ours before the others. */
    public List<String> controllers() {
        ClusterState state = state();
        List<String> alive = new ArrayList<>();
        List<String> rest = new ArrayList<>();
        for (String name : regionsFromOurs()) {
            if (States.alive(state, name)) {
                alive.add(state.getRegionsOrThrow(name).getControllerAddress());
            }
            cluster.nodes(Role.CONTROLLER, name).stream()
                    .map(NodeConfig::address)
                    .forEach(rest::add);
        }
        alive.addAll(rest);
        return alive.stream().distinct().toList();
    }

    private List<String> regionsFromOurs() {
        List<String> regions = new ArrayList<>(cluster.regions());
        Collections.rotate(regions, -regions.indexOf(region));
        return regions;
    }
}
