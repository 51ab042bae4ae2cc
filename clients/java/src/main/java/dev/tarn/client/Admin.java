package dev.tarn.client;

import dev.tarn.client.admin.Definitions;
import dev.tarn.client.admin.Growing;
import dev.tarn.client.admin.Verifier;
import dev.tarn.client.control.CommandSender;
import dev.tarn.client.control.ControlView;
import dev.tarn.client.control.Placements;
import dev.tarn.client.route.VersionChoice;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.AskMarks;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Definition;
import dev.tarn.proto.FindDuplicate;
import dev.tarn.proto.Marks;
import dev.tarn.proto.NodeReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Server;
import dev.tarn.proto.SetDrained;
import dev.tarn.proto.SetSettings;
import dev.tarn.proto.TryPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.Revisions;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes and inspects the cluster. No method blocks; {@link TarnClient#await} waits for a result. A change completes
 * once this client's state includes it. One that fails with OUTCOME_UNKNOWN may still take effect.
 */
public final class Admin {
    private static final long MARKS_TIMEOUT_MS = 5_000;
    private static final long DUPLICATE_TIMEOUT_MS = 10_000;
    private static final Nothing NOTHING = Nothing.getDefaultInstance();
    private static final Duration SERVED_TIMEOUT = Duration.ofMinutes(1);

    private final Loop loop;
    private final Lifetime lifetime;
    private final ControlView control;
    private final CommandSender commands;
    private final Transport transport;
    private final Definitions definitions;

    Admin(Loop loop, ControlView control, CommandSender commands, Transport transport, Lifetime lifetime) {
        this.loop = loop;
        this.lifetime = lifetime;
        this.control = control;
        this.commands = commands;
        this.transport = transport;
        definitions = new Definitions(control, commands, dataset -> awaitServed(dataset, 0, SERVED_TIMEOUT));
    }

    /** For one request to a gateway. Once its caller has gone, no command is sent, or sent again. */
    @Internal
    public Admin onBehalfOf(Supplier<Optional<TarnException>> refusalIfGone) {
        return new Admin(loop, control, commands.onBehalfOf(refusalIfGone), transport, lifetime);
    }

    /** The control state as this client last saw it. */
    public ClusterState state() {
        return control.state();
    }

    /** The listener gets the present state and each that changes more than a heartbeat. It must not block. */
    public void onState(Consumer<ClusterState> listener) {
        loop.execute(() -> {
            control.follower.addListener(listener);
            listener.accept(state());
        });
    }

    /** Completes with a state that is proven to have every change from before the call, or times out: UNAVAILABLE. */
    public CompletableFuture<ClusterState> currentState(Duration timeout) {
        return control.current(timeout.toMillis());
    }

    /**
     * For when there is no such proof, as with the log lost: brings the state up to the newest that a few servers of each
     * region have, and completes with the number of regions that answered.
     */
    public CompletableFuture<Integer> syncWithAllRegions() {
        return control.syncWithAllRegions();
    }

    /** The state lacks no change that is older than this. */
    public long stateLagMs() {
        return Math.min(
                GetReply.UNKNOWN_LAG_MS,
                loop.nowMs() + 1 - control.follower.freshness().asOfMs());
    }

    /** Completes with a state that meets the condition. Fails with what that throws, or times out: UNAVAILABLE. */
    public CompletableFuture<ClusterState> awaitState(Predicate<ClusterState> condition, Duration timeout) {
        return control.await(condition, timeout.toMillis());
    }

    /** Brings the state up to date, and returns the dataset. */
    public CompletableFuture<Dataset> describe(String dataset) {
        return control.syncFor(dataset, TarnClient.CONNECT_TIMEOUT_MS)
                .thenApply(state -> States.requireDataset(state, dataset, 0));
    }

    /** Sends any command, and completes with a state that includes it. */
    public CompletableFuture<ClusterState> submit(Command command) {
        return control.sync(TarnClient.CONNECT_TIMEOUT_MS)
                .thenCompose(seen -> commands.submit(command, CommandSender.TIMEOUT_MS));
    }

    /** A random id that is never 0, for a dataset, a push or an attempt. */
    public long newId() {
        return commands.newId();
    }

    /** Completes once the healthy regions serve the new dataset. The schema is Avro's JSON for the whole row. */
    public CompletableFuture<Dataset> createDataset(DatasetSpec spec, @Nullable String schema) {
        return definitions.create(spec, schema);
    }

    /**
     * Creates the dataset unless it exists, and makes the last of the schemas its newest. So it can be repeated. One that
     * exists keeps its settings, and fails with CONFLICT if its key or order differs, or the partitions or placement that
     * the spec gives.
     */
    public CompletableFuture<Dataset> defineDataset(DatasetSpec spec, List<String> schemas) {
        return definitions.define(spec, schemas);
    }

    /**
     * The same for a caller that has read the name's {@link Revisions revision}. If that is outdated, it changes nothing, and
     * fails with an {@link OutdatedRevisionException} unless the dataset is defined so already.
     */
    public CompletableFuture<Dataset> defineDataset(DatasetSpec spec, @Nullable String schema, String revision) {
        return definitions.define(spec, schema, revision);
    }

    /**
     * Gives a new dataset the saved schemas under their old ids, and one that has data those that it lacks. The check may
     * refuse one that exists, before anything of it is changed.
     */
    public CompletableFuture<Dataset> restoreDataset(Definition saved, Consumer<Dataset> check) {
        return definitions.restore(saved, check);
    }

    public CompletableFuture<Void> deleteDataset(String dataset) {
        return describe(dataset).thenCompose(this::deleteDataset);
    }

    /** This very dataset, and not a newer one of its name. */
    public CompletableFuture<Void> deleteDataset(Dataset dataset) {
        return deleteDataset(dataset, false, List.of());
    }

    /**
     * The same, with conditions.
     *
     * @param ifUnused whether to fail with CONFLICT if it has been pushed or written to by then
     * @param without after a loss of the log, the servers or regions whose erasures are given up if they don't answer
     */
    public CompletableFuture<Void> deleteDataset(Dataset dataset, boolean ifUnused, List<String> without) {
        return definitions.delete(
                dataset,
                Command.newBuilder()
                        .setIfUnused(ifUnused)
                        .addAllWithout(without)
                        .build());
    }

    /** Fails with an {@link OutdatedRevisionException} unless the dataset has this {@link Revisions revision}. */
    public CompletableFuture<Void> deleteDataset(String dataset, String revision) {
        return definitions.delete(dataset, revision);
    }

    /** Registers a schema, unless the dataset has it already. An incompatible one is refused. */
    public CompletableFuture<Dataset> addSchema(String dataset, String schema) {
        return describe(dataset).thenCompose(found -> definitions.addSchema(found, schema));
    }

    public CompletableFuture<Dataset> beginPush(String dataset, BeginPush push) {
        return change(dataset, Command.newBuilder().setBeginPush(push));
    }

    /** Shows that the pusher is alive. */
    public CompletableFuture<Dataset> touchPush(String dataset, long pushId) {
        return change(dataset, Command.newBuilder().setTouchPush(pushId));
    }

    public CompletableFuture<Dataset> sealPush(String dataset, SealPush seal) {
        return change(dataset, Command.newBuilder().setSealPush(seal));
    }

    /** Lets a held push be activated. */
    public CompletableFuture<Dataset> releasePush(String dataset, long pushId) {
        return change(dataset, Command.newBuilder().setReleasePush(pushId));
    }

    public CompletableFuture<Dataset> abortPush(String dataset, long pushId, String reason) {
        PushFailure.Builder failure = PushFailure.newBuilder().setMessage(reason);
        return change(
                dataset,
                Command.newBuilder()
                        .setAbortPush(AbortPush.newBuilder().setPushId(pushId).setFailure(failure)));
    }

    /** The key over which a push has failed, if a controller still has it in memory. */
    @Internal
    public CompletableFuture<Optional<byte[]>> duplicateKey(long datasetId, long pushId) {
        Call call = Call.newBuilder()
                .setFindDuplicate(
                        FindDuplicate.newBuilder().setDatasetId(datasetId).setPushId(pushId))
                .build();
        return StreamMarks.all(control.controllers().stream()
                        .map(address -> transport
                                .call(address, call, DUPLICATE_TIMEOUT_MS)
                                .exceptionally(failure -> Reply.getDefaultInstance()))
                        .toList())
                .thenApply(replies -> replies.stream()
                        .filter(Reply::hasDuplicateKey)
                        .findFirst()
                        .map(reply -> reply.getDuplicateKey().toByteArray()));
    }

    /** Has one region serve a held push, and completes with its version once that region does. */
    public CompletableFuture<Long> tryPush(String dataset, long pushId, String region, Duration timeout) {
        TryPush.Builder trial = TryPush.newBuilder().setPushId(pushId).setRegion(region);
        return change(dataset, Command.newBuilder().setTryPush(trial))
                .thenCompose(asked -> awaitTrial(dataset, pushId, timeout));
    }

    CompletableFuture<Long> awaitTrial(String dataset, long pushId, Duration timeout) {
        return awaitState(state -> onTrial(state, dataset, pushId), timeout)
                .thenApply(state ->
                        States.requireDataset(state, dataset, 0).getCanary().getNumber())
                .thenCompose(this::onceNamed);
    }

    /** Busy clients put off reading a version that their servers have. */
    <T> CompletableFuture<T> onceNamed(T result) {
        CompletableFuture<T> named = lifetime.bound(new CompletableFuture<>());
        loop.schedule(VersionChoice.DELAY_MS, () -> named.complete(result));
        return named;
    }

    private static boolean onTrial(ClusterState state, String name, long pushId) {
        Dataset dataset = States.requireDataset(state, name, 0);
        Push push = States.push(dataset, pushId).orElse(Push.getDefaultInstance());
        if (!States.running(push) || push.getCanaryRegion().isEmpty()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    push.hasFailure()
                            ? "The push was aborted: " + push.getFailure().getMessage()
                            : "The push was activated in all regions meanwhile");
        }
        Version canary = dataset.getCanary();
        return dataset.hasCanary()
                && canary.getNumber() == push.getVersion()
                && States.served(state, dataset.getId(), canary.getActivatedOffset() + 1);
    }

    /** Serves the previous base again, and completes with its new number once the healthy regions serve it. */
    public CompletableFuture<Long> rollBack(String dataset) {
        return versions(dataset, SERVED_TIMEOUT).rollBack(null);
    }

    /** As {@link #rollBack(String)}, to any version that is kept. */
    public CompletableFuture<Long> rollBack(String dataset, long version) {
        return versions(dataset, SERVED_TIMEOUT).rollBack(version);
    }

    /** Erases keys for good. The handle is cheap. */
    public ErasureAdmin erasures(String dataset) {
        return new ErasureAdmin(this, commands, dataset);
    }

    /** Activates, aborts and rolls back. Past the timeout, a change fails with OUTCOME_UNKNOWN. */
    public VersionAdmin versions(String dataset, Duration timeout) {
        return new VersionAdmin(this, dataset, timeout, null);
    }

    /** The handle is cheap, and the group needn't exist yet. */
    public GroupAdmin group(String name) {
        return new GroupAdmin(this, name, member -> {});
    }

    /** Asks the servers, and leaves out those that don't answer. */
    public CompletableFuture<StreamedKeyCounts> streamedKeys(Collection<Dataset> datasets) {
        return StreamedKeyCounts.ask(transport, state(), datasets);
    }

    /** Completes once all healthy regions serve the version or a later one, and their clients read it. */
    public CompletableFuture<Dataset> awaitServed(String dataset, long version, Duration timeout) {
        return awaitState(state -> served(state, States.requireDataset(state, dataset, 0), version), timeout)
                .handle((state, failure) -> {
                    if (failure == null) {
                        return States.requireDataset(state, dataset, 0);
                    }
                    TarnException cause = TarnException.from(failure);
                    throw cause.code() != ErrorCode.UNAVAILABLE
                            ? cause
                            : new TarnException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "Not all healthy regions serve version " + version + " of " + dataset + " yet. "
                                            + cause.getMessage(),
                                    cause);
                })
                .thenCompose(served -> version == 0 ? CompletableFuture.completedFuture(served) : onceNamed(served));
    }

    /**
     * Completes once the healthy regions' servers no longer answer for an aborted canary. Unlike {@link #awaitServed}, it doesn't wait for
     * replicas that have halted or can't start, which may need the very command that the canary held up.
     */
    public CompletableFuture<Dataset> awaitCanaryGone(Dataset afterAbort, Duration timeout) {
        long offset = States.currentVersion(afterAbort).getActivatedOffset() + 1;
        return awaitState(state -> States.applied(state, offset), timeout)
                .exceptionally(failure -> {
                    throw new TarnException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "The canary is aborted, but not all healthy regions have heard of that yet",
                            TarnException.from(failure));
                })
                .thenCompose(state -> onceNamed(afterAbort));
    }

    private static boolean served(ClusterState state, Dataset dataset, long version) {
        return dataset.getVersionsList().stream()
                .anyMatch(kept -> kept.getNumber() >= version
                        && States.served(state, dataset.getId(), kept.getActivatedOffset() + 1));
    }

    public CompletableFuture<Dataset> setQuota(String dataset, Quota quota) {
        return change(dataset, Command.newBuilder().setSetQuota(quota));
    }

    /** Changes the settings that are given. Keeping fewer versions gives the oldest up at once. */
    public CompletableFuture<Dataset> setSettings(String dataset, SetSettings settings, String revision) {
        return definitions.set(dataset, settings, revision);
    }

    /** The same at any revision. */
    public CompletableFuture<Dataset> setSettings(String dataset, SetSettings settings) {
        return change(dataset, Command.newBuilder().setSetSettings(settings));
    }

    /** Completes before the replicas have been added or dropped. */
    public CompletableFuture<Dataset> setReplicas(String dataset, int replicas) {
        return change(dataset, Command.newBuilder().setSetReplicas(replicas));
    }

    /**
     * Has each region that would scatter a new dataset of this size do so with this one, by ordinary moves. Completes before
     * those, and {@link Dataset#getScatteringInList} names the regions that haven't finished.
     */
    public CompletableFuture<Dataset> scatter(String dataset) {
        return change(dataset, Command.newBuilder().setScatter(Nothing.getDefaultInstance()));
    }

    /**
     * Doubles a dataset's partitions, once or more, under traffic. Completes once reads go to the new ones, and fails with
     * OUTCOME_UNKNOWN if that takes longer than the timeout. Until then, asking for the present count calls it off.
     */
    public CompletableFuture<Dataset> grow(String dataset, int partitions, Duration timeout) {
        return change(dataset, Command.newBuilder().setGrowTo(partitions))
                .thenCompose(begun -> Growing.await(this, begun, partitions, timeout));
    }

    /** Moves clients away from a region, or back. */
    public CompletableFuture<ClusterState> setRegionDrained(String region, boolean drained) {
        return submit(Command.newBuilder()
                .setDrainRegion(SetDrained.newBuilder().setName(region).setDrained(drained))
                .build());
    }

    public CompletableFuture<ClusterState> setServerDrained(String server, boolean drained) {
        return submit(Command.newBuilder()
                .setDrainServer(SetDrained.newBuilder().setName(server).setDrained(drained))
                .build());
    }

    public CompletableFuture<ClusterState> removeServer(String server) {
        return submit(Command.newBuilder().setRemoveServer(server).build());
    }

    public CompletableFuture<DatasetStatus> status(String dataset) {
        return describe(dataset).thenApply(found -> DatasetStatus.of(state(), found));
    }

    /** Compares all live replicas in all regions at one position per partition. Writes may go on meanwhile. */
    public CompletableFuture<VerifyReport> verify(String dataset) {
        return describe(dataset).thenCompose(found -> new Verifier(transport, state(), found).run());
    }

    /** The marks of each replica of a partition that answers. Some may lag. */
    @Internal
    public CompletableFuture<List<Marks>> marks(Dataset dataset, int partition) {
        Call call = Call.newBuilder()
                .setAskMarks(AskMarks.newBuilder()
                        .setHeedsTrust(true)
                        .setDatasetId(dataset.getId())
                        .setPartition(partition)
                        .setGeneration(FeedRules.generation(dataset)))
                .build();
        return StreamMarks.all(Placements.replicas(state(), dataset, partition).stream()
                        .filter(Server::getUp)
                        .map(server -> transport
                                .call(server.getAddress(), call, MARKS_TIMEOUT_MS)
                                .exceptionally(failure -> Reply.getDefaultInstance()))
                        .toList())
                .thenApply(replies -> replies.stream()
                        .filter(Reply::hasMarks)
                        .map(Reply::getMarks)
                        .toList());
    }

    /** Of the version that is current in the given dataset. */
    public PartitionScan scan(Dataset dataset, int partition) {
        ClusterState state = state();
        // The caller's spec says which keys the partition has, though the dataset may have grown since.
        Dataset placed = States.requireDataset(state, dataset.getSpec().getName(), dataset.getId()).toBuilder()
                .setSpec(dataset.getSpec())
                .build();
        return new PartitionScan(
                transport,
                this::newId,
                state,
                placed,
                States.currentVersion(dataset).getNumber(),
                partition);
    }

    /** Asks a controller or a log node how it stands. */
    public CompletableFuture<NodeReport> describeNode(NodeConfig node, Duration timeout) {
        String address = node.role() == Role.LOG ? node.guardAddress() : node.address();
        return transport
                .call(address, Call.newBuilder().setDescribeNode(NOTHING).build(), timeout.toMillis())
                .thenApply(Reply::getNodeReport);
    }

    private CompletableFuture<Dataset> change(String dataset, Command.Builder action) {
        return describe(dataset).thenCompose(found -> change(found, action));
    }

    CompletableFuture<Dataset> change(Dataset dataset, Command.Builder action) {
        return commands.submit(dataset, action, CommandSender.TIMEOUT_MS);
    }
}
