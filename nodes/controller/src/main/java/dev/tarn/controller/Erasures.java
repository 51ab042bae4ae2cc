package dev.tarn.controller;

import com.google.common.collect.Maps;
import dev.tarn.log.Ledger;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Erase;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.LedgerRecord;
import dev.tarn.proto.LedgerState;
import dev.tarn.proto.ProposedErasure;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.protocol.rules.FirstCanary;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Carries out users' erasures. The ledger gets each first, so the {@link LedgerKeeper} finishes one that is cut short. Call it on the loop. */
record Erasures(Controller.Environment world, ControlLog control, Set<Topic> finished) {
    Erasures(Controller.Environment world, ControlLog control) {
        this(world, control, ConcurrentHashMap.newKeySet());
    }

    CompletableFuture<ErasureReport> erase(Erase call) {
        if (call.getKeys().getPrintsCount() == 0) {
            throw new TarnException(ErrorCode.INVALID, "An erasure needs at least one key");
        }
        Limits.check("The number of an erasure's keys", call.getKeys().getPrintsCount(), Limits.KEYS_PER_REQUEST);
        if (call.getPushId() != 0) {
            return withLedger(call.getDatasetId()).thenCompose(dataset -> propose(dataset, call));
        }
        return erase(withLastingSchema(call.getDatasetId()), call.getKeys());
    }

    /** For keys from another ledger, whose spelling doesn't rest on this dataset's schema. */
    CompletableFuture<ErasureReport> takeOver(long datasetId, KeyPrints keys) {
        return erase(withLedger(datasetId), keys);
    }

    private CompletableFuture<ErasureReport> erase(CompletableFuture<Dataset> withLedger, KeyPrints keys) {
        return withLedger.thenCompose(dataset -> save(dataset, keys)
                .thenCompose(number -> announce(dataset, keys.getPrintsList().stream())
                        .thenApply(ends -> ErasureReport.newBuilder()
                                .setNumber(number)
                                .putAllPositions(ends)
                                .build())
                        .exceptionally(failure -> {
                            throw new TarnException(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "Erasure " + number
                                            + " is saved, but shows only once the dataset's stream takes records again: "
                                            + TarnException.from(failure).getMessage(),
                                    failure);
                        })));
    }

    /** Keys are spelled by the schema. This controller may lag behind a first canary's start or end, unless it knows of served data. */
    private CompletableFuture<Dataset> withLastingSchema(long datasetId) {
        if (States.dataset(control.state(), datasetId)
                .filter(known ->
                        known.getStreamed() || States.currentVersion(known).getPushId() != 0)
                .isPresent()) {
            return withLedger(datasetId);
        }
        return current(datasetId).thenCompose(dataset -> {
            FirstCanary.requireNone(dataset);
            return withLedger(datasetId);
        });
    }

    private CompletableFuture<ErasureReport> propose(Dataset dataset, Erase call) {
        return Ledger.of(world.log(), dataset)
                .append(LedgerRecord.newBuilder()
                        .setProposed(ProposedErasure.newBuilder()
                                .setPushId(call.getPushId())
                                .setKeys(call.getKeys())))
                .thenApply(_ -> ErasureReport.getDefaultInstance());
    }

    /** A ledger that has lost its end gives a number again, which a push may already claim to omit. */
    CompletableFuture<Long> save(Dataset dataset, KeyPrints keys) {
        Ledger ledger = Ledger.of(world.log(), dataset);
        long used = ErasureRules.highestNumber(dataset);
        return ledger.append(LedgerRecord.newBuilder().setErasure(keys))
                .thenCompose(number -> number > used
                        ? CompletableFuture.completedFuture(number)
                        : skipTo(ledger, number, used).thenCompose(_ -> save(dataset, keys)));
    }

    private static CompletableFuture<Long> skipTo(Ledger ledger, long reached, long number) {
        return reached >= number
                ? CompletableFuture.completedFuture(reached)
                : StreamMarks.all(Stream.generate(ledger::end)
                                .limit(Math.min(number - reached, Limits.KEYS_PER_REQUEST))
                                .toList())
                        .thenCompose(ends -> skipTo(ledger, ends.getLast(), number));
    }

