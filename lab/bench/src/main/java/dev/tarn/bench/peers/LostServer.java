package dev.tarn.bench.peers;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the highest rate that a region of one-core servers holds, and then that with its busiest server dead. */
public final class LostServer {
    public static final int SERVERS = 12;

    private static final int KEYS_PER_SERVER = 80_000;
    /** The second search starts from this share of the first one's result. */
    private static final double SURE_SHARE = 0.5;
    /** The generator's own queues then lower the rate that holds. */
    private static final double BUSY_GENERATOR = 0.75;

    /**
     * The rates are the whole region's keys a second.
     *
     * @param wellFailed the lowest rate that did not hold, as is {@code oneDeadFailed}
     * @param generatorBusy the share of the readers' cores that the first rate took
     * @param spoiled whether the host or the load generator may have set either limit
     */
    public record Result(
            long well, long oneDead, long wellFailed, long oneDeadFailed, double generatorBusy, boolean spoiled) {
        public String line() {
            return String.format(
                    Locale.ROOT,
                    "The region held %,d keys/s (failed %,d), and with one server dead %,d (failed %,d): %.0f%%%s",
                    well,
                    wellFailed,
                    oneDead,
                    oneDeadFailed,
                    100.0 * oneDead / well,
                    spoiled ? "; the host or the generator may have set a limit" : "");
        }
    }

    /** A controller rebuilds a server's replicas elsewhere after 30 s. So this one returns between trials, and is killed again. */
    private static final class Victim {
        private static final int MOST_SECONDS_DEAD = 22;
        private static final Duration UNTIL_KNOWN_DEAD = Duration.ofSeconds(3);

        private final TarnContender tarn;
        private final LocalNode node;
        private final Stopwatch dead = Stopwatch.createUnstarted();

        Victim(TarnContender tarn) {
            this.tarn = tarn;
            node = tarn.setBusiestAside();
        }

        void keepDeadFor(int seconds) {
            if (dead.isRunning() && dead.elapsed().toSeconds() + seconds < MOST_SECONDS_DEAD) {
                return;
            }
            tarn.restart();
            node.kill();
            dead.reset().start();
            Uninterruptibles.sleepUninterruptibly(UNTIL_KNOWN_DEAD);
        }
    }

    private LostServer() {}

    /** It has one region, so that no other can answer for the dead server. */
    static Shape shape(int servers) {
        return new Shape(
                "lost-server",
                servers,
                100,
                1024,
                KEYS_PER_SERVER * servers,
                Set.of(Shape.Trait.ONE_REGION, Shape.Trait.MANY_SERVERS));
    }

    public static Result measure(int servers, long seed, Consumer<String> progress) throws IOException {
        Shape shape = shape(servers);
        try (Stage stage = new Stage(shape, new Stage.Settings(seed, 0, null), progress)) {
            Trials trials = stage.start(Store.TARN, shape);
            stage.clearReadersCores();
            RateSearch well =
                    new RateSearch(Peers.startRate(shape, stage.cores()), RateSearch.Effort.QUICK, trials::run);
            long wellKeys = well.peak().worst().keysPerSecond();

            List<Set<String>> replicas = stage.tarn().replicas();
            Victim victim = new Victim(stage.tarn());
            stage.note(victim.node.name() + " is dead in the next trials");
            RateSearch oneDead = new RateSearch(
                    SURE_SHARE * wellKeys / shape.batchKeys(), RateSearch.Effort.QUICK, (rate, length) -> {
                        // All is warm by now.
                        RateSearch.Length run = length == RateSearch.Length.WARMUP ? RateSearch.Length.SHORT : length;
                        victim.keepDeadFor(run.seconds);
                        return trials.run(rate, run);
                    });
            long oneDeadKeys = oneDead.peak().worst().keysPerSecond();
            if (!stage.tarn().replicas().equals(replicas)) {
                throw new TarnException(
                        ErrorCode.UNAVAILABLE, "Replicas moved during the search, so it didn't measure a dead server");
            }
            double generatorBusy = well.peak().usage().busy().getOrDefault("readers", 0.0);
            return new Result(
                    wellKeys,
                    oneDeadKeys,
                    Math.round(well.lowestFailed() * shape.batchKeys()),
                    Math.round(oneDead.lowestFailed() * shape.batchKeys()),
                    generatorBusy,
                    generatorBusy > BUSY_GENERATOR || well.limitedByVoids() || oneDead.limitedByVoids());
        }
    }
}
