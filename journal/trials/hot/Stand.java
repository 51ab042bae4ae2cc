import com.google.protobuf.ByteString;
import dev.tarn.net.*;
import dev.tarn.proto.*;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.*;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.replica.*;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.send.ReplySlabs;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import io.micrometer.prometheusmetrics.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/** A server's read path with nothing behind it. Arguments: folder, port, keys, value bytes, and an embedding's floats or 0. */
public class Stand {
    static final int PARTITIONS = 12;
    static final String SCHEMA = """
            {"type": "record", "name": "Member", "fields": [{"name": "id", "type": "string"}, {"name": "text", "type": "string"},
              {"name": "embedding", "type": {"type": "array", "items": "float"}}]}""";
    static DatasetCodec codec;
    static int bytes, floats;
    static String letters;

    static byte[] key(long n) { return String.format("key:%012d", n).getBytes(); }

    /** Element i of an embedding is (n + i) % 16, so the driver can work out its score. */
    static byte[] value(long n) {
        String text = letters.substring((int) (n % 1000), (int) (n % 1000) + bytes - 4 * floats);
        if (floats == 0) return text.getBytes();
        float[] embedding = new float[floats];
        for (int i = 0; i < floats; i++) embedding[i] = (n + i) % 16;
        return codec.values().fromJava(Map.of("text", text, "embedding", embedding));
    }

    public static void main(String[] a) throws Exception {
        Path dir = Path.of(a[0]);
        int keys = Integer.parseInt(a[2]);
        bytes = Integer.parseInt(a[3]);
        floats = Integer.parseInt(a[4]);
        letters = new String(new SplittableRandom(1).ints(bytes + 1000, 'a', 'z' + 1).toArray(), 0, bytes + 1000);
        Dataset.Builder dataset = Dataset.newBuilder().setId(1).addVersions(Version.newBuilder().setNumber(1));
        dataset.getSpecBuilder().setPartitions(PARTITIONS);
        if (floats > 0) dataset.addSchemas(SCHEMA).getSpecBuilder().addKeyColumns("id");
        codec = DatasetCodec.of(dataset.build());
        int[] partitions = new int[keys];
        Arrays.setAll(partitions, n -> KeyHash.partition(KeyHash.of(key(n)), PARTITIONS));
        List<Replica> replicas = new ArrayList<>();
        for (int p = 0; p < PARTITIONS; p++) {
            Base base = Base.open(dir.resolve("base" + p));
            StreamStore stream = StreamStore.open(dir.resolve("stream" + p), StreamStore.DEFAULT_SEGMENT_BYTES);
            if (!base.sealed()) fill(base, stream, partitions, p);
            base.warm(Long.MAX_VALUE);
            Replica replica = new Replica(new ReplicaId(1, p), stream, _ -> {});
            replica.hold(List.of(new HeldVersion(1, new Layers(stream, null, Layers.Beneath.of(base, stream.state().position() / 2)), 0)));
            replica.markCaughtUp();
            replicas.add(replica);
        }
        Catalog catalog = new Catalog();
        catalog.publish(List.of(dataset.build()), replicas);
        ReadService reads = new ReadService(catalog, new ThreadLoop("loop"), new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        RpcServer.start(new ClusterConfig("c", List.of()), "127.0.0.1", Integer.parseInt(a[1]),
                new RpcServer.Services(_ -> new CompletableFuture<>(), reads, _ -> null, ReplySlabs.forCores(1)));
        System.out.println("up");
        SplittableRandom random = new SplittableRandom(2);
        for (int round = 0; round < 14_400; round++) {
            Thread.sleep(250);
            write(replicas, partitions, random, Integer.getInteger("writes", 0) / 4);
        }
    }

    /** With -Dwrites, so many a second arrive, gathered as on a server of one core. */
    static void write(List<Replica> replicas, int[] partitions, SplittableRandom random, int writes) {
        Map<Integer, List<Map.Entry<byte[], byte[]>>> rows = new HashMap<>();
        for (int i = 0; i < writes; i++) {
            int n = (int) ((long) (Math.pow(partitions.length, random.nextDouble()) - 1) * 7919 % partitions.length);
            rows.computeIfAbsent(partitions[n], _ -> new ArrayList<>()).add(Map.entry(key(n), PackedValues.tryPack(value(n)).orElse(value(n))));
        }
        rows.forEach((p, own) -> {
            StreamStore stream = replicas.get(p).stream();
            long offset = stream.state().position();
            StreamChunkBuilder chunk = new StreamChunkBuilder(offset);
            for (var row : own) chunk.add(new StreamEntry(row.getKey(), offset++, StreamEntry.Kind.PUT, row.getValue()));
            stream.apply(chunk.finish(offset, 1, LogClock.at(0)));
        });
    }

    static void fill(Base base, StreamStore stream, int[] partitions, int p) {
        int keys = partitions.length;
        BlockBuilder b = new BlockBuilder(1);
        BlockTotals totals = BlockTotals.NONE;
        for (int n = 0; n <= keys; n++) {
            if (n < keys && partitions[n] != p) continue;
            byte[] k = key(n), value = value(n);
            if (n == keys || !b.fits(k, value)) {
                byte[] block = b.finish();
                totals = totals.plus(Block.parse(block).totals());
                long at = base.position();
                base.append(at, BaseReply.newBuilder().setTo(at + 1).addBlocks(OffsetBlock.newBuilder().setOffset(at).setBlock(ByteString.copyFrom(block))).build());
                b = new BlockBuilder(1);
            }
            if (n < keys) b.add(k, value);
        }
        base.seal(Manifest.newBuilder().addAttempts(1).addPartitions(totals.toManifest(base.position())).build(), 0);
        SplittableRandom r = new SplittableRandom(1);
        long offset = 0;
        for (int c = 0; c < keys / 1000; c++) {
            StreamChunkBuilder chunk = new StreamChunkBuilder(offset);
            for (int i = 0; i < 100; i++) {
                int n = (int) ((long) (Math.pow(keys, r.nextDouble()) - 1) * 7919 % keys);
                if (partitions[n] != p) continue;
                byte[] value = floats == 0 ? value(n) : PackedValues.tryPack(value(n)).orElse(value(n));
                chunk.add(new StreamEntry(key(n), offset++, StreamEntry.Kind.PUT, value));
            }
            stream.apply(chunk.finish(++offset, 1, LogClock.at(0)));
        }
        stream.sync();
    }
}
