package dev.tarn.server.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.log.LogSearch;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.Topic;
import dev.tarn.proto.CarriedId;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.HandOver;
import dev.tarn.proto.HandedOver;
import dev.tarn.proto.Marks;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.work.Resources;
import dev.tarn.store.base.Base;
import dev.tarn.store.ids.StoredId;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.stream.StoredMarks;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * A replica's last service before it gives up what the log has lost. Layers may keep some of those writes, so it appends their marks and ids to the
 * next generation, by {@linkplain Origins origin}. Writers are kept out meanwhile, and handing anything over twice does no harm.
 */
final class LostWrites {
    private static final int STEP_BYTES = 1 << 20;
    private static final int STEPS_PER_CALL = 32;

    private final HostedReplica replica;
    private final StreamWriter writer;
    private final StreamStore store;
    private final Dataset dataset;
    private final int partition;
    private final LogSearch log;
    private final HandOver ask;
    /** Where layers end, and where what a restore has discarded begins. */
    private final NavigableSet<Long> bounds = new TreeSet<>();

    private final Map<Push, Base> patches = new LinkedHashMap<>();

    LostWrites(HostedReplica replica, HandOver ask) {
        this.replica = replica;
        this.ask = ask;
        dataset = replica.dataset();
        if (!dataset.getLossUnmarked() || dataset.getLossesAccepted() != ask.getLossesAccepted()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The server doesn't know that this loss is being accepted");
        }
        writer = replica.writer();
        store = replica.stream();
        partition = replica.streamPartition();
        Resources resources = replica.host().resources();
        log = new LogSearch(resources.loop(), resources.log().byOffsets(), Topic.stream(dataset), partition);
        for (Push layer : Origins.layers(dataset)) {
            addBounds(Origins.ends(layer));
            layer.getDiscardsList().forEach(discard -> addBounds(discard.getFromList()));
            layer.getDiscardsList().forEach(discard -> addBounds(discard.getToList()));
        }
        States.neededPushes(dataset).stream()
                .filter(push -> push.getPatch() && push.getRewrites() == 0)
                .forEach(patch -> replica.bases().rowsOf(patch).ifPresent(rows -> patches.put(patch, rows)));
    }

    private void addBounds(List<Long> byPartitionOfRows) {
        for (int rows = partition;
                rows < Partitions.count(dataset);
                rows += dataset.getSpec().getPartitions()) {
            bounds.add(Partitions.at(byPartitionOfRows, rows));
        }
    }

    CompletableFuture<HandedOver> handOver() {
        if (ask.hasSoFar()) {
            return onDisk(() -> handOverIds(ask.getSoFar())).thenCompose(Function.identity());
        }
        StreamState held = store.state();
        return log.first(
                        record -> record.followsLoss(held.epoch(), held.clock().highestMsSince(0)),
                        offset(dataset.getTrim(partition)),
                        Math.min(ask.getStart(), offset(held.position())))
                .thenCompose(lostFrom -> {
                    long end = Generations.position(dataset, partition, lostFrom);
                    HandedOver.Builder handed = HandedOver.newBuilder().setSurvivingEnd(end);
                    if (dataset.getTakesIds()) {
                        handed.setIdsFrom(Math.max(end, held.trim()));
                    }
                    return onDisk(() -> new Strays(end))
                            .thenCompose(strays -> strays.read(offset(Math.max(end, dataset.getTrim(partition)))))
                            .thenCompose(record -> record.isEmpty()
                                    ? completedFuture(handed.build())
                                    : append(record.get().toByteArray())
                                            .thenApply(note ->
                                                    handed.setMarkNote(note).build()));
                });
    }

