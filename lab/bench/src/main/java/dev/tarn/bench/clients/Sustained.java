package dev.tarn.bench.clients;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.Load;
import dev.tarn.bench.peers.Linux;
import dev.tarn.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.FutureTask;

/**
 * What the two servers that a fault will leave can answer. The crowd keeps a short line of gets at every server, so none is idle and
 * none sheds. The figure is the survivors' CPU time for a get, spread over all the time that the host gave their cores. So no rule of
 * the client, and no rest of a server, can lower it, and the crowd meets no fault before its test.
 *
 * @param busy the share of their cores' time that the servers used
 * @param stolen the share that the host kept
 */
public record Sustained(double perSecond, double microsPerGet, double busy, double stolen) {
    private static final int READS_PER_SERVER = 32;
    private static final Duration SETTLING = Duration.ofMillis(500);
    private static final Duration MEASURED = Duration.ofSeconds(3);
    private static final double LEAST_BUSY = 0.9;

    /** The survivors are all measured servers but the first. */
    static Sustained measure(ClientRig rig, ClientCrowd crowd, double expectedRate) {
        Load load = rig.load(crowd, "reads_per_second = " + expectedRate, "seconds = 4");
        long running = rig.servers.stream().filter(LocalNode::isUp).count();
        load.keepUnderWay(READS_PER_SERVER * (int) running);
        FutureTask<Sustained> watching = load.at(SETTLING, () -> watch(rig));
        ClientRig.run(load, List.of(watching));
        return Objects.requireNonNull(Futures.getUnchecked(watching));
    }

    private static Sustained watch(ClientRig rig) {
        List<LocalNode> survivors = rig.servers.subList(1, rig.servers.size());
        List<Integer> cpus = survivors.stream().map(rig::cpuOf).distinct().toList();
        List<LocalNode> onThose = rig.servers.stream()
                .filter(server -> cpus.contains(rig.cpuOf(server)))
                .toList();
        GetCost cost = new GetCost(survivors);
        double stolenBefore = Linux.stolenSeconds(cpus);
        long cpuBefore = Cpu.nanosOf(onThose);
        Stopwatch watch = Stopwatch.createStarted();
        Uninterruptibles.sleepUninterruptibly(MEASURED);
        double coreSeconds = cpus.size() * (watch.elapsed().toNanos() / 1e9);
        double busy = (Cpu.nanosOf(onThose) - cpuBefore) / 1e9 / coreSeconds;
        double stolen = (Linux.stolenSeconds(cpus) - stolenBefore) / coreSeconds;
        double micros = cost.micros();
        return new Sustained(cpus.size() * Math.max(busy, 1 - stolen) * 1e6 / micros, micros, busy, stolen);
    }

    /** Whether the generator left the servers idle at times. Gets cost more then, so the figure may be too low. */
    boolean doubtful() {
        return busy + stolen < LEAST_BUSY;
    }

    String text() {
        return String.format(
                Locale.ROOT,
                "the survivors sustained %,.0f/s at %.0f us a get, %.0f%% busy, stolen %.1f%%%s",
                perSecond,
                microsPerGet,
                100 * busy,
                100 * stolen,
                doubtful() ? "; doubtful" : "");
    }
}
