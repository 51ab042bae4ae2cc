package dev.tarn.broker;

import com.google.common.util.concurrent.MoreExecutors;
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

    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);

    private final Disk disk;
    private final LongConsumer tellVoters;
    private final UnaryOperator<DiskStamp.Builder> takeStock;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-tick").daemon().factory());
    private boolean failing;

    Ticker(Disk disk, LongConsumer tellVoters, UnaryOperator<DiskStamp.Builder> takeStock) {
        this.disk = disk;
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
            failing = false;
        } catch (IOException | RuntimeException failure) {
            if (!failing) {
                LOG.error("Can't write the disk's stamp, so a rollback of this disk might go unnoticed", failure);
            }
            failing = true;
        }
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(thread, Duration.ofSeconds(2));
        if (disk.isRunning()) {
            tick();
        }
    }
}
