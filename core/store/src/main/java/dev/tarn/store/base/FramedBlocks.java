package dev.tarn.store.base;

import dev.tarn.proto.BaseReply;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.store.file.ArrayRange;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.StoreErrors;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A reply's blocks as the frames of a base's file, without a copy. A block lies at its frame's last offset. A frame
 * without a payload covers a gap in the log.
 */
final class FramedBlocks {
    private static final ArrayRange GAP = new ArrayRange(new byte[0], 0, 0);

    final List<Frame> headers = new ArrayList<>();
    final List<ByteBuffer> parts = new ArrayList<>();
    final List<ArrayRange> payloads = new ArrayList<>();

    FramedBlocks(long from, BaseReply reply) {

        long next = from;
        for (OffsetBlock block : reply.getBlocksList()) {
            if (block.getOffset() < next || block.getOffset() >= reply.getTo()) {
                throw StoreErrors.corrupt("The block at offset " + block.getOffset() + " is out of order");
            }
            add(ArrayRange.of(block.getBlock()), next, block.getOffset() + 1);
            next = block.getOffset() + 1;
        }
        if (next < reply.getTo()) {
            add(GAP, next, reply.getTo());
        }
    }

    private void add(ArrayRange payload, long from, long to) {
        Frame header = Frame.headerOf(payload, from, to);
        headers.add(header);
        payloads.add(payload);
        parts.add(ByteBuffer.wrap(header.bytes()));
        parts.add(payload.buffer());
    }
}
