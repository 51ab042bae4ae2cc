package dev.tarn.log;

import dev.tarn.proto.Members;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What controllers do to the log. No method blocks, and each may be repeated. Lists are per partition. */
public interface LogAdmin extends AutoCloseable {
    /** Puts copies where these members are from now on, whatever the cluster file says. */
    default void follow(Members members) {}

    /** Fails with CONFLICT if the log has nodes that these members leave out. */
    default CompletableFuture<Void> checkMembers(Members members) {
        return CompletableFuture.completedFuture(null);
    }

    /** Gives each partition a copy in every region, those that are down included. Completes with its identity. */
    CompletableFuture<Long> create(Topic topic, int partitions);

    /** The same, and the named region's copies lead while they are in sync. An unknown name has no effect. */
    default CompletableFuture<Long> create(Topic topic, int partitions, String leadingRegion) {
        return create(topic, partitions);
    }

    /** Has the region's copies of an existing topic lead while they are in sync. With "", the regions take turns. */
    default CompletableFuture<Void> leadFrom(Topic topic, String region) {
        return CompletableFuture.completedFuture(null);
    }

    /** Of whichever topic has the name. Empty only if it is certain that none has. */
    CompletableFuture<Optional<TopicStatus>> describe(Topic topic);

    /** Sets the topic's settings right, and starts to move a few of its misplaced copies. */
    default CompletableFuture<Void> repair(Topic topic) {
        return CompletableFuture.completedFuture(null);
    }

    /** Fails with CONFLICT if, after a change to these members, the log might not outlast the loss of a region. */
    default CompletableFuture<Void> checkChange(Members next) {
        return CompletableFuture.completedFuture(null);
    }

    /** Whether all these members' log nodes have joined, just their voters vote, and the topics' copies are in place. */
    default CompletableFuture<Boolean> hasReached(Members members, Set<Topic> topics) {
        return CompletableFuture.completedFuture(true);
    }

    /** Of the brokers that answer soon. It never fails. */
    default CompletableFuture<List<BrokerDisk>> disks() {
        return CompletableFuture.completedFuture(List.of());
    }

    CompletableFuture<Void> delete(Topic topic);

    CompletableFuture<Set<Topic>> topics();

    CompletableFuture<List<Long>> startOffsets(Topic topic, int partitions);

    /** Never past the last saved record. A deposed broker may answer too low. */
    CompletableFuture<List<Long>> endOffsets(Topic topic, int partitions);

    /** As {@link #endOffsets}, with -1 for each partition that doesn't answer soon. */
    default CompletableFuture<List<Long>> knownEnds(Topic topic, int partitions) {
        return endOffsets(topic, partitions);
    }

    /**
     * The ends of these partitions, past every record that was saved before the topic {@code newer} was made. It works
     * with a single copy, which can save nothing, if that copy knows which of its records are saved.
     */
    CompletableFuture<List<Long>> currentEnds(Topic topic, List<Integer> partitions, Topic newer);

    /**
     * The first record appended at or after a time, or the given end if none is found. Fails with CONFLICT if the
     * records' times are seen to be out of order there.
     */
    CompletableFuture<List<Long>> offsetsAt(Topic topic, List<Long> ends, long timeMs);

    /** The same, but a deposed broker may answer too low. */
    default CompletableFuture<List<Long>> offsetsAt(Topic topic, int partitions, long timeMs) {
        return endOffsets(topic, partitions).thenCompose(ends -> offsetsAt(topic, ends, timeMs));
    }

    /** Deletes the records below the offsets. */
    CompletableFuture<Void> trim(Topic topic, List<Long> offsets);

    @Override
    void close();
}
