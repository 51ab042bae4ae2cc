package dev.tarn.controller;

import dev.tarn.controller.plan.PlannedServer;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which of a region's servers are up, and what they hold, by their own reports. */
final class Membership {
    private static final long DOWN_AFTER_MS = 2_000;
    /** Less than that, so that a server which restarts at once is not found down for it. */
    private static final long NAME_HELD_MS = 1_200;

    private static final long GONE_AFTER_MS = 30_000;
    private static final long CALM_AFTER_MS = 5_000;
    private static final long JUDGE_STRAIN_MS = 2_000;
    private static final long FRESH_LAG_MS = 10_000;

    /** With this share of the servers down, the cause is likelier the network or the power than the servers. */
    private static final double MASS_OUTAGE = 0.3;

    private final String region;
    private final Map<String, Member> members = new LinkedHashMap<>();
    private long watchingSinceMs;
    private long patientUntilMs;
    private long strainJudgedMs = Freshness.NEVER;

    private record ReplicaId(long datasetId, int partition) {}

    private static final class Member {
        /** As the control state has it, or null before it does. */
        @Nullable
        Server recorded;

        @Nullable
        ServerReport report;

        /** Where each replica stands in the report. */
        final Map<ReplicaId, Integer> places = new HashMap<>();

        long heardMs = Freshness.NEVER;
        long strainedMs = Freshness.NEVER;
        String namesake = "";
        long namesakeMs = Freshness.NEVER;
        PlannedServer.Status status = PlannedServer.Status.UP;
        long drainedSinceMs = Freshness.NEVER;
        /** Drained for longer than a restart takes, so that its replicas should move. */
        boolean leaving;
    }

    Membership(String region, long nowMs) {
        this.region = region;
        assumeNothing(nowMs);
    }

    /** Gives every server a full period to be heard again, since this controller may have been the silent one. */
    void assumeNothing(long nowMs) {
        watchingSinceMs = nowMs;
        bePatient(nowMs);
    }

    /** Restarts the wait before any server that is down counts as gone. */
    void bePatient(long nowMs) {
        patientUntilMs = nowMs + GONE_AFTER_MS;
    }

    /** Takes in the servers that the control state lists, and forgets those that were removed from it. */
    void follow(ClusterState state) {
        for (Server server : Servers.of(state).values()) {
            if (server.getRegion().equals(region)) {
                members.computeIfAbsent(server.getName(), _ -> unheard(server)).recorded = server;
            }
        }
        members.entrySet().removeIf(entry -> entry.getValue().recorded != null && !Servers.has(state, entry.getKey()));
    }

    private static Member unheard(Server server) {
        Member member = new Member();
        member.status = server.getUp() ? PlannedServer.Status.UP : PlannedServer.Status.DOWN;
        return member;
    }

    /** Throws CONFLICT if another live process has the name. The first keeps it for as long as it reports. */
    void refuseNamesake(ServerReport report, long nowMs) {
        Server server = report.getServer();
        Member member = members.get(server.getName());
        if (member == null
                || member.status != PlannedServer.Status.UP
                || nowMs - (member.report == null ? watchingSinceMs : member.heardMs) > NAME_HELD_MS) {
            return;
        }
        String address = describe(member).getAddress();
        if (!address.equals(server.getAddress())
                || (member.report != null && member.report.getProcessId() != report.getProcessId())) {
            member.namesake = server.getAddress();
            member.namesakeMs = nowMs;
            throw new TarnException(
                    ErrorCode.CONFLICT, "Another server named " + server.getName() + " is running, at " + address);
        }
    }

    /** The address of a second process that reports under the server's name. */
    Optional<String> namesake(String server, long nowMs) {
        return Optional.ofNullable(members.get(server))
                .filter(member -> nowMs - member.namesakeMs <= DOWN_AFTER_MS)
                .map(member -> member.namesake);
    }

