package dev.tarn.input.s3;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tarn.client.TarnClient;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.concurrent.CompletableFuture;

/** Reads objects in blocks, several ahead of a reader that moves forward, since one connection to S3 is slow. */
final class Blocks {
    /** Each file's start is read by itself, to tell its format. */
    private static final int FIRST_BYTES = 256 << 10;

    private static final int BLOCK_BYTES = 2 << 20;
    private static final int MAX_AHEAD = 6;

    private record Block(Entry object, long index) {
        static Block at(Entry object, long position) {
            return new Block(object, (position + BLOCK_BYTES - FIRST_BYTES) / BLOCK_BYTES);
        }

        long start() {
            return Math.clamp(FIRST_BYTES + (index - 1) * BLOCK_BYTES, 0, object.size());
        }

        Block plus(int blocks) {
            return new Block(object, index + blocks);
        }

        int length() {
            return (int) (plus(1).start() - start());
        }
    }

    /** Shared, since a file of Avro is read through two channels. */
    private final LoadingCache<Block, CompletableFuture<ByteBuffer>> recent;

    private final int ahead;

    Blocks(Bucket bucket) {
        Runtime runtime = Runtime.getRuntime();
        long room = Math.min(runtime.maxMemory() / 8, 3L * MAX_AHEAD * BLOCK_BYTES * runtime.availableProcessors());
        ahead = (int) Math.min(MAX_AHEAD, room / BLOCK_BYTES / 3);
        recent = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(room)
                .weigher((Block block, CompletableFuture<ByteBuffer> _) -> block.length())
                .build(CacheLoader.from(block -> CompletableFuture.supplyAsync(
                        () -> bucket.read(block.object, block.start(), block.length()), Thread::startVirtualThread)));
    }

    SeekableByteChannel open(Entry object) {
        return new Channel(object);
    }

    private final class Channel implements SeekableByteChannel {
        private final Entry object;
        private long position;
        private long blockIndex = -1;
        private ByteBuffer bytes = ByteBuffer.allocate(0);
        private boolean open = true;

        Channel(Entry object) {
            this.object = object;
        }

        @Override
        public int read(ByteBuffer into) {
            if (position >= object.size()) {
                return -1;
            }
            Block block = Block.at(object, position);
            if (block.index != blockIndex) {
                moveTo(block);
            }
            int offset = (int) (position - block.start());
            int count = Math.min(into.remaining(), bytes.limit() - offset);
            into.put(bytes.slice(offset, count));
            position += count;
            return count;
        }

        private void moveTo(Block block) {
            CompletableFuture<ByteBuffer> wanted = recent.getUnchecked(block);
            boolean movesForward = blockIndex >= 0 && block.index == blockIndex + 1;
            for (int i = 1; movesForward && i <= ahead && block.plus(i).length() > 0; i++) {
                var _ = recent.getUnchecked(block.plus(i));
            }
            bytes = TarnClient.await(wanted);
            blockIndex = block.index;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public SeekableByteChannel position(long to) {
            position = to;
            return this;
        }

        @Override
        public long size() {
            return object.size();
        }

        @Override
        public int write(ByteBuffer from) {
            throw new NonWritableChannelException();
        }

        @Override
        public SeekableByteChannel truncate(long size) {
            throw new NonWritableChannelException();
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
