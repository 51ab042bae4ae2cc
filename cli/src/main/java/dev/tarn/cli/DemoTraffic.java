package dev.tarn.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Write;
import dev.tarn.records.DatasetCodec;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;

/** An application: it batch-gets on a fixed schedule, checks every value, and streams updates. */
final class DemoTraffic implements AutoCloseable {
    static final int KEYS_PER_READ = 100;
    static final int REQUEST_INTERVAL_MS = 20;

    private final RawDataset dataset;
    private final DatasetCodec codec;
    private final DemoScreen screen;
    // The fields below belong to this one thread.
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final SplittableRandom random = new SplittableRandom(1);
    private long nextRevision = DemoData.FIRST_STREAMED_REVISION;

    DemoTraffic(RawDataset dataset, DatasetCodec codec, DemoScreen screen) {
        this.dataset = dataset;
        this.codec = codec;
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
        long[] users = random.longs(KEYS_PER_READ, 0, DemoData.USERS).toArray();
        List<byte[]> keys = Arrays.stream(users).mapToObj(codec.keys()::fromJava).toList();
        long start = System.nanoTime();
        dataset.getAllAsync(keys, ReadOptions.DEFAULT).whenComplete((result, failure) -> {
            long nanos = System.nanoTime() - start;
            if (failure != null) {
                screen.readFailed(failure);
            } else {
                thread.execute(() -> screen.read(nanos, result, countWrong(users, result)));
            }
        });
    }

    private long countWrong(long[] users, ReadResult<byte[]> result) {
        return IntStream.range(0, users.length)
                .filter(index -> {
                    byte[] value = result.values().get(index);
                    return !DemoData.isRight(
                            users[index], result.version(), value == null ? null : codec.values().toRecord(value));
                })
                .count();
    }

    private void write() {
        ObjectNode row = DemoData.row(random.nextLong(DemoData.ACTIVE_USERS), nextRevision++);
        Write put = Write.put(codec.keys().fromJsonRow(row), codec.values().fromJsonRow(row));
        dataset.writeAsync(List.of(put)).thenAccept(result -> {
            if (result.saved()) {
                screen.writeSaved();
            }
        });
    }
}
