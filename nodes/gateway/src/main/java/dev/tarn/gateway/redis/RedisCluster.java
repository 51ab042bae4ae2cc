package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Shows the gateway to cluster clients as a Redis cluster in which it has every slot. Such clients split a call by hash slot, and
 * the parts could read different versions. So they are sent to a port of their own, which takes only keys of one slot.
 *
 * <p>The other gateways pass for replicas, since some clients forget every address that isn't named. NODES leaves them out, because a
 * client that reads it would ask them all, and might believe a far one.
 */
public record RedisCluster(Node own, List<Node> others, BooleanSupplier reachesAServer) {
    /** The parts of a call with two tags would each look whole, so only one tag is taken. */
    private static final byte[] TAG = "{tarn}".getBytes(UTF_8);

    private static final int LAST_SLOT = 16_383;
    private static final int ID_CHARS = 40;

    public record Node(String host, int port) {
        private String id() {
            return Hashing.sha256()
                    .hashString(host + ":" + port, UTF_8)
                    .toString()
                    .substring(0, ID_CHARS);
        }
    }

    /** Why the cluster port doesn't take the command. Some libraries split a call into commands of one key, so those need the tag too. */
    static Optional<TarnException> refusalOfKeys(RedisCommand command) {
        return Stream.ofNullable(command.verb())
                .flatMap(verb -> verb.keys(command))
                .filter(key -> !Arrays.equals(key, 0, Math.min(key.length, TAG.length), TAG, 0, TAG.length))
                .findFirst()
                .map(key -> Inputs.invalid("In cluster mode, write each key as {tarn}DATASET:KEY, unlike "
                        + Inputs.quote(RedisCommand.text(key))
                        + ". Cluster clients split calls of other keys, which could then mix versions or be saved in part."
                        + " This command was not carried out"));
    }

    Object answer(RedisCommand command) {
        return switch (command.keyword(0)) {
            case "SLOTS" ->
                List.of(Stream.concat(
                                Stream.of(0, LAST_SLOT), all().map(node -> List.of(node.host, node.port, node.id())))
                        .toList());
            case "SHARDS" ->
                List.of(ImmutableMap.of(
                        "slots",
                        List.of(0, LAST_SLOT),
                        "nodes",
                        all().map(this::describe).toList()));
            case "NODES" ->
                own.id() + " " + own.host + ":" + own.port + "@0 myself,master - 0 0 1 connected 0-" + LAST_SLOT + "\n";
            case "MYID" -> own.id();
            case "INFO" ->
                String.join(
                        "\r\n",
                        "cluster_state:" + (reachesAServer.getAsBoolean() ? "ok" : "fail"),
                        "cluster_slots_assigned:16384",
                        "cluster_slots_ok:16384",
                        "cluster_slots_fail:0",
                        "cluster_known_nodes:1",
                        "cluster_size:1",
                        "");
            default -> throw Inputs.invalid("unknown subcommand " + Inputs.quote(command.text(0)));
        };
    }

    private Stream<Node> all() {
        return Stream.concat(Stream.of(own), others.stream()).distinct();
    }

    private Object describe(Node node) {
        return ImmutableMap.builder()
                .put("id", node.id())
                .put("port", node.port)
                .put("ip", node.host)
                .put("endpoint", node.host)
                .put("role", node.equals(own) ? "master" : "replica")
                .put("replication-offset", 0)
                .put("health", "online")
                .buildOrThrow();
    }
}
