package dev.tarn.push;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.batch.Coding;
import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * All that a task needs to know of its push, in whatever process it runs.
 *
 * @param dictionary set if the push is compressed
 * @param takesDeletes whether it is a patch of records. No opaque value could stand for a delete
 * @param erased the keys that the push leaves out
 * @param counted the dataset whose schemas the rows have, if the tasks are to count their nulls
 */
public record PushTarget(
        long datasetId,
        long pushId,
        KeyPlacement placement,
        @Nullable ByteString dictionary,
        boolean patch,
        boolean takesDeletes,
        ErasedKeys erased,
        @Nullable Dataset counted)
        implements Serializable {
    public PushTarget(long datasetId, long pushId, KeyPlacement placement, @Nullable ByteString dictionary) {
        this(datasetId, pushId, placement, dictionary, false, false, ErasedKeys.NONE, null);
    }

    public PushTarget(long datasetId, long pushId, int partitions) {
        this(datasetId, pushId, new KeyPlacement(partitions, 0), null);
    }

    public int partitions() {
        return placement.partitions();
    }

    public boolean omits(byte[] key) {
        return erased.contains(placement, key);
    }

    PushTarget alsoOmitting(ErasedKeys more) {
        return new PushTarget(datasetId, pushId, placement, dictionary, patch, takesDeletes, erased.and(more), counted);
    }

    PushTarget counting(Dataset planned) {
        return new PushTarget(datasetId, pushId, placement, dictionary, patch, takesDeletes, erased, planned);
    }

    Coding coding() {
        return dictionary == null ? Coding.PLAIN : Coding.zstd(dictionary);
    }

    public Topic topic() {
        return Topic.batch(datasetId, pushId);
    }
}
