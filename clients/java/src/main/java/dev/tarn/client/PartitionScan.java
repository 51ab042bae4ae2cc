package dev.tarn.client;

import static dev.tarn.client.TarnClient.await;

import com.google.protobuf.ByteString;
import dev.tarn.client.control.Placements;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.Reply;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.records.StreamRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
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

        /** What the log has saved since the loss over which this replica has halted, for the pages to show as well. */
        default List<LaterRecord> since(RowPage standing) {
            return List.of();
        }
    }

    private record Source(Server server, RowPage standing) {}

    private final Transport transport;
    private final LongSupplier ids;
    private final List<Server> replicas;
    private ScanRows probe;
    private @Nullable List<Source> surveyed;
    private final Set<String> unheard = new ConcurrentSkipListSet<>();
    private TarnException failure = new TarnException(ErrorCode.UNAVAILABLE, "It has no replica");

    PartitionScan(
            Transport transport, LongSupplier ids, ClusterState state, Dataset dataset, long version, int partition) {
        this.transport = transport;
        this.ids = ids;
        // Those that count as down too, since without controllers nobody would say that they are back.
        replicas = Placements.replicas(state, dataset, partition);
        probe = ScanRows.newBuilder()
                .setRecordFormat(StreamRecords.FORMAT)
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setVersion(version)
                .setDoublings(dataset.getSpec().getDoublings())
                .build();
    }

    /** Has the pages give all that the version has of each key, rather than the rows that reads show. */
    public PartitionScan forBackup() {
        probe = probe.toBuilder().setBackup(true).build();
        return this;
    }

    /**
     * Has a replica give its ordered deletes to a push that is being written, and completes with the last page. Unlike
     * the rest, it doesn't block.
     */
    public CompletableFuture<RowPage> carryDeletesTo(long pushId, String region, long minPosition) {
        probe = probe.toBuilder().setDeletesTo(pushId).build();
        return surveyAsync().thenCompose(sources -> {
            long target = rank(sources, region, minPosition);
            return lastPageOfAny(sources.iterator(), target);
        });
    }

    private CompletableFuture<RowPage> lastPageOfAny(Iterator<Source> sources, long minPosition) {
        if (!sources.hasNext()) {
            return CompletableFuture.failedFuture(noReplica());
        }
        return lastPage(sources.next().server(), firstCall(minPosition)).exceptionallyCompose(thrown -> {
            failure = TarnException.from(thrown);
            return lastPageOfAny(sources, minPosition);
        });
    }

    private CompletableFuture<RowPage> lastPage(Server server, ScanRows.Builder call) {
        CompletableFuture<RowPage> last = new CompletableFuture<>();
        follow(server, call, last);
        return last;
    }

    /** A chain of composed futures would grow with the pages. */
    private void follow(Server server, ScanRows.Builder call, CompletableFuture<RowPage> last) {
        ask(server, call.build(), PAGE_TIMEOUT_MS).whenComplete((page, thrown) -> {
            if (thrown != null) {
                last.completeExceptionally(thrown);
            } else if (page.getLast()) {
                last.complete(page);
            } else {
                follow(server, call.setPage(call.getPage() + 1), last);
            }
        });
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
     * @param minPosition the rows show every write below this offset, unless their replica has halted over a loss
     */
    public void run(String region, long minPosition, Pages pages) {
        List<Source> sources = surveyed != null ? surveyed : survey();
        surveyed = null;
        // None of those will ever get further.
        boolean allHalted = sources.stream().allMatch(source -> haltedOverLoss(source.standing()));
        // Of equally good replicas, each takes some of the partitions.
        Collections.shuffle(sources, new Random(probe.getPartition() * 0x9E3779B97F4A7C15L));
        long target = rank(sources, region, allHalted ? 0 : minPosition);
        for (Source source : sources) {
            pages.startOver();
            if (readAll(source, target, pages)) {
                return;
            }
        }
        throw noReplica();
    }

    /** The servers whose replicas didn't say how far they have come. After a loss, those may have more than any other. */
    public Set<String> unheard() {
        return unheard;
    }

    /** Whether the page's replica takes no more of the log, so that it needs {@link Pages#since}. */
    public static boolean haltedOverLoss(RowPage page) {
        return page.getBeforeLoss() || page.getMayLackLost();
    }

    /** Leaves the sources to try, the best first, and returns the position that one must reach. */
    private static long rank(List<Source> sources, String region, long minPosition) {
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
        return target;
    }

    /** What one key reads as, and what lies beneath its streamed writes, from the region's replica that is furthest. */
    public RowPage origin(String region, byte[] key) {
        List<Source> sources = survey();
        sources.sort(Comparator.comparing(
                        (Source source) -> !source.server().getRegion().equals(region))
                .thenComparingLong(source -> -source.standing().getPosition()));
        for (Source source : sources) {
            try {
                return await(ask(
                        source.server(),
                        probe.toBuilder().setOriginOf(ByteString.copyFrom(key)).build(),
                        PAGE_TIMEOUT_MS));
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
        return await(surveyAsync());
    }

    private CompletableFuture<List<Source>> surveyAsync() {
        List<CompletableFuture<RowPage>> answers = replicas.stream()
                .map(server -> ask(server, probe, PROBE_TIMEOUT_MS))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .handle((none, anyFailure) -> {
                    List<Source> sources = new ArrayList<>();
                    unheard.clear();
                    for (int i = 0; i < replicas.size(); i++) {
                        try {
                            sources.add(
                                    new Source(replicas.get(i), answers.get(i).join()));
                        } catch (CompletionException | CancellationException e) {
                            unheard.add(replicas.get(i).getName());
                            failure = failure.code() == ErrorCode.FORBIDDEN ? failure : TarnException.from(e);
                        }
                    }
                    return sources;
                });
    }

    private boolean readAll(Source source, long minPosition, Pages pages) {
        ScanRows.Builder call = firstCall(minPosition);
        if (haltedOverLoss(source.standing())) {
            call.addAllLater(pages.since(source.standing()));
        }
        RowPage page;
        do {
            try {
                page = await(ask(source.server(), call.build(), PAGE_TIMEOUT_MS));
            } catch (TarnException e) {
                failure = e;
                return false;
            }
            pages.add(page);
            call.clearLater().setPage(call.getPage() + 1);
        } while (!page.getLast());
        return true;
    }

    private ScanRows.Builder firstCall(long minPosition) {
        return probe.toBuilder().setScanId(ids.getAsLong()).setMinPosition(minPosition);
    }

    private CompletableFuture<RowPage> ask(Server server, ScanRows call, long timeoutMs) {
        return transport
                .call(server.getAddress(), Call.newBuilder().setScanRows(call).build(), timeoutMs)
                .thenApply(Reply::getRowPage);
    }
}
