package dev.tarn.broker.kafka;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import kafka.network.ConnectionQuotas;
import kafka.network.Processor;
import kafka.network.SocketServer;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Keeps Kafka's connections from using up the descriptors that its files need, which would end the process. At its limit
 * Kafka accepts nobody, and it closes idle connections only while it is over the limit. So the limit is lowered now and then.
 */
public final class DescriptorGuard {
    private static final int DESCRIPTORS = Ints.saturatedCast(
            ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount());

    static final int FOR_BROKER = DESCRIPTORS / 3;
    static final int FOR_VOTER = DESCRIPTORS / 8;

    /** Each takes a descriptor, of those that no connection can, and two mappings, of which the JVM needs some too. */
    static final int SEGMENTS = Math.min(DESCRIPTORS / 3, (mappings() - 4096) / 2);

    /** New streams and moves leave these for the others to grow. */
    public static final int SEGMENTS_FOR_GROWTH = SEGMENTS / 8;

    /** Pushes leave these. */
    static final int LAST_SEGMENTS = SEGMENTS / 32;

    private static final int MAX_WAKES = 200;
    private static final long WAKE_GAP_NANOS = 100_000;

    private DescriptorGuard() {}

    public static int spareSegments(List<UnifiedLog> logs) {
        return SEGMENTS - logs.stream().mapToInt(UnifiedLog::numberOfSegments).sum();
    }

    private static int mappings() {
        try {
            return Integer.parseInt(
                    Files.readAllLines(Path.of("/proc/sys/vm/max_map_count")).getFirst());
        } catch (IOException notLinux) {
            return Integer.MAX_VALUE;
        }
    }

    /** Closes the idlest connections until a quarter of the limit is free. */
    static void makeRoom(SocketServer server, int limit) {
        closeDownTo(limit - limit / 4, server, limit);
    }

    static synchronized void closeDownTo(int left, SocketServer server, int limit) {
        ConnectionQuotas quotas = server.connectionQuotas();
        quotas.updateBrokerMaxConnections(left);
        server.dataPlaneAcceptors().forEach((endpoint, acceptor) -> {
            ListenerName listener = ListenerName.normalised(endpoint.listener());
            // Each network thread closes one when it wakes.
            for (int i = 0; i < MAX_WAKES && quotas.maxConnectionsExceeded(listener); i++) {
                CollectionConverters.asJava(acceptor.processors()).forEach(Processor::wakeup);
                LockSupport.parkNanos(WAKE_GAP_NANOS);
            }
        });
        quotas.updateBrokerMaxConnections(limit);
    }
}
