package dev.tarn.push;

import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.batch.Coding;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Some of a push's values, from which {@link PushJob#compress} trains its dictionary. Any thread may add to it. */
public final class Sample implements Serializable {
    private static final long serialVersionUID = 1;

    private static final int MAX_BYTES = 8 << 20;
    private static final int MAX_VALUES = 100_000;
    private static final int MAX_DICTIONARY_BYTES = 110 << 10;

    /** Further on, a value's own earlier bytes serve it better than a dictionary. */
    private static final int BYTES_OF_A_VALUE = 128 << 10;

    /** A smaller value saves a server less than it costs its reader. */
    private static final int PAYING_VALUE_BYTES = 4 << 10;

    private static final int TRIED_ONE_IN = 4;
    private static final int SERIALIZED_OVERHEAD_BYTES = 32;

    private final ArrayList<byte[]> values = new ArrayList<>();

    /** For each value, or null where none was given. */
    private final ArrayList<byte @Nullable []> keys = new ArrayList<>();

    private int bytes;
    private int keyBytes;

    /** Of rows that were added, and then {@linkplain #thinned left out}. */
    private long droppedBytes;

    /** In a dataset with erasures the value is not used, since it may be an erased key's. */
    public boolean add(byte[] value) {
        return add(null, value);
    }

    /** Returns false once it wants no more. */
    public synchronized boolean add(byte @Nullable [] key, byte[] value) {
        if (!isFull()) {
            keys.add(key == null ? null : key.clone());
            byte[] start = Arrays.copyOf(value, Math.min(value.length, BYTES_OF_A_VALUE));
            values.add(start);
            bytes += start.length;
            keyBytes += key == null ? 0 : key.length;
        }
        return !isFull();
    }

    /** Adds a sample that is no longer added to. Returns false once this one wants no more. */
    public synchronized boolean addAll(Sample other) {
        for (int i = 0; i < other.values.size(); i++) {
            add(other.keys.get(i), other.values.get(i));
        }
        droppedBytes += other.droppedBytes;
        return !isFull() && seenBytes() < MAX_BYTES;
    }

    /** Its first values, which take about so much with their keys when serialized. It still tells how large the push is. */
    public synchronized Sample thinned(int mostBytes) {
        Sample thin = new Sample();
        long taken = 0;
        for (int i = 0; i < values.size(); i++) {
            byte[] key = keys.get(i);
            taken += values.get(i).length + (key == null ? 0 : key.length) + SERIALIZED_OVERHEAD_BYTES;
            if (taken <= mostBytes) {
                thin.add(key, values.get(i));
            }
        }
        thin.droppedBytes = seenBytes() - thin.seenBytes();
        return thin;
    }

    private boolean isFull() {
        return bytes + keyBytes >= MAX_BYTES || values.size() >= MAX_VALUES;
    }

    private long seenBytes() {
        return bytes + keyBytes + droppedBytes;
    }

    /** Whether the values so far are large enough for compression to pay, so that more of them are worth fetching. */
    public synchronized boolean hasLargeValues() {
        return !values.isEmpty() && bytes / values.size() >= PAYING_VALUE_BYTES;
    }

    /** See {@link Compression#WHERE_IT_PAYS}. Some of the values stand in for a dictionary, since training takes a second. */
    synchronized boolean pays() {
        if (seenBytes() < MAX_BYTES || !hasLargeValues()) {
            return false;
        }
        ByteString earlier = ByteString.copyFrom(new byte[1]);
        int first = 0;
        while (earlier.size() < MAX_DICTIONARY_BYTES && first < values.size() / 2) {
            earlier = earlier.concat(ByteString.copyFrom(values.get(first++)));
        }
        Coding trial = Coding.zstd(earlier);
        long plain = 0;
        long coded = 0;
        for (int i = first; i < values.size(); i += TRIED_ONE_IN) {
            plain += values.get(i).length;
            coded += trial.encode(values.get(i)).length;
        }
        return 2 * coded <= plain;
    }

    synchronized Coding train(PushTarget target) {
        // Every partition stores the dictionary, so a small push gets a small one.
        ZstdDictTrainer trainer = new ZstdDictTrainer(bytes, Math.min(MAX_DICTIONARY_BYTES, bytes / 16));
        for (int i = 0; i < values.size(); i++) {
            byte[] key = keys.get(i);
            if (key == null ? target.erased().isEmpty() : !target.omits(key)) {
                trainer.addSample(values.get(i));
            }
        }
        try {
            return Coding.zstd(ByteString.copyFrom(trainer.trainSamples()));
        } catch (ZstdException tooLittleToLearnFrom) {
            return Coding.zstd(ByteString.EMPTY);
        }
    }
}
