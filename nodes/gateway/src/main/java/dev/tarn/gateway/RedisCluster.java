package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import java.util.List;

/** Shows the gateway to cluster clients as a Redis cluster of one node that has every slot. Any gateway has every key. */
record RedisCluster(String host, int port) {
    private static final int LAST_SLOT = 16_383;
    private static final int ID_CHARS = 40;

    Object answer(RedisCommand command) {
        return switch (command.keyword(0)) {
            case "SLOTS" -> List.of(List.of(0, LAST_SLOT, List.of(host, port, id())));
            case "SHARDS" -> List.of(ImmutableMap.of("slots", List.of(0, LAST_SLOT), "nodes", List.of(node())));
            case "NODES" -> id() + " " + host + ":" + port + "@0 myself,master - 0 0 1 connected 0-" + LAST_SLOT + "\n";
            case "MYID" -> id();
            case "INFO" ->
                String.join(
                        "\r\n",
                        "cluster_state:ok",
                        "cluster_slots_assigned:16384",
                        "cluster_slots_ok:16384",
                        "cluster_slots_fail:0",
                        "cluster_known_nodes:1",
                        "cluster_size:1",
                        "");
            default -> throw Inputs.invalid("unknown subcommand " + Inputs.quote(command.text(0)));
        };
    }

    private Object node() {
        return ImmutableMap.builder()
                .put("id", id())
                .put("port", port)
                .put("ip", host)
                .put("endpoint", host)
                .put("role", "master")
                .put("replication-offset", 0)
                .put("health", "online")
                .buildOrThrow();
    }

    private String id() {
        return Hashing.sha256().hashString(host + ":" + port, UTF_8).toString().substring(0, ID_CHARS);
    }
}
