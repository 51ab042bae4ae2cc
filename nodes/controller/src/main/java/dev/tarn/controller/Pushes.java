package dev.tarn.controller;

import dev.tarn.log.StreamMarks;
import dev.tarn.proto.AbortCause;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.Activate;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Version;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.protocol.rules.GrowthRules;
import dev.tarn.protocol.rules.KeptVersions;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.rules.VersionHolds;
import dev.tarn.protocol.rules.VersionRules;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.SchemaJoin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Activates the pushes that are ready, and aborts those that have failed or been abandoned, and retires old versions. */
final class Pushes {
    private static final Logger LOG = LoggerFactory.getLogger(Pushes.class);
    static final long ABANDONED_AFTER_MS = 60_000;

    /** For a version that is kept only through a swap: reads that began before a swap have long ended. */
    private static final long SWAP_MS = 60_000;

    private final Term term;
    private final ControlLog log;
    private final Erasures erasures;
    private Map<Long, Touch> touches = new HashMap<>();

    private record Touch(long offset, long seenMs) {}

    private record Job(String action, long id) {}

    Pushes(Term term, ControlLog log, Erasures erasures) {
        this.erasures = erasures;
        this.term = term;
        this.log = log;
    }

    /** A pusher can't be blamed for a time in which this controller didn't hear the log. */
    void assumeNothing() {
        touches.clear();
    }

    void review(long nowMs) {
        ClusterState state = log.state();
        Map<Long, Touch> writing = new HashMap<>();
        for (Dataset dataset : state.getDatasetsMap().values()) {
            endLapsedHolds(state, dataset);
            retireOld(state, dataset);
            retireRepeated(state, dataset);
            if (GrowthRules.mayAdvance(state, dataset)) {
                term.once(
                        new Job("grow", dataset.getId()),
                        () -> term.command(about(dataset).setAdvanceGrowth(dataset.getGrowth())));
            }
            for (Push push : dataset.getPushesList()) {
                if (push.getStage() == Push.Stage.WRITING) {
                    writing.put(push.getId(), checkTouched(dataset, push, nowMs));
                } else if (push.getStage() == Push.Stage.SEALED && PushSchemas.outdated(dataset, push)) {
                    joinSchemas(dataset, push);
                } else if (VersionRules.mayActivate(state, dataset, push)) {
                    term.once(new Job("activate", push.getId()), () -> activate(state, dataset, push));
                }
            }
        }
        touches = writing;
    }

    /** An exported dataset may have erased keys while this push, or one that was released with it, was loaded. */
    private CompletableFuture<?> activate(ClusterState state, Dataset dataset, Push push) {
        Decision.Builder activation = Decision.newBuilder()
                .setActivate(Activate.newBuilder()
                        .setDataset(dataset.getSpec().getName())
                        .setPushId(push.getId()));
        List<CompletableFuture<Optional<Command.Builder>>> abortions = new ArrayList<>();
        Groups.together(state, dataset, push).forEach((name, each) -> {
            Dataset member = state.getDatasetsOrThrow(name);
            if (LedgerTransfers.hasSources(each)) {
                abortions.add(new LedgerTransfers(erasures)
                        .objectionToServing(member, each)
                        .thenApply(objection -> objection.map(reason -> abortion(
                                member,
                                each.getId(),
                                PushFailure.newBuilder().setMessage(reason).build()))));
            }
        });
        if (abortions.isEmpty()) {
            return term.decide(activation);
        }
        return StreamMarks.all(abortions)
                .thenComposeAsync(
                        found -> found.stream()
                                .flatMap(Optional::stream)
                                .findFirst()
                                .map(term::command)
                                .orElseGet(() -> term.decide(activation)),
                        erasures.world().loop());
    }

    /** Gives the push a schema with both its new columns and those that have been shown meanwhile. */
    private void joinSchemas(Dataset dataset, Push push) {
        term.once(new Job("join", push.getId()), () -> {
            String joined;
            try {
                joined = SchemaJoin.of(DatasetCodec.of(dataset).schemas(), push.getSchemasList());
            } catch (TarnException misfit) {
                String reason = "The dataset got another schema meanwhile, which the push's doesn't fit. ";
                return term.command(abortion(
                        dataset,
                        push.getId(),
                        PushFailure.newBuilder()
                                .setMessage(reason + misfit.getMessage())
                                .build()));
            }
            return term.command(about(dataset)
                    .setAddSchema(joined)
                    .setSchemaOfPush(push.getId())
                    .setSchemasChecked(dataset.getSchemasCount())
                    .setExtendsShown(PushSchemas.newestShown(dataset)));
        });
    }

