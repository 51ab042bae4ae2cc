package dev.tarn.server.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.base.Base;
import dev.tarn.store.io.EntryCache;
import dev.tarn.store.stream.LogClock;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamedPrefixes;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * A server's CPU for a list of 200 rows and for a get of the same keys, without the socket, in turns. Its arguments are an empty folder, the size of a
 * row, the share of rows that are streamed in percent, and "memory" or "disk". journal/lists.md has the figures.
 */
final class ListBenchmark implements GetService.Exchange {
    private static final int MEMBERS = 5_000;
    private static final int ROWS = 200;
    private static final int TURNS = 15;
    private static final KeyPlacement PLACEMENT = new KeyPlacement(1, 1);
    private static final Dataset DATASET = Dataset.newBuilder()
            .setId(1)
            .setSpec(DatasetSpec.newBuilder()
                    .setPartitions(1)
                    .addKeyColumns("member")
                    .addKeyColumns("item")
                    .setPlacingColumns(1))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "member", "type": "long"}, {"name": "item", "type": "long"},
                     {"name": "score", "type": "double"}, {"name": "rest", "type": "bytes"}]}""")
            .addVersions(Version.newBuilder().setNumber(1))
            .build();

    private final Random random = new Random(1);
    private final Catalog catalog = new Catalog();
    private final ByteBuf out = Unpooled.directBuffer(8 << 20);
    private CompletableFuture<Integer> replied = new CompletableFuture<>();

    public static void main(String[] arguments) {
        ListBenchmark benchmark = new ListBenchmark();
        boolean disk = arguments[3].equals("disk");
        benchmark.fill(Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]), disk);
        benchmark.compare(disk);
        System.exit(0);
    }

    private void fill(Path dir, int rowBytes, int streamedPercent, boolean disk) {
        // A job's rows come in no order, so a member's lie all over the base.
        List<Integer> rows =
                new ArrayList<>(IntStream.range(0, MEMBERS * ROWS).boxed().toList());
        Collections.shuffle(rows, random);
        Base base = Base.open(dir.resolve("base"));
        StreamStore stream = StreamStore.open(dir.resolve("stream"), StreamStore.DEFAULT_SEGMENT_BYTES);
        Replica replica = new Replica(new ReplicaId(1, 0), stream, _ -> {});
        replica.setPrefixes(new StreamedPrefixes(stream, PLACEMENT, 1));
        BlockTotals totals = BlockTotals.NONE;
        for (int first = 0; first < rows.size(); first += 500) {
            BlockBuilder builder = new BlockBuilder(1);
            long offset = stream.state().position();
            StreamChunkBuilder chunk = new StreamChunkBuilder(offset);
            for (int row : rows.subList(first, first + 500)) {
                byte[] value = DatasetCodec.of(DATASET)
                        .values()
                        .fromJava(Map.of("score", random.nextDouble(), "rest", new byte[rowBytes]));
                builder.add(key(row), value);
                if (random.nextInt(100) < streamedPercent) {
                    chunk.add(new StreamEntry(key(row), offset++, StreamEntry.Kind.PUT, value));
                }
            }
            stream.apply(chunk.finish(offset + 1, 1, LogClock.at(0)));
            byte[] block = builder.finish();
            totals = totals.plus(Block.parse(block).totals());
            OffsetBlock.Builder next =
                    OffsetBlock.newBuilder().setOffset(base.position()).setBlock(ByteString.copyFrom(block));
            base.append(
                    base.position(),
                    BaseReply.newBuilder()
                            .setTo(base.position() + 1)
                            .addBlocks(next)
                            .build());
        }
        base.seal(
                Manifest.newBuilder()
                        .addAttempts(1)
                        .addPartitions(totals.toManifest(base.position()))
                        .build(),
                0);
        long startNanos = System.nanoTime();
        base.indexPrefixes(PLACEMENT, bytes -> System.out.println("The directory has " + bytes + " bytes"));
        System.out.println("It took " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        base.warm(Long.MAX_VALUE);
        if (disk) {
            base.dataResidence().leaveMemory(new EntryCache());
        }
        replica.hold(List.of(new HeldVersion(1, new Layers(stream, null, Layers.Beneath.of(base, 0)), 0)));
        replica.markCaughtUp();
        catalog.publish(List.of(DATASET), List.of(replica));
    }

    private static byte[] key(int row) {
        return (1_000_000 + row / ROWS + "," + (2_000_000 + row * 7L)).getBytes(UTF_8);
    }

    private void compare(boolean disk) {
        Map<String, List<ByteBuf>> kinds = new LinkedHashMap<>();
        IntFunction<byte[][]> prefix =
                member -> new byte[][] {Integer.toString(1_000_000 + member).getBytes(UTF_8)};
        kinds.put(
                "get",
                requests(
                        member -> IntStream.range(member * ROWS, (member + 1) * ROWS)
                                .mapToObj(ListBenchmark::key)
                                .toArray(byte[][]::new),
                        null));
        if (!Boolean.getBoolean("getOnly")) {
            kinds.put("list", requests(prefix, View.Rows.of(null, null, View.Rows.ALL)));
            kinds.put("top 20", requests(prefix, View.Rows.of(null, "-score", 20)));
            kinds.put("first 20", requests(prefix, View.Rows.of(null, null, 20)));
        }
        ReadService service = new ReadService(catalog, new ThreadLoop("benchmark"), new SimpleMeterRegistry());
        var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        var threads = ManagementFactory.getThreadMXBean();
        Map<String, double[]> micros = new LinkedHashMap<>();
        Map<String, Integer> replyBytes = new LinkedHashMap<>();
        int calls = disk ? 400 : 1_000;
        for (int turn = -TURNS / 2; turn < TURNS; turn++) {
            for (var kind : kinds.entrySet()) {
                long before = disk ? system.getProcessCpuTime() : threads.getCurrentThreadCpuTime();

                for (int call = 0; call < calls; call++) {
                    replied = new CompletableFuture<>();
                    service.serveAlone(kind.getValue().get(random.nextInt(MEMBERS)), this);
                    replyBytes.put(kind.getKey(), replied.join());
                }
                long nanos = (disk ? system.getProcessCpuTime() : threads.getCurrentThreadCpuTime()) - before;
                micros.computeIfAbsent(kind.getKey(), _ -> new double[TURNS])[Math.max(0, turn)] =
                        nanos / 1000.0 / calls;
            }
        }
        micros.forEach((kind, turns) -> {
            Arrays.sort(turns);
            System.out.printf(
                    "%s: %.1f us (%.1f to %.1f), %d bytes%n",
                    kind, turns[TURNS / 2], turns[0], turns[TURNS - 1], replyBytes.get(kind));
        });
    }

    private static List<ByteBuf> requests(IntFunction<byte[][]> keysOfMember, View view) {
        return IntStream.range(0, MEMBERS)
                .mapToObj(keysOfMember)
                .map(keys -> {
                    ByteBuf encoded = Unpooled.buffer();
                    RequestCodec.write(
                            new GetRequest(1, 1, keys, new long[keys.length], 0, view).checkedByCaller(), encoded);
                    return encoded;
                })
                .toList();
    }

    @Override
    public ByteBuf allocate(int bytes) {
        return out.clear();
    }

    @Override
    public void reply(ByteBuf allocated) {
        replied.complete(allocated.readableBytes());
    }

    @Override
    public void fail(TarnException failure) {
        replied.completeExceptionally(failure);
    }
}
