package dev.tarn.client.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tarn.client.route.KnownReplica;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Route;
import dev.tarn.proto.BaseCoding;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchCoding;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How each version's base is coded, as its replicas say. It is asked for once, when a value first looks compressed. The
 * control state has no part in this, since a reply can come from a version that the state doesn't show yet.
 */
public final class Codings {
    private static final int VERSIONS_KEPT = 256;
    private static final long CALL_TIMEOUT_MS = 2000;

    /** @param schemas the base's values name none beyond so many */
    record Known(Coding coding, int schemas) {}

    /** For answers that read the same in every coding. */
    static final Known UNASKED = new Known(Coding.PLAIN, 0);

    private record VersionId(long datasetId, long version) {}

    private final Loop loop;
    private final Transport transport;
    private final Cache<VersionId, CompletableFuture<Known>> known = Caffeine.newBuilder()
            .maximumSize(VERSIONS_KEPT)
            .executor(Runnable::run)
            .build();

    public Codings(Loop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
    }

    /** Fails if no replica of the partition holds the version any more, or answers. */
    CompletableFuture<Known> of(Route route, long version, int partition) {
        return known.get(
                new VersionId(route.dataset.getId(), version),
                id -> new Fetch(id, partition, route.ranked(partition, loop.nowMs())).start());
    }

    void forget(Route route, long version) {
        known.invalidate(new VersionId(route.dataset.getId(), version));
    }

    /** Asks one replica after another, the next as soon as one has failed or is late. The first answer counts. */
    private final class Fetch {
        private final CompletableFuture<Known> result = new CompletableFuture<>();
        private final VersionId id;
        private final Call call;
        private final Iterator<KnownReplica> unasked;
        private int unfailed;

        Fetch(VersionId id, int partition, List<KnownReplica> replicas) {
            this.id = id;
            call = Call.newBuilder()
                    .setFetchCoding(FetchCoding.newBuilder()
                            .setDatasetId(id.datasetId())
                            .setPartition(partition)
                            .setVersion(id.version()))
                    .build();
            unasked = replicas.iterator();
            unfailed = replicas.size();
        }

        CompletableFuture<Known> start() {
            // Not at once, since a failure removes the entry that is being made.
            loop.schedule(0, this::askNext);
            return result;
        }

        private void askNext() {
            if (unfailed == 0) {
                known.asMap().remove(id, result);
                result.completeExceptionally(new TarnException(ErrorCode.UNAVAILABLE, "No replica has the version"));
            } else if (!result.isDone() && unasked.hasNext()) {
                ask(unasked.next().peer());
            }
        }

        private void ask(Peer peer) {
            Loop.Timer late = loop.schedule(peer.latency.patienceMs(), this::askNext);
            var unused = transport
                    .call(peer.address(), call, CALL_TIMEOUT_MS)
                    .whenCompleteAsync(
                            (reply, failure) -> {
                                late.cancel();
                                if (failure == null) {
                                    result.complete(parse(reply.getBaseCoding()));
                                } else {
                                    unfailed--;
                                    askNext();
                                }
                            },
                            loop);
        }
    }

    private static Known parse(BaseCoding reply) {
        return new Known(reply.hasDictionary() ? Coding.zstd(reply.getDictionary()) : Coding.PLAIN, reply.getSchemas());
    }
}