    /** Empty if the replica lacks some of the marks, or no record could hold them. */
    private Optional<StreamRecord> marksRecord(long end) {
        if (store.state().position() < FeedRules.neededBelow(dataset, partition)
                || writer.marksBelow(dataset.getTrim(partition), partition).isEmpty()
                || Origins.layers(dataset).stream()
                        .anyMatch(layer -> layer.hasCheckpointOf()
                                && layer.getRowsEndsCount() == 0
                                && States.minPosition(layer).get(partition) > end)) {
            return Optional.empty();
        }
        List<Marks> lost = new ArrayList<>();
        bounds.tailSet(Math.max(end, dataset.getTrim(partition)), false)
                .forEach(bound -> lost.add(marks(bound).toBuilder().clearLost().build()));
        // It may have taken the marks that only some partitions of a restored backup have, whose origins are negative.
        bounds.tailSet(Math.max(end, dataset.getTrim(partition)), false).stream()
                .flatMap(bound -> marks(bound).getLostList().stream())
                .filter(ofBackup -> ofBackup.getBelow() < 0)
                .distinct()
                .forEach(lost::add);
        // This loss may have taken what an earlier one handed over.
        for (int generation = 1; generation <= dataset.getGenerationsCount(); generation++) {
            Long offset =
                    dataset.getGenerations(generation - 1).getMarkNotesMap().get(partition);
            long note = offset == null ? -1 : Generations.first(generation) + offset;
            if (note >= Math.max(end, dataset.getTrim(partition))) {
                StoredMarks.COUNTED.read(store, note, note + 1, earlier -> lost.addAll(earlier.getLostList()));
            }
        }
        long lowestCut = Origins.layers(dataset).stream()
                .mapToLong(layer -> layer.getRowCutsCount() > 0 ? dataset.getTrim(partition) : layer.getCut(partition))
                .min()
                .orElseThrow();
        StreamRecord record = MarkRecords.handingOver(
                dataset,
                marks(dataset.getTrim(partition)),
                marks(Math.max(lowestCut, dataset.getTrim(partition))),
                lost);
        try {
            MarkTable.validate(record);
            return Optional.of(record);
        } catch (TarnException tooLarge) {
            return Optional.empty();
        }
    }

    private Marks marks(long below) {
        return writer.marksBelow(below, partition)
                .orElseThrow(
                        () -> new TarnException(ErrorCode.NOT_FOUND, "The replica lacks the marks below " + below));
    }

    private CompletableFuture<HandedOver> handOverIds(HandedOver soFar) {
        List<CarriedId> ids = new ArrayList<>();
        HandedOver.Builder handed = soFar.toBuilder();
        Lookup lookup = new Lookup(Lookup.ColdPagePolicy.MAP);
        for (int step = 0; step < STEPS_PER_CALL && ids.isEmpty() && handed.hasIdsFrom(); step++) {
            StreamChunk chunk =
                    store.readChunk(store.nextWith(Set.of(StreamEntry.Kind.ID), handed.getIdsFrom()), STEP_BYTES);
            if (chunk == null) {
                handed.clearIdsFrom();
            } else {
                StoredId.in(chunk)
                        .forEach(id -> origins(id, lookup)
                                .forEach(origin -> ids.add(CarriedId.newBuilder()
                                        .setKey(id.key())
                                        .setId(id.id())
                                        .setOrigin(origin)
                                        .build())));
                handed.setIdsFrom(chunk.to());
            }
        }
        return ids.isEmpty()
                ? completedFuture(handed.build())
                : append(MarkRecords.carrying(dataset, ids)).thenApply(_ -> handed.build());
    }

    private LongStream origins(StoredId id, Lookup lookup) {
        OptionalLong own = origin(id);
        if (own.isEmpty() || id.origin().isPresent()) {
            return own.stream();
        }
        return LongStream.concat(
                own.stream(),
                patches.entrySet().stream()
                        .filter(patch -> reaches(patch.getKey(), id.offset())
                                && lookup.inBase(
                                                store,
                                                patch.getValue(),
                                                id.key().toByteArray())
                                        != null)
                        .mapToLong(patch -> Origins.ofKeys(patch.getKey())));
    }

