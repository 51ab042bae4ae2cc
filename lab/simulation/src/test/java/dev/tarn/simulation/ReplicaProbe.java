package dev.tarn.simulation;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Reads every key straight from a replica, and checks the answers against the log. */
final class ReplicaProbe {
    private final World world;

    ReplicaProbe(World world) {
        this.world = world;
    }

    /** Clients avoid a replica that is in trouble, so this keeps reading from any that runs. */
    void watch(List<SimServer> servers, long periodMs) {
        SimServer server = world.pick(servers);
        if (server.process() != null && server.process().connected()) {
            long key = world.random.nextInt(Rows.KEYS);
            int sessionPosition = world.truth.positionAt(key, world.scheduler.nowMs() - world.random.nextLong(10_000));
            read(server, world.truth.partition(key), sessionPosition);
        }
        world.scheduler.after(periodMs, () -> watch(servers, periodMs));
    }

    /** Runs until every server is ready, and each of its replicas promises all that was saved before a time. */
    void awaitFresh(long savedMs, long limitMs) {
        world.scheduler.await(
                limitMs,
                () -> world.servers.stream()
                        .filter(server -> !server.ready())
                        .findFirst()
                        .map(server -> server + " is not ready")
                        .or(() -> staleReplica(savedMs)));
    }

    private Optional<String> staleReplica(long savedMs) {
        for (String region : World.REGIONS) {
            for (int partition = 0; partition < world.shape.partitions(); partition++) {
                List<SimServer> line = world.line(region, partition);
                if (line.size()
                        != Math.min(
                                world.shape.servers(),
                                States.replicas(world.truth.dataset().getSpec()))) {
                    return Optional.of("partition " + partition + " has only " + line + " in " + region);
                }
                for (SimServer server : line) {
                    if (freshAsOfMs(server, partition)
                            .filter(asOfMs -> asOfMs > savedMs)
                            .isEmpty()) {
                        return Optional.of(server + " is stale or doesn't serve partition " + partition);
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** Empty if the replica refuses the current version. */
    Optional<Long> freshAsOfMs(SimServer server, int partition) {
        return read(server, partition, 0);
    }

    private Optional<Long> read(SimServer server, int partition, int sessionPosition) {
        Truth truth = world.truth;
        long[] keys = LongStream.range(0, Rows.KEYS)
                .filter(key -> truth.partition(key) == partition)
                .toArray();
        byte[][] encoded = Arrays.stream(keys).mapToObj(Keys::bytes).toArray(byte[][]::new);
        long[] positions = new long[keys.length];
        Arrays.fill(positions, sessionPosition);
        CompletableFuture<GetReply> answer =
                server.get(new GetRequest(truth.dataset().getId(), truth.version(), encoded, positions, 0, null));
        if (answer.state() != CompletableFuture.State.SUCCESS) {
            return Optional.empty();
        }
        GetReply reply = answer.resultNow();
        long freshAsOfMs = world.scheduler.nowMs() - reply.lagMs();
        for (int i = 0; i < keys.length; i++) {
            if (reply.outcomes()[i] != GetReply.Outcome.FOUND && reply.outcomes()[i] != GetReply.Outcome.ABSENT) {
                return Optional.empty();
            }
            byte[] stored = reply.values()[i];
            boolean coded = world.compressing && stored != null && reply.positions()[i] == 0;
            // A simulated push is too small for a dictionary.
            Answer row =
                    Rows.decode(keys[i], coded ? Coding.zstd(ByteString.EMPTY).decode(stored) : stored);
            int promised = Math.max(sessionPosition, truth.positionAt(keys[i], freshAsOfMs));
            if (truth.firstPositionShowing(truth.version(), row, promised) == Truth.NOWHERE) {
                throw new AssertionError(server + " has " + row + ", which no position from " + promised + " on gives");
            }
        }
        return Optional.of(freshAsOfMs);
    }
}
