package dev.tarn.server.base;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import dev.tarn.proto.AbortCause;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.server.host.HostedDeltas;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A replica's bases: one for each push that its dataset needs. */
public final class Bases {
    private static final long LONGEST_STAGGER_MS = 20_000;
    private static final long DELTAS_GONE_MS = 50;
    private static final long BYTES_PER_STAGGER_MS = 64 << 10;

    private final HostedReplica replica;
    private final Map<Long, HostedBase> byPush = new LinkedHashMap<>();
    private final Map<Long, HostedBase> retiring = new LinkedHashMap<>();

    public Bases(HostedReplica replica) {
        this.replica = replica;
    }

    public void update(Dataset dataset) {
        Map<Long, HostedBase> unneeded = new LinkedHashMap<>(byPush);
        for (Push push : States.storedPushes(dataset)) {
            unneeded.remove(push.getId());
            byPush.computeIfAbsent(push.getId(), _ -> new HostedBase(replica, push))
                    .update(push);
        }
        for (Push push : States.neededPushes(dataset)) {
            if (push.getStoredAs() != 0) {
                storage(push).ifPresent(inUse -> unneeded.remove(inUse.push().getId()));
            }
        }
        byPush.keySet().removeAll(unneeded.keySet());
        replica.basesChanged();
        retiring.putAll(unneeded);
        unneeded.values().forEach(base -> {
            base.leave();
            replica.life().after(staggerMs(base), () -> retire(base));
        });
    }

    /** Unmapping and freeing a base slows reads, so a partition's replicas, and a server's, do it at different times. */
    private long staggerMs(HostedBase base) {
        long seed =
                replica.host().resources().machine().processId() + replica.id().hashCode();
        return new SplittableRandom(seed)
                .nextLong(Math.min(LONGEST_STAGGER_MS, base.diskBytes() / BYTES_PER_STAGGER_MS + 1));
    }

    /** The deltas of its version go first. */
    private void retire(HostedBase base) {
        if (replica.hostedStream()
                .filter(stream -> base.store().filter(stream.deltas::restOn).isPresent())
                .isPresent()) {
            replica.life().after(DELTAS_GONE_MS, () -> retire(base));
            return;
        }
        base.retire().whenComplete((_, _) -> {
            retiring.remove(base.push().getId());
            replica.owner().sweepSoon();
        });
    }

    /** Whether it keeps a base whose rewrite has been loaded since the last update, or one that may have to go before that. */
    public boolean keepsReplaced() {
        if (byPush.values().stream().anyMatch(this::isReadersCopyOfErasedRows)) {
            return true;
        }
        return byPush.values().stream()
                        .anyMatch(rewrite -> rewrite.push().getRewrites() != 0
                                && rewrite.whole().isPresent())
                && byPush.size() > States.storedPushes(replica.dataset()).size()
                && byPush.values().stream().allMatch(base -> base.whole().isPresent() || States.running(base.push()));
    }

    /** Their files stay on disk. */
    public void close() {
        byPush.values().forEach(HostedBase::close);
        retiring.values().forEach(HostedBase::close);
    }

    /** The pushes whose bases' files may be open. */
    public Set<Long> open() {
        return Sets.union(byPush.keySet(), retiring.keySet());
    }

    /** The current version's deltas come first, then those of running pushes, then those of earlier versions. */
    public HostedDeltas.Goal deltasGoal() {
        Dataset dataset = replica.dataset();
        Map<Long, Optional<Beneath>> layers = new LinkedHashMap<>(layersOf(States.currentVersion(dataset)));
        dataset.getPushesList().stream()
                .filter(push -> States.running(push) && push.getRewrites() == 0 && PushKind.of(push) != PushKind.DELTAS)
                .forEach(push -> layers.putAll(layersOf(Patches.prospect(dataset, push))));
        States.withFormer(dataset).reversed().forEach(version -> layers.putAll(layersOf(version)));
        ImmutableMap.Builder<Long, Beneath> wanted = ImmutableMap.builder();
        layers.forEach((id, whole) -> whole.ifPresent(beneath -> wanted.put(id, beneath)));
        return new HostedDeltas.Goal(wanted.buildOrThrow(), Set.copyOf(layers.keySet()));
    }

    /** By the id of its deltas: what lies beneath the version's base, and then each patch. Versions share the layers that they have in common. */
    private Map<Long, Optional<Beneath>> layersOf(Version version) {
        int partition = replica.streamPartition();
        long cut = States.push(replica.dataset(), version.getPushId())
                .filter(push -> push.getRowCutsCount() > 0)
                .map(push -> Partitions.at(push.getRowCutsList(), replica.id().partition()))
                .orElse(version.getCut(partition));
        Optional<Beneath> bottom = beneath(version.getPushId(), cut).flatMap(this::withRestoredDeltas);
        Map<Long, Optional<Beneath>> layers = new LinkedHashMap<>(Map.of(sealId(version.getPushId()), bottom));
        for (Push patch : Patches.of(replica.dataset(), version)) {
            Optional<Beneath> own = beneath(patch.getId(), patch.getCut(partition));
            long id = deltasId(version, patch);
            layers.put(
                    id,
                    id == patch.getId()
                            ? own
                            : bottom.flatMap(covering -> own.map(rows -> rows.under(
                                    covering.checkpoint(),
                                    covering.cut(),
                                    rows.eventsFromMs(),
                                    Origins.of(
                                            replica.dataset(),
                                            version,
                                            patch,
                                            replica.id().partition())))));
        }
        return layers;
    }

