package dev.tarn.client.cache;

import dev.tarn.client.read.Answers;
import dev.tarn.client.read.Batch;
import dev.tarn.protocol.get.View;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One key's answer at one version and position. No caller ever gets to change its bytes. */
public final class CacheEntry {
    /** The objects around a key's and a value's bytes, and its slots. */
    private static final int OVERHEAD_BYTES = 140;

    final long datasetId;
    final @Nullable View view;
    final long version;
    public final long position;
    public final boolean found;
    public final int keyLength;
    /** In one array, since each further object is a further cache miss. */
    public final byte[] keyAndValue;

    /** A replica that had come this far in its stream has given or confirmed the answer. */
    volatile long reached;

    volatile long freshAsOfMs;

    CacheEntry(long datasetId, @Nullable View view, byte[] key, Answers answers, int index) {
        this.datasetId = datasetId;
        this.view = view;
        version = answers.version;
        position = answers.positions[index];
        byte[] array = answers.arrays[index];
        found = array != null;
        keyLength = key.length;
        keyAndValue = Arrays.copyOf(key, key.length + answers.lengths[index]);
        if (array != null) {
            System.arraycopy(array, answers.starts[index], keyAndValue, key.length, answers.lengths[index]);
        }
    }

    /** Each of the two is true by itself, so threads that race can only lose a hit. */
    CacheEntry confirmed(Batch batch, int key, long asOfMs) {
        // After a loss, only a replica that was asked for a position is sure to count in the log as it is now.
        reached = Math.max(batch.minPositions[key], batch.dataset.getLossesAccepted() > 0 ? 0 : position);
        freshAsOfMs = asOfMs;
        return this;
    }

    /** Gives the key this answer without a server, if it is of the version, suits the session, and is fresher than the time. */
    boolean answerAlone(Answers answers, Batch batch, int key, long fresherThanMs) {
        long asOfMs = freshAsOfMs;
        if (version != answers.version || reached < batch.minPositions[key] || asOfMs <= fresherThanMs) {
            return false;
        }
        answers.set(key, this);
        answers.freshAsOfMs = Math.min(answers.freshAsOfMs, asOfMs);
        answers.streamFreshAsOfMs = Math.min(answers.streamFreshAsOfMs, asOfMs);
        return true;
    }

    boolean isOf(long wantedDataset, @Nullable View wantedView, byte[] key) {
        return datasetId == wantedDataset
                && Objects.equals(view, wantedView)
                && Arrays.equals(keyAndValue, 0, keyLength, key, 0, key.length);
    }

    int bytes() {
        return OVERHEAD_BYTES + keyAndValue.length;
    }
}
