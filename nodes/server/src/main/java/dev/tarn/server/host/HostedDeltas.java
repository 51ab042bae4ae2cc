package dev.tarn.server.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.MapMaker;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Resources;
import dev.tarn.server.work.WorkOrder;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's deltas: one store for each push that it serves or may soon. A store is opened once the push's bases are
 * whole, catches up from the replica's own segments in the background, and is then attached to the writer and
 * <em>ready</em>. The loop says which are wanted, and one job at a time moves a step toward that.
 */
public final class HostedDeltas {
    private static final String SERVERS_DIRECTORY = "deltas-2";
    /** A reader of release 0.3.0 ignored labels, and nothing shows which release folded what is in the other folder. */
    private static final String READERS_DIRECTORY = "deltas-3";
    /** Release 0.2.0 folded by other rules, so its deltas are made again. */
    private static final String OLD_DIRECTORY = "deltas";

    /** Where that release folded its checkpoints. */
    private static final String OLD_SCRATCH = "scratch";

    private static final long RETRY_MS = 1_000;

    private final HostedReplica replica;
    private final Replica view;
    private final StreamStore stream;
    private final WorkOrder order;
    private final StreamWriter writer;
    private final Activity activity;
    private final Resources resources;

    /** The loop sets it, and the flag. */
    private volatile Goal goal = new Goal(ImmutableMap.of(), Set.of());

    private boolean working;
    /** That of the last job, which may be older. */
    private Goal jobsGoal = goal;

    /** By push. The jobs replace these two, and any thread reads them. */
    private volatile ImmutableMap<Long, DeltaStore> open = ImmutableMap.of();

    private volatile ImmutableMap<Long, DeltaStore> ready = ImmutableMap.of();
    /** Open stores that the loop has had detached. None is ever ready again, and the next step closes them. */
    private final Set<DeltaStore> retired =
            Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

    /** Its place among the stores that gain on their streams, from its first such step until a store is attached. */
    private @Nullable Executor claim;

    /** The jobs' own, as is the next. */
    private Optional<Set<Long>> sweptFor = Optional.empty();
    /** By the last step. It is charged before the next, so that a full disk stops no store that has little to fold. */
    private long grownBytes;

    /** A store that lost ground in its last background step. The loop reads it between jobs. */
    private @Nullable Arrears arrears;

    /** Live threads fold until the store is at most so far behind. That takes about as long as if it were attached. */
    private record Arrears(long pushId, DeltaStore deltas, long allowed) {
        boolean remain() {
            return backlog(deltas) > allowed && !deltas.isCloseBehind();
        }
    }

    /**
     * The stores that the replica should have.
     *
     * @param wanted by each push's seal id, the most urgent first
     * @param kept the pushes whose files stay, though their bases may not be whole yet
     */
    public record Goal(ImmutableMap<Long, Beneath> wanted, Set<Long> kept) {}

    HostedDeltas(HostedReplica replica, Replica view, StreamWriter writer, Activity activity) {
        this.replica = replica;
        this.view = view;
        stream = view.stream();
        order = replica.owner().order();
        this.writer = writer;
        this.activity = activity;
        resources = replica.host().resources();
    }

    void aimAt(Goal next) {
        if (!next.equals(goal)) {
            goal = next;
            // All replicas move to a rewrite at once, so none may stop serving for it.
            open.forEach((pushId, deltas) ->
                    Optional.ofNullable(next.wanted().get(pushId)).ifPresent(deltas::moveTo));
            detachUnwanted();
            work();
        }
    }

    /** The stream would otherwise be folded into them until a spare thread gets to it. */
    private void detachUnwanted() {
        ready.forEach((pushId, deltas) -> {
            if (view.caughtUp() && !isWanted(pushId, deltas, goal) && retired.add(deltas)) {
                // Next turn, when reads no longer get its version.
                activity.after(
                        0,
                        () -> activity.when(
                                activity.run(order.besideStream(true), () -> writer.detach(deltas)),
                                _ -> {},
                                activity::crash));
            }
        });
    }

