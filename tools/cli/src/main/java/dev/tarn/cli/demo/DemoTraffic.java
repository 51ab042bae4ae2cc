package dev.tarn.cli.demo;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/** An application: it batch-gets on a fixed schedule, checks every value, and streams updates. */
final class DemoTraffic implements AutoCloseable {
    static final int KEYS_PER_READ = 100;
    /** The whole cluster shares this machine, so a small one gets less load. */
    static final int REQUEST_INTERVAL_MS = Runtime.getRuntime().availableProcessors() < 8 ? 100 : 20;

    private final RecordDataset dataset;
    private final DemoScreen screen;
    // The fields below belong to this one thread.
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nextRevision = DemoData.FIRST_STREAMED_REVISION;

    DemoTraffic(RecordDataset dataset, DemoScreen screen) {
        this.dataset = dataset;
        this.screen = screen;
    }

    void startReading() {
        thread.scheduleAtFixedRate(this::read, 0, REQUEST_INTERVAL_MS, MILLISECONDS);
        thread.scheduleAtFixedRate(screen::showSecond, 1, 1, SECONDS);
    }

    void startWriting() {
        thread.scheduleAtFixedRate(this::write, 0, REQUEST_INTERVAL_MS, MILLISECONDS);
    }

    @Override
    public void close() {
        thread.close();
    }

    private void read() {
        List<Long> users =
                random.longs(KEYS_PER_READ, 0, DemoData.USERS).boxed().toList();
        long start = System.nanoTime();
        dataset.getAllAsync(users, ReadOptions.DEFAULT)
                .whenCompleteAsync(
                        (result, failure) -> {
                            if (failure == null) {
                                screen.read(System.nanoTime() - start, result, countWrong(users, result));
                            } else {
                                screen.readFailed(failure);
                            }
                        },
                        thread);
    }

    private static long countWrong(List<Long> users, ReadResult<GenericRecord> result) {
        return IntStream.range(0, users.size())
                .filter(index -> !DemoData.isRight(
                        users.get(index), result.version(), result.values().get(index)))
                .count();
    }

    private void write() {
        long user = random.nextLong(DemoData.ACTIVE_USERS);
        RecordWrite put = RecordWrite.put(user, DemoData.value(user, nextRevision++));
        dataset.writeAsync(List.of(put)).thenAccept(result -> {
            if (result.saved()) {
                screen.writeSaved();
            }
        });
    }
}
