package dev.tarn.cli.erase;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Ledger;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.SavedLedger;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.push.Inheritance;
import dev.tarn.push.PushJob;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A dataset's erasures, on their way to a file or to another dataset. Its methods block. */
public record LedgerCopy(SavedLedger saved) {
    private static final int FORMAT = 1;

    /** The dataset of that id may have been deleted. */
    public static LedgerCopy fromLog(TarnClient client, long datasetId, DatasetSpec spec) {
        SavedLedger.Builder saved =
                SavedLedger.newBuilder().setFormat(FORMAT).setSpec(spec).setDatasetId(datasetId);
        long end = await(client.admin().erasures(spec.getName()).ledgerEnd(datasetId));
        await(new Ledger(client.log(), Topic.ledger(datasetId)).read(0, end, entries -> {
            entries.forEach(
                    entry -> saved.addAllPrints(entry.record().getErasure().getPrintsList()));
            return CompletableFuture.completedFuture(true);
        }));
        return new LedgerCopy(saved.build());
    }

    /** Gzip's checksum shows a file that is damaged or cut short. */
    public static LedgerCopy fromFile(Path file) throws IOException {
        try (InputStream raw = Files.newInputStream(file);
                InputStream in = new GZIPInputStream(raw)) {
            SavedLedger saved = SavedLedger.parseFrom(in);
            Formats.refuseNewer(file.toString(), saved.getFormat(), FORMAT);
            if (!saved.hasSpec()) {
                throw new ZipException("It names no dataset");
            }
            return new LedgerCopy(saved);
        } catch (ZipException | EOFException | InvalidProtocolBufferException e) {
            throw new TarnException(
                    ErrorCode.INVALID, file + " is not a whole file from `tarn erase --save-ledger`", e);
        }
    }

    int size() {
        return saved.getPrintsCount();
    }

    /** An earlier file of that name stays until this one is whole, and for good if it has more. */
    void save(Path file) throws IOException {
        int dropped = Files.exists(file) && Files.size(file) > 0
                ? fromFile(file).beyond(this).size()
                : 0;
        if (dropped > 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "%s has %,d erased keys or prefixes that %s lacks. Apply them with `tarn erase %3$s --ledger %1$s`, or save to another file"
                            .formatted(file, dropped, saved.getSpec().getName()));
        }
        Path draft = file.resolveSibling(file.getFileName() + ".part");
        try (OutputStream raw = Files.newOutputStream(
                        draft,
                        StandardOpenOption.CREATE,
                        StandardOpenOption.TRUNCATE_EXISTING,
                        StandardOpenOption.SYNC);
                OutputStream out = new GZIPOutputStream(new BufferedOutputStream(raw, 1 << 20))) {
            saved.writeTo(out);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Erases those keys that the dataset hasn't erased yet, and returns their number. */
    long applyTo(TarnClient client, String name) {
        Dataset dataset = await(client.admin().describe(name));
        ErasureAdmin erasures = client.admin().erasures(name);
        Set<KeyPrint> missing = missingIn(client, dataset);
        for (List<KeyPrint> some : Iterables.partition(missing, Limits.KEYS_PER_REQUEST)) {
            await(erasures.erase(dataset, some, new Session()));
        }
        ClusterState state = client.admin().state();
        if (size() > 0 && !OtherLedgers.all(state).containsKey(saved.getDatasetId())) {
            // This is all that the cluster can know of that dataset, so its exports may now be loaded.
            await(erasures.leave(saved.getDatasetId()));
        }
        return missing.size();
    }

    /** Has the same happen if the push comes to be served. */
    public void proposeTo(TarnClient client, PushJob job, Inheritance choices) {
        if (choices.goesWithout(saved.getSpec())) {
            return;
        }
        job.propose(Sets.filter(
                missingIn(client, job.dataset()),
                print -> !job.target().erased().contains(print)));
    }

    private Set<KeyPrint> missingIn(TarnClient client, Dataset dataset) {
        if (size() == 0) {
            return Set.of();
        }
        OtherLedgers.requireFit(saved.getSpec(), dataset.getSpec());
        return beyond(fromLog(client, dataset.getId(), dataset.getSpec()));
    }

    private Set<KeyPrint> beyond(LedgerCopy other) {
        Set<KeyPrint> missing = new LinkedHashSet<>(saved.getPrintsList());
        other.saved.getPrintsList().forEach(missing::remove);
        return missing;
    }
}
