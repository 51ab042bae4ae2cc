import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tarn.net.Lender;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Version;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.NativeLibraries;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.send.ReplySlabs;
import java.util.ArrayList;

/** A server's read path with nothing behind it. Arguments: folder, port, keys, value bytes, partitions, and for TLS a folder of certificates. */
public class TlsStand {
    static byte[] key(long n) { return String.format("key:%012d", n).getBytes(); }
    public static void main(String[] a) throws Throwable {
        Path dir = Path.of(a[0]);
        int keys = Integer.parseInt(a[2]), bytes = Integer.parseInt(a[3]), parts = Integer.parseInt(a[4]);
        List<Replica> replicas = new ArrayList<>();
        byte[] value = new byte[bytes];
        Arrays.fill(value, (byte) 'v');
        for (int p = 0; p < parts; p++) {
            Base base = Base.open(dir.resolve("base" + p));
            StreamStore stream = StreamStore.open(dir.resolve("stream" + p), StreamStore.DEFAULT_SEGMENT_BYTES);
            if (!base.sealed()) {
                BlockBuilder b = new BlockBuilder(1);
                BlockTotals totals = BlockTotals.NONE;
                for (int n = 0; n <= keys; n++) {
                    byte[] k = key(n);
                    if (n == keys || !b.fits(k, value)) {
                        byte[] block = b.finish();
                        totals = totals.plus(Block.parse(block).totals());
                        long at = base.position();
                        base.append(at, BaseReply.newBuilder().setTo(at + 1).addBlocks(OffsetBlock.newBuilder().setOffset(at).setBlock(ByteString.copyFrom(block))).build());
                        b = new BlockBuilder(1);
                    }
                    if (n < keys && KeyHash.partition(KeyHash.of(k), parts) == p) b.add(k, value);
                }
                base.seal(Manifest.newBuilder().addAttempts(1).addPartitions(totals.toManifest(base.position())).build(), 0);
                SplittableRandom r = new SplittableRandom(1);
                long offset = 0;
                for (int c = 0; c < keys / 1000; c++) {
                    StreamChunkBuilder chunk = new StreamChunkBuilder(offset);
                    for (int i = 0; i < 100; i++) {
                        byte[] k = key((long) (Math.pow(keys, r.nextDouble()) - 1) * 7919 % keys);
                        if (KeyHash.partition(KeyHash.of(k), parts) == p) chunk.add(new StreamEntry(k, offset++, StreamEntry.Kind.PUT, value));
                    }
                    stream.apply(chunk.finish(++offset, 1, LogClock.at(0)));
                }
                stream.sync();
            }
            base.warm(Long.MAX_VALUE);
            Replica replica = new Replica(new ReplicaId(1, p), stream, _ -> {});
            replica.hold(List.of(new HeldVersion(1, new Layers(stream, null, Layers.Beneath.of(base, stream.state().position() / 2)), 0)));
            replica.markCaughtUp();
            replicas.add(replica);
        }
        Catalog catalog = new Catalog();
        catalog.publish(List.of(Dataset.newBuilder().setId(1).setSpec(DatasetSpec.newBuilder().setPartitions(parts)).addVersions(Version.newBuilder().setNumber(1)).build()), replicas);
        ReadService reads = new ReadService(catalog, new ThreadLoop("loop"), new io.micrometer.prometheusmetrics.PrometheusMeterRegistry(io.micrometer.prometheusmetrics.PrometheusConfig.DEFAULT));
        ClusterConfig cluster = a.length > 5 ? Wide.config(Path.of(a[5])).asNode("stand-in") : new ClusterConfig("c", List.of());
        if (Boolean.getBoolean("tarn.x.udp") || Boolean.getBoolean("tarn.x.loop")) new DatagramGets(reads, System.getProperty("host"), Integer.parseInt(a[1]), a.length > 5, Boolean.getBoolean("tarn.x.loop"));
        else RpcServer.start(cluster, System.getProperty("host", "127.0.0.1"), Integer.parseInt(a[1]),
                new RpcServer.Services(_ -> new CompletableFuture<>(), reads, _ -> "wide", ReplySlabs.forCores(1)));
        System.out.println("up");
        Thread.sleep(3_600_000);
    }
}
