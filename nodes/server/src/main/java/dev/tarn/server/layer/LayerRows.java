package dev.tarn.server.layer;

import dev.tarn.protocol.KeyShare;
import java.util.function.BiConsumer;

/** One partition of a layer that servers make. It blocks, and is for one thread at a time. */
public interface LayerRows extends AutoCloseable {
    /** Call it before the first step. */
    void limitTo(KeyShare keys);

    /** The stream position that its rows rest on, or 0. */
    long position();

    /** Does a bounded piece of the work. False if all was done. */
    boolean step(BiConsumer<byte[], byte[]> output);

    /** Whether the next step reads a chunk, which takes much longer than the others. */
    boolean readsNext();

    /** How many more keys there are with the layer than without. A version's count leaves its patches out. */
    long addedKeys();

    @Override
    void close();
}
