package dev.tarn.broker.kafka;

import java.util.Optional;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.jspecify.annotations.Nullable;

/** Sees each version of Kafka's metadata before the broker does. */
final class MetadataWatch implements MetadataPublisher {
    private volatile @Nullable MetadataImage image;

    /** Committed and synced, though after a start it may be long out of date. */
    Optional<MetadataImage> image() {
        return Optional.ofNullable(image);
    }

    @Override
    public String name() {
        return "tarn-metadata-watch";
    }

    @Override
    public void onMetadataUpdate(MetadataDelta delta, MetadataImage next, LoaderManifest manifest) {
        image = next;
    }
}
