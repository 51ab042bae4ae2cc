package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.tarn.log.Ledger;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts the erasures that a ledger has lost back into it, as far as replicas or rewrites know them. That may be done twice. */
record LedgerRecovery(Erasures erasures) {
    /** Does nothing unless the dataset has a loss that nobody has accepted yet. */
    CompletableFuture<ErasureReport> runIfDamaged(long datasetId) {
        ClusterState state = erasures.control().state();
        return States.dataset(state, datasetId)
                .filter(dataset -> States.lossReported(state, datasetId)
                        || dataset.getLogFault().getKind() == LogFault.Kind.STREAM_LOST)
                .map(this::run)
                .orElseGet(() -> completedFuture(ErasureReport.getDefaultInstance()));
    }

    /** Fails if a server is silent that the acceptance doesn't name, since its replicas would delete the erasures that only they know. */
    CompletableFuture<Void> runBefore(Command acceptance, Dataset dataset) {
        return run(dataset)
                .thenAcceptAsync(
                        report -> requireNamed(report.getWaitingForList(), acceptance, "The loss is not accepted"),
                        erasures.world().loop());
    }

    /** The same for a deletion, after which nobody can be asked. Only living replicas report a loss, so it also asks where none lives. */
    CompletableFuture<Void> runBeforeDeletion(Command deletion) {
        ClusterState state = erasures.control().state();
        return States.dataset(state, deletion.getDatasetId())
                .filter(dataset -> dataset.hasLedger()
                        && new ErasureWitnesses(erasures.world(), state, dataset).anyPartitionIsDown())
                .map(this::run)
                .orElseGet(() -> runIfDamaged(deletion.getDatasetId()))
                .exceptionally(failure -> {
                    // It must work on a full log too.
                    if (!deletion.getWithoutList()
                            .containsAll(state.getRegionsMap().keySet())) {
                        throw new TarnException(
                                ErrorCode.CONFLICT,
                                "The dataset is not deleted, because the log may have lost erasures, and they could not be recovered: "
                                        + TarnException.from(failure).getMessage()
                                        + ". Try again once the log has room and works. To delete it without them, add --without "
                                        + String.join(
                                                ",",
                                                new TreeSet<>(
                                                        state.getRegionsMap().keySet()))
                                        + ", and then repeat the erasures of the lost period");
                    }
                    return ErasureReport.getDefaultInstance();
                })
                .thenAcceptAsync(
                        report -> requireNamed(report.getWaitingForList(), deletion, "The dataset is not deleted"),
                        erasures.world().loop());
    }

    private void requireNamed(List<String> silent, Command command, String refusal) {
        ClusterState state = erasures.control().state();
        List<String> named = command.getWithoutList();
        String others = silent.stream()
                .flatMap(name -> Stream.ofNullable(Servers.of(state).get(name)))
                .filter(server -> !named.contains(server.getName()) && !named.contains(server.getRegion()))
                .map(Server::getName)
                .collect(Collectors.joining(","));
        boolean isResend = command.getId() != 0
                && state.getChangesList().stream().anyMatch(change -> change.getCommandId() == command.getId());
        if (!others.isEmpty() && !isResend) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    refusal + ", because some servers didn't say which erasures they know, and the log may"
                            + " have lost those. Start them, and try again. If they will never return, add --without "
                            + others + ", and then repeat the erasures of the lost period");
        }
    }

    /** It asks even without a ledger, since the control log may have lost that too. The caller has the stream told. */
    CompletableFuture<ErasureReport> run(Dataset dataset) {
        ErasureWitnesses witnesses =
                new ErasureWitnesses(erasures.world(), erasures.control().state(), dataset);
        Set<KeyPrint> lost = ConcurrentHashMap.newKeySet();
        return saved(dataset)
                .thenCompose(saved -> witnesses.list(print -> {
                    if (!saved.contains(print)) {
                        lost.add(print);
                    }
                }))
                .thenComposeAsync(
                        _ -> lost.isEmpty()
                                ? completedFuture(0L)
                                : erasures.withLedger(dataset.getId())
                                        .thenCompose(this::withTopic)
                                        .thenCompose(opened -> saveAll(opened, lost)),
                        erasures.world().loop())
                .thenApply(number -> ErasureReport.newBuilder()
                        .setNumber(number)
                        .setKeys(lost.size())
                        .addAllWaitingFor(witnesses.silent())
                        .build());
    }

    /** An end that is too low only has some keys saved twice. */
    private CompletableFuture<ErasedKeys> saved(Dataset dataset) {
        Topic topic = Topic.ledger(dataset.getId());
        return !dataset.hasLedger()
                ? completedFuture(ErasedKeys.NONE)
                : withTopic(dataset)
                        .thenCompose(_ -> erasures.world().admin().endOffsets(topic, 1))
                        .thenCompose(ends -> new Ledger(erasures.world().log(), topic).keys(ends.getFirst()));
    }

    /** The loss may have taken the whole topic. */
    private CompletableFuture<Dataset> withTopic(Dataset dataset) {
        return erasures.world()
                .admin()
                .create(Topic.ledger(dataset.getId()), 1)
                .thenApply(topicId -> dataset.toBuilder()
                        .setLedger(dataset.getLedger().toBuilder().setTopicId(topicId))
                        .build());
    }

    /** Completes with the last number. */
    private CompletableFuture<Long> saveAll(Dataset dataset, Set<KeyPrint> prints) {
        CompletableFuture<Long> last = completedFuture(0L);
        for (List<KeyPrint> some : Iterables.partition(
                prints.stream()
                        .sorted(Comparator.comparingLong(KeyPrint::getDigest))
                        .toList(),
                Limits.KEYS_PER_REQUEST)) {
            last = last.thenCompose(_ -> erasures.save(
                    dataset, KeyPrints.newBuilder().addAllPrints(some).build()));
        }
        return last;
    }
}