    private Optional<Beneath> withRestoredDeltas(Beneath rows) {
        long id = States.push(replica.dataset(), rows.pushId())
                .map(Push::getRestoredDeltas)
                .orElse(0L);
        return id == 0 || rows.checkpoint() != null
                ? Optional.of(rows)
                : States.push(replica.dataset(), id)
                        .flatMap(this::storage)
                        .flatMap(HostedBase::whole)
                        .map(base -> rows.under(new Checkpoint(base, id), rows.cut(), rows.eventsFromMs()));
    }

    /** A patch's deltas start anew at a checkpoint that covers it. */
    private long deltasId(Version version, Push patch) {
        Push start = Patches.streamStart(replica.dataset(), version, patch);
        return start.getPatch() ? patch.getId() : patch.getId() ^ Long.rotateLeft(start.getId(), 32);
    }

    Optional<Layers> ready(Version version) {
        return replica.hostedStream().flatMap(stream -> ready(version, stream.deltas));
    }

    /** Empty until all its bases are whole here, and all its deltas are ready. */
    private Optional<Layers> ready(Version version, HostedDeltas deltas) {
        List<Layers> patches = Patches.of(replica.dataset(), version).reversed().stream()
                .flatMap(patch -> deltas.ready(deltasId(version, patch)).stream())
                .toList();
        return deltas.ready(sealId(version.getPushId()))
                .filter(_ -> patches.size() == version.getPatchesCount())
                .map(layers -> layers.under(patches));
    }

    private Optional<Layers> ready(Push push, HostedDeltas deltas) {
        return push.getMergesCount() > 0 && States.running(push)
                ? ready(Patches.prospect(replica.dataset(), push), deltas)
                : deltas.ready(States.sealId(push)).filter(_ -> hasOtherLayers(push, deltas));
    }

    /** Whether the other layers are ready that the push is served with, or would be. */
    private boolean hasOtherLayers(Push push, HostedDeltas deltas) {
        Dataset dataset = replica.dataset();
        Version current = States.currentVersion(dataset);
        if (push.getPatch()) {
            return !States.running(push) || ready(current, deltas).isPresent();
        }
        if (States.running(push)) {
            return (current.getPatchesCount() == 0 && push.getCoversCount() == 0)
                    || ready(Patches.prospect(dataset, push), deltas).isPresent();
        }
        return dataset.getVersionsList().stream()
                .filter(version -> version.getPushId() == push.getId() && version.getPatchesCount() > 0)
                .allMatch(version -> ready(version, deltas).isPresent());
    }

    /** Deltas rest on the deletes that a push carries, so those of an earlier seal are of no use. */
    private long sealId(long pushId) {
        return States.push(replica.dataset(), pushId).map(States::sealId).orElse(pushId);
    }

    /** Empty until the push's bases are whole here. */
    private Optional<Beneath> beneath(long pushId, long cut) {
        if (pushId == 0) {
            return Optional.of(Beneath.of(null, cut));
        }
        // After a restart the saved control state may be older than a sealed base.
        return States.push(replica.dataset(), pushId)
                .filter(Push::hasManifest)
                .flatMap(push -> storage(push).flatMap(hosted -> beneath(push, hosted, cut)));
    }

    /** Empty until the push's base, or that of its rewrite, is whole here. */
    public Optional<Base> rowsOf(Push push) {
        return get(Rewrites.storage(replica.dataset(), push).getId()).flatMap(HostedBase::whole);
    }

    /** Nothing waits for an embedded reader or a straggler to load a rewrite. Until it has, the files before that one serve. */
    private Optional<HostedBase> storage(Push push) {
        return get(Rewrites.storage(replica.dataset(), push).getId())
                .filter(base -> base.whole().isPresent())
                .or(() -> whole().stream()
                        .filter(base -> base.push().getId() == push.getId()
                                || base.push().getRewrites() == push.getId())
                        .filter(base -> !mustGo(base))
                        .findFirst());
    }

    /** No purge waits for an embedded reader, and it can read from the servers until it has the rewrite. */
    private boolean mustGo(HostedBase replaced) {
        return isReadersCopyOfErasedRows(replaced)
                && (replica.host().room().basesStalled()
                        || replica.dataset().getLedger().getPurgedThrough()
                                > replaced.push().getOmitsThrough());
    }

    private boolean isReadersCopyOfErasedRows(HostedBase base) {
        Dataset dataset = replica.dataset();
        Push held = base.push();
        return replica.host().embedded()
                && dataset.hasLedger()
                && Rewrites.layers(dataset).stream()
                        .filter(push -> push.getId() == held.getId() || push.getId() == held.getRewrites())
                        .anyMatch(push -> !States.running(held)
                                && Rewrites.storage(dataset, push).getOmitsThrough() > held.getOmitsThrough());
    }

