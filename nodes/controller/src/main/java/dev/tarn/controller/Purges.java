package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.log.Ledger;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DescribeErasure;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.FindRemains;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.LedgerState;
import dev.tarn.proto.Push;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.LogNodes;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.rules.ErasureRules;
import dev.tarn.protocol.rules.Rewrites;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds out whether an erasure's bytes have left the disks. First the control state must need nothing that can hold them, and the
 * stream must have no later write of its keys. Then every node must say that it has deleted what the state doesn't need. Call it on the loop.
 */
final class Purges {
    private static final long NODE_TIMEOUT_MS = 2_000;
    private static final int NODES_AT_ONCE = 256;

    private final ClusterConfig cluster;
    private final Erasures erasures;
    private final Controller.Environment world;

    private record Node(String title, String address) {}

    Purges(ClusterConfig cluster, Erasures erasures) {
        this.cluster = cluster;
        this.erasures = erasures;
        world = erasures.world();
    }

    CompletableFuture<ErasureReport> describe(DescribeErasure call) {
        long number = call.getNumber();
        return erasures.current(call.getDatasetId())
                .thenCompose(dataset -> requireErasure(dataset, number)
                        .thenComposeAsync(keys -> waitingFor(dataset, number, keys), world.loop()))
                .thenApply(holders -> ErasureReport.newBuilder()
                        .setNumber(number)
                        .addAllWaitingFor(holders)
                        .build());
    }

    private CompletableFuture<KeyPrints> requireErasure(Dataset dataset, long number) {
        TarnException unknown = new TarnException(
                ErrorCode.NOT_FOUND, "Dataset " + dataset.getSpec().getName() + " has no erasure " + number);
        if (!dataset.hasLedger() || number < 1) {
            throw unknown;
        }
        KeyPrints.Builder keys = KeyPrints.newBuilder();
        return world.admin()
                .endOffsets(Topic.ledger(dataset.getId()), 1)
                .thenCompose(ends -> Ledger.of(world.log(), dataset)
                        .read(number - 1, Math.min(number, ends.getFirst()), entries -> {
                            keys.mergeFrom(entries.getFirst().record().getErasure());
                            return completedFuture(false);
                        }))
                .thenCompose(_ -> keys.getPrintsCount() == 0
                        ? CompletableFuture.failedFuture(unknown)
                        : completedFuture(keys.build()));
    }

    private CompletableFuture<List<String>> waitingFor(Dataset dataset, long number, KeyPrints keys) {
        CompletableFuture<List<String>> found =
                completedFuture(wasPurged(dataset, number) ? List.of() : neededHolders(dataset, number));
        return orElse(orElse(found, () -> quotes(dataset)), () -> laterWrites(dataset, number, keys));
    }

    private static boolean wasPurged(Dataset dataset, long number) {
        return number <= dataset.getLedger().getPurgedThrough();
    }

    private CompletableFuture<List<String>> orElse(
            CompletableFuture<List<String>> found, Supplier<CompletableFuture<List<String>>> next) {
        return found.thenComposeAsync(
                holders -> holders.isEmpty() ? next.get() : completedFuture(holders), world.loop());
    }

    private CompletableFuture<List<String>> quotes(Dataset dataset) {
        return dataset.getQuotedBelow() == 0
                ? completedFuture(List.of())
                : world.admin()
                        .startOffsets(Topic.CONTROL, 1)
                        .thenApply(starts -> starts.getFirst() < dataset.getQuotedBelow()
                                ? List.of(
                                        "a trim of the control log, which has an earlier release's reasons for aborted pushes")
                                : List.of());
    }

    private CompletableFuture<List<String>> laterWrites(Dataset dataset, long number, KeyPrints keys) {
        ClusterState state = erasures.control().state();
        if (dataset.getLedger().getAwaitsUnnoted()) {
            return completedFuture(List.of("the end of the cluster's upgrade"));
        }
        if (!ErasureRules.streamMayHaveKeys(dataset)) {
            return remains(dataset, number, Map.of());
        }
        return new ErasureWitnesses(world, state, dataset)
                .laterWrites(keys)
                .thenComposeAsync(
                        written -> written.map(ends -> remains(dataset, number, ends))
                                .orElseGet(() ->
                                        completedFuture(List.of("a replica that has read the stream to its end"))),
                        world.loop());
    }

