package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import dev.tarn.log.RewrittenErasures;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.AskErasures;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.ReplicaErasures;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks a dataset's replicas and rewrites what they know of erasures. One instance serves one question. */
final class ErasureWitnesses {
    private static final long TIMEOUT_MS = 3_000;
    private static final int PARTITIONS_AT_ONCE = 32;
    private static final long CATCH_UP_MS = 250;
    private static final int TRIES = 4;

    private final Controller.Environment world;
    private final ClusterState state;
    private final Dataset dataset;
    private final Set<String> silent = new ConcurrentSkipListSet<>();

    ErasureWitnesses(Controller.Environment world, ClusterState state, Dataset dataset) {
        this.world = world;
        this.state = state;
        this.dataset = dataset;
    }

    /** The servers that have failed to answer. */
    Set<String> silent() {
        return silent;
    }

    /** Whether some partition has replicas, and none is up. */
    boolean anyPartitionIsDown() {
        return IntStream.range(0, Partitions.count(dataset))
                .mapToObj(this::replicas)
                .anyMatch(all -> !all.isEmpty()
                        && all.stream().noneMatch(server -> server.getUp() && States.alive(state, server.getRegion())));
    }

    /** Gives every erasure of every replica and rewrite to the action, on any thread. */
    CompletableFuture<?> list(Consumer<KeyPrint> action) {
        List<Push> rewrites = States.storedPushes(dataset).stream()
                .filter(push -> push.getRewrites() != 0 && push.getOmitsThrough() > 0 && push.hasManifest())
                .toList();
        return inEach(
                        IntStream.range(0, Partitions.count(dataset)).boxed().toList(),
                        partition -> StreamMarks.all(replicas(partition).stream()
                                .filter(server -> server.getUp() || !silent.contains(server.getName()))
                                .map(server -> list(server, about(partition).setListFrom(0), action))
                                .toList()))
                .thenCompose(_ -> inEach(rewrites, rewrite -> list(rewrite, action)));
    }

    /** A partition that is missing or damaged must not block an acceptance, and has no rows for a replica either. */
    private CompletableFuture<?> list(Push rewrite, Consumer<KeyPrint> action) {
        Topic topic = Topic.batch(dataset.getId(), rewrite.getId());
        Manifest rows = rewrite.getManifest();
        return world.admin()
                .describe(topic)
                .thenCompose(found -> found.isEmpty()
                        ? completedFuture(List.<Long>of())
                        : world.admin().knownEnds(topic, rows.getPartitionsCount()))
                .thenCompose(ends -> inEach(
                        IntStream.range(0, ends.size()).boxed().toList(),
                        partition -> RewrittenErasures.read(
                                        world.log(),
                                        topic,
                                        partition,
                                        rows.getPartitions(partition).getEndOffset(),
                                        ends.get(partition),
                                        action)
                                .exceptionallyCompose(
                                        failure -> TarnException.from(failure).code() == ErrorCode.CORRUPT
                                                ? completedFuture(null)
                                                : CompletableFuture.failedFuture(failure))));
    }

    private CompletableFuture<Boolean> list(Server server, AskErasures.Builder page, Consumer<KeyPrint> action) {
        return ask(server, page).thenCompose(answer -> {
            answer.getListed().getPrintsList().forEach(action);
            return answer.hasNext() ? list(server, page.setListFrom(answer.getNext()), action) : completedFuture(true);
        });
    }

    /**
     * By partition of the stream: the position after the last write of any of these erased keys, unless all nodes have deleted it. It is empty if some partition has no
     * replica that has read all that was saved before this call.
     */
    CompletableFuture<Optional<Map<Integer, Long>>> laterWrites(KeyPrints keys) {
        Map<Integer, List<KeyPrint>> byPartition = keys.getPrintsList().stream()
                .collect(Collectors.groupingBy(print -> ErasedKeys.partition(print, Partitions.count(dataset))));
        Map<Integer, Long> written = new ConcurrentHashMap<>();
        AtomicBoolean known = new AtomicBoolean(true);
        return world.admin()
                .endOffsets(Topic.stream(dataset.getId()), dataset.getSpec().getPartitions())
                .thenCompose(ends -> inEach(byPartition.entrySet(), own -> {
                    int inStream = Partitions.inStream(dataset, own.getKey());
                    AskErasures.Builder question = about(own.getKey())
                            .setWritten(KeyPrints.newBuilder().addAllPrints(own.getValue()));
                    return writtenEnd(question, ends.get(inStream), TRIES).thenAccept(end -> {
                        if (end.isEmpty()) {
                            known.set(false);
                        }
                        long below = Math.max(end.orElse(0), dataset.getLedger().getUnnotedBelowOrDefault(inStream, 0));
                        if (below > dataset.getLedger().getDeletedBelowOrDefault(inStream, 0)) {
                            written.merge(inStream, below, Math::max);
                        }
                    });
                }))
                .thenApply(_ -> Optional.of(written).filter(_ -> known.get()));
    }

    private CompletableFuture<OptionalLong> writtenEnd(AskErasures.Builder question, long streamEnd, int tries) {
        return StreamMarks.all(replicas(question.getPartition()).stream()
                        .filter(Server::getUp)
                        .map(server -> ask(server, question))
                        .toList())
                .thenCompose(answers -> {
                    // Each answer is an upper bound, and that of a rebuilt replica may be too high.
                    OptionalLong end = answers.stream()
                            .filter(answer -> answer.getPosition() >= Math.max(1, streamEnd))
                            .mapToLong(ReplicaErasures::getWrittenEnd)
                            .min();
                    if (end.isPresent() || tries == 1) {
                        return completedFuture(end);
                    }
                    CompletableFuture<Boolean> rested = new CompletableFuture<>();
                    world.loop().schedule(CATCH_UP_MS, () -> rested.complete(true));
                    return rested.thenCompose(_ -> writtenEnd(question, streamEnd, tries - 1));
                });
    }

    private static <T> CompletableFuture<?> inEach(Collection<T> partitions, Function<T, CompletableFuture<?>> job) {
        CompletableFuture<?> done = completedFuture(true);
        for (List<T> some : Iterables.partition(partitions, PARTITIONS_AT_ONCE)) {
            done = done.thenCompose(
                    _ -> CompletableFuture.allOf(some.stream().map(job).toArray(CompletableFuture<?>[]::new)));
        }
        return done;
    }

    private List<Server> replicas(int partition) {
        return dataset.getPlacementsMap().keySet().stream()
                .flatMap(region -> States.placement(dataset, region, partition).getReplicasList().stream())
                .sorted()
                .flatMap(name -> Stream.ofNullable(Servers.of(state).get(name)))
                .toList();
    }

    private AskErasures.Builder about(int partition) {
        return AskErasures.newBuilder().setDatasetId(dataset.getId()).setPartition(partition);
    }

    private CompletableFuture<ReplicaErasures> ask(Server server, AskErasures.Builder question) {
        return world.transport()
                .call(
                        server.getAddress(),
                        Call.newBuilder().setAskErasures(question).build(),
                        TIMEOUT_MS)
                .thenApply(Reply::getReplicaErasures)
                .exceptionally(_ -> {
                    silent.add(server.getName());
                    return ReplicaErasures.getDefaultInstance();
                });
    }
}
