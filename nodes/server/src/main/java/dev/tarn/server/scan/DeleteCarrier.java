package dev.tarn.server.scan;

import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.server.layer.CarriedDeletes;
import dev.tarn.server.rows.RowCursor;
import java.util.concurrent.CompletableFuture;

/** Appends a snapshot's {@link CarriedDeletes} to a push's batch log, a step for each page of a scan. */
final class DeleteCarrier {
    private final CarriedDeletes deletes;
    private final BatchAppender blocks;
    private final long attempt;
    private final long position;

    DeleteCarrier(BatchPartition log, ScanRows call, RowCursor cursor) {
        deletes = cursor.deletesFor(call.getDeletesTo());
        attempt = call.getScanId();
        position = cursor.position();
        blocks = new BatchAppender(log, attempt);
    }

    /** Blocks while it reads. */
    CompletableFuture<RowPage> fill(RowPage.Builder page) {
        page.setLast(!deletes.step(blocks::add)).setAttempt(attempt).setPosition(position);
        return blocks.flush().thenApply(saved -> page.setDeletes(saved).build());
    }
}
