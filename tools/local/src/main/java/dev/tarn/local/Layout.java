package dev.tarn.local;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The shape of a new local cluster. Each region has a log node, two controllers, a gateway and some servers, named
 * like {@code east-server-1}. A cluster of one region is for development, and has no standby controller. A large cluster has
 * more log nodes, since each can keep the files of only so many partitions open.
 */
public record Layout(int regions, int serversPerRegion, int firstPort) {
    public static final List<String> REGIONS = List.of("east", "central", "west");
    public static final int DEFAULT_SERVERS = 4;
    public static final int DEFAULT_PORT = 7400;

    static final String HOST = "127.0.0.1";

    private static final int MAX_SERVERS = 300;

    /** In a region of more, most servers share a process with the others of their zone. */
    static final int MOST_SEPARATE_SERVERS = 32;

    private static final int ZONES_OF_LARGE_REGION = 6;
    private static final int SERVERS_PER_LOG_NODE = 40;
    // Below the ports that the kernel gives to outgoing connections, even where those start at 16,384.
    private static final int SEARCH_FROM = 9_000;
    private static final int SEARCH_TO = 15_400;

    public Layout {
        if (regions != 1 && regions != REGIONS.size()) {
            throw new TarnException(
                    ErrorCode.INVALID, "A local cluster has 1 or 3 regions. Two would stop saving when either is lost");
        }
        if (serversPerRegion < 1 || serversPerRegion > MAX_SERVERS) {
            throw new TarnException(
                    ErrorCode.INVALID, "A local cluster has 1 to " + MAX_SERVERS + " servers in each region");
        }
        int highest = 65_536 - portCount(regions, serversPerRegion);
        if (firstPort < 1 || firstPort > highest) {
            throw new TarnException(ErrorCode.INVALID, "The first port must be from 1 to " + highest);
        }
    }

    public Layout(int serversPerRegion, int firstPort) {
        this(REGIONS.size(), serversPerRegion, firstPort);
    }

    public static Layout onFreePorts(int serversPerRegion) {
        return onFreePorts(REGIONS.size(), serversPerRegion);
    }

    /** A layout on ports that are free at the moment, and that no other caller gets while this process lives. */
    public static Layout onFreePorts(int regions, int serversPerRegion) {
        for (int attempt = 0; attempt < 100; attempt++) {
            int first = SEARCH_FROM
                    + Ports.BLOCK * ThreadLocalRandom.current().nextInt((SEARCH_TO - SEARCH_FROM) / Ports.BLOCK);
            int count = portCount(regions, serversPerRegion);
            if (Ports.firstBusy(HOST, first, count).isEmpty() && Ports.reserve(HOST, first, count)) {
                return new Layout(regions, serversPerRegion, first);
            }
        }
        throw new TarnException(ErrorCode.UNAVAILABLE, "Found no free ports from " + SEARCH_FROM + " to " + SEARCH_TO);
    }

    /** A cluster with a new id, whose nodes keep their data under {@code dir/data}. */
    public ClusterConfig toConfig(Path dir) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String region : REGIONS.subList(0, regions)) {
            for (Role role : Role.values()) {
                for (int number = 1; number <= count(role); number++) {
                    String name = region + "-" + role + "-" + number;
                    int port = firstPort + nodes.size() * NodeConfig.PORTS;
                    String data =
                            dir.toAbsolutePath().resolve("data").resolve(name).toString();

                    nodes.add(new NodeConfig(name, role, region, region + "-" + zone(number), HOST, HOST, port, data));
                }
            }
        }
        return new ClusterConfig(UUID.randomUUID().toString(), List.copyOf(nodes));
    }

    /** In a small region each has its own: with fewer, the servers that are alone in theirs would hold every partition. */
    private int zone(int number) {
        return serversPerRegion <= MOST_SEPARATE_SERVERS ? number : (number - 1) % ZONES_OF_LARGE_REGION + 1;
    }

    private int count(Role role) {
        return switch (role) {
            case LOG -> logNodes(serversPerRegion);
            case GATEWAY -> 1;
            case CONTROLLER -> controllers(regions);
            case SERVER -> serversPerRegion;
        };
    }

    private static int logNodes(int serversPerRegion) {
        return (serversPerRegion - 1) / SERVERS_PER_LOG_NODE + 1;
    }

    private static int controllers(int regions) {
        return regions == 1 ? 1 : 2;
    }

    private static int portCount(int regions, int serversPerRegion) {
        return regions * (serversPerRegion + controllers(regions) + logNodes(serversPerRegion) + 1) * NodeConfig.PORTS;
    }
}
