package dev.tarn.server.replication;

import dev.tarn.proto.AskMarks;
import dev.tarn.proto.BaseCoding;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.CheckpointPart;
import dev.tarn.proto.CountWrites;
import dev.tarn.proto.Digest;
import dev.tarn.proto.FetchBase;
import dev.tarn.proto.FetchCoding;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.HandOver;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PollStreams;
import dev.tarn.proto.ReadChanges;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.StreamReply;
import dev.tarn.proto.WatchKeys;
import dev.tarn.proto.WriteCheckpoint;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.server.base.HostedBase;
import dev.tarn.server.count.Watches;
import dev.tarn.server.host.Halt;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.ReplicaState;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.scan.ChangePages;
import dev.tarn.server.scan.CheckpointWriter;
import dev.tarn.server.scan.Digester;
import dev.tarn.server.scan.RewriteWriter;
import dev.tarn.server.scan.RowScans;
import dev.tarn.server.source.LossWitnesses;
import dev.tarn.server.work.Budget;
import dev.tarn.server.work.Resources;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamChunk;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers other nodes from this server's replicas. Call it on the loop alone. */
public final class ReplicationServer {
    private static final int CHUNKS_PER_REPLY = 4;

    private final Resources resources;
    private final Replicas replicas;
    private final Budget outbound;
    private final EmbeddedBudgets embedded;
    private final RowScans scans;
    private final ChangePages changes;
    private final Watches watches;

    public ReplicationServer(Resources resources, Replicas replicas, Budget outbound, EmbeddedBudgets embedded) {
        this.resources = resources;
        this.replicas = replicas;
        this.outbound = outbound;
        this.embedded = embedded;
        scans = new RowScans(resources, outbound);
        changes = new ChangePages(resources, outbound);
        watches = new Watches(resources);
    }

    public CompletableFuture<Reply> answer(PollStreams poll, long arrivedMs) {
        long replyBytes = (long) CHUNKS_PER_REPLY * resources.sizes().liveChunk();
        return new SharedPoll(this, resources.loop(), poll, arrivedMs, replyBytes).run();
    }

    /** For probes, copies and embedded readers. */
    public CompletableFuture<Reply> answer(FetchStream fetch, long arrivedMs) {

        if (fetch.getProbe()) {
            return CompletableFuture.completedFuture(reply(probe(fetch, arrivedMs)));
        }
        HostedReplica replica = source(fetch);
        if (fetch.getRebuild()) {
            return copy(
                    Budget.Use.REBUILD,
                    fetch.getDatasetId(),
                    fetch.getEmbedded(),
                    () -> read(
                            replica,
                            fetch,
                            arrivedMs,
                            resources.bulk().work(),
                            resources.sizes().bulkChunk()));
        }
        Replica view = replica.view();
        long freshAsOfMs = view.freshAsOfMs();

        CompletableFuture<Boolean> news = replica.waiters()
                .until(
                        () -> replica.position() > fetch.getFrom() || view.freshAsOfMs() > freshAsOfMs,
                        Math.min(fetch.getWaitMs(), Timing.POLL_WAIT_MS));
        Executor work = (fetch.getEmbedded() ? resources.bulk() : resources.live()).work();
        Supplier<CompletableFuture<Reply>> step = () -> read(replica, fetch, arrivedMs, work, liveBytes(fetch));
        return fetch.getEmbedded()
                ? embedded.poll(fetch.getDatasetId(), news, step)
                : news.thenCompose(_ -> step.get());
    }

    public CompletableFuture<Reply> answer(HandOver ask) {
        return new LostWrites(find(ask.getDatasetId(), ask.getPartition()), ask)
                .handOver()
                .thenApply(handed -> Reply.newBuilder().setHandedOver(handed).build());
    }

    public CompletableFuture<Reply> answer(AskMarks ask) {
        return MarkAnswers.answer(require(ask.getDatasetId(), ask.getPartition()), ask);
    }

    private StreamReply.Builder probe(FetchStream fetch, long arrivedMs) {
        HostedReplica asked = find(fetch.getDatasetId(), fetch.getPartition());
        if (asked.state() instanceof ReplicaState.Halted(Halt halt) && halt.logLost()) {
            return StreamReply.newBuilder().setIncomplete(true).setLost(LossWitnesses.testimony(asked, halt));
        }
        HostedReplica replica = require(fetch.getDatasetId(), fetch.getPartition());

        StreamReply.Builder reply = fetch.getLossesAccepted() == replica.lossesAccepted()
                ? standing(replica, arrivedMs)
                : StreamReply.newBuilder().setIncomplete(true);
        replica.bases().whole().forEach(base -> reply.addWholeBases(base.push().getId()));
        return reply.putAllPartialBases(replica.bases().partial())
                .setBusy(replica.host().logTurn().isBusy());
    }

