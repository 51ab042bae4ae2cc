package dev.tarn.client;

import com.google.common.collect.Lists;
import dev.tarn.client.control.CommandSender;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckLedgers;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DescribeErasure;
import dev.tarn.proto.Erase;
import dev.tarn.proto.ErasureReport;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.proto.Reply;
import dev.tarn.proto.TakeOverLedger;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.OtherLedgers;
import dev.tarn.protocol.control.SameKeys;
import dev.tarn.records.DatasetCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Erases keys of one dataset. An erased key is absent in every version from then on, whatever is pushed or written, and that can't be
 * undone. No method blocks. An erasure completes with its number, and may safely be repeated.
 */
public final class ErasureAdmin {
    private final Admin admin;
    private final CommandSender commands;
    private final String name;

    /** Names what may still hold an erasure's bytes. */
    public record Status(List<String> waitingFor) {
        public boolean purged() {
            return waitingFor.isEmpty();
        }
    }

    ErasureAdmin(Admin admin, CommandSender commands, String name) {
        this.admin = admin;
        this.commands = commands;
        this.name = name;
    }

    /** Keys are given as for a read. Later reads in the session find them absent at once, and all others within their lag. */
    public CompletableFuture<Long> erase(List<?> keys, Session session) {
        List<Object> copy = new ArrayList<>(keys);
        return erase(codec -> Lists.transform(copy, codec.keys()::fromJava), session);
    }

    /** Erases all keys that begin with one of these. A prefix has a part for each column that the dataset is placed by. */
    public CompletableFuture<Long> erasePrefixes(List<?> prefixes, Session session) {
        List<Object> copy = new ArrayList<>(prefixes);
        return erase(codec -> Lists.transform(copy, codec.prefixes()::fromJava), session);
    }

    /**
     * The other datasets whose keys or prefixes have the columns of this one's keys, or of its prefixes. An erasure doesn't reach them,
     * and a job may have copied the rows there.
     */
    public CompletableFuture<List<String>> datasetsWithSameKey(boolean prefix) {
        return admin.describe(name).thenApply(dataset -> SameKeys.others(admin.state(), dataset.getSpec(), prefix));
    }

    /** For callers that encode the keys and prefixes themselves. */
    public CompletableFuture<Long> erase(Function<DatasetCodec, List<byte[]>> keys, Session session) {
        return admin.describe(name).thenCompose(dataset -> {
            DatasetCodec codec = DatasetCodec.of(dataset);
            codec.requireKeyTypes();
            return erase(
                    dataset,
                    Lists.transform(keys.apply(codec), key -> {
                        Limits.checkKey(key);
                        return ErasedKeys.print(codec.placement(), key);
                    }),
                    session);
        });
    }

    /** For the erasures of another ledger, whose dataset must have the same key and be placed by the same columns. */
    public CompletableFuture<Long> erase(Dataset dataset, List<KeyPrint> prints, Session session) {

        Limits.check("The number of an erasure's keys", prints.size(), Limits.KEYS_PER_REQUEST);
        session.bind(dataset);
        Erase.Builder erase = Erase.newBuilder()
                .setDatasetId(dataset.getId())
                .setKeys(KeyPrints.newBuilder().addAllPrints(prints));
        return call(Call.newBuilder().setErase(erase)).thenApply(report -> {
            report.getPositionsMap()
                    .forEach((partition, position) -> session.observe(dataset.getLossVersion(), partition, position));
            return report.getNumber();
        });
    }

    /** Whether the bytes of an erasure's keys have left the cluster's disks. */
    public CompletableFuture<Status> status(long erasure) {
        return admin.describe(name)
                .thenCompose(dataset -> call(Call.newBuilder()
                        .setDescribeErasure(DescribeErasure.newBuilder()
                                .setDatasetId(dataset.getId())
                                .setNumber(erasure))))
                .thenApply(report -> new Status(List.copyOf(report.getWaitingForList())));
    }

    /** No erasure that was saved before this call has a higher number. The dataset of that id may have been deleted. */
    public CompletableFuture<Long> ledgerEnd(long datasetId) {
        return call(Call.newBuilder().setFindLedgerEnd(datasetId)).thenApply(ErasureReport::getNumber);
    }

    /** Erases all that the dataset of that id has erased, and completes with the number of keys and prefixes that were new. */
    public CompletableFuture<Long> takeOver(long ledger) {
        return admin.describe(name)
                .thenCompose(dataset -> {
                    TakeOverLedger.Builder takeover = TakeOverLedger.newBuilder()
                            .setDatasetId(dataset.getId())
                            .setSourceId(ledger)
                            .setNamesake(OtherLedgers.named(admin.state(), name).contains(ledger));
                    // A deleted dataset erases no more, and the caller may have no right on it.
                    return takeover.getNamesake()
                            ? CompletableFuture.completedFuture(takeover)
                            : ledgerEnd(ledger).thenApply(takeover::setThrough);
                })
                .thenCompose(takeover -> call(Call.newBuilder().setTakeOverLedger(takeover)))
                .thenApply(ErasureReport::getKeys);
    }

    /** Lets loads go on without the erasures of the dataset of that id. Its own backups and Avro exports are still loaded without the erased rows. */
    public CompletableFuture<Dataset> leave(long ledger) {
        return admin.describe(name)
                .thenCompose(
                        dataset -> admin.change(dataset, Command.newBuilder().setSettleLedger(ledger)));
    }

    /** Saves the erasures that the log has lost and replicas still know. Accepting a loss does that too, but doesn't report on it. */
    @Internal
    public CompletableFuture<ErasureReport> recover(Dataset dataset) {
        return call(Call.newBuilder().setRecoverErasures(dataset.getId()));
    }

    /** Fails with CONFLICT if an operator must first take over or leave a ledger. */
    @Internal
    public CompletableFuture<?> check(CheckLedgers load) {
        return call(Call.newBuilder().setCheckLedgers(load));
    }

    /** Saves keys that are erased only if the push comes to be served. */
    @Internal
    public CompletableFuture<?> propose(Dataset dataset, long pushId, List<KeyPrint> prints) {

        return call(Call.newBuilder()
                .setErase(Erase.newBuilder()
                        .setDatasetId(dataset.getId())
                        .setPushId(pushId)
                        .setKeys(KeyPrints.newBuilder().addAllPrints(prints))));
    }

    private CompletableFuture<ErasureReport> call(Call.Builder call) {
        return commands.call(call.build(), CommandSender.TIMEOUT_MS).thenApply(Reply::getErasureReport);
    }
}
