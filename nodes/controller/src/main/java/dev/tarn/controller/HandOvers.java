package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Generation;
import dev.tarn.proto.HandOver;
import dev.tarn.proto.HandedOver;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Push;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Has one replica of each partition that lost records hand over their marks and ids, while the loss is being accepted. See {@link Origins}. */
final class HandOvers {
    private static final long SURVEY_MS = 5_000;
    private static final long TIMEOUT_MS = 60_000;
    private static final int PARTITIONS_AT_ONCE = 64;
    private static final Call DESCRIBE =
            Call.newBuilder().setDescribeServer(Nothing.getDefaultInstance()).build();

    private final Loop loop;
    private final Transport transport;
    private final Dataset dataset;
    private final Command.Builder marked;

    private record Holder(Server server, ReplicaReport replica) {}

    /** @param marked the command that will begin the generation, which has its starts and gets the outcome */
    HandOvers(Loop loop, Transport transport, Dataset dataset, Command.Builder marked) {
        this.loop = loop;
        this.transport = transport;
        this.dataset = dataset;
        this.marked = marked;
    }

    /** Call it on the loop. */
    CompletableFuture<?> run(ClusterState state, long logMs) {
        if (dataset.getFeedsCount() == 0 && !dataset.getTakesIds()) {
            return completedFuture(null);
        }
        return StreamMarks.all(Servers.of(state).values().stream()
                        .filter(Server::getUp)
                        .map(this::holders)
                        .toList())
                .thenComposeAsync(
                        answers -> {
                            List<Holder> all =
                                    answers.stream().flatMap(List::stream).toList();
                            requireIds(all, state, logMs);
                            marked.setMarksLost(States.lossReported(state, dataset.getId())
                                    && all.stream().noneMatch(holder -> holder.replica.getLogLost()));
                            Queue<List<Holder>> partitions = new ArrayDeque<>(all.stream()
                                    .collect(Collectors.groupingBy(
                                            holder -> holder.replica.getPartition(), TreeMap::new, Collectors.toList()))
                                    .values());
                            partitions.removeIf(holders -> holders.stream()
                                    .noneMatch(holder -> holder.replica.getLogLost() || isPastLog(holder)));
                            return StreamMarks.all(Stream.generate(() -> work(partitions))
                                    .limit(PARTITIONS_AT_ONCE)
                                    .toList());
                        },
                        loop);
    }