    private Optional<Beneath> beneath(Push push, HostedBase hosted, long cut) {
        Base base = hosted.whole().orElseThrow();
        if (!push.hasOver()) {
            Push stored = push.getStoredAs() == 0
                    ? push
                    : push.toBuilder().setManifest(hosted.push().getManifest()).build();
            return Optional.of(Beneath.of(stored, replica.id().partition(), base, cut));
        }
        long eventsFromMs = push.hasEventsFromMs() ? push.getEventsFromMs() : Long.MIN_VALUE;
        Checkpoint checkpoint = new Checkpoint(base, push.getId());
        return beneath(push.getOver(), cut)
                .map(pushed -> pushed.under(
                        checkpoint,
                        cut,
                        eventsFromMs,
                        Origins.of(push, replica.id().partition())));
    }

    /** The kept versions whose bases are whole here, and whose deltas are ready. */
    public List<HeldVersion> heldVersions(HostedDeltas deltas) {
        int partition = replica.streamPartition();
        // Until the ledger has been copied into the stream again, no position is sure to have every erasure.
        boolean mending = ErasureRules.awaitsMending(replica.dataset());
        return States.readableVersions(replica.dataset()).stream()
                .flatMap(version -> version.hasFormer() ? Stream.of(version, version.getFormer()) : Stream.of(version))
                .flatMap(version -> ready(version, deltas)
                        .map(layers -> new HeldVersion(
                                version.getNumber(),
                                layers,
                                mending
                                        ? Long.MAX_VALUE
                                        : Math.max(version.getMinPosition(partition), rewrittenAt(version))))
                        .stream())
                .toList();
    }

    /** Before this position, a key that the version's rewrites lack would read as absent without the erasure's position. */
    private long rewrittenAt(Version version) {
        Dataset dataset = replica.dataset();
        return Stream.concat(
                        States.pushBeneath(dataset, version.getPushId()).stream(),
                        Patches.of(dataset, version).stream())
                .filter(push -> push.getStoredAs() != 0)
                .flatMap(push -> storage(push).map(HostedBase::push).stream())
                .filter(held -> held.getRewrites() != 0 && held.getOmitsThrough() > 0)
                .mapToLong(rewrite -> rewrite.getMinPosition(replica.streamPartition()))
                .max()
                .orElse(0);
    }

    /** The pushes that the replica could serve now. */
    public List<Long> readyPushes() {
        int partition = replica.streamPartition();
        return whole().stream()
                .filter(HostedBase::isChecked)
                .map(HostedBase::push)
                .filter(push -> !(replica.halted() && States.running(push)))
                .filter(push -> !ErasureRules.awaitsErasures(replica.dataset(), push))
                .filter(push -> push.getRewrites() != 0
                        || replica.hostedStream()
                                .flatMap(stream -> ready(push, stream.deltas))
                                .isPresent())
                .filter(push -> replica.canAnswer(
                        push.getCut(partition), States.minPosition(push).get(partition)))
                .flatMap(push -> States.readyIds(push).stream())
                .toList();
    }

    /** Whether a base is for an earlier version alone, and should leave the budget to the current one's for now. */
    boolean yieldsToCurrent(Push push) {
        List<Version> versions = replica.dataset().getVersionsList();
        long current = versions.getLast().getPushId();
        return push.getId() != current
                && !versions.getLast().getPatchesList().contains(push.getId())
                && versions.stream()
                        .anyMatch(version -> version.getPushId() == push.getId()
                                || version.getPatchesList().contains(push.getId()))
                && lacksCurrent();
    }

    /** Whether the current version has a base, and that is not yet whole here. */
    public boolean lacksCurrent() {
        return get(replica.dataset().getVersionsList().getLast().getPushId())
                .filter(base -> base.whole().isEmpty())
                .isPresent();
    }

    public Optional<HostedBase> get(long pushId) {
        return Optional.ofNullable(byPush.get(pushId));
    }

    public Collection<HostedBase> all() {
        return byPush.values();
    }

    public List<HostedBase> whole() {
        return all().stream().filter(base -> base.whole().isPresent()).toList();
    }

    /** By push, the position in each base that is not sealed yet. */
    public Map<Long, Long> partial() {
        Map<Long, Long> positions = new LinkedHashMap<>();
        byPush.forEach((pushId, base) -> base.store()
                .filter(store -> !store.sealed())
                .ifPresent(store -> positions.put(pushId, store.position())));
        return positions;
    }

    public long diskBytes() {
        return all().stream().mapToLong(HostedBase::diskBytes).sum();
    }

    /** By running push, how much of its base has arrived. */
    public Map<Long, Long> pushBytes() {
        Map<Long, Long> bytes = new LinkedHashMap<>();
        byPush.forEach((pushId, base) -> {
            if (States.running(base.push())) {
                bytes.put(pushId, base.diskBytes());
            }
        });
        return bytes;
    }

    public List<AbortCause> failedPushes() {
        return all().stream().flatMap(base -> base.failure().stream()).toList();
    }
}
