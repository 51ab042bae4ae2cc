package dev.tarn.broker.kafka;

import com.google.common.reflect.Reflection;
import dev.tarn.broker.copy.KafkaSegment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import kafka.raft.KafkaRaftManager;
import kafka.server.KafkaConfig;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.properties.MetaPropertiesEnsemble;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.raft.Isolation;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.QuorumStateStore;
import org.apache.kafka.raft.RaftLog;
import org.apache.kafka.raft.RaftMessageQueue;
import org.apache.kafka.raft.RaftResponse;
import org.apache.kafka.server.ServerSocketFactory;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * The part of Kafka's server that keeps the metadata log. Once that log is open, and before the node fetches or votes, this
 * checks its end and guards against five faults of Kafka 4.4.0. {@code GuardedQuorumTest} shows each.
 */
public final class GuardedQuorum extends SharedServer {
    private static final long OBSERVER_REST_MS = 10;

    private final long heldEnd;

    /** @param heldEnd how far the metadata log must reach */
    public GuardedQuorum(KafkaConfig config, MetaPropertiesEnsemble stored, Time time, long heldEnd) {
        super(
                config,
                stored,
                time,
                Server.initializeMetrics(config, time, stored.clusterId().orElseThrow()),
                CompletableFuture.completedFuture(Map.of()),
                QuorumConfig.parseBootstrapServers(config.quorumConfig().bootstrapServers()),
                new StandardFaultHandlerFactory(),
                ServerSocketFactory.INSTANCE);
        this.heldEnd = heldEnd;
    }

    @Override
    public String loggerName() {
        return SharedServer.class.getName();
    }

    @Override
    public void raftManager_$eq(@Nullable KafkaRaftManager<ApiMessageAndVersion> manager) {
        super.raftManager_$eq(manager);
        if (manager == null) {
            return;
        }
        long end = manager.raftLog().endOffset().offset();
        if (end < heldEnd) {
            throw new IllegalStateException("Kafka opened the metadata log up to offset " + end + ", and it reached "
                    + heldEnd + ". The node's next start copies it from the others");
        }
        if (!KafkaSegment.areAllOpen((UnifiedLog) Fields.get(manager.raftLog(), "log"))) {
            throw new IllegalStateException("Kafka met an I/O error as it listed its metadata. Start the node again");
        }
        KafkaRaftClient<?> raft = manager.client();
        Fields.set(raft, "log", mended(manager.raftLog(), raft));
        Fields.set(raft, "messageQueue", mended((RaftMessageQueue) Fields.get(raft, "messageQueue"), raft));
    }

    private static RaftLog mended(RaftLog log, KafkaRaftClient<?> raft) {
        return Reflection.newProxy(RaftLog.class, (_, method, arguments) -> {
            if (method.getName().equals("read") && arguments[1] == Isolation.COMMITTED) {
                // Kafka reads a longer piece in several steps, and the last runs on into what isn't committed
                // (KAFKA-21234).
                arguments[2] = Math.min((Integer) arguments[2], KafkaRaftClient.MAX_BATCH_SIZE_BYTES);
            }
            if (method.getName().equals("lastFetchedEpoch")) {
                // The only call between Kafka's making its ballot's store and reading from it.
                guardBallot(raft);
            }
            Object result = call(log, method, arguments);
            if (method.getName().equals("truncateToEndOffset")) {
                // Kafka would look for changes of the voters only past the log's old end (KAFKA-21753).
                Object voters = Fields.get(raft, "partitionState");
                long read = (Long) Fields.get(voters, "nextOffset");
                Fields.set(voters, "nextOffset", Math.min(read, log.endOffset().offset()));
            }
            return result;
        });
    }

    /** Kafka takes a ballot that it can't {@code stat} for a missing one. It would replace it, and could vote twice. */
    private static void guardBallot(KafkaRaftClient<?> raft) {
        if (Fields.get(raft, "quorum") instanceof QuorumState quorum
                && Fields.get(quorum, "store") instanceof FileQuorumStateStore store) {
            Fields.set(quorum, "store", Reflection.newProxy(QuorumStateStore.class, (_, method, arguments) -> {
                Object result = call(store, method, arguments);
                if (result instanceof Optional<?> ballot && ballot.isEmpty() && !Files.notExists(store.path())) {
                    throw new IllegalStateException(
                            "Kafka met an I/O error as it looked for " + store.path() + ". Start the node again");
                }
                return result;
            }));
        }
    }

    private static RaftMessageQueue mended(RaftMessageQueue queue, KafkaRaftClient<?> raft) {
        return Reflection.newProxy(RaftMessageQueue.class, (_, method, arguments) -> {
            // While no voter answers, a node without a vote never waits for its next message, and takes a core
            // (KAFKA-21657).
            boolean spins = method.getName().equals("poll")
                    && (Long) arguments[0] == 0
                    && ((QuorumState) Fields.get(raft, "quorum")).isObserver();
            Object result = spins ? queue.poll(OBSERVER_REST_MS) : call(queue, method, arguments);
            if (result instanceof Optional<?> next
                    && next.orElse(null) instanceof RaftMessageQueue.QueueEntry entry
                    && entry.message() instanceof RaftResponse.Inbound answer) {
                new UnknownLeaders(raft).screen(answer.data());
            }
            return result;
        });
    }

    private static @Nullable Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException thrown) {
            throw thrown.getTargetException();
        }
    }
}
