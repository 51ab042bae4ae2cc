package dev.tarn.server.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.Marks;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.ReplicaState;
import dev.tarn.server.layer.KeptKeys;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replication.RecordScreen;
import dev.tarn.server.replication.StreamWriter;
import dev.tarn.server.rows.KeyOrigins;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.work.Activity;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import dev.tarn.store.stream.StreamState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a replica's rows page by page, from a snapshot, under the budget for copies. A replica that has halted or
 * can't catch up answers too, with its lag: with the log gone it may hold the last copy. Call it on the loop alone.
 */
public final class RowScans {
    /** Each pins files. */
    private static final int MOST_OPEN = 8;

    private static final int PAGE_BYTES = 512 << 10;
    private static final int ROW_OVERHEAD_BYTES = 16;
    private static final long CATCH_UP_MS = 5_000;
    private static final long PATIENCE_MS = 20_000;
    private static final long IDLE_MS = 30_000;

    private record Id(long datasetId, int partition, long scanId) {}

    /** Does a page's work on a thread that may block. */
    private interface Filler {
        CompletableFuture<RowPage> fill(RowPage.Builder page);
    }

    private final Resources resources;
    private final Budget outbound;
    private final Map<Id, Scan> open = new HashMap<>();

    public RowScans(Resources resources, Budget outbound) {
        this.resources = resources;
        this.outbound = outbound;
    }

    public CompletableFuture<RowPage> answer(HostedReplica replica, ScanRows call) {
        if (call.getScanId() == 0) {
            HeldVersion version = requireWhole(replica, call.getVersion());
            replica.writer().requireKept(replica.share(call.getDoublings()));
            RowPage.Builder page = standing(replica);
            DatasetCodec codec = DatasetCodec.of(replica.dataset());
            return call.hasOriginOf()
                    ? replica.jobs()
                            .use(
                                    replica.activity(),
                                    resources.slowWork(),
                                    () -> KeyOrigins.addTo(
                                            page,
                                            version.layers(),
                                            codec,
                                            call.getOriginOf().toByteArray()))
                    : completedFuture(page.build());
        }
        Id id = new Id(call.getDatasetId(), call.getPartition(), call.getScanId());
        if (call.getPage() == 0 && !open.containsKey(id)) {
            if (open.size() >= MOST_OPEN) {
                throw new TarnException(ErrorCode.OVERLOADED, "This server is busy with other exports");
            }
            open.put(id, new Scan(id, replica));
        }
        Scan scan = open.get(id);
        if (scan == null || scan.nextPage != call.getPage()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The scan has ended, or is at another page");
        }
        return scan.next(call);
    }

    private static HeldVersion requireWhole(HostedReplica replica, long number) {
        HeldVersion version = replica.view().version(number);
        StreamState stream = replica.stream().state();
        if (version == null
                || (replica.predatesLoss() && replica.host().logLost().get().isEmpty() && !replica.halted())
                || (replica.blank() && !replica.view().caughtUp())
                || !stream.complete()
                || stream.trim() > version.cut()
                || replica.position() < version.minPosition()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't hold version " + number + " whole");
        }
        return version;
    }

    /** The caller must close it. */
    public static CompletableFuture<RowCursor> snapshot(HostedReplica replica, long number, int doublings) {
        return snapshot(replica, number, doublings, List.of());
    }

    private static CompletableFuture<RowCursor> snapshot(
            HostedReplica replica, long number, int doublings, List<LaterRecord> later) {
        HeldVersion version = requireWhole(replica, number);
        StreamWriter writer = replica.writer();
        RecordScreen screen = replica.screen();
        return replica.jobs()
                .use(
                        replica.activity(),
                        replica.host().resources().bulk().work(),
                        () -> LiveSteps.call(
                                () -> writer.snapshot(version.layers(), replica.share(doublings), later, screen)));
    }

    private static RowPage.Builder standing(HostedReplica replica) {
        Halt loss = replica.state() instanceof ReplicaState.Halted(Halt halt) && halt.logLost() ? halt : null;
        boolean mayLackLost = loss != null && loss.refuses();
        return RowPage.newBuilder()
                .setPosition(replica.position())
                .setLagMs(mayLackLost ? GetReply.UNKNOWN_LAG_MS : replica.lagMs())
                .setEpoch(replica.stream().state().epoch())
                .setLatestMs(replica.stream().state().clock().latestMs())
                .setHighestMs(replica.stream().state().clock().highestMsSince(0))
                .setBeforeLoss(loss != null && !mayLackLost)
                .setMayLackLost(mayLackLost)
                .setSchemas(replica.dataset().getSchemasCount());
    }

    private final class Scan {
        private static final long BUSY = -1;

        private final Id id;
        private final HostedReplica replica;
        private final Activity activity;
        private volatile RowPage begun = RowPage.getDefaultInstance();
        private volatile @Nullable RowCursor rows;
        private volatile Filler filler = page -> completedFuture(page.build());
        private Loop.Timer idle = () -> {};
        private long nextPage;

        Scan(Id id, HostedReplica replica) {
            this.id = id;
            this.replica = replica;
            activity = replica.activity();
        }