    /** Whether the patch has the write at this position, if it has its key. */
    private boolean reaches(Push patch, long position) {
        return position < patch.getCut(partition)
                && !Discards.positions(patch.getDiscardsList(), replica.id().partition())
                        .contains(position);
    }

    /** Empty if the id is forgotten, or no layer has its write. Writes between the same bounds share an origin, so that there are few. */
    private OptionalLong origin(StoredId id) {
        if (id.origin().isPresent()) {
            return id.isInWindow(store.state().clock()) ? id.origin() : OptionalLong.empty();
        }
        Long bound = bounds.higher(id.offset());
        return bound != null && writer.lastCopy(id.key(), id.id()) >= 0
                ? OptionalLong.of(bound - 1)
                : OptionalLong.empty();
    }

    private long offset(long position) {
        return Generations.offset(dataset, partition, position);
    }

    private CompletableFuture<Long> append(byte[] record) {
        return log.log().append(log.topic(), partition, record);
    }

    private <T> CompletableFuture<T> onDisk(Supplier<T> job) {
        return completedFuture(job)
                .thenComposeAsync(
                        _ -> replica.jobs()
                                .use(
                                        replica.activity(),
                                        replica.host().resources().bulk().work(),
                                        job),
                        log.loop());
    }

    /** The records that the log took between the loss and its acceptance. They lie at lost positions, where a layer may hide them. */
    private final class Strays {
        private final long end;
        private final MarkTable marks = new MarkTable();
        private final Set<CarriedId> seen = new HashSet<>();
        private Optional<StreamRecord> marksRecord;

        Strays(long end) {
            this.end = end;
            // Each partition that shares the stream has all of its marks.
            marksRecord = dataset.getFeedsCount() > 0 && replica.id().partition() == partition
                    ? marksRecord(end)
                    : Optional.empty();
            marksRecord.ifPresent(_ -> marks.add(marks(Math.max(end, dataset.getTrim(partition)))));
        }

        /** Carries their ids. Completes with the marks to hand over, unless one of them has moved a mark. */
        CompletableFuture<Optional<StreamRecord>> read(long from) {
            if (from >= ask.getStart() || bounds.last() <= end) {
                return completedFuture(marksRecord);
            }
            return log.read(from)
                    .thenCompose(records -> onDisk(() -> judge(records))
                            .thenCompose(ids ->
                                    ids.isEmpty() ? completedFuture(0L) : append(MarkRecords.carrying(dataset, ids)))
                            .thenCompose(_ -> read(records.getLast().offset() + 1)));
        }

        private List<CarriedId> judge(List<LogRecord> records) {
            List<CarriedId> ids = new ArrayList<>();
            for (LogRecord logged : records) {
                StreamRecord record = RecordScreen.parsedOrEmpty(logged.value());
                if (logged.offset() >= ask.getStart() || record.hasNotedMarks()) {
                    continue;
                }
                if (record.getMarksList().stream().anyMatch(marks::admit)) {
                    marksRecord = Optional.empty();
                }
                CarriedId.Builder id = CarriedId.newBuilder()
                        .setKey(ByteString.copyFrom(record.getKey().toByteArray()))
                        .setId(StreamRecords.identity(record));
                Long bound = bounds.higher(Generations.position(dataset, partition, logged.offset()));
                if (bound != null && !record.getId().isEmpty() && isNew(id.build())) {
                    ids.add(id.setOrigin(Origins.stray(bound - 1)).build());
                }
            }
            return ids;
        }

        /** Whether it is this replica's, and no earlier copy has survived. */
        private boolean isNew(CarriedId id) {
            long copy = writer.lastCopy(id.getKey(), id.getId());
            return replica.share(dataset.getSpec().getDoublings())
                            .has(id.getKey().toByteArray())
                    && (copy < 0 || copy >= end)
                    && seen.add(id);
        }
    }
}
