package dev.tarn.server.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.hash.Hashing;
import dev.tarn.proto.Digest;
import dev.tarn.proto.DigestResult;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyShare;
import dev.tarn.protocol.TarnException;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import dev.tarn.store.stream.StreamState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sums up what a version reads as at one exact position. The replica stands there only until it has taken a snapshot,
 * which is then read in short jobs, under the budget for copies.
 * The sum doesn't depend on the rows' order.
 */
public final class Digester {
    private static final long WAIT_MS = 30_000;
    private static final long PATIENCE_MS = 600_000;
    private static final int ROW_OVERHEAD_BYTES = 256;

    private final HostedReplica replica;
    private final Resources resources;
    private final Activity activity;
    private final StreamWriter writer;
    private final Digest request;
    private final CompletableFuture<DigestResult> result = new CompletableFuture<>();
    private final Budget budget;

    private boolean done;
    private @Nullable TarnException refusal;
    private long keys;
    private long sum;

    public Digester(HostedReplica replica, Digest request, Budget budget) {
        this.budget = budget;
        this.replica = replica;
        this.request = request;
        resources = replica.host().resources();
        activity = replica.activity();
        writer = replica.writer();
    }

    public CompletableFuture<DigestResult> run() {
        HeldVersion version = replica.view().version(request.getVersion());
        if (version == null || !replica.view().serving()) {
            throw notServed();
        }
        long position = request.getPosition();
        writer.hold(position);
        replica.waiters()
                .until(() -> replica.position() >= position, WAIT_MS)
                .thenCompose(
                        reached -> replica.jobs().use(activity, resources.live().work(), () -> snapshot(version)))
                .thenCompose(outcome -> outcome)
                .whenComplete((rows, failure) -> {
                    writer.release(position);
                    if (failure == null) {
                        step(rows);
                    } else {
                        result.completeExceptionally(TarnException.from(failure));
                    }
                });
        return result;
    }

    /** A refusal is routine, and so is returned: what a job throws counts as a fault of the files. */
    private CompletableFuture<RowCursor> snapshot(HeldVersion version) {
        StreamState state = writer.settledState();
        if (state.position() != request.getPosition()) {
            return failedFuture(new TarnException(
                    state.position() > request.getPosition() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
                    "The replica is at position " + state.position() + ", not " + request.getPosition()));
        }
        KeyShare share = replica.share(request.getDoublings());
        if (!state.complete() || state.trim() > version.cut() || !writer.keeps(share)) {
            return failedFuture(notServed());
        }
        return completedFuture(writer.snapshot(version.layers()).limitTo(share));
    }

    private void step(RowCursor rows) {
        budget.run(
                        Budget.Use.REBUILD,
                        replica.id().datasetId(),
                        PATIENCE_MS,
                        () -> replica.jobs().use(activity, resources.slowWork(), () -> addSome(rows)),
                        Long::longValue)
                .whenComplete((_, failure) -> stepped(rows, failure));
    }

    private void stepped(RowCursor rows, @Nullable Throwable failure) {
        if (failure == null && !done) {
            step(rows);
            return;
        }
        rows.close();
        if (failure != null) {
            result.completeExceptionally(TarnException.from(failure));
        } else if (refusal != null) {
            result.completeExceptionally(refusal);
        } else {
            result.complete(
                    DigestResult.newBuilder().setKeys(keys).setDigest(sum).build());
        }
    }

    /** Returns about how many bytes that took. */
    private long addSome(RowCursor rows) {
        long bytes = 0;
        for (; bytes < resources.sizes().bulkChunk(); bytes += ROW_OVERHEAD_BYTES) {
            try {
                RowCursor.Row row = rows.next();
                if (row == null) {
                    done = true;
                    break;
                }
                byte[] value = rows.value(row);
                count(row.key(), value);
                bytes += value.length;
            } catch (RowCursor.Oversized row) {
                if (row.onlyForThisHeap()) {
                    // A server with a larger heap would come to another sum.
                    refusal = row;
                    done = true;
                    break;
                }
                count(row.key(), "0".getBytes(UTF_8));
            }
        }
        return bytes;
    }

    private void count(byte[] key, byte[] value) {
        keys++;
        sum += Hashing.farmHashFingerprint64()
                .newHasher(2 * Long.BYTES)
                .putLong(KeyHash.of(key))
                .putLong(KeyHash.of(value))
                .hash()
                .asLong();
    }

    private TarnException notServed() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't serve version " + request.getVersion());
    }
}
