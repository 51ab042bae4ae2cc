package dev.tarn.client.write;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.Lifetime;
import dev.tarn.client.Session;
import dev.tarn.client.route.Route;
import dev.tarn.client.route.Router;
import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until a saved write has passed from the log to the replicas. A session that took it on any sooner could read
 * nothing of its partition if the whole log stopped in between.
 *
 * <p>Replicas that are down or slow must not fail a write. So if none confirms it soon, it is enough that the log has
 * outlived it by that long, which one more append shows.
 */
public final class Handover {
    /** Writes to a partition within this time share one question. A leader's fetch mostly takes longer. */
    private static final int GATHER_MS = 10;

    private static final int REPLICA_WAIT_MS = GetRequest.HANDOVER_WAIT_MS;

    private record Place(String name, long datasetId, int partition, KeyPlacement placement) {
        int inStream() {
            return partition % (placement.partitions() >> placement.doublings());
        }
    }

    private static final class Round {
        final CompletableFuture<Void> done = new CompletableFuture<>();
        final byte[] mark;
        long position;

        Round(byte[] mark) {
            this.mark = mark;
        }
    }

    private final Loop loop;
    private final Transport transport;
    private final Log log;
    private final Router router;
    private final Lifetime lifetime;
    private final Map<Place, Round> gathering = new HashMap<>();

    public Handover(Loop loop, Transport transport, Log log, Router router, Lifetime lifetime) {
        this.loop = loop;
        this.transport = transport;
        this.log = log;
        this.router = router;
        this.lifetime = lifetime;
    }

    /** Fails with OUTCOME_UNKNOWN, as the write would have if the log had stopped a moment sooner. */
    synchronized CompletableFuture<Void> await(Dataset dataset, byte[] key, long position) {
        DatasetSpec spec = dataset.getSpec();
        KeyPlacement placement = KeyPlacement.of(spec, Partitions.readDoublings(dataset));
        Round round = gathering.computeIfAbsent(
                new Place(spec.getName(), dataset.getId(), placement.partition(key), placement),
                place -> open(place, dataset));
        round.position = Math.max(round.position, position);
        return round.done.exceptionally(failure -> {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The log took the write, but could not be reached before any replica had it. It is not part of the"
                            + " session, and will show once the log is back",
                    failure);
        });
    }

    void offerHorizon(Session session, Dataset dataset) {
        router.offerHorizon(session, dataset);
    }

    private Round open(Place place, Dataset dataset) {
        loop.schedule(GATHER_MS, () -> start(place));
        Round round = new Round(StreamMarks.heartbeat(dataset));
        var unused = lifetime.bound(round.done);
        return round;
    }

    private void start(Place place) {
        Round round;
        synchronized (this) {
            round = requireNonNull(gathering.remove(place));
        }
        loop.schedule(REPLICA_WAIT_MS, () -> {
            if (!round.done.isDone()) {
                askLog(place, round);
            }
        });
        askReplica(place, round);
    }

    private void askReplica(Place place, Round round) {
        Route route = router.find(place.name());
        if (route == null || route.dataset.getId() != place.datasetId()) {
            return;
        }
        GetRequest request = new GetRequest(
                place.datasetId(),
                route.versions.named(loop.nowMs()),
                new byte[][] {anyKeyOf(place)},
                new long[] {round.position},
                REPLICA_WAIT_MS,
                null);
        route.ranked(place.partition(), loop.nowMs()).stream()
                .findFirst()
                .map(replica -> transport.get(replica.peer().address(), request, 2L * REPLICA_WAIT_MS))
                .ifPresent(asked -> {
                    var unused = asked.thenAccept(reply -> {
                        if (reply.outcomes()[0] == Outcome.ABSENT || reply.outcomes()[0] == Outcome.FOUND) {
                            round.done.complete(null);
                        }
                    });
                });
    }

    /** Not the written key, whose value may be large. */
    private static byte[] anyKeyOf(Place place) {
        for (int attempt = 0; ; attempt++) {
            byte[] key = GetRequest.handoverKey(attempt);
            if (place.placement().partition(key) == place.partition()) {
                return key;
            }
        }
    }

    private void askLog(Place place, Round round) {
        var unused = log.append(Topic.stream(place.datasetId()), place.inStream(), round.mark)
                .handle((offset, failure) ->
                        failure == null ? round.done.complete(null) : round.done.completeExceptionally(failure));
    }
}
