package dev.tarn.cli.export;

import dev.tarn.client.TarnClient;
import dev.tarn.log.Ledger;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Rewrites;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.EventNotes;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Exports the rows that were pushed. They come from the log, which has a held push's too. */
public final class BatchScan {
    private final TarnClient client;
    private final Dataset dataset;
    private final DatasetCodec codec;
    private final ExportFile out;
    private final long ledgerEnd;
    private final ErasedKeys erased;
    private final LongAdder deletes = new LongAdder();

    public BatchScan(TarnClient client, Dataset dataset, ExportFile out) {
        this.client = client;
        this.dataset = dataset;
        this.codec = DatasetCodec.of(dataset);
        this.out = out;
        ledgerEnd = dataset.hasLedger()
                ? TarnClient.await(
                        client.admin().erasures(dataset.getSpec().getName()).ledgerEnd(dataset.getId()))
                : 0;
        erased = TarnClient.await(Ledger.of(client.log(), dataset).keys(ledgerEnd));
    }

    /** For a checkpoint, those of the push beneath it. Returns how many deletes it passed over. */
    public long run(Push push) {
        Optional<Push> pushed = States.pushBeneath(dataset, push.getId()).map(rows -> Rewrites.storage(dataset, rows));
        pushed.ifPresent(rows -> IntStream.range(0, Partitions.of(dataset, rows))
                .parallel()
                .forEach(partition -> scan(rows, partition)));
        if (out.isBackup()) {
            addErasures();
        }
        return deletes.sum();
    }

    private void addErasures() {
        TarnClient.await(Ledger.of(client.log(), dataset).read(0, ledgerEnd, entries -> {
            entries.stream()
                    .flatMap(entry -> entry.record().getErasure().getPrintsList().stream())
                    .forEach(print ->
                            out.add(KeptKey.newBuilder().setErased(print).build()));
            return CompletableFuture.completedFuture(true);
        }));
    }

    private void scan(Push push, int partition) {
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
                            if (EventNotes.isKey(push.getRewrites() != 0 ? push.getRewrites() : push.getId(), key)) {
                                return;
                            }
                            if (codec.updates().isUnfinished(value, 0, value.length)) {
                                deletes.increment();
                            } else if (!erased.contains(codec.placement(), key)) {
                                out.add(codec, key, known.decode(value));
                            }
                        });
                    }
                });
        if (!BlockTotals.of(manifest).equals(totals.get())) {
            throw new TarnException(ErrorCode.CORRUPT, "Partition " + partition + " doesn't match the push's manifest");
        }
    }
}
