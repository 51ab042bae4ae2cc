package dev.tarn.log;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Members;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The counterpart of a {@link PositionedLog}. */
public final class PositionedAdmin implements LogAdmin {
    private final LogAdmin admin;
    private final StreamPositions streams;

    public PositionedAdmin(LogAdmin admin, Supplier<ClusterState> state) {
        this.admin = admin;
        streams = new StreamPositions(state);
    }

    @Override
    public void follow(Members members) {
        admin.follow(members);
    }

    @Override
    public CompletableFuture<Void> checkMembers(Members members) {
        return admin.checkMembers(members);
    }

    @Override
    public CompletableFuture<Long> create(Topic topic, int partitions) {
        return admin.create(topic, partitions);
    }

    @Override
    public CompletableFuture<Long> create(Topic topic, int partitions, String leadingRegion) {
        return admin.create(topic, partitions, leadingRegion);
    }

    @Override
    public CompletableFuture<Void> leadFrom(Topic topic, String region) {
        return admin.leadFrom(topic, region);
    }

    @Override
    public CompletableFuture<Optional<TopicStatus>> describe(Topic topic) {
        return admin.describe(topic);
    }

    @Override
    public CompletableFuture<Void> repair(Topic topic) {
        return admin.repair(topic);
    }

    @Override
    public CompletableFuture<Void> checkChange(Members next) {
        return admin.checkChange(next);
    }

    @Override
    public CompletableFuture<Boolean> hasReached(Members members, Set<Topic> topics) {
        return admin.hasReached(members, topics);
    }

    @Override
    public CompletableFuture<List<BrokerDisk>> disks() {
        return admin.disks();
    }

    @Override
    public CompletableFuture<Void> delete(Topic topic) {
        return admin.delete(topic);
    }

    @Override
    public CompletableFuture<Set<Topic>> topics() {
        return admin.topics();
    }

    @Override
    public CompletableFuture<List<Long>> startOffsets(Topic topic, int partitions) {
        // A log that starts where a generation does has all that follows the lost positions too.
        return admin.startOffsets(topic, partitions)
                .thenApply(found -> IntStream.range(0, found.size())
                        .mapToObj(i ->
                                found.get(i) <= 0 ? found.get(i) : streams.position(topic, i, found.get(i) - 1) + 1)
                        .toList());
    }

    @Override
    public CompletableFuture<List<Long>> endOffsets(Topic topic, int partitions) {
        return admin.endOffsets(topic, partitions).thenApply(found -> streams.positions(topic, found));
    }

    @Override
    public CompletableFuture<List<Long>> knownEnds(Topic topic, int partitions) {
        return admin.knownEnds(topic, partitions).thenApply(found -> streams.positions(topic, found));
    }

    @Override
    public CompletableFuture<List<Long>> currentEnds(Topic topic, List<Integer> partitions, Topic newer) {
        return admin.currentEnds(topic, partitions, newer)
                .thenApply(ends -> IntStream.range(0, ends.size())
                        .mapToObj(i -> streams.position(topic, partitions.get(i), ends.get(i)))
                        .toList());
    }

    @Override
    public CompletableFuture<List<Long>> offsetsAt(Topic topic, List<Long> ends, long timeMs) {
        return admin.offsetsAt(topic, streams.offsets(topic, ends), timeMs)
                .thenApply(found -> streams.positions(topic, found));
    }

    @Override
    public CompletableFuture<List<Long>> offsetsAt(Topic topic, int partitions, long timeMs) {
        return admin.offsetsAt(topic, partitions, timeMs).thenApply(found -> streams.positions(topic, found));
    }

    @Override
    public CompletableFuture<Void> trim(Topic topic, List<Long> offsets) {
        return admin.trim(topic, streams.offsets(topic, offsets));
    }

    @Override
    public void close() {
        admin.close();
    }
}
