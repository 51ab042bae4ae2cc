package dev.tarn.log;

import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.internals.LogContext;

/** A producer's metadata, asked for at the {@link MetadataPace}. */
final class PacedProducerMetadata extends ProducerMetadata {
    private final MetadataPace pace = new MetadataPace(false);
    private final FallenEpochs epochs = new FallenEpochs();

    private PacedProducerMetadata(ProducerConfig settings, ClusterResourceListeners listeners) {
        super(
                settings.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
                settings.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                settings.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
                settings.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
                new LogContext(),
                listeners);
    }

    /** As the producer would make its own, which tells a serializer that listens of each change. */
    static ProducerMetadata of(ProducerConfig settings, Serializer<byte[]> keys) {
        ClusterResourceListeners listeners = new ClusterResourceListeners();
        listeners.maybeAdd(keys);
        ProducerMetadata metadata = new PacedProducerMetadata(settings, listeners);
        ClientUtils.maybeBootstrapMetadataSynchronously(
                settings, settings.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG), metadata);
        return metadata;
    }

    @Override
    public synchronized MetadataRequestAndVersion newMetadataRequestAndVersion(long nowMs) {
        pace.asked(nowMs);
        return super.newMetadataRequestAndVersion(nowMs);
    }

    @Override
    public synchronized long timeToNextUpdate(long nowMs) {
        return Math.max(super.timeToNextUpdate(nowMs), pace.untilNextMs(updateRequested(), nowMs));
    }

    @Override
    public synchronized void update(
            int requestVersion, MetadataResponse response, boolean isPartialUpdate, long nowMs) {
        pace.answered(response, nowMs);
        super.update(requestVersion, epochs.screen(response, this, nowMs), isPartialUpdate, nowMs);
    }
}
