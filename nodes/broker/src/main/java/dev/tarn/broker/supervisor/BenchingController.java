package dev.tarn.broker.supervisor;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.metadata.BrokerRegistration;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's voter, which reads each heartbeat of a benched broker as a wish to be fenced. A fenced broker leads nothing and
 * is in no in-sync set, but goes on copying.
 */
public final class BenchingController {
    private volatile Set<Integer> benched = Set.of();

    private volatile CopyLimits limits = CopyLimits.NONE;

    /** Those that Kafka goes on to refuse are forgotten after a while. */
    private final Map<TopicPartition, List<Integer>> admitted = CacheBuilder.newBuilder()
            .expireAfterWrite(Duration.ofSeconds(10))
            .<TopicPartition, List<Integer>>build()
            .asMap();

    private volatile @Nullable Controller controller;

    Controller controller() {
        return Objects.requireNonNull(controller);
    }

    void bench(Set<Integer> brokers) {
        benched = brokers;
    }

    void limit(CopyLimits limits) {
        synchronized (admitted) {
            this.limits = limits;
            admitted.keySet().removeIf(limits::shows);
        }
    }

    private Optional<?> refusal(String call, Object[] arguments) {
        return switch (call) {
            case "createTopics" -> {
                CreateTopicsRequestData request = (CreateTopicsRequestData) arguments[1];
                yield admit(CopyLimits.copiesOf(request), request.validateOnly(), now -> now.refusal(request));
            }
            case "createPartitions" -> {
                List<CreatePartitionsTopic> growing = ((List<?>) arguments[1])
                        .stream().map(CreatePartitionsTopic.class::cast).toList();
                yield admit(CopyLimits.copiesOf(growing), (Boolean) arguments[2], now -> now.refusal(growing));
            }
            case "alterPartitionReassignments" ->
                admit(
                        Map.of(),
                        true,
                        now -> MoveRules.refusal(now, (AlterPartitionReassignmentsRequestData) arguments[1]));
            case "deleteTopics" -> {
                // No image may ever show a topic that is deleted at once.
                admitted.clear();
                yield Optional.empty();
            }
            default -> Optional.empty();
        };
    }

    /** A large topic is made in steps, which follow each other sooner than the image does. */
    private Optional<?> admit(
            Map<TopicPartition, List<Integer>> wanted, boolean onlyAsks, Function<CopyLimits, Optional<?>> judge) {
        synchronized (admitted) {
            Optional<?> refusal = judge.apply(new CopyLimits(
                    limits.image(), limits.most(), Maps.filterKeys(admitted, other -> !wanted.containsKey(other))));
            if (refusal.isEmpty() && !onlyAsks) {
                admitted.putAll(wanted);
            }
            return refusal;
        }
    }

    @SuppressWarnings("unchecked") // As Kafka's interface declares them.
    private void overrule(String call, Object[] arguments) {
        MinimumRules rules = new MinimumRules(limits.image());
        if (call.equals("incrementalAlterConfigs")) {
            arguments[1] = rules.overruleChanges((Map<ConfigResource, Map<String, Map.Entry<?, String>>>) arguments[1]);
        } else if (call.equals("legacyAlterConfigs")) {
            arguments[1] = rules.overruleReplacements((Map<ConfigResource, Map<String, String>>) arguments[1]);
        }
    }

    /** At once. The broker's own next heartbeat undoes it, unless it is benched. */
    void fence(BrokerRegistration broker) {
        controller()
                .processBrokerHeartbeat(
                        LeaderMoves.CONTEXT,
                        new BrokerHeartbeatRequestData()
                                .setBrokerId(broker.id())
                                .setBrokerEpoch(broker.epoch())
                                .setWantFence(true));
    }

    /** Kafka must use the result in place of its own. */
    public Controller wrap(Controller stock) {
        controller = Reflection.newProxy(Controller.class, (_, method, arguments) -> {
            if (method.getName().equals("processBrokerHeartbeat")
                    && arguments[1] instanceof BrokerHeartbeatRequestData heartbeat
                    && benched.contains(heartbeat.brokerId())) {
                heartbeat.setWantFence(true);
            }
            if (method.getName().equals("electLeaders")
                    && arguments[1] instanceof ElectLeadersRequestData election
                    && election.electionType() == ElectionType.UNCLEAN.value) {
                return CompletableFuture.failedFuture(new PolicyViolationException(
                        "Tarn's log elects no copy that may lack saved records. See `tarn log override`"));
            }
            overrule(method.getName(), arguments);
            Optional<?> refusal = refusal(method.getName(), arguments);
            if (refusal.isPresent()) {
                return CompletableFuture.completedFuture(refusal.get());
            }
            try {
                return method.invoke(stock, arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        });
        return controller;
    }
}