    private boolean isWanted(long pushId, DeltaStore deltas, Goal by) {
        return !retired.contains(deltas)
                && deltas.layers().beneath().equals(by.wanted().get(pushId));
    }

    public Optional<Layers> ready(long pushId) {
        return Optional.ofNullable(ready.get(pushId))
                .filter(deltas -> !retired.contains(deltas))
                .map(DeltaStore::layers)
                .filter(layers -> layers.beneath().equals(goal.wanted().get(pushId)));
    }

    /** Whether it has reached its goal, and so deleted the stores that it doesn't need. */
    public boolean isSettled() {
        return !working && !goal.kept().isEmpty();
    }

    /** Whether the stream is, or may yet be, folded over this base. Closing it would then stop the stream. */
    public boolean restOn(Base base) {
        return Stream.concat(
                        open.values().stream().map(deltas -> deltas.layers().beneath()),
                        working ? jobsGoal.wanted().values().stream() : Stream.empty())
                .anyMatch(beneath -> base.equals(beneath.base())
                        || (beneath.checkpoint() != null
                                && base.equals(beneath.checkpoint().rows())));
    }

    List<StreamStore> stores() {
        return open.values().stream().map(DeltaStore::store).toList();
    }

    /** Blocks. Call it once no job runs any more. */
    void close() {
        open.values().forEach(DeltaStore::close);
    }

    private void work() {
        if (working) {
            return;
        }
        working = true;
        Goal aim = goal;
        jobsGoal = aim;
        Map<Long, DeltaStore> readyBefore = ready;
        activity.when(
                nextJob(aim),
                stepped -> {
                    working = false;
                    if (!ready.equals(readyBefore)) {
                        claim = null;
                        detachUnwanted();
                    }
                    if (stepped || !aim.equals(goal) || open.values().stream().anyMatch(retired::contains)) {
                        work();
                    }
                    if (!ready.equals(readyBefore)) {
                        replica.basesChanged();
                    }
                },
                failure -> activity.after(aim.equals(goal) ? RETRY_MS : 0, () -> {
                    working = false;
                    work();
                    replica.basesChanged();
                }));
    }

    private CompletableFuture<Boolean> nextJob(Goal aim) {
        for (Map.Entry<Long, Beneath> wanted : aim.wanted().entrySet()) {
            DeltaStore deltas = open.get(wanted.getKey());
            if (deltas != null
                    && !ready.containsKey(wanted.getKey())
                    && isWanted(wanted.getKey(), deltas, aim)
                    && deltas.isCloseBehind()) {
                return attach(wanted.getKey(), deltas);
            }
        }
        Arrears due = arrears;
        if (due != null && view.caughtUp() && due.remain() && isWanted(due.pushId(), due.deltas(), aim)) {
            return replica.jobs().change(activity, gaining(), () -> {
                build(due.pushId(), due.deltas().layers().beneath(), replica.dataset());
                return true;
            });
        }
        arrears = null;
        long askedAt = stream.state().position();
        return replica.jobs()
                .change(
                        activity,
                        replica.startWorkOr(resources.slowWork()),
                        () -> step(aim, replica.dataset(), askedAt));
    }

    /** The stream waits meanwhile, so once that is live, a spare thread must not do it. */
    private CompletableFuture<Boolean> attach(long pushId, DeltaStore deltas) {
        boolean live = view.caughtUp();
        Executor threads = live && order.isBehind() ? gaining() : order.besideStream(live);
        return replica.jobs().change(activity, live ? threads : replica.startWorkOr(threads), () -> {
            if (live == view.caughtUp() && writer.attach(deltas)) {
                ready = with(ready, pushId, deltas);
            }
            return true;
        });
    }

    private Executor gaining() {
        claim = claim == null ? order.claimToGain() : claim;
        return claim;
    }

    private static long backlog(DeltaStore deltas) {
        return deltas.layers().stream().state().position() - deltas.position();
    }

