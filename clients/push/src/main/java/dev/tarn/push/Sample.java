package dev.tarn.push;

import com.github.luben.zstd.ZstdDictTrainer;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.batch.Coding;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;

/** Some of a push's values, from which {@link PushJob#compress} trains its dictionary. Any thread may add to it. */
public final class Sample implements Serializable {
    private static final long serialVersionUID = 1;

    private static final int MAX_BYTES = 8 << 20;
    private static final int MAX_VALUES = 100_000;
    private static final int MAX_DICTIONARY_BYTES = 110 << 10;

    /** Further on, a value's own earlier bytes serve it better than a dictionary. */
    private static final int BYTES_OF_A_VALUE = 128 << 10;

    private final ArrayList<byte[]> values = new ArrayList<>();
    private int bytes;

    /** Returns false once it wants no more. */
    public synchronized boolean add(byte[] value) {
        if (!isFull()) {
            byte[] start = Arrays.copyOf(value, Math.min(value.length, BYTES_OF_A_VALUE));
            values.add(start);
            bytes += start.length;
        }
        return !isFull();
    }

    /** Adds a sample that is no longer added to. Returns false once this one wants no more. */
    public synchronized boolean addAll(Sample other) {
        other.values.forEach(this::add);
        return !isFull();
    }

    private boolean isFull() {
        return bytes >= MAX_BYTES || values.size() >= MAX_VALUES;
    }

    synchronized Coding train() {
        // Every partition stores the dictionary, so a small push gets a small one.
        ZstdDictTrainer trainer = new ZstdDictTrainer(bytes, Math.min(MAX_DICTIONARY_BYTES, bytes / 16));
        values.forEach(trainer::addSample);
        try {
            return Coding.zstd(ByteString.copyFrom(trainer.trainSamples()));
        } catch (ZstdException tooLittleToLearnFrom) {
            return Coding.zstd(ByteString.EMPTY);
        }
    }
}
