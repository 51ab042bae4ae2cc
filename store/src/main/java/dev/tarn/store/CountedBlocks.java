package dev.tarn.store;

import java.util.Arrays;
import com.google.common.collect.ImmutableSet;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;

/** The blocks of a file that a manifest counts. */
record CountedBlocks(FrameFile file, long endOffset, ImmutableSet<Long> attempts) {
    @FunctionalInterface
    interface Visitor {
        /** The bytes, which are the block's frame, lie at {@code position} in the file. */
        void visit(Block block, byte[] bytes, long position);
    }

    void forEach(Visitor visitor) {
        try (FrameReader reader = file.readNear(0)) {
            while (reader.hasNext()) {
                Frame frame = reader.next();
                if (frame.payloadBytes() > 0 && frame.to() <= endOffset) {
                    byte[] bytes = Arrays.copyOf(frame.bytes(), frame.size());
                    Block block = parse(bytes, frame.to() - 1);
                    if (attempts.contains(block.attempt())) {
                        visitor.visit(block, bytes, reader.position() - bytes.length);
                    }
                }
            }
        }
    }

    /** The frame around it was intact, so a bad block was already bad in the log. */
    private static Block parse(byte[] bytes, long offset) {
        try {
            return Block.parse(bytes, Frame.HEADER_BYTES);
        } catch (TarnException e) {
            if (e.code() == ErrorCode.NEWER_FORMAT) {
                throw e;
            }
            throw BadPushException.because(e.getMessage() + ", at offset " + offset + " of the batch log");
        }
    }
}
