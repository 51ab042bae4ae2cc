package dev.tarn.client.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.client.VerifyReport;
import dev.tarn.client.VerifyReport.Finding;
import dev.tarn.client.control.Placements;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Digest;
import dev.tarn.proto.DigestResult;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a dataset's live replicas. For each partition it picks a position a little ahead of them all, and each
 * replica gives its digest as it passes there. If writes have carried one past it already, it aims further ahead.
 */
public final class Verifier {
    /** A server digests about so much at once. Small partitions mostly wait for their position, so many go together. */
    private static final long BYTES_PER_SERVER = 2L << 30;

    private static final int FEWEST_PER_SERVER = 2;
    private static final int MOST_PER_SERVER = 32;
    /** A digest's share of the lowest rate that a busy server's budget allows. */
    private static final long SLOWEST_BYTES_PER_MS = 1 << 10;

    private static final int ATTEMPTS = 10;
    /** Heartbeats carry an idle partition this far in about a second. */
    private static final long FIRST_MARGIN = 2;

    private static final long DESCRIBE_TIMEOUT_MS = 3000;
    private static final long DIGEST_TIMEOUT_MS = 600_000;
    private static final Call DESCRIBE =
            Call.newBuilder().setDescribeServer(Nothing.getDefaultInstance()).build();

    /** The reply is empty if there is a failure. */
    private record Answer(
            Server server, Reply reply, @Nullable TarnException failure) {
        boolean failedWith(ErrorCode code) {
            return failure != null && failure.code() == code;
        }
    }

    private final Transport transport;
    private final ClusterState state;
    private final Dataset dataset;
    private final long version;

    public Verifier(Transport transport, ClusterState state, Dataset dataset) {
        this(transport, state, dataset, States.currentVersion(dataset).getNumber());
    }

    private Verifier(Transport transport, ClusterState state, Dataset dataset, long version) {
        this.transport = transport;
        this.state = state;
        this.dataset = dataset;
        this.version = version;
    }

    /** The counts are the current version's. The findings include those of a canary. */
    public CompletableFuture<VerifyReport> run() {
        if (!dataset.hasCanary()) {
            return compare();
        }
        Verifier canary =
                new Verifier(transport, state, dataset, dataset.getCanary().getNumber());
        return compare()
                .thenCompose(served -> canary.compare()
                        .thenApply(tried -> new VerifyReport(
                                version,
                                served.keys(),
                                served.compared(),
                                withCanary(served.differing(), tried.differing()),
                                withCanary(served.unchecked(), tried.unchecked()),
                                served.down())));
    }

    private static List<Finding> withCanary(List<Finding> served, List<Finding> tried) {
        return Stream.concat(
                        served.stream(),
                        tried.stream()
                                .map(found -> new Finding(
                                        found.partition(), found.server(), found.detail() + " (in the canary)")))
                .toList();
    }

    private CompletableFuture<VerifyReport> compare() {
        long fitting = BYTES_PER_SERVER / Math.max(1, pushedBytesPerPartition());
        ServerTurns turns = new ServerTurns((int) Math.max(FEWEST_PER_SERVER, Math.min(MOST_PER_SERVER, fitting)));
        List<CompletableFuture<List<Answer>>> partitions = IntStream.range(0, Partitions.read(dataset))
                .mapToObj(partition -> turns.run(
                        liveReplicas(partition).stream().map(Server::getName).toList(),
                        () -> digests(partition, FIRST_MARGIN, 1)))
                .toList();
        return all(partitions).thenApply(this::report);
    }

    private long pushedBytesPerPartition() {
        return States.pushBeneath(dataset, States.currentVersion(dataset).getPushId()).stream()
                .flatMap(push -> push.getManifest().getPartitionsList().stream())
                .mapToLong(PartitionManifest::getBytes)
                .max()
                .orElse(0);
    }

    private List<Server> liveReplicas(int partition) {
        return Placements.replicas(state, dataset, partition).stream()
                .filter(Server::getUp)
                .toList();
    }

