package dev.tarn.push;

import dev.tarn.client.Internal;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.rules.Rewrites;
import dev.tarn.push.write.StreamScan;
import dev.tarn.records.DatasetCodec;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;

/** Reads a sealed push's rows from the log. It blocks, and needs the read right. */
@Internal
public final class PushedRows {
    private PushedRows() {}

    /** Several threads call the reader. It gets each key with its value, which is empty for a delete. */
    public static void read(
            TarnClient client, Dataset dataset, Push push, BiConsumer<byte[], Optional<byte[]>> reader) {
        Push stored = Rewrites.storage(dataset, push);
        StreamScan.forEachPartition(
                Partitions.of(dataset, stored), partition -> read(client, dataset, stored, partition, reader));
    }

    private static void read(
            TarnClient client, Dataset dataset, Push push, int partition, BiConsumer<byte[], Optional<byte[]>> reader) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        Set<Long> attempts = Set.copyOf(push.getManifest().getAttemptsList());
        PartitionManifest manifest = push.getManifest().getPartitions(partition);
        AtomicReference<BlockTotals> totals = new AtomicReference<>(BlockTotals.NONE);
        AtomicReference<Coding> coding = new AtomicReference<>();
        new LogRange(client.log(), Topic.batch(dataset.getId(), push.getId()), partition)
                .read(0, manifest.getEndOffset(), record -> {
                    Block block = Block.parse(record.value());
                    Coding known = Objects.requireNonNullElseGet(coding.get(), () -> Coding.of(block));
                    coding.set(known);
                    if (attempts.contains(block.attempt())) {
                        totals.accumulateAndGet(block.totals(), BlockTotals::plus);
                        block.forEach((key, value) -> {
                            reader.accept(
                                    key,
                                    codec.updates().isUnfinished(value, 0, value.length)
                                            ? Optional.empty()
                                            : Optional.of(known.decode(value)));
                        });
                    }
                });
        if (!BlockTotals.of(manifest).equals(totals.get())) {
            throw new TarnException(ErrorCode.CORRUPT, "Partition " + partition + " doesn't match the push's manifest");
        }
    }
}
