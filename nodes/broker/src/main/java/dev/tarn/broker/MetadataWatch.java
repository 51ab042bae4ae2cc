package dev.tarn.broker;

import java.util.Optional;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.loader.LoaderManifest;
import org.apache.kafka.image.publisher.MetadataPublisher;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Sees each version of Kafka's metadata before the broker does, and puts it on disk, which Kafka does only on voters. */
final class MetadataWatch implements MetadataPublisher {
    private final Runnable sync;
    private volatile @Nullable MetadataImage image;

    MetadataWatch(Runnable sync) {
        this.sync = sync;
    }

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
        try {
            sync.run();
        } catch (RuntimeException failure) {
            // Kafka would log it, and let the broker act.
            LoggerFactory.getLogger(MetadataWatch.class).error("Can't sync the metadata log", failure);
            Runtime.getRuntime().halt(1);
        }
        image = next;
    }
}
