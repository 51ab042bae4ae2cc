package dev.tarn.store.file;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Part of an array, which nobody may change. */
public record ArrayRange(byte[] array, int start, int end) {
    /** The string's own array, or a copy if it has no single one. */
    public static ArrayRange of(ByteString bytes) {
        Catcher catcher = new Catcher();
        try {
            UnsafeByteOperations.unsafeWriteTo(bytes, catcher);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ArrayRange caught = catcher.last;
        return caught != null && caught.length() == bytes.size()
                ? caught
                : new ArrayRange(bytes.toByteArray(), 0, bytes.size());
    }

    public int length() {
        return end - start;
    }

    public ByteBuffer buffer() {
        return ByteBuffer.wrap(array, start, length());
    }

    /** Protobuf shows a string's array only to an output. */
    private static final class Catcher extends ByteOutput {
        @Nullable
        ArrayRange last;

        @Override
        public void writeLazy(byte[] array, int start, int length) {
            last = new ArrayRange(array, start, start + length);
        }

        @Override
        public void writeLazy(ByteBuffer other) {}

        @Override
        public void write(byte other) {}

        @Override
        public void write(byte[] other, int start, int length) {}

        @Override
        public void write(ByteBuffer other) {}
    }
}
