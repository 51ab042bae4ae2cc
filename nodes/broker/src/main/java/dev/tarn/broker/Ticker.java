package dev.tarn.broker;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tarn.broker.kafka.Restart;
import dev.tarn.proto.DiskStamp;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the disk's stamp moving and the voters told, so that they would know an earlier state of it for what it is. */
final class Ticker implements AutoCloseable {
    static final long PERIOD_MS = 200;

    private static final int MAX_FAILURES = 3;
    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);

    private final Disk disk;
    private final Spare spare;
    private final LongConsumer tellVoters;
    private final UnaryOperator<DiskStamp.Builder> takeStock;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-tick").daemon().factory());
    private int failures;
    private volatile boolean closing;

    Ticker(Disk disk, Spare spare, LongConsumer tellVoters, UnaryOperator<DiskStamp.Builder> takeStock) {
        this.disk = disk;
        this.spare = spare;
        this.tellVoters = tellVoters;
        this.takeStock = takeStock;
    }

    void start() {
        thread.scheduleWithFixedDelay(this::tick, PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    private void tick() {
        try {
            if (disk.isRunning()) {
                disk.update(stamp -> takeStock.apply(stamp).setTick(stamp.getTick() + 1));
                tellVoters.accept(disk.stamp().getTick());
            } else {
                // A node that waits is still a witness for the others.
                disk.update(stamp -> stamp);
            }
            failures = 0;
        } catch (IOException | RuntimeException failure) {
            // Not sooner, or the program that fills the disk would take this space too before it fails.
            if (failures == MAX_FAILURES - 2 && madeRoom()) {
                failures = 0;
            }
            // A trim or a deletion can get in the way of one.
            if (++failures == MAX_FAILURES && !closing) {
                LOG.error(
                        "Can't write the disk's stamp. The node stops, since a loss on this disk would go unseen",
                        failure);
                Restart.ifDiskIsFull(1);
            } else if (!closing) {
                LOG.warn("Can't write the disk's stamp now: {}", failure.toString());
            }
        }
    }

    private boolean madeRoom() {
        try {
            return spare.giveUpIfFull();
        } catch (IOException failure) {
            LOG.warn("Can't give up the spare file: {}", failure.toString());
            return false;
        }
    }

    /** Ticks go on while Kafka closes its files, and may then fail. */
    void expectClose() {
        closing = true;
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(thread, Duration.ofSeconds(2));
        if (disk.isRunning()) {
            tick();
        }
    }
}
