package dev.tarn.store.base;

import com.google.common.collect.ImmutableSet;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.FrameFile;
import dev.tarn.store.file.FrameReader;

/** The blocks of a file that a manifest counts. */
record CountedBlocks(FrameFile file, long endOffset, ImmutableSet<Long> attempts) {
    @FunctionalInterface
    interface Visitor {
        /** The block lies at an offset of the log, and a position of the file. It is valid only during the call. */
        void visit(Block block, long offset, long position);
    }

    boolean counts(long offset, long attempt) {
        return offset < endOffset && attempts.contains(attempt);
    }

    void forEach(long fromOffset, Visitor visitor) {
        if (fromOffset >= endOffset) {
            return;
        }
        try (FrameReader reader = file.readNear(fromOffset)) {
            while (reader.hasNext()) {
                Frame frame = reader.next();
                long offset = frame.to() - 1;
                if (frame.payloadBytes() > 0 && offset >= fromOffset && offset < endOffset) {
                    Block block = parse(frame, offset);
                    if (counts(offset, block.attempt())) {
                        visitor.visit(block, offset, reader.position() - frame.payloadBytes());
                    }
                }
            }
        }
    }

    /** The frame around it was intact, so a bad block was already bad in the log. */
    private static Block parse(Frame frame, long offset) {
        try {
            return Block.parse(frame.bytes(), Frame.HEADER_BYTES, frame.size());
        } catch (TarnException e) {
            if (e.code() == ErrorCode.NEWER_FORMAT) {
                throw e;
            }
            throw BadPushException.because(e.getMessage() + ", at offset " + offset + " of the batch log");
        }
    }
}
