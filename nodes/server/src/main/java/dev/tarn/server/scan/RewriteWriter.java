package dev.tarn.server.scan;

import com.google.common.collect.Lists;
import dev.tarn.log.Ledger;
import dev.tarn.log.RewrittenErasures;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.layer.CarriedDeletes;
import dev.tarn.server.rows.EventNotes;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.BaseScan;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.erasure.StreamErasures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends one partition of a push to its rewrite's batch log, without the erased keys and those of other partitions, a step at a time under the budget. */
public final class RewriteWriter {
    private static final long PATIENCE_MS = 60_000;

    private final HostedReplica replica;
    private final Resources resources;
    private final Activity target;
    private final Base base;
    private final BaseScan scan;
    private final StreamErasures erasures;
    private final boolean withoutDictionary;
    /** A checkpoint's parts don't name their keys, so it is copied whole. */
    private final boolean isCheckpoint;

    private final boolean isPatch;

    /**
     * It leaves out the keys of the erasures up to its number, and of none past its position, by which readers know what it may lack. A
     * patch must keep the keys of all later erasures. The stream doesn't know their numbers, so in doubt the ledger decides.
     */
    private final long omitsThrough;

    private final long minPosition;
    private @Nullable CompletableFuture<ErasedKeys> ledger;
    private final BatchPartition batchLog;
    private final BatchAppender blocks;

    /** Whether a key stands for one of the ordered deletes that the push carries. They follow its rows. */
    private final Predicate<byte[]> isCarried;

    private final Predicate<byte[]> isNote;
    private final Predicate<byte[]> isOwn;

    private final CompletableFuture<PartitionManifest> result = new CompletableFuture<>();
    private long deletes;
    private long deletesFrom;
    private long erasuresFrom;
    private boolean rowsEnded;

    /** @param erasedAt the offset of the latest erasure of the key that it stands for, or -1 */
    private record Row(byte[] key, byte[] stored, byte[] named, long erasedAt) {}

    private record Rows(List<Row> own, long bytesRead) {}

    private record Step(long bytes, boolean last, PartitionManifest saved) {}

    /** Whether the replica knows every erasure that the rewrite is to leave out. */
    public static boolean canStart(HostedReplica replica, long pushId) {
        int partition = replica.streamPartition();
        return replica.base(pushId)
                .map(HostedBase::push)
                .filter(push -> push.getRewrites() != 0 && push.getCarriesErasures())
                .filter(push -> replica.canAnswer(push.getCut(partition), push.getMinPosition(partition)))
                .isPresent();
    }

    public RewriteWriter(HostedReplica replica, long pushId, long attempt) {
        this.replica = replica;
        resources = replica.host().resources();
        Supplier<TarnException> unready =
                () -> new TarnException(ErrorCode.UNAVAILABLE, replica + " is not ready to rewrite that push");
        HostedBase rewrite =
                replica.base(pushId).filter(_ -> canStart(replica, pushId)).orElseThrow(unready);
        long original = rewrite.push().getRewrites();
        target = rewrite.activity();
        withoutDictionary = rewrite.push().getWithoutDictionary();
        Push layer = States.neededPushes(replica.dataset()).stream()
                .filter(push -> push.getId() == original)
                .findFirst()
                .orElseThrow(unready);
        base = replica.bases().rowsOf(layer).orElseThrow(unready);
        isCheckpoint = layer.hasOver();
        scan = new BaseScan(base);
        erasures = new StreamErasures(
                replica.stream(), KeyPlacement.of(replica.dataset().getSpec()));
        isPatch = layer.getPatch();
        omitsThrough = rewrite.push().getWritesBack() ? 0 : rewrite.push().getOmitsThrough();
        minPosition = rewrite.push().getMinPosition(replica.streamPartition());
        batchLog = BatchPartition.of(replica, pushId);
        blocks = new BatchAppender(batchLog, attempt);
        isCarried = key -> Checkpoint.isPartKey(original, key);
        KeyShare share = replica.share(replica.dataset().getSpec().getDoublings());
        isNote = key -> EventNotes.isKey(original, key);
        isOwn = isNote.or(share::has);
    }

    public CompletableFuture<PartitionManifest> run() {
        work(() -> coding().firstBlock())
                .thenCompose(
                        dictionary -> dictionary.map(blocks::addBlock).orElse(CompletableFuture.completedFuture(0L)))
                .thenApply(_ -> new Step(0, false, PartitionManifest.getDefaultInstance()))
                .whenCompleteAsync(this::stepped, resources.loop());
        return result;
    }

