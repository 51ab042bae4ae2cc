package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Ints;
import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterPartitionRequest;
import org.apache.kafka.common.requests.BrokerHeartbeatRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataImage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Requests reach the quorum late, or twice. The quorum's leader also leads the partitions, and asks to add a copy. */
@Timeout(400)
@Tag("long")
class LateRequestsIT {
    private LogCluster cluster;
    private QuorumCalls quorum;
    private int leader;
    private int added;
    private int third;
    private Sample sample;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        cluster = new LogCluster(root, 3);
        cluster.start(0, 1, 2);
        cluster.awaitReady(0, 1, 2);
        leader = cluster.quorumLeader();
        added = (leader + 1) % 3;
        third = (leader + 2) % 3;
        sample = new Sample(cluster, leader, added, third);
        quorum = new QuorumCalls(cluster, leader);
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aRefusalVoidsEveryAttemptOfItsRequest() throws Exception {
        List<TopicPartition> partitions = List.of(sample.partition, create(Topic.CONTROL), create(Topic.batch(1, 1)));
        killTheCopy();

        List<AlterPartitionRequest> refused = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            eventually("the quorum refuses the copy", () -> {
                AlterPartitionRequest request = leading().adding(partition, added);
                return leading().outcomeOf(request) == Errors.INELIGIBLE_REPLICA && refused.add(request);
            });
        }
        BrokerHeartbeatRequest heartbeat = quorum.heartbeatOf(added);
        for (AlterPartitionRequest attempt : refused) {
            leading().send(heartbeat);
            assertThat(leading().outcomeOf(attempt)).isIn(Errors.INVALID_UPDATE_VERSION, Errors.FENCED_LEADER_EPOCH);
        }
        try (Log log = new KafkaLog(cluster.config, "east")) {
            assertThat(log.append(sample.topic, 0, new byte[1]).get()).isEqualTo(Sample.RECORDS);
        }
    }

    /** The others may have chosen another leader, which would take an earlier attempt. */
    @Test
    void aLeaderOfTheQuorumThatIsCutOffRefusesNothing() throws Exception {
        killTheCopy();
        QuorumCalls cutOff = leading();
        AlterPartitionRequest request = cutOff.adding(sample.partition, added);
        cluster.signal("STOP", cutOff.node() == leader ? third : leader);

        assertThat(cutOff.outcomeOf(request)).isNotIn(Errors.INELIGIBLE_REPLICA, Errors.NONE);
    }

    /** The node restarts with its copy gone, sees that nothing counts on the copy, and only then is it added. */
    @Test
    void aCopyThatIsAddedWhileItsNodeStartsIsRepairedBeforeItIsElected() throws Exception {
        byte[] saved = sample.bytes(leader);
        killTheCopy();
        Utils.delete(sample.copy(added).dir().toFile());
        // It can't fetch the records again for as long as this file stalls its syncs.
        Path stall = Files.createFile(Path.of(cluster.dir(added) + ".stalled"));
        BrokerHeartbeatRequest heartbeat = quorum.heartbeatOf(added);
        try (ScheduledExecutorService network = Executors.newSingleThreadScheduledExecutor()) {
            // These keep the last process registered.
            network.scheduleWithFixedDelay(() -> sendToAll(heartbeat), 0, 100, TimeUnit.MILLISECONDS);
            cluster.logVerbosely();
            cluster.start(added);
            eventually(
                    "its broker has begun to start",
                    () -> cluster.output(added).contains("DUPLICATE_BROKER_REGISTRATION"));
            cluster.signal("STOP", third);
            eventually("the leader is alone", () -> quorum.state(sample.partition).isr.length == 1);
            eventually(
                    "the copy is added",
                    () -> quorum.outcomeOf(quorum.adding(sample.partition, added)) == Errors.NONE
                            || new QuorumCalls(cluster, added).outcomeOf(quorum.adding(sample.partition, added))
                                    == Errors.NONE);
            cluster.signal("STOP", leader);
            assumeTrue(
                    quorum.heartbeatOf(added).data().equals(heartbeat.data()),
                    "The last process must stay registered until the copy is added");
        }
        Files.delete(stall);
        cluster.signal("CONT", third);
        QuorumCalls survivor = new QuorumCalls(cluster, third);
        Callable<Boolean> isElected = () -> {
            MetadataImage image = survivor.image();
            return QuorumCalls.state(image, sample.partition).leader == quorum.id(added)
                    && image.cluster().broker(quorum.id(added)).epoch()
                            > heartbeat.data().brokerEpoch();
        };
        eventually(
                "the new process is elected, or waits for the leader's copy",
                () -> isElected.call() || cluster.health(added).getWaiting().contains("is damaged"));
        assertThat(isElected.call()).as("elected without the records").isFalse();

        cluster.signal("CONT", leader);
        sample.awaitCopiesEqual(saved);
        cluster.awaitInSync(sample.topic, 3);
        sample.assertReadable("east", 0);
    }

    /** On threads of their own, since a paused node never answers. */
    private void sendToAll(BrokerHeartbeatRequest heartbeat) {
        for (int node = 0; node < 3; node++) {
            QuorumCalls voter = new QuorumCalls(cluster, node);
            Thread.startVirtualThread(() -> {
                try {
                    voter.send(heartbeat);
                } catch (IOException lost) {
                    // As any heartbeat may be.
                }
            });
        }
    }

    private QuorumCalls leading() throws Exception {
        return new QuorumCalls(cluster, cluster.quorumLeader());
    }

    private void killTheCopy() {
        cluster.kill(added);
        eventually(
                "its node is fenced",
                () -> quorum.image().cluster().broker(quorum.id(added)).fenced()
                        && !Ints.contains(quorum.state(sample.partition).isr, quorum.id(added)));
    }

    private TopicPartition create(Topic topic) throws Exception {
        String name = new KafkaLayout(cluster.config).name(topic);
        List<Integer> ids = List.of(quorum.id(leader), quorum.id(added), quorum.id(third));
        try (Admin admin = new KafkaClients(cluster.config).admin()) {
            admin.createTopics(List.of(new NewTopic(name, Map.of(0, ids))))
                    .all()
                    .get();
        }
        return new TopicPartition(name, 0);
    }
}
