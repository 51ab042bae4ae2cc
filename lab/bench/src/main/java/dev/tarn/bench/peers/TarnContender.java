package dev.tarn.bench.peers;

import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.config.SecurityConfig;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tarn with three regions of log, read through the Java client. */
final class TarnContender implements Contender {
    /** A prime, so that all tasks of the push wait alike. */
    private static final int ROWS_PER_PERMIT = 61;

    private final PinnedCluster cluster;
    private final TarnTarget tarn;
    private final Target target;
    private final Corpus corpus;
    private final List<LocalNode> living;
    private long pushes;

    TarnContender(
            Shape shape,
            Workload workload,
            PinnedCluster cluster,
            int clients,
            ReaderThreads threads,
            Consumer<String> progress) {
        TarnTarget.holdValues(shape.has(Shape.Trait.CLIENT_DEFAULTS));
        corpus = new Corpus(workload);
        this.cluster = cluster;
        living = new ArrayList<>(cluster.measured());
        tarn = cluster.startWithClients(clients, shape.connectionsOfEach(clients), threads);
        progress.accept("Tarn is up");
        if (shape.has(Shape.Trait.SCORES)) {
            target = new ScoreTarget(tarn, shape, workload);
        } else {
            tarn.create(workload.partitions());
            // From the third push on, as on any night but the first two, one takes over a retired version's files.
            while (pushes < (shape.has(Shape.Trait.RELOADS) ? 3 : 1)) {
                tarn.push(corpus, ++pushes);
                progress.accept("Push " + pushes + " is served");
            }
            target = tarn;
        }
        if (shape.has(Shape.Trait.RELOADS)) {
            // A swap needs the other regions.
            cluster.makeWayForLoad();
        } else {
            cluster.readyForReads();
        }
    }

    /** A server's, if the cluster has TLS. */
    @Nullable
    SecurityConfig certificate() {
        return cluster.config().asNode(cluster.measured().getFirst().name()).security();
    }

    /** Leaves the server that has been asked for the most keys out of the measured ones, and returns it. */
    LocalNode setBusiestAside() {
        LocalNode busiest =
                Collections.max(living, Comparator.comparingDouble(node -> Meters.sum(node, "tarn_read_keys_total")));
        living.remove(busiest);
        return busiest;
    }

    /** Gives a server and its neighbours so many more values, in a dataset whose other partitions stay empty. Returns its replicas of that. */
    long addBallast(LocalNode server, int keys) {
        try (TarnTarget ballast = new TarnTarget(cluster.config(), PinnedCluster.REGION, "ballast", 0, List.of())) {
            ballast.create(tarn.placement(PinnedCluster.REGION).getPartitionsCount());
            RegionPlacement placement = ballast.placement(PinnedCluster.REGION);
            IntPredicate holds = partition ->
                    placement.getPartitions(partition).getReplicasList().contains(server.name());
            ballast.pushInto(holds, keys, number -> corpus.value(number, 1));
            return IntStream.range(0, placement.getPartitionsCount())
                    .filter(holds)
                    .count();
        }
    }

    void pinAll(List<Integer> cpus) {
        Stream.concat(cluster.measured().stream(), cluster.support().stream())
                .flatMap(node -> node.process().stream())
                .forEach(process -> Cores.pin(process, cpus));
    }

    void makeWayForLoad() {
        cluster.makeWayForLoad();
    }

    LocalNode anyLiving() {
        return living.getFirst();
    }

    void start(LocalNode node) {
        cluster.start(node);
    }

    List<LocalNode> controllers() {
        return cluster.support().stream()
                .filter(node -> node.config().role() == Role.CONTROLLER)
                .toList();
    }

    /** The servers that should hold each partition. */
    List<Set<String>> replicas() {
        return tarn.placement(PinnedCluster.REGION).getPartitionsList().stream()
                .map(partition -> Set.copyOf(partition.getReplicasList()))
                .toList();
    }

    @Override
    public String name() {
        return "Tarn";
    }

    @Override
    public Target target() {
        return target;
    }

    @Override
    public List<ProcessHandle> servers() {
        return living.stream().map(node -> node.process().orElseThrow()).toList();
    }

    @Override
    public void reload(IntConsumer pace) {
        long tag = ++pushes;
        tarn.push(
                corpus.keys(),
                number -> {
                    if (number % ROWS_PER_PERMIT == 0) {
                        pace.accept(ROWS_PER_PERMIT);
                    }
                    return corpus.value(number, tag);
                },
                false);
    }

    @Override
    public boolean runsOnJvm() {
        return true;
    }

    @Override
    public long readMessages() {
        return (long) living.parallelStream()
                .mapToDouble(node -> Meters.sum(node, "tarn_read_requests_total"))
                .sum();
    }

    @Override
    public long keysReadElsewhere() {
        return (long) cluster.remoteServers().stream()
                .filter(LocalNode::isUp)
                .mapToDouble(node -> Meters.sum(node, "tarn_read_keys_total"))
                .sum();
    }

    @Override
    public long supportCpuNanos() {
        return Cpu.nanosOf(cluster.support());
    }

    @Override
    public void close() {
        tarn.close();
    }
}
