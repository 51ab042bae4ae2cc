package dev.tarn.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Members;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogNodesTest {
    private final LogNodes nodes = new LogNodes(cluster(node("a", "near-a"), node("b", "near-b")));

    @Test
    void theRecordSaysWhoIsAMemberAndTheFileWhereItsOwnAre() {
        nodes.follow(Members.getDefaultInstance());
        assertThat(nodes.get()).extracting(NodeConfig::host).containsExactly("near-a", "near-b");
        nodes.follow(Memberships.of(cluster(node("b", "far-b"), node("c", "far-c"))));
        assertThat(nodes.get()).extracting(NodeConfig::host).containsExactly("near-b", "far-c");
        assertThat(nodes.voters()).extracting(NodeConfig::name).containsExactly("b");
    }

    @Test
    void aNameThatIsUsedAgainHasItsNewAddress() {
        nodes.follow(Memberships.of(cluster(node("b", "near-b"))));
        nodes.follow(Memberships.of(cluster(node("b", "near-b"), node("a", "other"))));
        assertThat(nodes.get()).extracting(NodeConfig::host).containsExactly("near-b", "other");
    }

    private static ClusterConfig cluster(NodeConfig... nodes) {
        return new ClusterConfig("test", List.of(nodes));
    }

    private static NodeConfig node(String name, String host) {
        return LogNodes.at(name, "east", host, 7000);
    }
}
