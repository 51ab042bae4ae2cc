package dev.tarn.server.scan;

import dev.tarn.proto.ChangeCursor;
import dev.tarn.proto.ChangePage;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ReadChanges;
import dev.tarn.protocol.ChangeSizes;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.read.Quotas;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import io.micrometer.core.instrument.Counter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Answers the consumers of changes, under the budget for pushes, and keeps nothing of them. Call it on the loop alone. */
public final class ChangePages {
    private static final long CATCH_UP_MS = 500;
    private static final long PATIENCE_MS = 2_000;

    private final Resources resources;
    private final Budget outbound;
    private final Counter rowsSent;

    /** Apart from that of gets, so that no snapshot has an application's reads refused. */
    private final Quotas quotas = new Quotas();

    public ChangePages(Resources resources, Budget outbound) {
        this.resources = resources;
        this.outbound = outbound;
        rowsSent = resources.meters().counter("tarn.server.changed.rows");
    }

    public CompletableFuture<ChangePage> answer(HostedReplica replica, ReadChanges call, long arrivedMs) {
        check(call);
        long floor = Math.max(call.getCursor().getFloor(), call.getCursor().getPosition());
        if (call.getMaxLagMs() > 0 && replica.lagMs() > call.getMaxLagMs()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica lags by " + replica.lagMs() + " ms");
        }
        requireSameHistory(replica, call);
        return replica.waiters()
                .until(() -> replica.position() >= floor, CATCH_UP_MS)
                .thenCompose(_ -> begin(replica, call, floor, arrivedMs));
    }

    private CompletableFuture<ChangePage> begin(HostedReplica replica, ReadChanges call, long floor, long arrivedMs) {
        requireSameHistory(replica, call);
        Dataset dataset = replica.dataset();
        Replica view = replica.view();
        ChangePage.Builder page = ChangePage.newBuilder()
                .setCurrentVersion(States.currentVersion(dataset).getNumber())
                .setSchemas(dataset.getSchemasCount());
        if (view.freshAsOfMs() != Freshness.NEVER) {
            page.setFreshMs(view.freshness().relativeTo(arrivedMs));
        }
        if (replica.position() < floor) {
            throw new TarnException(ErrorCode.SESSION_AHEAD, "The replica has not caught up with the token");
        }
        ChangeCursor cursor = call.getCursor();
        if (cursor.getCaughtUp() && cursor.getPosition() == replica.position() && view.serves(call.getVersion())) {
            return CompletableFuture.completedFuture(page.setCursor(cursor).build());
        }
        if (quotas.cutoff(dataset, resources.loop()) > 0) {
            throw new TarnException(ErrorCode.OVERLOADED, "The consumers of changes are over the dataset's read quota");
        }
        int pageBytes = Math.min(ChangeSizes.PAGE_BYTES, resources.sizes().bulkChunk());
        Supplier<CompletableFuture<ChangedRows.Filled>> job = () -> {
            try {
                return CompletableFuture.completedFuture(
                        new ChangedRows(view, call, replica::dataset, page, pageBytes).fill());
            } catch (TarnException e) {
                if (e.code() != ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                // A page that meets a swap says nothing against the replica's files, as a failed job would.
                return CompletableFuture.failedFuture(e);
            }
        };
        return outbound.run(
                        Budget.Use.PUSH,
                        dataset.getId(),
                        PATIENCE_MS,
                        () -> replica.jobs()
                                .use(replica.activity(), resources.slowWork(), job)
                                .thenCompose(Function.identity()),
                        ChangedRows.Filled::costBytes)
                .thenApply(ChangedRows.Filled::page)
                .thenApply(filled -> {
                    requireSameHistory(replica, call);
                    quotas.charge(dataset, filled.getRowsCount(), filled.getSerializedSize());
                    rowsSent.increment(filled.getRowsCount());
                    // The rows may have a schema that came while they were read.
                    return filled.toBuilder()
                            .setSchemas(replica.dataset().getSchemasCount())
                            .build();
                });
    }

    private static void requireSameHistory(HostedReplica replica, ReadChanges call) {
        Dataset dataset = replica.dataset();
        if (dataset.getLossesAccepted() != call.getLossesAccepted()
                || dataset.getSchemasCount() < call.getSchemas()
                || replica.predatesLoss()
                || replica.view().keptDoublings() > call.getDoublings()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The replica and the caller differ by a loss, a schema or a growth");
        }
    }

    private static void check(ReadChanges call) {
        ChangeCursor cursor = call.getCursor();
        boolean negative = LongStream.of(
                        call.getPart(),
                        cursor.getPosition(),
                        cursor.getLayersDone(),
                        cursor.getLayer().getOffset(),
                        cursor.getLayer().getKeys(),
                        cursor.getExpiry().getOffset(),
                        cursor.getExpiry().getStragglers().getFrom(),
                        cursor.getExpiry().getCheckpoint().getOffset(),
                        cursor.getExpiry().getCheckpoint().getKeys())
                .anyMatch(number -> number < 0);
        if (negative || call.getPart() >= call.getParts()) {
            throw new TarnException(ErrorCode.INVALID, "The token is malformed. Pass it on exactly as it came");
        }
    }
}
