package dev.tarn.store.base;

import dev.tarn.proto.BaseReply;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.protocol.batch.Block;
import dev.tarn.store.file.ArrayRange;
import java.util.Objects;
import java.util.function.BiConsumer;

/** Goes through a sealed base a step at a time, in the order of its batch log. */
public final class BaseScan {
    private final Base base;
    private final SealedBase sealed;
    private long offset;

    public BaseScan(Base base) {
        this(base, 0);
    }

    /** From an offset of the batch log on. */
    public BaseScan(Base base, long from) {
        offset = from;
        this.base = base;
        sealed = Objects.requireNonNull(base.readable());
    }

    /** Where the next step begins. */
    public long offset() {
        return offset;
    }

    /** Hands over about so many bytes of keys and stored values. False if there were no more. */
    public boolean step(int maxBytes, BiConsumer<byte[], byte[]> action) {
        if (offset >= sealed.endOffset()) {
            return false;
        }
        BaseReply reply = base.read(offset, maxBytes);
        for (OffsetBlock logged : reply.getBlocksList()) {
            if (logged.getOffset() < sealed.endOffset()) {
                ArrayRange range = ArrayRange.of(logged.getBlock());
                Block block = Block.parse(range.array(), range.start(), range.end());
                if (sealed.attempts().contains(block.attempt())) {
                    block.forEach(action);
                }
            }
        }
        Base.recycle(reply);
        offset = reply.getTo();
        return true;
    }
}
