package dev.tarn.bench.peers;

import com.google.common.util.concurrent.RateLimiter;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.KeyPicker;
import dev.tarn.bench.Workload;
import dev.tarn.net.RpcServer;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.server.send.ReplySlabs;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ByteBufferGetStatus;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB behind Tarn's listener, with every advantage: one database for pushed and updated values, no write-ahead log,
 * no checksums on reads, and its indexes and memtables beside a cache as large as Tarn's.
 */
final class RocksDbServer implements GetService {
    static final ClusterConfig CLUSTER = new ClusterConfig("rocksdb", List.of());

    private static final int READ_THREADS = 32;
    private static final int WRITES_PER_BATCH = 8;

    private final Workload workload;
    private final Corpus corpus;
    private final RocksDB db;
    private final ReadOptions reading = new ReadOptions().setVerifyChecksums(false);
    private final WriteOptions writing = new WriteOptions().setDisableWAL(true);
    /** Loading is not paced. */
    private final org.rocksdb.RateLimiter writePace = new org.rocksdb.RateLimiter(4_000_000_000L, 2_000, 10);

    private final WriteBatch batch = new WriteBatch();
    private final Executor threads = Executors.newFixedThreadPool(READ_THREADS);
    private final BlockingDeque<Get> spare = new LinkedBlockingDeque<>();

    private RocksDbServer(String dir, DenseShape shape) throws RocksDBException {
        workload = shape.workload(0, 1);
        corpus = new Corpus(workload);
        db = RocksDB.open(options(shape), dir);
        Stream.generate(Get::new).limit(2 * READ_THREADS).forEach(spare::add);
    }

    /** Prints its address once it is loaded. */
    public static void main(String[] args) throws RocksDBException {
        RocksDB.loadLibrary();
        DenseShape shape =
                new DenseShape(Double.parseDouble(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[3]));
        int keys = shape.keys();
        RocksDbServer server = new RocksDbServer(args[0], shape);
        for (int number = 0; number < keys; number++) {
            server.put(number, 1);
        }
        for (int i = 0; i < keys / 2; i++) {
            server.put(i / 2, -1);
        }
        server.db.flush(new FlushOptions().setWaitForFlush(true));
        server.writePace.setBytesPerSecond(200_000_000);
        RpcServer listener = RpcServer.start(
                CLUSTER,
                "127.0.0.1",
                0,
                new RpcServer.Services(
                        _ -> CompletableFuture.failedFuture(new UnsupportedOperationException()),
                        server,
                        _ -> null,
                        ReplySlabs.forCores(Runtime.getRuntime().availableProcessors())));
        System.out.println("127.0.0.1:" + listener.port());
        server.update();
    }

    private Options options(DenseShape shape) throws RocksDBException {
        long cacheBytes = shape.cacheBytes();
        Properties family = new Properties();
        family.put("compression", "kNoCompression");
        family.put("write_buffer_size", "64M");
        family.put("max_write_buffer_number", "4");
        family.put("memtable_whole_key_filtering", "true");
        family.put("memtable_prefix_bloom_size_ratio", "0.002");
        family.put("enable_blob_files", "true");
        family.put("min_blob_size", "1024");
        family.put("enable_blob_garbage_collection", "true");
        family.put("blob_garbage_collection_age_cutoff", "0.1");
        family.put("blob_cache", "{capacity=" + cacheBytes + ";num_shard_bits=4}");
        family.put("target_file_size_base", "8M");
        family.put("max_bytes_for_level_base", "64M");
        DBOptions database = new DBOptions()
                .setCreateIfMissing(true)
                .setUseDirectReads(true)
                .setUseDirectIoForFlushAndCompaction(true)
                .setMaxOpenFiles(-1)
                .setMaxBackgroundJobs(3)
                .setAvoidUnnecessaryBlockingIO(true)
                .setWritableFileMaxBufferSize(256 << 10)
                .setCompactionReadaheadSize(256 << 10)
                .setSstFileManager(new SstFileManager(Env.getDefault(), null, 300_000_000, 1.0, 2 << 20))
                .setRateLimiter(writePace);
        return new Options(database, ColumnFamilyOptions.getColumnFamilyOptionsFromProps(family))
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(
                                new HyperClockCache((64 << 20) + (shape.hasSmallRows() ? cacheBytes : 0), 0, -1, false))
                        .setFilterPolicy(new BloomFilter(10))
                        .setIndexBlockRestartInterval(1)
                        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
    }

    private void update() throws RocksDBException {
        KeyPicker picker = new KeyPicker(workload, new SplittableRandom(1), Integer.MAX_VALUE);
        RateLimiter pace = RateLimiter.create(workload.writesPerSecond() / WRITES_PER_BATCH);
        for (long tag = -1; ; tag--) {
            if (tag % WRITES_PER_BATCH == 0) {
                pace.acquire();
            }
            put(picker.pick(), tag);
        }
    }

    private void put(long number, long tag) throws RocksDBException {
        batch.put(Corpus.key(number), corpus.value(number, tag));
        if (batch.count() == WRITES_PER_BATCH) {
            db.write(writing, batch);
            batch.clear();
        }
    }

    @Override
    public void serve(ByteBuf request, Exchange exchange) {
        ByteBuf copy = Unpooled.copiedBuffer(request);
        threads.execute(() -> {
            try {
                Get get = spare.takeFirst();
                get.request.read(copy);
                List<ByteBufferGetStatus> found = get.lookUp();
                exchange.resume(() -> {
                    reply(found, exchange);
                    spare.addFirst(get);
                });
            } catch (RocksDBException | InterruptedException e) {
                exchange.fail(TarnException.from(e));
            }
        });
    }

    private static void reply(List<ByteBufferGetStatus> found, Exchange exchange) {
        int valueBytes = found.stream().mapToInt(one -> one.requiredSize).sum();
        ByteBuf out = exchange.allocate(
                ReplyCodec.HEADER_BYTES + found.size() * ReplyCodec.MAX_ANSWER_HEAD_BYTES + valueBytes);
        ReplyCodec.writeHeader(out, 1, 0, found.size(), 0);
        for (ByteBufferGetStatus one : found) {
            ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, one.requiredSize);
            out.writeBytes(one.value);
        }
        exchange.reply(out);
    }

    /** One request's buffers. */
    private final class Get {
        final RequestCodec request = new RequestCodec();
        final List<ByteBuffer> keys = new ArrayList<>();
        final List<ByteBuffer> values = new ArrayList<>();

        List<ByteBufferGetStatus> lookUp() throws RocksDBException {
            for (int i = 0; i < request.count(); i++) {
                if (i == keys.size()) {
                    keys.add(ByteBuffer.allocateDirect(request.keyLength(i)));
                    values.add(ByteBuffer.allocateDirect(workload.valueBytes().max()));
                }
                keys.get(i)
                        .clear()
                        .put(request.keyBytes(), request.keyOffset(i), request.keyLength(i))
                        .flip();
                values.get(i).clear();
            }
            return db.multiGetByteBuffers(
                    reading, keys.subList(0, request.count()), values.subList(0, request.count()));
        }
    }
}
