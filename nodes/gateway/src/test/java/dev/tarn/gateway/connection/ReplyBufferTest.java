package dev.tarn.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReplyBufferTest {
    @Test
    void keepsItsBytesThroughGrowthAndCutsAndFreesEveryPiece() {
        Random random = new Random(1);
        byte[] source = new byte[4 << 20];
        random.nextBytes(source);
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        ReplyBuffer buffer = new ReplyBuffer(allocator, source.length, _ -> {});
        for (int round = 0; round < 100; round++) {
            for (int step = 0; step < 10; step++) {
                buffer.write(source, buffer.size(), random.nextInt(1 << random.nextInt(19)));
                if (random.nextInt(3) == 0) {
                    buffer.truncate(random.nextInt(buffer.size() + 1));
                }
            }
            byte[] expected = Arrays.copyOf(source, buffer.size());
            ByteBuf reply = buffer.take();
            assertThat(ByteBufUtil.getBytes(reply)).isEqualTo(expected);
            reply.release();
        }
        assertThat(allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory())
                .isZero();
    }
}
