package dev.tarn.client;

import static dev.tarn.client.TarnClient.await;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Reply;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of one partition of a version from a replica, as they were at one position. It needs neither
 * the log nor a controller. No replica that answers, in any region, was further along when it began. It blocks.
 */
public final class PartitionScan {
    private static final long PROBE_TIMEOUT_MS = 3_000;
    private static final long PAGE_TIMEOUT_MS = 60_000;
    /** A replica with less lag will soon have what another has. */
    private static final long KEEPING_UP_MS = 5_000;

    /** Takes the pages. Each replica has its own order of rows, so after a failure the scan starts over. */
    public interface Pages {
        /** Drops what it has taken. */
        void startOver();

        void add(RowPage page);
    }

    private record Source(Server server, RowPage standing) {}

    private final Transport transport;
    private final LongSupplier ids;
    private final List<Server> replicas;
    private ScanRows probe;
    private @Nullable List<Source> surveyed;
    private TarnException failure = new TarnException(ErrorCode.UNAVAILABLE, "It has no replica");

    PartitionScan(
            Transport transport, LongSupplier ids, ClusterState state, Dataset dataset, long version, int partition) {
        this.transport = transport;
        this.ids = ids;
        // Those that count as down too, since without controllers nobody would say that they are back.
        replicas = Placements.replicas(state, dataset, partition);
        probe = ScanRows.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setVersion(version)
                .build();
    }

    /** Has the pages give all that the version has of each key, rather than the rows that reads show. */
    public PartitionScan forBackup() {
        probe = probe.toBuilder().setBackup(true).build();
        return this;
    }

    /** Has the replica give its ordered deletes to a push that is being written, and no rows to the caller. */
    public PartitionScan carryingDeletesTo(long pushId) {
        probe = probe.toBuilder().setDeletesTo(pushId).build();
        return this;
    }

    /** The next {@link #run} will lack no write that was saved longer than this before this call. */
    public long leastLagMs() {
        surveyed = survey();
        return surveyed.stream()
                .mapToLong(source -> source.standing().getLagMs())
                .min()
                .orElse(GetReply.UNKNOWN_LAG_MS);
    }

    /**
     * Throws if no replica gave all of it.
     *
     * @param region is preferred
     * @param minPosition the rows show every write below this offset, unless the pages are from before a loss
     */
    public void run(String region, long minPosition, Pages pages) {
        List<Source> sources = surveyed != null ? surveyed : survey();
        surveyed = null;
        // Those may hold the only copy of saved writes, and the log's offsets count another history.
        boolean beforeLoss =
                sources.stream().anyMatch(source -> source.standing().getBeforeLoss());
        sources.removeIf(source -> source.standing().getBeforeLoss() != beforeLoss);
        long target = sources.stream()
                .mapToLong(source -> source.standing().getPosition())
                .reduce(beforeLoss ? 0 : minPosition, Math::max);
        sources.sort(Comparator.comparing((Source source) -> source.standing().getPosition() < target
                        && source.standing().getLagMs() > KEEPING_UP_MS)
                .thenComparing(source -> !source.server().getRegion().equals(region)));
        for (Source source : sources) {
            pages.startOver();
            if (readAll(source.server(), target, pages)) {
                return;
            }
        }
        throw noReplica();
    }

    /** What one key reads as, and what lies beneath its streamed writes, from the region's replica that is furthest. */
    public RowPage origin(String region, byte[] key) {
        List<Source> sources = survey();
        sources.sort(Comparator.comparing(
                        (Source source) -> !source.server().getRegion().equals(region))
                .thenComparingLong(source -> -source.standing().getPosition()));
        for (Source source : sources) {
            try {
                RowPage page = await(ask(
                        source.server(),
                        probe.toBuilder().setOriginOf(ByteString.copyFrom(key)).build(),
                        PAGE_TIMEOUT_MS));
                if (page.hasOrigin()) {
                    return page;
                }
                failure =
                        new TarnException(ErrorCode.UNAVAILABLE, source.server().getName() + " runs an older release");
            } catch (TarnException e) {
                failure = e;
            }
        }
        throw noReplica();
    }

    private TarnException noReplica() {
        return new TarnException(
                failure.code(),
                "No replica gave partition " + probe.getPartition() + ". " + failure.getMessage(),
                failure);
    }

    private List<Source> survey() {
        List<CompletableFuture<RowPage>> answers = replicas.stream()
                .map(server -> ask(server, probe, PROBE_TIMEOUT_MS))
                .toList();
        List<Source> sources = new ArrayList<>();
        for (int i = 0; i < replicas.size(); i++) {
            try {
                sources.add(new Source(replicas.get(i), await(answers.get(i))));
            } catch (TarnException e) {
                failure = failure.code() == ErrorCode.FORBIDDEN ? failure : e;
            }
        }
        return sources;
    }

    private boolean readAll(Server server, long minPosition, Pages pages) {
        ScanRows.Builder call = probe.toBuilder().setScanId(ids.getAsLong()).setMinPosition(minPosition);
        RowPage page;
        do {
            try {
                page = await(ask(server, call.build(), PAGE_TIMEOUT_MS));
            } catch (TarnException e) {
                failure = e;
                return false;
            }
            pages.add(page);
            call.setPage(call.getPage() + 1);
        } while (!page.getLast());
        return true;
    }

    private CompletableFuture<RowPage> ask(Server server, ScanRows call, long timeoutMs) {
        return transport
                .call(server.getAddress(), Call.newBuilder().setScanRows(call).build(), timeoutMs)
                .thenApply(Reply::getRowPage);
    }
}
