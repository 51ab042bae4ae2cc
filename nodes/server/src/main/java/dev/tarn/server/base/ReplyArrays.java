package dev.tarn.server.base;

import java.lang.ref.WeakReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Arrays that copies receive into, used again so that a push makes no garbage. The collector may take idle ones. */
public final class ReplyArrays {
    private static final int FRAMING_BYTES = 4096;

    private final Deque<WeakReference<byte[]>> idle = new ConcurrentLinkedDeque<>();
    private final int arrayBytes;

    public ReplyArrays(int chunkBytes) {
        arrayBytes = chunkBytes + FRAMING_BYTES;
    }

    byte[] take() {
        for (WeakReference<byte[]> held = idle.poll(); held != null; held = idle.poll()) {
            byte[] array = held.get();
            if (array != null) {
                return array;
            }
        }
        return new byte[arrayBytes];
    }

    /** Only once its call has succeeded, and nothing refers to the reply's bytes. */
    void giveBack(byte[] array) {
        idle.push(new WeakReference<>(array));
    }
}