    /**
     * False if the goal was reached already.
     *
     * @param askedAt the stream's position before this job waited for its turn
     */
    private boolean step(Goal aim, Dataset dataset, long askedAt) {
        open.forEach((pushId, deltas) -> {
            if (!isWanted(pushId, deltas, aim) && !isWanted(pushId, deltas, goal)) {
                ready = without(ready, pushId);
                open = without(open, pushId);
                LiveSteps.run(() -> writer.detach(deltas));
                deltas.close();
            }
        });
        sweep(aim.kept());
        for (Map.Entry<Long, Beneath> wanted : aim.wanted().entrySet()) {
            if (!ready.containsKey(wanted.getKey())) {
                DeltaStore deltas = open.get(wanted.getKey());
                long from = deltas == null ? 0 : deltas.position();
                build(wanted.getKey(), wanted.getValue(), dataset);
                if (deltas != null) {
                    // Half of each step must be a gain, or a fast stream would keep the version from ever being ready.
                    arrears = new Arrears(wanted.getKey(), deltas, askedAt - from - (deltas.position() - from) / 2);
                }
                return true;
            }
        }
        return false;
    }

    private void build(long pushId, Beneath beneath, Dataset dataset) {
        DeltaStore deltas = open.get(pushId);
        if (deltas == null) {
            // What was folded before the replica heard of a loss may count writes that the layer has.
            String name = name(pushId)
                    + (beneath.origins().isEmpty()
                            ? ""
                            : "-" + name(KeyHash.of(beneath.origins().toString().getBytes(UTF_8))));
            discard(other -> other.startsWith(name(pushId)) && !other.equals(name));
            deltas = DeltaStore.open(ownDirectory().resolve(name), stream, beneath, resources.sizes());
            open = with(open, pushId, deltas);
        } else {
            // A first step is free, so that a store which is up to date opens on a full disk too.
            replica.host()
                    .room()
                    .takeForStream(replica.id().datasetId(), resources.sizes().bulkChunk());
        }
        if (grownBytes > 0) {
            replica.host().room().takeForStream(replica.id().datasetId(), grownBytes);
        }
        long bytesBefore = deltas.store().diskBytes();
        deltas.catchUp(dataset);
        grownBytes = deltas.isCloseBehind() ? 0 : deltas.store().diskBytes() - bytesBefore;
    }

    /** Deltas can be made again, so an old control state can't cost more than time here. */
    private void sweep(Set<Long> kept) {
        ServerDisk disk = replica.host().disk();
        if (sweptFor.isEmpty()) {
            disk.discard(directory(OLD_SCRATCH));
            disk.discard(directory(OLD_DIRECTORY));
            if (replica.host().embedded()) {
                disk.discard(directory(SERVERS_DIRECTORY));
            }
        }
        if (!sweptFor.equals(Optional.of(kept))) {
            List<String> names = kept.stream().map(HostedDeltas::name).toList();
            discard(name -> names.stream().noneMatch(name::startsWith));
            sweptFor = Optional.of(kept);
        }
    }

    private void discard(Predicate<String> names) {
        String[] found = ownDirectory().toFile().list((_, name) -> names.test(name));
        for (String name : found == null ? new String[0] : found) {
            replica.host().disk().discard(ownDirectory().resolve(name));
        }
    }

    private Path ownDirectory() {
        return directory(replica.host().embedded() ? READERS_DIRECTORY : SERVERS_DIRECTORY);
    }

    private Path directory(String name) {
        return replica.host().disk().streamDir(replica.id()).resolve(name);
    }

    private static String name(long pushId) {
        return HexFormat.of().toHexDigits(pushId);
    }

    private static <T> ImmutableMap<Long, T> with(Map<Long, T> map, long key, T value) {
        return ImmutableMap.<Long, T>builder().putAll(map).put(key, value).buildOrThrow();
    }

    private static <T> ImmutableMap<Long, T> without(Map<Long, T> map, long key) {
        Map<Long, T> rest = new LinkedHashMap<>(map);
        rest.remove(key);
        return ImmutableMap.copyOf(rest);
    }
}
