package dev.tarn.server;

import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Push;
import dev.tarn.proto.Reply;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.DeleteSeals;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.DeleteRules;
import dev.tarn.server.work.Activity;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a sealed push whose ordered deletes are stale take those of the served version. Its pusher may be long gone. */
final class Resealer {
    private static final Logger LOG = LoggerFactory.getLogger(Resealer.class);
    private static final long REVIEW_MS = 1_000;
    private static final long RETRY_MS = 3_000;
    private static final long PAGE_TIMEOUT_MS = 60_000;
    private static final int PARTITIONS_AT_ONCE = 8;
    /** As long as a pusher waits for a version that may be lost. */
    private static final int ROUNDS_FOR_A_LOST_VERSION = 40;

    private final Errands errands;
    private final Activity activity;
    private final Set<Long> busy = new HashSet<>();
    private final AtomicLong ids = new AtomicLong();

    Resealer(Errands errands, Activity activity) {
        this.errands = errands;
        this.activity = activity;
    }

    void start() {
        activity.repeat(
                REVIEW_MS,
                () -> errands.state().getDatasetsMap().values().forEach(dataset -> {
                    if (due(dataset).isPresent() && busy.add(dataset.getId())) {
                        work(dataset.getId(), 1);
                    }
                }));
    }

    /** One that isn't held comes first, since somebody waits for it. */
    private Optional<Push> due(Dataset dataset) {
        return dataset.getPushesList().stream()
                .filter(push -> push.getStage() == Push.Stage.SEALED && push.getStaleDeletes())
                .min(Comparator.comparing(Push::getHeld))
                .filter(_ -> errands.inCharge(dataset));
    }

    private void work(long datasetId, int round) {
        Dataset dataset = States.dataset(errands.state(), datasetId).orElse(Dataset.getDefaultInstance());
        Push push = due(dataset).orElse(null);
        if (push == null) {
            busy.remove(datasetId);
            return;
        }
        activity.when(reseal(dataset, push), _ -> activity.after(REVIEW_MS, () -> work(datasetId, 1)), cause -> {
            LOG.warn(
                    "A push to {} has yet to take over the ordered deletes: {}",
                    dataset.getSpec().getName(),
                    cause.getMessage());
            if (round >= ROUNDS_FOR_A_LOST_VERSION
                    && dataset.getLogFault().getKind() == LogFault.Kind.RECORDS_MISSING) {
                errands.abort(
                        dataset,
                        push.getId(),
                        "It can't take over the ordered deletes of the served version, of which the log has lost a part."
                                + " Push again, with "
                                + Check.LOST_DELETES.flagOrSparkOption(
                                        States.currentVersion(dataset).getNumber())
                                + " to do without those deletes");
            }
            activity.after(RETRY_MS, () -> work(datasetId, round + 1));
        });
    }

    private CompletableFuture<Reply> reseal(Dataset dataset, Push push) {
        SealPush rows = SealPush.newBuilder()
                .setPushId(push.getId())
                .setManifest(push.hasRows() ? push.getRows() : push.getManifest())
                .setDeletesOf(DeleteRules.source(dataset))
                .setSealId(newId())
                .build();
        return errands.inEachPartition(dataset, push.getId(), PARTITIONS_AT_ONCE, (address, partition, _) -> {
                    ScanRows.Builder scan = ScanRows.newBuilder()
                            .setDatasetId(dataset.getId())
                            .setPartition(partition)
                            .setVersion(States.currentVersion(dataset).getNumber())
                            .setDoublings(dataset.getSpec().getDoublings())
                            .setDeletesTo(push.getId())
                            .setScanId(newId())
                            .setMinPosition(Partitions.at(push.getCutList(), partition));
                    CompletableFuture<RowPage> last = new CompletableFuture<>();
                    follow(address, scan, last);
                    return last;
                })
                .thenCompose(parts ->
                        errands.send(dataset, Command.newBuilder().setResealPush(DeleteSeals.with(rows, parts))));
    }

    /** A chain of composed futures would grow with the pages. */
    private void follow(String address, ScanRows.Builder scan, CompletableFuture<RowPage> last) {
        errands.call(address, Call.newBuilder().setScanRows(scan), PAGE_TIMEOUT_MS)
                .thenApply(Reply::getRowPage)
                .whenComplete((page, failure) -> {
                    if (failure != null) {
                        last.completeExceptionally(failure);
                    } else if (page.getBeforeLoss() || page.getMayLackLost()) {
                        last.completeExceptionally(
                                new TarnException(ErrorCode.UNAVAILABLE, "The dataset's log has lost records"));
                    } else if (page.getLast()) {
                        last.complete(page);
                    } else {
                        follow(address, scan.setPage(scan.getPage() + 1), last);
                    }
                });
    }

    private long newId() {
        String unique =
                errands.node().name() + "/" + errands.resources().machine().processId() + "/" + ids.incrementAndGet();
        return KeyHash.of(unique.getBytes(StandardCharsets.UTF_8)) | 1;
    }
}
