package dev.tarn.broker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tarn.broker.VotePlan.Seat;
import dev.tarn.broker.kafka.KafkaQuorum;
import dev.tarn.broker.kafka.KafkaQuorum.Follower;
import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.NodeConfig;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader of Kafka's quorum, gives and takes votes as the {@link VotePlan} says, with no pause between the steps. */
final class Votes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Votes.class);
    private static final long PERIOD_MS = 250;
    private static final long TIMEOUT_SECONDS = 10;
    private static final Duration SHORTEST_REST = Duration.ofSeconds(2);
    private static final int MOST_DOUBLINGS = 8;

    /** A node that couldn't be given its vote isn't ready for a while, so that no change waits half done for it. */
    private record Rest(int failures, long untilNanos) {}

    private final Roster roster;
    private final GuardCalls peers;
    private final Supplier<Optional<KafkaQuorum>> led;
    private final Map<Integer, Rest> resting = new HashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-votes").daemon().factory());

    /** @param led the quorum, while this node leads it */
    Votes(GuardCalls peers, Supplier<Optional<KafkaQuorum>> led) {
        this.peers = peers;
        this.led = led;
        roster = peers.roster();
    }

    void start() {
        thread.scheduleWithFixedDelay(
                () -> led.get().ifPresent(this::settle), PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    private void settle(KafkaQuorum quorum) {
        try {
            Set<NodeConfig> voters = Set.copyOf(roster.voters());
            Set<NodeConfig> wanted =
                    roster.allWanted().<Set<NodeConfig>>map(Set::copyOf).orElse(voters);
            if (!wanted.equals(voters)) {
                Set<NodeConfig> willing = peers.wantingVotes(Sets.symmetricDifference(wanted, voters));
                for (boolean more = true; more; ) {
                    more = step(quorum, Sets.union(wanted, voters), wanted, willing);
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException | RuntimeException failure) {
            LOG.warn("Can't change the quorum's voters yet: {}", failure.toString());
        }
    }

    /** Returns whether there may be another. */
    private boolean step(KafkaQuorum quorum, Set<NodeConfig> nodes, Set<NodeConfig> wanted, Set<NodeConfig> willing)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Follower> followers = quorum.followers().get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        Map<Seat, NodeConfig> seats = new HashMap<>();
        for (NodeConfig node : nodes) {
            int id = KafkaLayout.brokerId(node);
            Optional<Follower> follower = follower(followers, id);
            seats.put(
                    new Seat(
                            id,
                            node.region(),
                            follower.filter(Follower::votes).isPresent(),
                            wanted.contains(node),
                            follower.filter(Follower::caughtUp).isPresent(),
                            willing.contains(node) && !rests(id)),
                    node);
        }
        Seat next = new VotePlan(List.copyOf(seats.keySet())).next().orElse(null);
        if (next == null) {
            return false;
        }
        NodeConfig node = requireNonNull(seats.get(next));
        var key = follower(followers, next.id()).orElseThrow().key();
        Errors outcome = (next.votes() ? quorum.takeVote(key) : quorum.giveVote(key, node))
                .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (outcome == Errors.NONE) {
            resting.remove(next.id());
            LOG.info("{} {} in the log's quorum", node.name(), next.votes() ? "no longer votes" : "now votes");
            return true;
        }
        LOG.warn("The vote of {} can't be changed yet: {}", node.name(), outcome.message());
        if (!next.votes()) {
            rest(next.id());
        }
        return !next.votes();
    }

    /** A node that was rebuilt is there under its old directory too. */
    private static Optional<Follower> follower(List<Follower> followers, int id) {
        return followers.stream()
                .filter(follower -> follower.key().id() == id)
                .max(Comparator.comparing(Follower::votes).thenComparing(Follower::caughtUp));
    }

    private boolean rests(int id) {
        Rest rest = resting.get(id);
        return rest != null && System.nanoTime() - rest.untilNanos() < 0;
    }

    private void rest(int id) {
        int failures = resting.getOrDefault(id, new Rest(0, 0)).failures();
        long nanos = SHORTEST_REST.toNanos() << Math.min(failures, MOST_DOUBLINGS);
        resting.put(id, new Rest(failures + 1, System.nanoTime() + nanos));
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
