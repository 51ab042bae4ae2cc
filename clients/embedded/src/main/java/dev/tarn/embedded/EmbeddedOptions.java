package dev.tarn.embedded;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link EmbeddedReader} holds, and where. Start from {@link #of}.
 *
 * @param dir for this reader alone. It is created if need be, and may be deleted while no reader has it open
 * @param partitions null for all
 * @param maxDiskBytes 0 for as much as the disk holds
 * @param maxMemoryBytes 0 for all that the machine or container has
 */
public record EmbeddedOptions(
        String dataset,
        Path dir,
        @Nullable Set<Integer> partitions,
        long maxDiskBytes,
        long maxMemoryBytes,
        @Nullable MeterRegistry meters) {

    public EmbeddedOptions {
        partitions = partitions == null ? null : Set.copyOf(partitions);
        if (partitions != null && (partitions.isEmpty() || partitions.stream().anyMatch(number -> number < 0))) {
            throw new TarnException(
                    ErrorCode.INVALID, "An embedded reader needs partitions numbered from 0, not " + partitions);
        }
        if (maxDiskBytes < 0 || maxMemoryBytes < 0) {
            throw new TarnException(ErrorCode.INVALID, "An embedded reader's limits can't be negative");
        }
    }

    public static EmbeddedOptions of(String dataset, Path dir) {
        return new EmbeddedOptions(dataset, dir, null, 0, 0, null);
    }

    /** A batch-get with a key of any other partition goes to the servers. */
    public EmbeddedOptions withPartitions(Collection<Integer> numbers) {
        return new EmbeddedOptions(dataset, dir, Set.copyOf(numbers), maxDiskBytes, maxMemoryBytes, meters);
    }

    public EmbeddedOptions withMaxDiskBytes(long bytes) {
        return new EmbeddedOptions(dataset, dir, partitions, bytes, maxMemoryBytes, meters);
    }

    /** The memory that it may count on, the JVM's heap included. Files that don't fit in the rest are read from disk. */
    public EmbeddedOptions withMaxMemoryBytes(long bytes) {
        return new EmbeddedOptions(dataset, dir, partitions, maxDiskBytes, bytes, meters);
    }

    /** The reader adds its meters to this registry, tagged with the dataset, until it is closed. */
    public EmbeddedOptions withMeters(MeterRegistry registry) {
        return new EmbeddedOptions(dataset, dir, partitions, maxDiskBytes, maxMemoryBytes, registry);
    }

    boolean holds(int partition) {
        return partitions == null || partitions.contains(partition);
    }
}
