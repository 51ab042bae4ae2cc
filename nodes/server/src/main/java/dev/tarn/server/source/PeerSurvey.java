package dev.tarn.server.source;

import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.StreamReply;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.store.stream.StreamChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Asks a partition's other replicas where they stand, each at most once. */
public final class PeerSurvey {
    private static final long TIMEOUT_MS = 1_000;
    private static final CompletableFuture<Optional<Answer>> NOBODY =
            CompletableFuture.completedFuture(Optional.empty());

    private final Host host;
    private final Call probe;
    private final Map<String, CompletableFuture<Optional<Answer>>> asked = new HashMap<>();

    /** A peer's reply, with its freshness on this server's clock. */
    public record Answer(String address, StreamReply reply, long freshAsOfMs) {
        public static Answer of(Host host, String address, StreamReply reply, long sentMs) {
            // The stream of an earlier release is of no use, though its bases are.
            StreamReply usable = reply.getFormat() == StreamChunk.FORMAT && reply.getExact()
                    ? reply
                    : reply.toBuilder().setIncomplete(true).build();
            return new Answer(address, usable, reply.hasFreshMs() ? sentMs + reply.getFreshMs() : Freshness.NEVER);
        }

        public Answer withoutChunk() {
            return new Answer(address, reply.toBuilder().clearChunk().build(), freshAsOfMs);
        }

        public long position() {
            return reply.getPosition();
        }
    }

    PeerSurvey(HostedReplica replica) {
        host = replica.host();
        ReplicaId id = replica.id();
        probe = Call.newBuilder()
                .setFetchStream(FetchStream.newBuilder()
                        .setDatasetId(id.datasetId())
                        .setPartition(id.partition())
                        .setFormat(StreamChunk.FORMAT)
                        .setRecordFormat(StreamRecords.FORMAT)
                        .setLossesAccepted(replica.lossesAccepted())
                        .setProbe(true))
                .build();
    }

    /** Spends no time on a peer that has just failed. */
    public void skip(String address) {
        asked.put(address, NOBODY);
    }

    /** The first of the peers whose answer passes. They are asked together. */
    CompletableFuture<Optional<Answer>> first(List<String> peers, Predicate<Answer> test) {
        CompletableFuture<Optional<Answer>> found = NOBODY;
        for (String peer : peers) {
            CompletableFuture<Optional<Answer>> answer = asked.computeIfAbsent(peer, this::ask);
            found = found.thenCompose(
                    earlier -> earlier.isPresent() ? completed(earlier) : answer.thenApply(it -> it.filter(test)));
        }
        return found;
    }

    /** All whose answers pass, in the order given. */
    CompletableFuture<List<Answer>> all(List<String> peers, Predicate<Answer> test) {
        List<CompletableFuture<Optional<Answer>>> answers = peers.stream()
                .map(peer -> asked.computeIfAbsent(peer, this::ask))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> answers.stream()
                        .flatMap(answer -> answer.resultNow().filter(test).stream())
                        .toList());
    }

    /** As {@link #first}, and other regions are asked only if this one has no such peer. */
    CompletableFuture<Optional<Answer>> nearest(PeerAddresses peers, Predicate<Answer> test) {
        return nearest(peers.inRegion(), peers.elsewhere(), test);
    }

    CompletableFuture<Optional<Answer>> nearest(List<String> near, List<String> far, Predicate<Answer> test) {
        return first(near, test).thenCompose(found -> found.isPresent() ? completed(found) : first(far, test));
    }

    private static CompletableFuture<Optional<Answer>> completed(Optional<Answer> answer) {
        return CompletableFuture.completedFuture(answer);
    }

    private CompletableFuture<Optional<Answer>> ask(String address) {
        long sentMs = host.nowMs();
        return host.resources()
                .live()
                .transport()
                .call(address, probe, TIMEOUT_MS)
                .handleAsync(
                        (reply, failure) -> failure == null
                                ? Optional.of(Answer.of(host, address, reply.getStreamReply(), sentMs))
                                : Optional.empty(),
                        host.resources().loop());
    }
}