    /** Returns whether the report bears on placement or readiness. */
    boolean take(ServerReport report, long nowMs) {
        String name = report.getServer().getName();
        Member member = members.computeIfAbsent(name, _ -> new Member());
        ServerReport last = member.report;
        boolean changed = last == null || member.status != PlannedServer.Status.UP || !sameFacts(last, report);
        if (last == null || last.getProcessId() != report.getProcessId()) {
            member.namesakeMs = Freshness.NEVER;
        }
        member.report = report;
        member.heardMs = nowMs;
        member.status = PlannedServer.Status.UP;
        if (report.getStrained()) {
            member.strainedMs = nowMs;
        }
        if (changed) {
            member.places.clear();
            for (int i = 0; i < report.getReplicasCount(); i++) {
                ReplicaReport replica = report.getReplicas(i);
                member.places.put(new ReplicaId(replica.getDatasetId(), replica.getPartition()), i);
            }
        }
        return changed;
    }

    private static boolean sameFacts(ServerReport last, ServerReport next) {
        if (!last.getServer().equals(next.getServer())
                || last.getDiskHangs() != next.getDiskHangs()
                || last.getReplicasCount() != next.getReplicasCount()) {
            return false;
        }
        for (int i = 0; i < last.getReplicasCount(); i++) {
            ReplicaReport before = last.getReplicas(i);
            ReplicaReport after = next.getReplicas(i);
            if (before.getDatasetId() != after.getDatasetId()
                    || before.getPartition() != after.getPartition()
                    || before.getServing() != after.getServing()
                    || isFresh(before) != isFresh(after)
                    || before.getHalted() != after.getHalted()
                    || before.getOutOfRoom() != after.getOutOfRoom()
                    || !before.getOutgrown().equals(after.getOutgrown())
                    || !before.getReadyPushesList().equals(after.getReadyPushesList())) {
                return false;
            }
        }
        return true;
    }

    static boolean isFresh(ReplicaReport replica) {
        return replica.getLagMs() < FRESH_LAG_MS;
    }

    /** Judges the silent and the strained, and returns whether any verdict changed. */
    boolean expire(long nowMs) {
        boolean changed = false;
        // Among 1,500 busy servers one calms down at every tick, and each verdict costs a plan. So they come together.
        boolean judgesStrain = nowMs - strainJudgedMs >= JUDGE_STRAIN_MS;
        strainJudgedMs = judgesStrain ? nowMs : strainJudgedMs;
        for (Member member : members.values()) {
            if (judgesStrain && member.strainedMs != Freshness.NEVER && nowMs - member.strainedMs > CALM_AFTER_MS) {
                member.strainedMs = Freshness.NEVER;
                changed = true;
            }
            changed |= judgeDrain(member, nowMs);
            long silentMs = silentMs(member, nowMs);
            if (silentMs > DOWN_AFTER_MS || member.status != PlannedServer.Status.UP) {
                PlannedServer.Status status = silentMs > GONE_AFTER_MS && nowMs > patientUntilMs
                        ? PlannedServer.Status.GONE
                        : PlannedServer.Status.DOWN;
                changed |= status != member.status;
                member.status = status;
            }
        }
        return changed;
    }

    private static boolean judgeDrain(Member member, long nowMs) {
        boolean drained = member.recorded != null && member.recorded.getDrained();
        if (!drained) {
            member.drainedSinceMs = Freshness.NEVER;
        } else if (member.drainedSinceMs == Freshness.NEVER) {
            member.drainedSinceMs = nowMs;
        }
        boolean wasLeaving = member.leaving;
        member.leaving = drained && nowMs - member.drainedSinceMs > GONE_AFTER_MS;
        return member.leaving != wasLeaving;
    }

    /** Whether each server has either been heard, or been found down. Until then nothing is decided. */
    boolean complete() {
        return members.values().stream()
                .allMatch(member -> member.status != PlannedServer.Status.UP || member.heardMs >= watchingSinceMs);
    }

    boolean knows(String server) {
        return members.containsKey(server);
    }

    boolean up(String server) {
        Member member = members.get(server);
        return member != null && member.status == PlannedServer.Status.UP;
    }

