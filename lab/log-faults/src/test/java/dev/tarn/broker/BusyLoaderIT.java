package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.broker.kafka.Fields;
import dev.tarn.known.KnownBug;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Call;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.ProvenEnds;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import kafka.server.SharedServer;
import org.apache.kafka.queue.KafkaEventQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka reads its metadata and creates logs on one thread, which the test holds as a large push would. */
class BusyLoaderIT {
    @Test
    void proofsGoOnWhileTheBrokerActsOnItsMetadata(@TempDir Path root) throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        try (LogCluster cluster = new LogCluster(root, 1);
                BrokerNode node =
                        BrokerNode.start(cluster.config, cluster.config.nodes().getFirst(), new SimpleMeterRegistry());
                NettyTransport transport = new NettyTransport(cluster.config, 1)) {
            String address = cluster.config.nodes().getFirst().guardAddress();
            awaitProofAfter(transport, address, transport.loop().nowMs());
            holdLoader(node, released);
            try {
                // The quorum adds a record twice a second.
                awaitProofAfter(transport, address, transport.loop().nowMs() + 2_000);
            } finally {
                released.countDown();
            }
        }
    }

    @Test
    @KnownBug(value = "H481", failsWith = "a write after the leader's death")
    void soDoesATakeOverFromAFailedLeader(@TempDir Path root) throws Exception {
        CountDownLatch released = new CountDownLatch(1);
        try (LogCluster cluster = new LogCluster(root, 3);
                BrokerNode one =
                        BrokerNode.start(cluster.config, cluster.config.nodes().get(1), new SimpleMeterRegistry());
                BrokerNode other =
                        BrokerNode.start(cluster.config, cluster.config.nodes().get(2), new SimpleMeterRegistry());
                Log log = new KafkaLog(cluster.config, "east")) {
            cluster.start(0);
            cluster.awaitReady(0);
            LogCluster.eventually("all are ready", () -> one.ready() && other.ready());
            Sample sample = new Sample(cluster, 0, 1, 2);
            try {
                holdLoader(one, released);
                holdLoader(other, released);
                cluster.kill(0);
                assertThat(log.append(sample.topic, 0, new byte[1]))
                        .as("a write after the leader's death")
                        .succeedsWithin(LogCluster.PATIENCE);
            } finally {
                released.countDown();
            }
        }
    }

    private static void holdLoader(BrokerNode node, CountDownLatch released) {
        SharedServer kafka = (SharedServer) Fields.get(((KafkaRunner) Fields.get(node, "runner")).kafka(), "shared");
        ((KafkaEventQueue) Fields.get(kafka.loader(), "eventQueue"))
                .append(() -> Uninterruptibles.awaitUninterruptibly(released));
    }

    private static void awaitProofAfter(NettyTransport transport, String address, long timeMs) throws Exception {
        Call question =
                Call.newBuilder().setProveEnds(ProveEnds.getDefaultInstance()).build();
        while (true) {
            long sentMs = transport.loop().nowMs();
            ProvenEnds proof = transport.call(address, question, 30_000).get().getProvenEnds();
            if (!proof.equals(ProvenEnds.getDefaultInstance()) && sentMs + proof.getFreshMs() > timeMs) {
                return;
            }
            assertThat(sentMs - timeMs).as("ms without a proof").isLessThan(LogCluster.PATIENCE.toMillis());
            Thread.sleep(50);
        }
    }
}
