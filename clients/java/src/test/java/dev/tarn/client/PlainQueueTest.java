package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.get.Rests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Where a plain queue fails no read, Tarn fails none. Each seed draws a load near the capacity of a region's three servers, and troubles.
 * Real clients, lines and rests meet them, and so does a model of plain queues. All times are simulated.
 */
class PlainQueueTest {
    private static final int SEEDS = Integer.getInteger("capacity.seeds", 200);
    private static final int FIRST_SEED = Integer.getInteger("capacity.seed", 1);
    private static final List<byte[]> KEYS = FakeCluster.keys(2);
    private static final double WORK_MS = 0.5;
    private static final int CALM_MS = 1000;
    private static final int TROUBLED_MS = 5000;

    /** Something that befalls some of the servers. */
    private record Trouble(long atMs, Kind kind, int servers, long forMs, double factor) {}

    private enum Kind {
        STALL,
        DIP,
        DISK_STALL,
        SURGE
    }

    private enum Loss {
        NONE,
        SILENT,
        KILLED
    }

    /** @param share of what the servers that are left can answer */
    private record Schedule(
            int seed, int clients, int timeoutMs, double share, Loss loss, boolean disks, List<Trouble> troubles) {
        static Schedule draw(int seed) {
            Random random = new Random(new Random(seed).nextLong());
            int timeoutMs = List.of(100, 100, 250, 1000, 10_000).get(random.nextInt(5));
            boolean disks = random.nextInt(3) == 0;
            List<Trouble> troubles = Stream.generate(() -> {
                        Kind kind = List.of(Kind.values()).get(random.nextInt(Kind.values().length));
                        boolean stall = kind == Kind.STALL || kind == Kind.DISK_STALL;
                        return new Trouble(
                                CALM_MS + random.nextInt(TROUBLED_MS / 2),
                                kind == Kind.DISK_STALL && !disks ? Kind.STALL : kind,
                                random.nextInt(1, 8),
                                stall ? random.nextInt(5, Math.min(timeoutMs, 1500)) : random.nextInt(50, 2000),
                                1 + random.nextDouble() * (timeoutMs > 250 ? 1 : 0.4));
                    })
                    .limit(random.nextInt(1, 4))
                    .toList();
            return new Schedule(
                    seed,
                    List.of(1, 10, 100).get(random.nextInt(3)),
                    timeoutMs,
                    random.nextDouble(0.6, 0.92),
                    List.of(Loss.values()).get(random.nextInt(3)),
                    disks,
                    troubles);
        }

        /** Has the troubles befall the cluster, and calls the action as each read falls due. */
        void play(FakeCluster cluster, LongConsumer read) {
            long beginMs = cluster.loop.nowMs();
            List<FakeNode> servers = serversOf(cluster);
            for (FakeNode server : servers) {
                server.workMsPerGet = WORK_MS;
                server.refusalCost = 0.5;
                server.queuesProbes = true;
                server.diskMs = disks ? 8 : 0;
                server.waiting = Rests.Waiting.COMPILER;
            }
            cluster.loop.schedule(CALM_MS, () -> {
                servers.get(0).silent = loss == Loss.SILENT;
                servers.get(0).failure = loss == Loss.KILLED ? ErrorCode.UNAVAILABLE : null;
            });
            for (Trouble trouble : troubles) {
                IntStream.range(0, 3)
                        .filter(server -> (trouble.servers >> server & 1) != 0)
                        .forEach(server -> cluster.loop.schedule(
                                trouble.atMs, () -> befall(cluster, servers.get(server), trouble)));
            }
            Random random = new Random(seed);
            double perMs = share * (loss == Loss.NONE ? 3 : 2) / WORK_MS;
            for (double atMs = 0;
                    atMs < CALM_MS + TROUBLED_MS;
                    atMs += random.nextExponential() / perMs / surgeAt(atMs)) {
                cluster.loop.runFor(beginMs + (long) atMs - cluster.loop.nowMs());
                read.accept(cluster.loop.nowMs());
            }
        }

        private double surgeAt(double atMs) {
            double factor = 1;
            for (Trouble trouble : troubles) {
                boolean surges =
                        trouble.kind == Kind.SURGE && atMs >= trouble.atMs && atMs < trouble.atMs + trouble.forMs;
                factor *= surges ? trouble.factor : 1;
            }
            return factor;
        }

        private static void befall(FakeCluster cluster, FakeNode server, Trouble trouble) {
            long nowMs = cluster.loop.nowMs();
            switch (trouble.kind) {
                case STALL -> server.stall(trouble.forMs, nowMs);
                case DISK_STALL ->
                    server.diskStalledUntilMs = Math.max(server.diskStalledUntilMs, nowMs + trouble.forMs);
                case DIP -> {
                    server.workMsPerGet *= trouble.factor;
                    cluster.loop.schedule(trouble.forMs, () -> server.workMsPerGet /= trouble.factor);
                }
                case SURGE -> {}
            }
        }
    }

