package dev.tarn.broker.kafka;

import com.google.common.reflect.Reflection;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import kafka.server.ControllerApis;
import org.apache.kafka.common.message.EndQuorumEpochRequestData;
import org.apache.kafka.common.message.EndQuorumEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.raft.RaftManager;

/**
 * A leader of the quorum that resigns doesn't say where it is. Kafka looks that up in its list of voters, and ends the process
 * if that lacks the leader, as it does on an empty or old disk. So such a node answers as if it couldn't be reached.
 */
final class Resignations {
    private Resignations() {}

    /** Call it before the first request. Kafka has no hook for this. */
    static void screen(ControllerApis requests, IntPredicate isKnownVoter) {
        RaftManager<?> stock = requests.raftManager();
        RaftManager<?> screened = Reflection.newProxy(RaftManager.class, (_, method, arguments) -> {
            if (method.getName().equals("handleRequest")
                    && arguments[2] instanceof EndQuorumEpochRequestData resignation
                    && resignation.topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .anyMatch(partition -> !isKnownVoter.test(partition.leaderId()))) {
                return CompletableFuture.completedFuture(
                        new EndQuorumEpochResponseData().setErrorCode(Errors.BROKER_NOT_AVAILABLE.code()));
            }
            try {
                return method.invoke(stock, arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        });
        try {
            Field field = ControllerApis.class.getDeclaredField("raftManager");
            field.setAccessible(true);
            field.set(requests, screened);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This version of Kafka passes its quorum's requests in another way", e);
        }
    }
}
