package dev.tarn.push;

import dev.tarn.log.Topic;
import java.io.Serializable;

/** All that a task needs to know of its push, in whatever process it runs. */
public record PushTarget(long datasetId, long pushId, int partitions) implements Serializable {
    public Topic topic() {
        return Topic.batch(datasetId, pushId);
    }
}
