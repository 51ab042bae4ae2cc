package dev.tarn.bench;

import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.rocksdb.*;

/**
 * One RocksDB for a version, with the stream written into it, as in Venice. There is no write-ahead log, since the
 * stream is the log, and no compression. All of the data fits the block cache or the mapped files.
 */
final class RocksEngine implements Engine {
    enum Format {
        /** Mapped and hashed. It has no checksums. */
        PLAIN,
        BLOCK,
        BLOCK_MULTIGET
    }

    private static final int KEY_BYTES = 16;
    private static final int MAX_VALUE_BYTES = 16 << 10;

    static {
        RocksDB.loadLibrary();
    }

    private final Format format;
    private final RocksDB db;
    private final Cache cache = new HyperClockCache(6L << 30, 0, -1, false);
    private final WriteOptions writing = new WriteOptions().setDisableWAL(true);
    private final ReadOptions reading = new ReadOptions().setIgnoreRangeDeletions(true);
    private final List<ByteBuffer> keyBuffers = new ArrayList<>();
    private final List<ByteBuffer> valueBuffers = new ArrayList<>();

    RocksEngine(Path dir, Format format) throws RocksDBException {
        this.format = format;
        Options options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setMaxOpenFiles(-1)
                .setMaxBackgroundJobs(4)
                .setWriteBufferSize(64 << 20)
                .setMaxWriteBufferNumber(3)
                .setTargetFileSizeBase(256 << 20)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setOptimizeFiltersForHits(true)
                .setAvoidFlushDuringShutdown(true);
        if (format == Format.PLAIN) {
            options.setAllowMmapReads(true)
                    .useCappedPrefixExtractor(KEY_BYTES)
                    .setTableFormatConfig(
                            new PlainTableConfig().setBloomBitsPerKey(10).setHashTableRatio(0.75));
        } else {
            options.setTableFormatConfig(new BlockBasedTableConfig()
                    .setBlockCache(cache)
                    .setBlockSize(4096)
                    .setFilterPolicy(new BloomFilter(10))
                    .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
        }
        db = RocksDB.open(options, dir.toString());
        for (int i = 0; i < 100; i++) {
            keyBuffers.add(ByteBuffer.allocateDirect(KEY_BYTES));
            valueBuffers.add(ByteBuffer.allocateDirect(MAX_VALUE_BYTES));
        }
    }

    @Override
    public void load(int keys, LongFunction<byte[]> values) throws RocksDBException {
        for (int number = 0; number < keys; number++) {
            db.put(writing, Corpus.key(number), values.apply(number));
        }
        db.compactRange();
        // Fills the cache, or maps the pages.
        byte[] value = new byte[MAX_VALUE_BYTES];
        for (int number = 0; number < keys; number++) {
            db.get(reading, Corpus.key(number), value);
        }
    }

    @Override
    public void put(List<byte[]> keys, List<byte[]> values) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (int i = 0; i < keys.size(); i++) {
                batch.put(keys.get(i), values.get(i));
            }
            db.write(writing, batch);
        }
    }

    @Override
    public void answer(RequestCodec request, ByteBuf out) throws RocksDBException {
        int count = request.count();
        for (int i = 0; i < count; i++) {
            keyBuffers.get(i).clear().put(request.keyBytes(), request.keyOffset(i), request.keyLength(i)).flip();
        }
        if (format == Format.BLOCK_MULTIGET) {
            List<ByteBuffer> values = valueBuffers.subList(0, count);
            values.forEach(ByteBuffer::clear);
            for (var found : db.multiGetByteBuffers(reading, keyBuffers.subList(0, count), values)) {
                ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, found.requiredSize);
                out.writeBytes(found.value);
            }
            return;
        }
        // RocksDB copies each value straight into the reply, behind the room for its head.
        ByteBuffer reply = out.nioBuffer(0, out.capacity());
        for (int i = 0; i < count; i++) {
            int length = db.get(reading, keyBuffers.get(i), reply.clear().position(out.writerIndex() + Integer.BYTES));
            ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, length);
            out.writerIndex(out.writerIndex() + length);
        }
    }

    @Override
    public void settle() throws RocksDBException, InterruptedException {
        while (db.getLongProperty("rocksdb.num-running-compactions") + db.getLongProperty("rocksdb.num-running-flushes")
                > 0) {
            Thread.sleep(20);
        }
    }

    @Override
    public void close() {
        db.close();
        cache.close();
    }
}