    private CompletableFuture<List<Answer>> digests(int partition, long margin, int attempt) {
        return ask(liveReplicas(partition), DESCRIBE, DESCRIBE_TIMEOUT_MS)
                .thenCompose(reports -> digestsAhead(partition, reports, margin))
                .thenCompose(answers -> {
                    Predicate<ErrorCode> any = code -> answers.stream().anyMatch(answer -> answer.failedWith(code));
                    if (attempt < ATTEMPTS && any.test(ErrorCode.CONFLICT)) {
                        return digests(partition, 4 * margin, attempt + 1);
                    }
                    // The writes may have stopped short of a distant position, or a server may have died.
                    boolean again = attempt < ATTEMPTS
                            && any.test(ErrorCode.UNAVAILABLE)
                            && (attempt == 1 || margin > FIRST_MARGIN);
                    return again ? digests(partition, FIRST_MARGIN, attempt + 1) : completedFuture(answers);
                });
    }

    private CompletableFuture<List<Answer>> digestsAhead(int partition, List<Answer> reports, long margin) {
        List<Server> live = reports.stream()
                .filter(report -> !report.failedWith(ErrorCode.UNAVAILABLE))
                .map(Answer::server)
                .toList();
        List<ReplicaReport> replicas = reports.stream()
                .flatMap(report -> report.reply().getServerReport().getReplicasList().stream())
                .filter(replica -> replica.getDatasetId() == dataset.getId() && replica.getPartition() == partition)
                .toList();
        long highest =
                replicas.stream().mapToLong(ReplicaReport::getPosition).max().orElse(0);
        long bytes =
                replicas.stream().mapToLong(ReplicaReport::getDiskBytes).max().orElse(0);
        Digest.Builder digest = Digest.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setVersion(version)
                .setPosition(highest + margin)
                .setDoublings(Partitions.readDoublings(dataset));
        // The controllers have them as up, so they may be serving what nobody has compared.
        List<Answer> silent = reports.stream()
                .filter(report -> report.failedWith(ErrorCode.UNAVAILABLE))
                .toList();
        return ask(live, Call.newBuilder().setDigest(digest).build(), DIGEST_TIMEOUT_MS + bytes / SLOWEST_BYTES_PER_MS)
                .thenApply(answers ->
                        Stream.concat(answers.stream(), silent.stream()).toList());
    }

    private CompletableFuture<List<Answer>> ask(List<Server> servers, Call call, long timeoutMs) {
        return all(servers.stream()
                .map(server -> transport
                        .call(server.getAddress(), call, timeoutMs)
                        .thenApply(reply -> new Answer(server, reply, null))
                        .exceptionally(
                                failure -> new Answer(server, Reply.getDefaultInstance(), TarnException.from(failure))))
                .toList());
    }

    private VerifyReport report(List<List<Answer>> partitions) {
        List<Finding> differing = new ArrayList<>();
        List<Finding> unchecked = new ArrayList<>();
        long keys = 0;
        int compared = 0;
        for (int partition = 0; partition < partitions.size(); partition++) {
            List<Answer> answers = partitions.get(partition);
            if (answers.isEmpty()) {
                unchecked.add(new Finding(partition, "", "No replica is live"));
            }
            DigestResult majority = majority(answers);
            keys += majority == null ? 0 : majority.getKeys();
            for (Answer answer : answers) {
                String server = answer.server().getName();
                TarnException failure = answer.failure();
                if (failure != null) {
                    (answer.failedWith(ErrorCode.CORRUPT) ? differing : unchecked)
                            .add(new Finding(partition, server, failure.getMessage()));
                    continue;
                }
                compared++;
                DigestResult digest = answer.reply().getDigestResult();
                if (!digest.equals(majority)) {
                    String others = majority == null ? "no majority agrees" : "most have " + describe(majority);
                    differing.add(new Finding(partition, server, "It has " + describe(digest) + "; " + others));
                }
            }
        }
        List<String> down = IntStream.range(0, partitions.size())
                .boxed()
                .flatMap(partition -> Placements.replicas(state, dataset, partition).stream())
                .filter(server -> !server.getUp())
                .map(Server::getName)
                .distinct()
                .sorted()
                .toList();
        return new VerifyReport(version, keys, compared, differing, unchecked, down);
    }

    private static @Nullable DigestResult majority(List<Answer> answers) {
        Multiset<DigestResult> votes = LinkedHashMultiset.create();
        answers.stream()
                .filter(answer -> answer.failure() == null)
                .forEach(answer -> votes.add(answer.reply().getDigestResult()));
        return votes.elementSet().stream()
                .filter(digest -> 2 * votes.count(digest) > votes.size())
                .findFirst()
                .orElse(null);
    }

    private static String describe(DigestResult digest) {
        return digest.getKeys() + " keys with digest " + Long.toHexString(digest.getDigest());
    }

    private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }
}