    /** Throws unless this server has a replica whose stream the caller may take. */
    HostedReplica source(FetchStream fetch) {
        HostedReplica replica = require(fetch.getDatasetId(), fetch.getPartition());

        checkOffset(fetch.getFrom());
        if (fetch.getLossesAccepted() != replica.lossesAccepted()) {
            throw lacks("the stream as it is after the same accepted losses");
        }
        return replica;
    }

    int liveBytes(FetchStream fetch) {
        int liveChunk = resources.sizes().liveChunk();
        return fetch.getMaxBytes() > 0 ? Math.min(fetch.getMaxBytes(), liveChunk) : liveChunk;
    }

    private CompletableFuture<Reply> copy(
            Budget.Use use, long datasetId, boolean forEmbedded, Supplier<CompletableFuture<Reply>> step) {
        return forEmbedded
                ? embedded.copy(use, datasetId, step)
                : outbound.run(use, datasetId, Timing.BULK_PATIENCE_MS, step, Reply::getSerializedSize);
    }

    private static CompletableFuture<Reply> read(
            HostedReplica replica, FetchStream fetch, long arrivedMs, Executor executor, int maxBytes) {
        if (fetch.getFrom() >= replica.position()) {
            return CompletableFuture.completedFuture(chunkReply(replica, null, arrivedMs));
        }
        return replica.jobs()
                .use(replica.activity(), executor, () -> replica.stream().readChunk(fetch.getFrom(), maxBytes))
                .thenApply(chunk -> chunkReply(replica, chunk, arrivedMs));
    }

    static Reply chunkReply(HostedReplica replica, @Nullable StreamChunk chunk, long arrivedMs) {
        StreamReply.Builder reply = standing(replica, arrivedMs);
        return reply(chunk == null ? reply : reply.setChunk(chunk.encoded()));
    }

    private static StreamReply.Builder standing(HostedReplica replica, long arrivedMs) {
        StreamReply.Builder reply = StreamReply.newBuilder()
                .setFormat(StreamChunk.FORMAT)
                .setPosition(replica.position())
                .setExact(replica.exact())
                .setDoublings(replica.doublings())
                .setRestoreSteps(replica.dataset().getRestoreSteps())
                .setServing(replica.view().serving())
                .setIncomplete(!replica.stream().state().complete());
        Freshness freshness = replica.view().freshness();
        return freshness.known() ? reply.setFreshMs(freshness.relativeTo(arrivedMs)) : reply;
    }

    public CompletableFuture<Reply> answer(FetchBase fetch) {
        HostedReplica replica = require(fetch.getDatasetId(), fetch.getPartition());
        long from = checkOffset(fetch.getFrom());
        HostedBase hosted = replica.base(fetch.getPushId()).orElseThrow(() -> lacks("that base"));
        Base base = hosted.store().orElseThrow(() -> lacks("that base"));
        int chunkBytes = fetch.getRebuild()
                ? resources.sizes().bulkChunk()
                : resources.sizes().pushChunk();
        if (fetch.getProbe()) {
            // Blocks gather while the push writes more. Whole ones come a little short of a chunk.
            BooleanSupplier worthFetching =
                    () -> base.bytesFrom(from) > (hosted.push().hasManifest() ? 0 : chunkBytes * 7L / 8);
            return replica.waiters()
                    .until(worthFetching, Math.min(fetch.getWaitMs(), Timing.POLL_WAIT_MS))
                    .thenCompose(_ -> replica.waiters()
                            .until(
                                    () -> base.bytesFrom(from) > 0,
                                    Math.min(fetch.getWaitMs(), Timing.BLOCKS_WAIT_MS) - Timing.POLL_WAIT_MS))
                    .thenApply(news ->
                            reply(BaseReply.newBuilder().setTo(base.position()).build()));
        }
        return copy(
                fetch.getEndangered()
                        ? Budget.Use.ENDANGERED
                        : fetch.getRebuild() ? Budget.Use.REBUILD : Budget.Use.PUSH,
                fetch.getDatasetId(),
                fetch.getEmbedded(),
                () -> replica.jobs()
                        .use(hosted.activity(), resources.bulk().work(), () -> reply(base.read(from, chunkBytes))));
    }