    private void stepped(Step step, @Nullable Throwable failure) {
        if (failure != null) {
            result.completeExceptionally(TarnException.from(failure));
        } else if (step.last()) {
            result.complete(step.saved().toBuilder()
                    .setDeletes(deletes)
                    .setDeletesFrom(deletes == 0 ? 0 : deletesFrom)
                    .build());
        } else {
            deletesFrom = deletes == 0 ? step.saved().getEndOffset() : deletesFrom;
            replica.host()
                    .inbound()
                    .run(
                            Budget.Use.PUSH,
                            replica.id().datasetId(),
                            PATIENCE_MS,
                            () -> (rowsEnded ? work(this::copyErasures) : copySome()).thenCompose(Function.identity()),
                            Step::bytes)
                    .whenCompleteAsync(this::stepped, resources.loop());
        }
    }

    /** It may read the disk. */
    private Coding coding() {
        return withoutDictionary ? base.coding().withoutDictionary() : base.coding();
    }

    private <T> CompletableFuture<T> work(Supplier<T> job) {
        return target.start(() -> replica.jobs().use(replica.activity(), resources.slowWork(), job));
    }

    private CompletableFuture<CompletableFuture<Step>> copySome() {
        return work(this::readSome)
                .thenComposeAsync(
                        rows -> (rows.own().stream().anyMatch(this::isInDoubt)
                                        ? ledger()
                                        : CompletableFuture.completedFuture(ErasedKeys.NONE))
                                .thenComposeAsync(numbered -> work(() -> write(rows, numbered)), resources.loop()),
                        resources.loop());
    }

    private Rows readSome() {
        List<Row> own = new ArrayList<>();
        long[] bytes = {0};
        rowsEnded = !scan.step(resources.sizes().bulkChunk(), (key, stored) -> {
            bytes[0] += (long) key.length + stored.length;
            if (isCheckpoint) {
                own.add(new Row(key, stored, key, -1));
                return;
            }
            byte[] named = isCarried.test(key)
                    ? CarriedDeletes.deletedKey(stored)
                    : isNote.test(key) ? EventNotes.owner(stored).orElse(key) : key;
            if (isOwn.test(named)) {
                own.add(new Row(key, stored, named, omitsThrough == 0 ? -1 : erasures.offsetOf(named)));
            }
        });
        return new Rows(own, bytes[0]);
    }

    private boolean isInDoubt(Row row) {
        return omitsThrough > 0 && (isPatch || row.erasedAt() >= minPosition);
    }

    private CompletableFuture<ErasedKeys> ledger() {
        if (ledger == null) {
            int partitions = erasures.placement().partitions();
            int partition = replica.streamPartition();
            ledger = Ledger.of(resources.log(), replica.dataset())
                    .keys(omitsThrough, print -> ErasedKeys.partition(print, partitions) == partition);
        }
        return ledger;
    }

    private CompletableFuture<Step> write(Rows rows, ErasedKeys numbered) {
        Coding coding = coding();
        for (Row row : rows.own()) {
            if (isCheckpoint) {
                blocks.add(row.key(), row.stored());
            } else if (isInDoubt(row) ? !numbered.contains(erasures.placement(), row.named()) : row.erasedAt() < 0) {
                blocks.add(row.key(), base.coding().recode(row.stored(), coding));
                deletes += isCarried.test(row.key()) ? 1 : 0;
            }
        }
        return blocks.flush().thenApply(saved -> new Step(rows.bytesRead(), false, saved));
    }

    private CompletableFuture<Step> copyErasures() {
        List<KeyPrint> prints = new ArrayList<>();
        long end = erasures.store().state().position();
        erasuresFrom = erasures.scan(erasuresFrom, resources.sizes().bulkChunk(), prints::add);
        boolean last = erasuresFrom >= end;
        List<byte[]> lists = Lists.partition(prints, Limits.KEYS_PER_REQUEST).stream()
                .map(RewrittenErasures::block)
                .toList();
        long bytes = lists.stream().mapToLong(block -> block.length).sum();
        return StreamMarks.all(lists.stream().map(batchLog::append).toList())
                .thenCompose(_ -> blocks.flush())
                .thenApply(saved -> new Step(bytes, last, saved));
    }
}