    /** The keys' writes that some node may still have lie below these positions. */
    private CompletableFuture<List<String>> remains(Dataset dataset, long number, Map<Integer, Long> written) {
        if (written.entrySet().stream().anyMatch(end -> end.getValue() > dataset.getTrim(end.getKey()))) {
            return completedFuture(List.of("a trim of any writes that were sent for its keys after the erasure"));
        }
        if (written.isEmpty() && wasPurged(dataset, number)) {
            return completedFuture(List.of());
        }
        LedgerState.Builder reached =
                LedgerState.newBuilder().setPurgedThrough(number).putAllDeletedBelow(written);
        return orElse(
                askNodes(dataset, number, written),
                () -> erasures.advance(dataset, reached).thenApply(_ -> List.of()));
    }

    private static List<String> neededHolders(Dataset dataset, long number) {
        // By what could hold erased bytes: the last erasure whose bytes it lacks.
        Map<String, Long> holders = new LinkedHashMap<>();
        for (Push push : Rewrites.layers(dataset)) {
            holders.put(
                    (push.getHeld() ? "held push " : "push ") + HexFormat.of().toHexDigits(push.getId()),
                    Rewrites.storage(dataset, push).getOmitsThrough());
        }
        Rewrites.running(dataset).ifPresent(push -> holders.put("a running rewrite", push.getOmitsThrough()));
        if (ErasureRules.streamMayHaveKeys(dataset)) {
            holders.put("a trim of the stream", dataset.getLedger().getTrimmedThrough());
        }
        return List.copyOf(
                Maps.filterValues(holders, through -> through < number).keySet());
    }

    /** A server that holds no replica now may have held one, so all are asked. It stops at the first few that object. */
    private CompletableFuture<List<String>> askNodes(Dataset dataset, long number, Map<Integer, Long> written) {
        ClusterState state = erasures.control().state();
        List<Server> servers = Servers.of(state).values().stream()
                .sorted(Comparator.comparing(Server::getName))
                .toList();
        List<Node> nodes = new ArrayList<>();
        LogNodes logNodes = new LogNodes(cluster);
        logNodes.follow(state.getMembers());
        logNodes.get().forEach(node -> nodes.add(new Node("log node " + node.name(), node.guardAddress())));
        servers.forEach(server -> nodes.add(new Node("server " + server.getName(), server.getAddress())));
        Call call = Call.newBuilder()
                .setFindRemains(FindRemains.newBuilder()
                        .setDatasetId(dataset.getId())
                        .setThrough(number)
                        .putAllWrittenBelow(written)
                        .setControlOffset(dataset.getUnchangedFrom()))
                .build();

        CompletableFuture<List<String>> found = completedFuture(servers.stream()
                .filter(server -> !server.getUp())
                .map(server -> "server " + server.getName() + ": it is down")
                .limit(NODES_AT_ONCE)
                .toList());
        for (List<Node> some : Lists.partition(nodes, NODES_AT_ONCE)) {
            found = found.thenCompose(before -> before.isEmpty() ? ask(some, call) : completedFuture(before));
        }
        return found;
    }

    private CompletableFuture<List<String>> ask(List<Node> nodes, Call call) {
        return StreamMarks.all(nodes.stream()
                        .map(node -> world.transport()
                                .call(node.address(), call, NODE_TIMEOUT_MS)
                                .handle((reply, failure) -> failure == null && reply.hasRemains()
                                        ? reply.getRemains()
                                        : "it doesn't answer")
                                .thenApply(remains -> remains.isEmpty() ? "" : node.title() + ": " + remains))
                        .toList())
                .thenApply(answers ->
                        answers.stream().filter(answer -> !answer.isEmpty()).toList());
    }
}