    private static List<FakeNode> serversOf(FakeCluster cluster) {
        return IntStream.range(0, 3).mapToObj(i -> cluster.node("east-" + i)).toList();
    }

    /** Each read goes to a living server at random, which answers in order and never rests. No read is lost to the dead one. */
    private static long slowestMsOfPlainQueues(Schedule schedule) {
        FakeCluster cluster = new FakeCluster(3);
        List<FakeNode> servers = serversOf(cluster);
        Map<FakeNode, PriorityQueue<Long>> placesFreeMs =
                servers.stream().collect(Collectors.toMap(server -> server, server -> new PriorityQueue<>()));
        Random random = new Random(~schedule.seed);
        long[] slowestMs = {0};
        schedule.play(cluster, nowMs -> {
            boolean lost = servers.get(0).silent || servers.get(0).failure != null;
            FakeNode server = servers.get(random.nextInt(lost ? 1 : 0, 3));
            cluster.loop.schedule(server.enqueue(nowMs), () -> {
                long endMs = cluster.loop.nowMs();
                if (server.diskMs > 0) {
                    PriorityQueue<Long> places = placesFreeMs.get(server);
                    endMs = server.diskEndMs(Math.max(endMs, places.size() < FakeDisk.PLACES ? 0 : places.remove()));
                    places.add(endMs);
                }
                slowestMs[0] = Math.max(slowestMs[0], endMs + 1 - nowMs);
            });
        });
        cluster.loop.runFor(60_000);
        return slowestMs[0];
    }

    private static int failedByTarn(Schedule schedule) {
        FakeCluster cluster = new FakeCluster(3);
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d").setPartitions(1));
        // Too far to help.
        Stream.of("central", "west").forEach(region -> cluster.nodes(region).forEach(node -> node.silent = true));
        List<RawDataset> clients = new ArrayList<>();
        while (clients.size() < schedule.clients) {
            TarnClient client = cluster.connect();
            cluster.await(client.prepare("d"));
            clients.add(client.raw("d"));
        }
        ReadOptions options = ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(schedule.timeoutMs));
        Random random = new Random(~schedule.seed);
        AtomicInteger unanswered = new AtomicInteger();
        schedule.play(cluster, nowMs -> {
            unanswered.incrementAndGet();
            var unused = clients.get(random.nextInt(clients.size()))
                    .getAllAsync(KEYS, options)
                    .thenRun(unanswered::decrementAndGet);
        });
        cluster.loop.runFor(schedule.timeoutMs);
        return unanswered.get();
    }

    /** The schedules in which plain queues answer each read within so long, and Tarn fails some. */
    private static List<String> counterexamples(double shareOfTimeout, long atMostMs) {
        List<Schedule> passed = IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .mapToObj(Schedule::draw)
                .filter(schedule -> slowestMsOfPlainQueues(schedule)
                        <= Math.min(shareOfTimeout * schedule.timeoutMs, (double) atMostMs))
                .toList();
        assertThat(passed.size()).as("the schedules that plain queues pass").isGreaterThanOrEqualTo(SEEDS / 4);
        return passed.stream()
                .filter(schedule -> failedByTarn(schedule) > 0)
                .map(Schedule::toString)
                .limit(3)
                .toList();
    }

    /** A read waits in its client for half of its timeout, and not in order of arrival. So Tarn needs this margin. */
    @Test
    void noReadFailsWherePlainQueuesHaveTimeToSpare() {
        assertThat(counterexamples(0.25, 750)).isEmpty();
    }

    @Test
    @KnownBug(value = "H2130", failsWith = "where only Tarn fails reads")
    void noReadFailsWherePlainQueuesFailNone() {
        assertThat(counterexamples(1, Long.MAX_VALUE))
                .as("where only Tarn fails reads")
                .isEmpty();
    }
}
