package dev.tarn.server.feed;

import dev.tarn.proto.AbortCause;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.store.Base;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A replica's bases: one for each push that its dataset needs. */
final class Bases {
    private final HostedReplica replica;
    private final Map<Long, HostedBase> byPush = new LinkedHashMap<>();

    Bases(HostedReplica replica) {
        this.replica = replica;
    }

    void update(Dataset dataset) {
        Map<Long, HostedBase> unneeded = new LinkedHashMap<>(byPush);
        for (Push push : States.neededPushes(dataset)) {
            unneeded.remove(push.getId());
            byPush.computeIfAbsent(push.getId(), _ -> new HostedBase(replica, push))
                    .update(push);
        }
        byPush.keySet().removeAll(unneeded.keySet());
        replica.basesChanged();
        unneeded.values().forEach(base -> base.close().thenRun(replica.owner()::sweepSoon));
    }

    /** The kept versions whose bases are whole here. */
    List<HeldVersion> heldVersions() {
        List<HeldVersion> held = new ArrayList<>();
        int partition = replica.id().partition();
        for (Version version : replica.dataset().getVersionsList()) {
            Optional<Base> base = get(version.getPushId()).flatMap(HostedBase::whole);
            if (version.getPushId() == 0 || base.isPresent()) {
                held.add(new HeldVersion(
                        version.getNumber(),
                        base.orElse(null),
                        version.getCut(partition),
                        version.getMinPosition(partition)));
            }
        }
        return held;
    }

    /** The pushes that the replica could serve now. */
    List<Long> readyPushes() {
        int partition = replica.id().partition();
        return whole().stream()
                .map(HostedBase::push)
                .filter(push -> !(replica.halted() && States.running(push)))
                .filter(push -> replica.canAnswer(
                        push.getCut(partition), States.minPosition(push).get(partition)))
                .map(Push::getId)
                .toList();
    }

    /** Whether a base is for an earlier version alone, and should leave the budget to the current one's for now. */
    boolean yieldsToCurrent(Push push) {
        List<Version> versions = replica.dataset().getVersionsList();
        long current = versions.getLast().getPushId();
        return push.getId() != current
                && versions.stream().anyMatch(version -> version.getPushId() == push.getId())
                && get(current).filter(base -> base.whole().isEmpty()).isPresent();
    }

    Optional<HostedBase> get(long pushId) {
        return Optional.ofNullable(byPush.get(pushId));
    }

    Collection<HostedBase> all() {
        return byPush.values();
    }

    List<HostedBase> whole() {
        return all().stream().filter(base -> base.whole().isPresent()).toList();
    }

    /** By push, the position in each base that is not sealed yet. */
    Map<Long, Long> partial() {
        Map<Long, Long> positions = new LinkedHashMap<>();
        byPush.forEach((pushId, base) -> base.store()
                .filter(store -> !store.sealed())
                .ifPresent(store -> positions.put(pushId, store.position())));
        return positions;
    }

    long diskBytes() {
        return all().stream().mapToLong(HostedBase::diskBytes).sum();
    }

    /** By running push, how much of its base has arrived. */
    Map<Long, Long> pushBytes() {
        Map<Long, Long> bytes = new LinkedHashMap<>();
        byPush.forEach((pushId, base) -> {
            if (States.running(base.push())) {
                bytes.put(pushId, base.diskBytes());
            }
        });
        return bytes;
    }

    List<AbortCause> failedPushes() {
        return all().stream().flatMap(base -> base.failure().stream()).toList();
    }
}