    boolean down(String server) {
        return knows(server) && !up(server);
    }

    /** Whether a server will be found down before its next report is due, unless it sends one. */
    boolean anyNearlyDown(long nowMs) {
        return members.values().stream()
                .anyMatch(member -> member.status == PlannedServer.Status.UP
                        && silentMs(member, nowMs) > DOWN_AFTER_MS - States.REPORT_MS);
    }

    private long silentMs(Member member, long nowMs) {
        return nowMs - Math.max(member.heardMs, watchingSinceMs);
    }

    boolean allUp() {
        return count(PlannedServer.Status.UP) == members.size();
    }

    boolean warming(String server) {
        Member member = members.get(server);
        return member != null
                && member.report != null
                && member.report.getServer().getWarming();
    }

    boolean strained(String server) {
        Member member = members.get(server);
        return member != null && member.strainedMs != Freshness.NEVER;
    }

    long count(PlannedServer.Status status) {
        return members.values().stream()
                .filter(member -> member.status == status)
                .count();
    }

    /** How much of the region is down. */
    enum Outage {
        SMALL,
        /** Nothing is moved. */
        MASS,
        /** Nothing is moved, and the region holds up no push. */
        MAJORITY
    }

    /** @param holders the servers that have replicas; one that has been replaced is missed no more */
    Outage outage(Set<String> holders) {
        long up = count(PlannedServer.Status.UP);
        long down = holders.stream().filter(this::down).count();
        if (up == 0 || (down > 1 && down >= up)) {
            return Outage.MAJORITY;
        }
        return down > 1 && down >= MASS_OUTAGE * (up + down) ? Outage.MASS : Outage.SMALL;
    }

    List<PlannedServer> hosts() {
        return members.values().stream()
                .map(member -> {
                    Server server = describe(member);
                    boolean drained = server.getDrained() && (member.leaving || member.places.isEmpty());
                    String machine = server.getAddress().replaceFirst(":\\d+$", "");
                    return new PlannedServer(server.getName(), machine, server.getZone(), member.status, drained);
                })
                .toList();
    }

    /** The servers that the control state has wrong. */
    List<Server> unrecorded() {
        return members.values().stream()
                .filter(member -> !describe(member).equals(member.recorded))
                .map(this::describe)
                .toList();
    }

    private Server describe(Member member) {
        Server recorded = Objects.requireNonNullElse(member.recorded, Server.getDefaultInstance());
        return (member.report == null ? recorded : member.report.getServer())
                .toBuilder()
                        .setRegion(region)
                        .setUp(member.status == PlannedServer.Status.UP)
                        .setDrained(recorded.getDrained())
                        .build();
    }

    /** The latest report of each server that is up. */
    Stream<ServerReport> reports() {
        return members.values().stream()
                .filter(member -> member.status == PlannedServer.Status.UP)
                .flatMap(member -> Stream.ofNullable(member.report));
    }

    boolean diskHangs(String server) {
        Member member = members.get(server);
        return member != null && member.report != null && member.report.getDiskHangs();
    }

    boolean outOfRoom(String server) {
        Member member = members.get(server);
        return member != null
                && member.report != null
                && member.report.getReplicasList().stream().anyMatch(ReplicaReport::getOutOfRoom);
    }

    /** 0 for a server that hasn't reported. */
    long freeDiskBytes(String server) {
        Member member = members.get(server);
        return member == null || member.report == null ? 0 : member.report.getFreeDiskBytes();
    }

    boolean holds(String server, long datasetId, int partition, long pushId) {
        return replica(server, datasetId, partition).getReadyPushesList().contains(pushId);
    }

    /** Empty if the server's latest report lacks it. */
    ReplicaReport replica(String server, long datasetId, int partition) {
        Member member = members.get(server);
        if (member == null || member.report == null) {
            return ReplicaReport.getDefaultInstance();
        }
        Integer place = member.places.get(new ReplicaId(datasetId, partition));
        return place == null ? ReplicaReport.getDefaultInstance() : member.report.getReplicas(place);
    }
}
