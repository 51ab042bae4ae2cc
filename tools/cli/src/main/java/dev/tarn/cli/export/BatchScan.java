package dev.tarn.cli.export;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Exports the rows that were pushed. They come from the log, which has a held push's too. */
public final class BatchScan {
    private static final long LOG_TIMEOUT_S = 60;

    private final TarnClient client;
    private final Dataset dataset;
    private final DatasetCodec codec;
    private final ExportFile out;

    public BatchScan(TarnClient client, Dataset dataset, ExportFile out) {
        this.client = client;
        this.dataset = dataset;
        this.codec = DatasetCodec.of(dataset);
        this.out = out;
    }

    /** For a checkpoint, those of the push beneath it. */
    public void run(Push push) {
        Optional<Push> pushed = push.hasOver() ? States.push(dataset, push.getOver()) : Optional.of(push);
        pushed.ifPresent(rows -> IntStream.range(0, dataset.getSpec().getPartitions())
                .parallel()
                .forEach(partition -> scan(rows, partition)));
    }

    private void scan(Push push, int partition) {
        Set<Long> attempts = Set.copyOf(push.getManifest().getAttemptsList());
        PartitionManifest manifest = push.getManifest().getPartitions(partition);
        AtomicReference<BlockTotals> totals = new AtomicReference<>(BlockTotals.NONE);
        AtomicReference<Coding> coding = new AtomicReference<>();
        read(Topic.batch(dataset.getId(), push.getId()), partition, manifest.getEndOffset(), record -> {
            Block block = Block.parse(record);
            Coding known = Objects.requireNonNullElseGet(coding.get(), () -> Coding.of(block));
            coding.set(known);
            if (attempts.contains(block.attempt())) {
                totals.accumulateAndGet(block.totals(), BlockTotals::plus);
                block.forEach((key, value) -> {
                    if (!codec.updates().isUnfinished(value, 0, value.length)) {
                        out.add(codec, key, known.decode(value));
                    }
                });
            }
        });
        if (!BlockTotals.of(manifest).equals(totals.get())) {
            throw new TarnException(ErrorCode.CORRUPT, "Partition " + partition + " doesn't match the push's manifest");
        }
    }

    private void read(Topic topic, int partition, long to, Consumer<byte[]> action) {
        if (to == 0) {
            return;
        }
        try (Log.Cursor cursor = client.log().open(topic, partition, 0, LogRecord.NO_EPOCH)) {
            for (long next = 0; next < to; ) {
                List<LogRecord> records = await(cursor.next().completeOnTimeout(List.of(), LOG_TIMEOUT_S, SECONDS));
                if (records.isEmpty()) {
                    throw new TarnException(
                            ErrorCode.UNAVAILABLE, "The log doesn't answer, or the version is no longer kept");
                }
                records.stream()
                        .filter(record -> record.offset() < to)
                        .forEach(record -> action.accept(record.value()));
                next = records.getLast().offset() + 1;
            }
        }
    }
}
