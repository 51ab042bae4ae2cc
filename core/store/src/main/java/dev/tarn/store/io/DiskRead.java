package dev.tarn.store.io;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.IntConsumer;

/**
 * One aligned read of a file.
 *
 * @param target must stay allocated until the read is done
 * @param done gets the number of bytes read, or -1 after an error. It must neither block nor throw
 */
public record DiskRead(DirectFile file, long position, MemorySegment target, IntConsumer done) {
    /** On this thread. */
    void perform() {
        int read;
        try {
            read = file.read(target, position);
        } catch (IOException _) {
            read = -1;
        }
        end(read);
    }

    void end(int bytes) {
        DiskPace.readEnds();
        done.accept(bytes);
    }
}
