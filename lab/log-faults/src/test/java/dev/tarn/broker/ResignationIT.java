package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.NodeConfig;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndQuorumEpochRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.raft.RaftUtil;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
@Tag("long")
class ResignationIT {
    /** As a node with an empty or old disk is told, before it has fetched the list of voters. */
    @Test
    void aNodeOutlastsTheResignationOfALeaderThatItDoesNotKnow(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 1)) {
            cluster.start(0);
            cluster.awaitReady(0);

            AbstractResponse answer = resign(cluster.config.nodes().getFirst(), 12_345);

            assertThat(answer.errorCounts()).containsOnlyKeys(Errors.BROKER_NOT_AVAILABLE);
            assertThat(cluster.quorumLeader()).isZero();
        }
    }

    private static AbstractResponse resign(NodeConfig to, int leader) throws IOException {
        short version = ApiKeys.END_QUORUM_EPOCH.latestVersion();
        RequestHeader header = new RequestHeader(ApiKeys.END_QUORUM_EPOCH, version, "test", 1);
        byte[] request = Utils.toArray(new EndQuorumEpochRequest.Builder(RaftUtil.singletonEndQuorumEpochRequest(
                        Topic.CLUSTER_METADATA_TOPIC_PARTITION, null, 1_000, leader, List.of()))
                .build(version)
                .serializeWithHeader(header));
        try (Socket socket = new Socket(to.host(), to.quorumPort())) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(request.length);
            out.write(request);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
        }
    }
}
