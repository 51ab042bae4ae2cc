package dev.tarn.broker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.broker.LogAuthorizer;
import dev.tarn.broker.LogNodes;
import dev.tarn.log.KafkaLayout;
import dev.tarn.protocol.config.ClusterConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import kafka.server.BlockingSend;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LeaderConnectionTest {
    private static final long TRICKLE_MS = 4_000;

    /** Kafka's own connection would wait 30 s for the first answer. */
    @Test
    @Timeout(25)
    void aSilentConnectionIsReplacedAndASlowOneIsKept(@TempDir Path root) throws Exception {
        ClusterConfig cluster = LogNodes.cluster(root, 9000, 3);
        KafkaConfig settings = BrokerSettings.of(
                        new KafkaLayout(cluster),
                        cluster.nodes().getFirst(),
                        root,
                        null,
                        LogAuthorizer.class,
                        cluster.voters(),
                        false)
                .toConfig();
        assertThat(TRICKLE_MS).isGreaterThan((long) settings.replicaSocketTimeoutMs());
        try (ExecutorService threads = Executors.newCachedThreadPool();
                ServerSocket leader = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
                Metrics metrics = new Metrics()) {
            threads.submit(() -> ignoreOneAndTrickleToTheNext(leader));
            BrokerEndPoint address = new BrokerEndPoint(1, "127.0.0.1", leader.getLocalPort());
            BlockingSend connection =
                    new LeaderConnection(address, settings, metrics, Time.SYSTEM, "test", new LogContext());
            try {
                assertThatThrownBy(() -> connection.sendRequest(new ApiVersionsRequest.Builder()))
                        .hasMessageContaining("disconnected");
                assertThat(connection
                                .sendRequest(new ApiVersionsRequest.Builder())
                                .hasResponse())
                        .isTrue();
            } finally {
                connection.close();
            }
        }
    }

    private static int ignoreOneAndTrickleToTheNext(ServerSocket leader) throws IOException, InterruptedException {
        try (Socket _ = leader.accept();
                Socket slow = leader.accept()) {
            slow.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(slow.getInputStream());
            DataOutputStream out = new DataOutputStream(slow.getOutputStream());
            RequestHeader asked = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
            ResponseHeader head = asked.toResponseHeader();
            byte[] reply = Utils.toArray(RequestUtils.serialize(
                    head.data(), head.headerVersion(), new ApiVersionsResponseData(), asked.apiVersion()));
            out.writeInt(reply.length);
            for (byte next : reply) {
                Thread.sleep(TRICKLE_MS / reply.length);
                out.write(next);
            }
            return in.read();
        }
    }
}
