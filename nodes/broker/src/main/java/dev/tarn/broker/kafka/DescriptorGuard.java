package dev.tarn.broker.kafka;

import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Divides the descriptors, so that Kafka's connections can't use up those that its files need, which would end the process. */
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
}