        CompletableFuture<RowPage> next(ScanRows call) {
            idle.cancel();
            nextPage = BUSY;
            RowCursor known = rows;
            return (known == null ? begin(call) : completedFuture(known))
                    .thenComposeAsync(_ -> page(), resources.loop())
                    .whenCompleteAsync(
                            (page, failure) -> {
                                if (failure != null || page.getLast()) {
                                    close();
                                } else {
                                    nextPage = call.getPage() + 1;
                                    idle = resources.loop().schedule(IDLE_MS, this::close);
                                }
                            },
                            resources.loop());
        }

        private CompletableFuture<RowCursor> begin(ScanRows call) {
            return replica.waiters()
                    .until(() -> replica.position() >= call.getMinPosition(), CATCH_UP_MS)
                    .thenCompose(reached -> {
                        if (replica.position() < call.getMinPosition()) {
                            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica is behind");
                        }
                        begun = standing(replica).build();
                        List<LaterRecord> later =
                                begun.getBeforeLoss() || begun.getMayLackLost() ? call.getLaterList() : List.of();
                        return snapshot(replica, call.getVersion(), call.getDoublings(), later)
                                .thenApply(snapshot -> {
                                    if (!begun.getBeforeLoss() && !begun.getMayLackLost()) {
                                        begun = begun.toBuilder()
                                                .setRowsEnd(snapshot.position())
                                                .build();
                                    }
                                    filler = filler(call, snapshot);
                                    rows = snapshot;
                                    return snapshot;
                                });
                    });
        }

        private Filler filler(ScanRows call, RowCursor cursor) {
            if (call.getDeletesTo() != 0) {
                return new DeleteCarrier(BatchPartition.of(replica, call.getDeletesTo()), call, cursor)::fill;
            }
            if (call.getBackup()) {
                KeptKeys keys = cursor.keptKeys();
                Queue<RowCursor> unmarked = new ArrayDeque<>(List.of(cursor));
                return page -> completedFuture(
                        fill(unmarked.isEmpty() ? page : page.addKept(marksOf(unmarked.remove(), call)), keys));
            }
            return page -> completedFuture(fill(page, cursor));
        }

        private KeptKey marksOf(RowCursor cursor, ScanRows call) {
            Dataset dataset = replica.dataset();
            Version version = States.version(dataset, call.getVersion()).orElse(States.currentVersion(dataset));
            KeptMarks.Builder kept = KeptMarks.newBuilder()
                    .setPartition(id.partition())
                    .addAllFeeds(FileRuns.inBackupOf(dataset, version));
            // A restore sets the marks back first, and wakes the feeds only once the versions that they don't fit are
            // retired.
            boolean fit = !dataset.getLossUnmarked()
                    && dataset.getFeedsList().stream().noneMatch(Feed::getPaused)
                    && call.getVersion() >= dataset.getVersions(0).getNumber();
            if (kept.getFeedsCount() == 0) {
                kept.setMarks(Marks.getDefaultInstance());
            } else if (fit) {
                LiveSteps.call(() -> replica.writer().marksBelow(cursor.position(), replica.streamPartition()))
                        .flatMap(cursor::marks)
                        .ifPresent(kept::setMarks);
            }
            return KeptKey.newBuilder().setContinues(true).setMarks(kept).build();
        }

        private CompletableFuture<RowPage> page() {
            RowPage.Builder page =
                    begun.toBuilder().setSchemas(replica.dataset().getSchemasCount());
            return outbound.run(
                    Budget.Use.REBUILD,
                    id.datasetId(),
                    PATIENCE_MS,
                    () -> replica.jobs()
                            .use(activity, resources.slowWork(), () -> filler.fill(page))
                            .thenCompose(Function.identity()),
                    RowPage::getSerializedSize);
        }

        private static RowPage fill(RowPage.Builder page, KeptKeys keys) {
            for (long bytes = 0; bytes < PAGE_BYTES && !page.getLast(); ) {
                KeptKey key = keys.next();
                if (key == null) {
                    page.setLast(true);
                } else {
                    page.addKept(key);
                    bytes += key.getSerializedSize() + ROW_OVERHEAD_BYTES;
                }
            }
            return page.setBackup(true).build();
        }

        private static RowPage fill(RowPage.Builder page, RowCursor cursor) {
            long unfinished = cursor.unfinished();
            long orderedDeletes = cursor.orderedDeletes();
            long hiddenTies = cursor.hiddenTies();
            for (long bytes = 0; bytes < PAGE_BYTES; bytes += ROW_OVERHEAD_BYTES) {
                try {
                    RowCursor.Row row = cursor.next();
                    if (row == null) {
                        page.setLast(true);
                        break;
                    }
                    byte[] value = cursor.value(row);
                    page.addRowsBuilder()
                            .setKey(UnsafeByteOperations.unsafeWrap(row.key()))
                            .setValue(UnsafeByteOperations.unsafeWrap(value));
                    bytes += (long) row.key().length + value.length;
                } catch (RowCursor.Oversized row) {
                    page.addOversizedKeys(UnsafeByteOperations.unsafeWrap(row.key()));
                    bytes += row.key().length;
                }
            }
            return page.setUnfinishedKeys(cursor.unfinished() - unfinished)
                    .setOrderedDeletes(cursor.orderedDeletes() - orderedDeletes)
                    .setHiddenTies(cursor.hiddenTies() - hiddenTies)
                    .build();
        }

        private void close() {
            open.remove(id);
            RowCursor cursor = rows;
            if (cursor != null) {
                cursor.close();
            }
        }
    }
}
