package dev.tarn.cli.write;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.net.ElapsedClock;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.StreamScan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What a {@link Rerun} reads from a real dataset's log. */
final class LoggedIds implements Rerun.Stream {
    private final TarnClient client;
    private final Dataset dataset;
    private final boolean confirmed;
    private final Supplier<Long> clockOffsetMs;

    /** @param confirmed whether to go on where the log can't tell what an earlier run has sent */
    LoggedIds(TarnClient client, Dataset dataset, boolean confirmed) {
        this.client = client;
        this.dataset = dataset;
        this.confirmed = confirmed;
        clockOffsetMs =
                Suppliers.memoize(() -> await(Cut.logTime(client, dataset)).toEpochMilli() - elapsedMs());
    }

    @Override
    public long nowMs() {
        return clockOffsetMs.get() + elapsedMs();
    }

    @Override
    public List<Rerun.Send> sends(Change change, long fromMs) {
        if (!dataset.getTakesIds()) {
            return List.of();
        }
        List<Rerun.Send> sends = new ArrayList<>();
        ByteString key = ByteString.copyFrom(change.key());
        IntStream partition = IntStream.of(KeyPlacement.of(dataset.getSpec()).partition(change.key()));
        ask(() -> StreamScan.readIds(client, dataset, partition, fromMs, nowMs(), false, (write, sentMs) -> {
            if (sentMs >= fromMs && write.getKey().equals(key) && write.getId().equals(change.id())) {
                // Feeds have windows too, but theirs have a start.
                sends.add(new Rerun.Send(
                        sentMs, write.hasWindow() && write.getWindow().getFromMs() == 0));
            }
        }));
        return sends;
    }

    @Override
    public void forEachId(long fromMs, long untilMs, BiConsumer<byte[], String> reader) {
        ask(() -> StreamScan.readIds(
                client,
                dataset,
                IntStream.range(0, dataset.getSpec().getPartitions()),
                fromMs,
                untilMs,
                true,
                (write, _) -> reader.accept(write.getKey().toByteArray(), write.getId())));
    }

    private void ask(Runnable question) {
        try {
            question.run();
        } catch (TarnException e) {
            if (e.code() != ErrorCode.FORBIDDEN && e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            if (!confirmed) {
                throw new TarnException(
                        e.code(),
                        "With --id, the log must show which rows an earlier run has sent, and it can't be read: "
                                + e.getMessage() + ". To go on, though additions and appends that were sent over 10"
                                + " minutes before their turn count twice, add " + Check.UNCHECKED_IDS.flag(),
                        e);
            }
        }
    }

    private static long elapsedMs() {
        return TimeUnit.NANOSECONDS.toMillis(ElapsedClock.nowNanos());
    }
}