    /** A retry of a write that a layer has would count again without its id. So writers wait for a replica that has it, or until it is too old to count. */
    private void requireIds(List<Holder> holders, ClusterState state, long logMs) {
        Map<Integer, Long> reached = holders.stream()
                .map(Holder::replica)
                .filter(replica -> !replica.getLogLost() || replica.getHoldsLost())
                .collect(Collectors.toMap(ReplicaReport::getPartition, ReplicaReport::getPosition, Math::max));
        long waitMs = Origins.layers(dataset).stream()
                .filter(layer -> IntStream.range(0, Partitions.count(dataset))
                        .anyMatch(partition ->
                                Partitions.at(Origins.ends(layer), partition) > reached.getOrDefault(partition, 0L)))
                .mapToLong(layer -> Limits.ID_WINDOW_MS + Limits.ID_MARGIN_MS - ageMs(layer, state, logMs))
                .max()
                .orElse(0);
        if (dataset.getTakesIds() && waitMs > 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The loss is accepted, but a push has writes whose ids no replica that answers has, so their retries"
                            + " would count twice. The dataset goes on by itself once a server with those writes is"
                            + " back, or when the ids expire in about " + Math.ceilDiv(waitMs, 60_000) + " min");
        }
    }

    /** Of the layer's last write, at least. A checkpoint has writes from after its as-of time. */
    private static long ageMs(Push layer, ClusterState state, long logMs) {
        return layer.hasActivatedHeartbeats()
                ? Pushes.ageMs(state, layer.getActivatedHeartbeats())
                : logMs - layer.getAsOfMs();
    }

    /** A replica that has missed an earlier acceptance holds what was given up then. */
    private CompletableFuture<List<Holder>> holders(Server server) {
        int earlierLosses = Generations.lossesBefore(dataset, dataset.getGenerationsCount());
        return transport
                .call(server.getAddress(), DESCRIBE, SURVEY_MS)
                .exceptionally(_ -> Reply.getDefaultInstance())
                .thenApply(reply -> reply.getServerReport().getReplicasList().stream()
                        .filter(replica -> replica.getDatasetId() == dataset.getId()
                                && replica.getLossesAccepted() >= earlierLosses)
                        .map(replica -> new Holder(server, replica))
                        .toList());
    }

    private boolean isPastLog(Holder holder) {
        int partition = holder.replica.getStreamPartition();
        return Generations.offset(dataset, partition, holder.replica.getPosition())
                > marked.getGeneration().getStarts(partition);
    }

    private CompletableFuture<Boolean> work(Queue<List<Holder>> partitions) {
        List<Holder> holders = partitions.poll();
        if (holders == null) {
            return completedFuture(true);
        }
        int partition = holders.getFirst().replica.getPartition();
        List<Holder> witnesses = holders.stream()
                .filter(holder -> holder.replica.getHoldsLost() || isPastLog(holder))
                .sorted(Comparator.comparingLong(holder -> -holder.replica.getPosition()))
                .toList();
        return askInTurn(witnesses)
                .thenComposeAsync(
                        handed -> {
                            note(partition, handed);
                            return work(partitions);
                        },
                        loop);
    }

    private void note(int partition, Optional<HandedOver> handed) {
        int inStream = Partitions.inStream(dataset, partition);
        Generation.Builder next = marked.getGenerationBuilder();
        // A replica that had not read as far gives its own end.
        handed.ifPresent(found -> next.putSurvivingEnds(
                inStream, Math.max(found.getSurvivingEnd(), next.getSurvivingEndsOrDefault(inStream, 0))));
        if (partition == inStream) {
            handed.filter(HandedOver::hasMarkNote)
                    .ifPresentOrElse(
                            found -> next.putMarkNotes(partition, found.getMarkNote()),
                            () -> marked.setMarksLost(true));
        }
    }

    /** Empty if none of them has what it takes. It fails if the last may yet succeed. */
    private CompletableFuture<Optional<HandedOver>> askInTurn(List<Holder> witnesses) {
        if (witnesses.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        Holder first = witnesses.getFirst();
        HandOver.Builder ask = HandOver.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(first.replica.getPartition())
                .setLossesAccepted(dataset.getLossesAccepted())
                .setStart(marked.getGeneration().getStarts(first.replica.getStreamPartition()));
        return ask(first.server, ask)
                .thenApply(Optional::of)
                .exceptionallyComposeAsync(
                        failure -> {
                            TarnException cause = TarnException.from(failure);
                            if (witnesses.size() == 1
                                    && cause.code() != ErrorCode.CORRUPT
                                    && cause.code() != ErrorCode.NOT_FOUND) {
                                throw new TarnException(
                                        ErrorCode.OUTCOME_UNKNOWN,
                                        "The loss is accepted, but writes wait until " + first.server.getName()
                                                + " has handed over the ids and marks of the lost writes. The controllers keep trying; stop that server to go on without it. "
                                                + cause.getMessage(),
                                        cause);
                            }
                            return askInTurn(witnesses.subList(1, witnesses.size()));
                        },
                        loop);
    }

    private CompletableFuture<HandedOver> ask(Server server, HandOver.Builder ask) {
        return transport
                .call(server.getAddress(), Call.newBuilder().setHandOver(ask).build(), TIMEOUT_MS)
                .thenApply(Reply::getHandedOver)
                .thenComposeAsync(
                        handed -> handed.hasIdsFrom() ? ask(server, ask.setSoFar(handed)) : completedFuture(handed),
                        loop);
    }
}
