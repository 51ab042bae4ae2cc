package dev.tarn.protocol.config;

import java.io.Serializable;
import java.util.List;

/**
 * One process of a cluster. It may use {@link #PORTS} ports from {@code port} on.
 *
 * @param zone nodes of one zone may fail together
 * @param host the name by which others reach it
 * @param listen the address that it binds
 * @param dir holds its data, and nothing else
 * @param aliases its other host names, such as a load balancer's, for its certificate
 */
public record NodeConfig(
        String name,
        Role role,
        String region,
        String zone,
        String host,
        String listen,
        int port,
        String dir,
        List<String> aliases)
        implements Serializable {

    public static final int PORTS = 4;

    /** How far past {@code port} a log node's {@link #quorumPort} is. */
    public static final int QUORUM_PORT = 1;

    public NodeConfig(
            String name, Role role, String region, String zone, String host, String listen, int port, String dir) {
        this(name, role, region, zone, host, listen, port, dir, List.of());
    }

    /** Tarn's protocol on a server or controller, Kafka's on a log node, and HTTP on a gateway. */
    public String address() {
        return host + ":" + port;
    }

    /** On a log node: Kafka's metadata quorum. */
    public int quorumPort() {
        return port + QUORUM_PORT;
    }

    /** On a gateway. */
    public int redisPort() {
        return port + 1;
    }

    /** On a gateway: where it sends Redis's cluster clients. */
    public int redisClusterPort() {
        return port + 2;
    }

    /** On a log node: where its peers compare their disks with its own. */
    public int guardPort() {
        return port + 2;
    }

    public String guardAddress() {
        return host + ":" + guardPort();
    }

    /** Metrics, and the liveness and readiness checks. */
    public int metricsPort() {
        return port + 3;
    }
}
