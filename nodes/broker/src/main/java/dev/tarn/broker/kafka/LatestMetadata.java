package dev.tarn.broker.kafka;

import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.MetadataLoader;
import org.apache.kafka.raft.RaftClient;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's committed metadata, read on a thread of its own. The broker's reader also acts on each change, and so stands still for
 * seconds while it creates a large push's logs.
 */
final class LatestMetadata implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LatestMetadata.class);

    private final MetadataWatch watch = new MetadataWatch();
    private final MetadataLoader loader;

    /** Kafka's loader goes on after a fault, with records missing. */
    private volatile boolean broken;

    LatestMetadata(int nodeId, RaftClient<ApiMessageAndVersion> raft) {
        loader = new MetadataLoader.Builder()
                .setNodeId(nodeId)
                .setThreadNamePrefix("tarn-latest-")
                .setHighWaterMarkAccessor(raft::highWatermark)
                .setFaultHandler((message, cause) -> {
                    broken = true;
                    LOG.warn("Until a restart, lags will grow while logs are created. {}", message, cause);
                    return new IllegalStateException(message, cause);
                })
                .build();
        loader.installPublishers(List.of(watch)).join();
        raft.register(loader);
    }

    Optional<MetadataImage> image() {
        return watch.image().filter(_ -> !broken);
    }

    @Override
    public void close() {
        Utils.closeQuietly(loader, "the reader of the latest metadata");
    }
}
