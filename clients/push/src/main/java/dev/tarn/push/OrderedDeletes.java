package dev.tarn.push;

import dev.tarn.client.TarnClient;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Push;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.DeleteSeals;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.DeleteRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Has a replica of each partition add the served version's ordered deletes to a push, whose own tasks have ended. */
final class OrderedDeletes {
    private static final int PARTITIONS_AT_ONCE = 8;
    private static final int ROUNDS = 40;
    private static final Duration PAUSE = Duration.ofSeconds(3);

    private final TarnClient client;
    private final Dataset dataset;
    private final Push push;
    private final boolean confirmed;
    /** The pushes beneath the versions that were scanned. */
    private final Set<Long> sources = ConcurrentHashMap.newKeySet();
    /** A partition has been given up, so the replicas of the others have had their time too. */
    private volatile boolean waitedOut;

    private OrderedDeletes(TarnClient client, Dataset dataset, Push push, boolean confirmed) {
        this.confirmed = confirmed;
        this.client = client;
        this.dataset = dataset;
        this.push = push;
    }

    /** @param dataset as it was when the push began. The servers add the deletes of a version that has come since */
    static CompletableFuture<SealPush> addTo(SealPush seal, TarnClient client, Dataset dataset) {
        ClusterState state = client.admin().state();
        if (!DeleteRules.mayRememberDeletes(dataset)
                || States.dataset(state, dataset.getId())
                        .flatMap(now -> States.push(now, seal.getPushId()))
                        .filter(DeleteRules::isRestore)
                        .isPresent()) {
            return CompletableFuture.completedFuture(seal);
        }
        OrderedDeletes deletes = new OrderedDeletes(
                client,
                dataset,
                States.push(dataset, seal.getPushId()).orElseThrow(),
                Confirmed.of(seal).has(Check.LOST_DELETES));
        List<CompletableFuture<RowPage>> parts = new ArrayList<>();
        for (int i = 0; i < Partitions.count(dataset); i++) {
            int partition = i;
            CompletableFuture<?> turn = i < PARTITIONS_AT_ONCE
                    ? CompletableFuture.completedFuture(true)
                    : parts.get(i - PARTITIONS_AT_ONCE);
            parts.add(turn.thenCompose(unused -> deletes.carry(partition, 1)));
        }
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> deletes.with(
                        seal, parts.stream().map(CompletableFuture::join).toList()));
    }

    /** If the served push changed between two partitions, the seal names none, and the servers take the deletes again. */
    private SealPush with(SealPush seal, List<RowPage> parts) {
        SealPush.Builder whole = DeleteSeals.with(seal, parts);
        if (sources.size() == 1) {
            whole.setDeletesOf(sources.iterator().next());
        }
        return whole.build();
    }

    /** Completes with the scan's last page. */
    private CompletableFuture<RowPage> carry(int partition, int round) {
        Dataset now =
                States.requireDataset(client.admin().state(), dataset.getSpec().getName(), dataset.getId());
        sources.add(DeleteRules.source(now));
        return client.admin()
                .scan(now, partition)
                .carryDeletesTo(push.getId(), client.region(), Partitions.at(push.getCutList(), partition))
                .handle((page, thrown) -> {
                    if (thrown == null && !page.getBeforeLoss()) {
                        return CompletableFuture.completedFuture(page);
                    }
                    TarnException cause = thrown == null
                            ? new TarnException(
                                    ErrorCode.CONFLICT, "The dataset's log has lost records. See `tarn status`")
                            : TarnException.from(thrown);
                    if (confirmed && (round == ROUNDS || waitedOut) && mayBeLost(cause, now)) {
                        waitedOut = true;
                        return CompletableFuture.completedFuture(RowPage.newBuilder()
                                .setPosition(Partitions.at(push.getCutList(), partition))
                                .build());
                    }
                    requireAnotherRound(cause, now, round);
                    // A wait that nothing ends is the pause, so this needs no clock of its own.
                    return client.admin()
                            .awaitState(state -> false, PAUSE)
                            .handle((state, timeout) -> round + 1)
                            .thenCompose(next -> carry(partition, next));
                })
                .thenCompose(Function.identity());
    }

    /** Whether no replica gives a version that the log can't rebuild either. */
    private static boolean mayBeLost(TarnException cause, Dataset now) {
        return cause.code() == ErrorCode.UNAVAILABLE && now.getLogFault().getKind() == LogFault.Kind.RECORDS_MISSING;
    }

    private void requireAnotherRound(TarnException cause, Dataset now, int round) {
        if (round == ROUNDS
                || cause.code() == ErrorCode.FORBIDDEN
                || cause.code() == ErrorCode.CONFLICT
                || States.push(now, push.getId()).filter(States::running).isEmpty()) {
            throw new TarnException(
                    cause.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.UNAVAILABLE : cause.code(),
                    "The push can't take over the dataset's ordered deletes. " + cause.getMessage()
                            + (mayBeLost(cause, now)
                                    ? ". The log has lost part of the served version. If the servers have too, add "
                                            + Check.LOST_DELETES.flagOrSparkOption(
                                                    States.currentVersion(now).getNumber())
                                            + " to push without those deletes"
                                    : ""),
                    cause);
        }
    }
}