    void failed(AbortCause cause) {
        States.dataset(log.state(), cause.getDatasetId())
                .filter(dataset -> States.push(dataset, cause.getPushId())
                        .filter(States::running)
                        .isPresent())
                .ifPresent(dataset -> abort(dataset, cause.getPushId(), cause.getFailure()));
    }

    private Touch checkTouched(Dataset dataset, Push push, long nowMs) {
        Touch last = touches.get(push.getId());
        if (last == null || last.offset() != push.getTouchedOffset()) {
            return new Touch(push.getTouchedOffset(), nowMs);
        }
        if (nowMs - last.seenMs() > ABANDONED_AFTER_MS) {
            String reason = "Its pusher was silent for " + ABANDONED_AFTER_MS / 1000 + " s";
            abort(
                    dataset,
                    push.getId(),
                    PushFailure.newBuilder().setMessage(reason).build());
        }
        return last;
    }

    private void abort(Dataset dataset, long pushId, PushFailure failure) {
        term.once(new Job("abort", pushId), () -> {
            LOG.info("Aborting a push to {}: {}", dataset.getSpec().getName(), failure.getMessage());
            return term.command(abortion(dataset, pushId, failure));
        });
    }

    static Command.Builder abortion(Dataset dataset, long pushId, PushFailure failure) {
        return about(dataset)
                .setAbortPush(AbortPush.newBuilder().setPushId(pushId).setFailure(failure));
    }

    private void endLapsedHolds(ClusterState state, Dataset dataset) {
        dataset.getVersionHoldsList().stream()
                .filter(hold -> ageMs(state, hold.getRenewedHeartbeats()) >= VersionHolds.LAPSE_MS)
                .forEach(hold -> term.once(
                        new Job("end hold", hold.getId()),
                        () -> term.command(
                                about(dataset).setHoldVersion(hold.toBuilder().clearVersion()))));
    }

    private void retireOld(ClusterState state, Dataset dataset) {
        DatasetSpec spec = dataset.getSpec();
        long afterMs = spec.getRetireMs() == 0 && spec.getKeep() == 1 ? SWAP_MS : spec.getRetireMs();
        if (afterMs > 0) {
            retireFormer(state, dataset, afterMs);
        }
        if (afterMs == 0
                || dataset.getVersionsCount() == 1
                || VersionHolds.isHeld(dataset, dataset.getVersions(0).getNumber())
                || (spec.getRetireMs() == 0 && KeptVersions.haveOnePush(dataset))) {
            return;
        }
        Version successor = dataset.getVersions(1);
        long replaced = dataset.getVersions(0).getReplacedHeartbeats();
        if (mayRetire(state, dataset, replaced > 0 ? replaced : successor.getActivatedHeartbeats(), afterMs)) {
            term.once(
                    new Job("retire", dataset.getId()),
                    () -> term.command(about(dataset).setRetireBelow(successor.getNumber())));
        }
    }

    private void retireFormer(ClusterState state, Dataset dataset, long afterMs) {
        dataset.getVersionsList().stream()
                .filter(version -> version.hasFormer()
                        && mayRetire(state, dataset, version.getFormer().getReplacedHeartbeats(), afterMs))
                .findFirst()
                .ifPresent(version -> term.once(
                        new Job("retire", dataset.getId()),
                        () -> term.command(about(dataset).setRetireFormer(version.getNumber()))));
    }

    private void retireRepeated(ClusterState state, Dataset dataset) {
        KeptVersions.surplusTwin(dataset)
                .filter(_ ->
                        mayRetire(state, dataset, States.currentVersion(dataset).getActivatedHeartbeats(), SWAP_MS))
                .ifPresent(twin -> term.once(
                        new Job("retire", dataset.getId()),
                        () -> term.command(about(dataset).setRetireRepeated(twin.getNumber()))));
    }

    /** Age is counted in heartbeats, which need no clock and are never early. A region that is behind may need the old base. */
    private static boolean mayRetire(ClusterState state, Dataset dataset, long sinceHeartbeats, long afterMs) {
        return ageMs(state, sinceHeartbeats) >= afterMs
                && States.served(
                        state, dataset.getId(), States.currentVersion(dataset).getActivatedOffset() + 1);
    }

    static long ageMs(ClusterState state, long sinceHeartbeats) {
        return (state.getHeartbeats() - sinceHeartbeats) * States.HEARTBEAT_MS / state.getRegionsCount();
    }

    static Command.Builder about(Dataset dataset) {
        return Command.newBuilder().setDataset(dataset.getSpec().getName()).setDatasetId(dataset.getId());
    }
}