    /** Appends the keys to the stream, and completes with the position after them in each partition that has any. */
    CompletableFuture<Map<Integer, Long>> announce(Dataset dataset, Stream<KeyPrint> keys) {
        int partitions = dataset.getSpec().getPartitions();
        Map<Integer, CompletableFuture<Long>> offsets = new TreeMap<>();
        keys.distinct()
                .collect(Collectors.groupingBy(print -> ErasedKeys.partition(print, partitions)))
                .forEach((partition, prints) -> offsets.put(
                        partition,
                        world.log()
                                .append(
                                        Topic.stream(dataset),
                                        partition,
                                        StreamMarks.erasing(KeyPrints.newBuilder()
                                                .addAllPrints(prints)
                                                .build()))));
        return StreamMarks.all(List.copyOf(offsets.values()))
                .thenApply(_ -> Maps.transformValues(offsets, offset -> offset.join() + 1));
    }

    /** It is 0 if there is no ledger. One that may have lost erasures gets them back first. */
    CompletableFuture<ErasureReport> ledgerEnd(long datasetId) {
        Topic topic = Topic.ledger(datasetId);
        return new LedgerRecovery(this)
                .runIfDamaged(datasetId)
                .thenCompose(_ -> world.admin().describe(topic))
                .thenCompose(found -> found.isEmpty() ? CompletableFuture.completedFuture(0L) : end(topic))
                .thenApply(end -> ErasureReport.newBuilder().setNumber(end).build());
    }

    /** Writers that are refused ask again and again, and must not lengthen a deleted dataset's ledger each time. */
    private CompletableFuture<Long> end(Topic topic) {
        if (finished.contains(topic)) {
            return world.admin().endOffsets(topic, 1).thenApply(List::getFirst);
        }
        boolean deleted = control.state().containsLeftLedgers(topic.datasetId());
        return new Ledger(world.log(), topic).end().whenComplete((_, failure) -> {
            if (deleted && failure == null) {
                finished.add(topic);
            }
        });
    }

    /** All that a dataset, which may have been deleted, had erased before this call. */
    CompletableFuture<ErasedKeys> keys(long datasetId) {
        return ledgerEnd(datasetId)
                .thenCompose(end -> new Ledger(world.log(), Topic.ledger(datasetId)).keys(end.getNumber()));
    }

    /** The same as records. */
    CompletableFuture<Void> read(long datasetId, Function<List<Ledger.Entry>, CompletableFuture<Boolean>> action) {
        return ledgerEnd(datasetId)
                .thenCompose(end -> new Ledger(world.log(), Topic.ledger(datasetId)).read(0, end.getNumber(), action));
    }

    /** As of a moment after this call. */
    CompletableFuture<Dataset> current(long datasetId) {
        return control.catchUp().thenApply(_ -> require(datasetId));
    }

    CompletableFuture<Long> advance(Dataset dataset, LedgerState.Builder reached) {
        return control.append(ControlFold.record(
                Pushes.about(dataset).setAdvanceLedger(reached).build()));
    }

    CompletableFuture<Dataset> withLedger(long datasetId) {
        return States.dataset(control.state(), datasetId)
                .filter(Dataset::hasLedger)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> current(datasetId).thenCompose(this::openLedger));
    }

    private CompletableFuture<Dataset> openLedger(Dataset dataset) {

        return world.admin()
                .create(Topic.ledger(dataset.getId()), 1)
                .thenComposeAsync(
                        topicId -> advance(dataset, LedgerState.newBuilder().setTopicId(topicId)), world.loop())
                .thenApply(_ -> require(dataset.getId()));
    }

    private Dataset require(long datasetId) {
        return States.dataset(control.state(), datasetId)
                .orElseThrow(() -> new TarnException(ErrorCode.NOT_FOUND, "The dataset has been deleted"));
    }
}