    public CompletableFuture<Reply> answer(FetchCoding fetch) {
        HostedReplica replica = find(fetch.getDatasetId(), fetch.getPartition());
        HeldVersion version = replica.view().version(fetch.getVersion());
        if (version == null) {
            throw lacks("that version");
        }
        BaseCoding.Builder reply =
                BaseCoding.newBuilder().setSchemas(replica.dataset().getSchemasCount());
        return replica.jobs()
                .use(replica.activity(), resources.live().work(), version::coding)
                .thenApply(coding -> {
                    coding.dictionary().ifPresent(reply::setDictionary);
                    return Reply.newBuilder().setBaseCoding(reply).build();
                });
    }

    public CompletableFuture<Reply> answer(WatchKeys watch) {
        return watches.begin(require(watch.getDatasetId(), watch.getPartition()), watch)
                .thenApply(_ ->
                        Reply.newBuilder().setDone(Nothing.getDefaultInstance()).build());
    }

    public CompletableFuture<Reply> answer(CountWrites count) {
        return watches.count(count)
                .thenApply(counts -> Reply.newBuilder().setWriteCounts(counts).build());
    }

    public CompletableFuture<Reply> answer(Digest digest) {
        return new Digester(require(digest.getDatasetId(), digest.getPartition()), digest, outbound)
                .run()
                .thenApply(result -> Reply.newBuilder().setDigestResult(result).build());
    }

    public CompletableFuture<Reply> answer(ScanRows scan) {
        HostedReplica replica = find(scan.getDatasetId(), scan.getPartition());
        return scans.answer(replica, scan)
                .thenApply(page -> Reply.newBuilder().setRowPage(page).build());
    }

    public CompletableFuture<Reply> answer(ReadChanges read, long arrivedMs) {
        return changes.answer(find(read.getDatasetId(), read.getPartition()), read, arrivedMs)
                .thenApply(page -> Reply.newBuilder().setChangePage(page).build());
    }

    public CompletableFuture<Reply> answer(WriteCheckpoint write) {
        HostedReplica replica = require(write.getDatasetId(), write.getPartition());
        return replica.waiters()
                .until(() -> replica.base(write.getPushId()).isPresent(), Timing.STALE_MS)
                .thenApply(known -> replica.base(write.getPushId()).orElseThrow(() -> lacks("that checkpoint")))
                .thenCompose(target -> new CheckpointWriter(replica, target, write.getAttempt()).run())
                .thenApply(part -> Reply.newBuilder().setCheckpointPart(part).build());
    }

    public CompletableFuture<Reply> rewrite(WriteCheckpoint write) {
        HostedReplica replica = require(write.getDatasetId(), write.getPartition());
        return replica.waiters()
                .until(() -> RewriteWriter.canStart(replica, write.getPushId()), Timing.STALE_MS)
                .thenCompose(_ -> new RewriteWriter(replica, write.getPushId(), write.getAttempt()).run())
                .thenApply(saved -> Reply.newBuilder()
                        .setCheckpointPart(CheckpointPart.newBuilder().setManifest(saved))
                        .build());
    }

    /** What a halted replica holds must not spread, nor pass a comparison. */
    private HostedReplica require(long datasetId, int partition) {
        HostedReplica replica = find(datasetId, partition);
        if (replica.state() instanceof ReplicaState.Halted(Halt halt)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica has halted. " + halt.cause());
        }
        return replica;
    }

    private HostedReplica find(long datasetId, int partition) {
        return replicas.get(new ReplicaId(datasetId, partition))
                .filter(replica -> replica.halted()
                        || replica.openView().filter(view -> !view.stopped()).isPresent())
                .orElseThrow(() -> lacks("a working replica of partition " + partition));
    }

    private static long checkOffset(long offset) {
        if (offset < 0) {
            throw new TarnException(ErrorCode.INVALID, "Offset " + offset + " is negative");
        }
        return offset;
    }

    private static TarnException lacks(String what) {
        return new TarnException(ErrorCode.UNAVAILABLE, "This server doesn't have " + what);
    }

    private static Reply reply(StreamReply.Builder reply) {
        return Reply.newBuilder().setStreamReply(reply).build();
    }

    private static Reply reply(BaseReply reply) {
        return Reply.newBuilder().setBaseReply(reply).build();
    }
}
