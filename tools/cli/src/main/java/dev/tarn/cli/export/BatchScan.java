package dev.tarn.cli.export;

import dev.tarn.client.TarnClient;
import dev.tarn.log.Ledger;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushedRows;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.rows.EventNotes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** Exports the rows that were pushed. They come from the log, which has a held push's too. */
public final class BatchScan {
    private final TarnClient client;
    private final Dataset dataset;
    private final DatasetCodec codec;
    private final ExportFile out;
    private final long ledgerEnd;
    private final ErasedKeys erased;
    private final BackupGaps gaps;
    private final LongAdder deletes = new LongAdder();

    public BatchScan(TarnClient client, Dataset dataset, ExportFile out) {
        this.client = client;
        this.dataset = dataset;
        this.codec = DatasetCodec.of(dataset);
        this.out = out;
        gaps = new BackupGaps(dataset);
        ledgerEnd = dataset.hasLedger()
                ? TarnClient.await(
                        client.admin().erasures(dataset.getSpec().getName()).ledgerEnd(dataset.getId()))
                : 0;
        erased = TarnClient.await(Ledger.of(client.log(), dataset).keys(ledgerEnd));
    }

    /** For a checkpoint, those of the push beneath it. Returns how many deletes it passed over. */
    public long run(Push push) {
        States.pushBeneath(dataset, push.getId())
                .ifPresent(rows -> PushedRows.read(client, dataset, rows, (key, value) -> {
                    if (!EventNotes.isKey(rows.getRewrites() != 0 ? rows.getRewrites() : rows.getId(), key)) {
                        add(key, value);
                    }
                }));
        if (out.isBackup()) {
            addErasures();
        }
        return deletes.sum();
    }

    /** What a push of the file would not bring back. */
    List<String> gaps() {
        return gaps.ofRows();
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

    private void add(byte[] key, Optional<byte[]> value) {
        if (value.isEmpty()) {
            deletes.increment();
        } else if (!erased.contains(codec.placement(), key)) {
            out.add(codec, key, value.get());
            if (!out.isBackup()) {
                gaps.addRow(codec, value.get());
            }
        }
    }
}
