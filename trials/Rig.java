package dev.tarn.bench;

import dev.tarn.net.NettyTransport;
import dev.tarn.net.RpcServer;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.GetService;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Reads an engine directly, or through Tarn's network code. Rates are keys per CPU-second of the reading thread. */
final class Rig {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private static final ClusterConfig CLUSTER = new ClusterConfig("trial", List.of());
    private static final int PORT = Integer.getInteger("port", 12900);
    private static final int BURST = 16;
    private static final long PASS_NANOS = 600_000_000;

    private final Engine engine;
    private final KeyPicker picker;
    private final int replyBytes;
    private final RequestCodec request = new RequestCodec();
    private volatile Thread server;

    Rig(Engine engine, Workload workload, KeyPicker picker) {
        this.engine = engine;
        this.picker = picker;
        replyBytes = 64 + workload.batchKeys().max() * (workload.valueBytes().max() + 12);
    }

    static Workload workload(int keys, int batchKeys, int valueBytes) throws Exception {
        return Workload.parse(
                "keys=%d\nbatch_keys=%d\nvalue_bytes=%d\nreads_per_second=0".formatted(keys, batchKeys, valueBytes),
                List.of());
    }

    static KeyPicker picker(Workload workload, long seed) {
        return new KeyPicker(workload, new SplittableRandom(seed), 2e6);
    }

    /** The median of three passes, after one to warm up. */
    double direct() throws Exception {
        ByteBuf out = Unpooled.directBuffer(replyBytes);
        ByteBuf[] requests = new ByteBuf[200];
        Arrays.setAll(requests, i -> Unpooled.buffer());
        double[] rates = new double[4];
        for (int pass = 0; pass < rates.length; pass++) {
            long keys = 0;
            long cpu = 0;
            for (long end = System.nanoTime() + PASS_NANOS; System.nanoTime() < end; ) {
                for (ByteBuf encoded : requests) {
                    RequestCodec.write(requestFor(picker.pickBatch()), encoded.clear());
                }
                long before = THREADS.getCurrentThreadCpuTime();
                for (ByteBuf encoded : requests) {
                    request.read(encoded);
                    engine.answer(request, out.clear());
                    keys += request.count();
                }
                cpu += THREADS.getCurrentThreadCpuTime() - before;
            }
            rates[pass] = keys * 1e9 / cpu;
        }
        out.release();
        return median(rates);
    }

    /** The same through one connection, with each value checked. */
    double served(BiPredicate<Long, byte[]> isRight) throws Exception {
        int wrong = 0;
        double[] rates = new double[5];
        var services = new RpcServer.Services(call -> new CompletableFuture<>(), this::serve, id -> null);
        try (RpcServer _ = RpcServer.start(CLUSTER, "127.0.0.1", PORT, services);
                NettyTransport transport = new NettyTransport(CLUSTER, 1)) {
            String address = "127.0.0.1:" + PORT;
            transport.get(address, requestFor(picker.pickBatch()), 10_000).join();
            for (int pass = 0; pass < rates.length; pass++) {
                long keys = 0;
                long before = THREADS.getThreadCpuTime(server.threadId());
                for (long end = System.nanoTime() + PASS_NANOS; System.nanoTime() < end; ) {
                    // In bursts, so that the server has a queue, as it has at its peak.
                    long[][] numbers = Stream.generate(picker::pickBatch).limit(BURST).toArray(long[][]::new);
                    List<GetRequest> requests = Arrays.stream(numbers).map(Rig::requestFor).toList();
                    var replies = requests.stream().map(one -> transport.get(address, one, 10_000)).toList();
                    for (int n = 0; n < BURST; n++) {
                        byte[][] values = replies.get(n).join().values();
                        for (int i = 0; i < values.length; i++, keys++) {
                            wrong += isRight.test(numbers[n][i], values[i]) ? 0 : 1;
                        }
                    }
                }
                rates[pass] = keys * 1e9 / (THREADS.getThreadCpuTime(server.threadId()) - before);
            }
        }
        if (wrong > 0) {
            throw new IllegalStateException(wrong + " wrong answers");
        }
        return median(rates);
    }

    private void serve(ByteBuf encoded, GetService.Exchange exchange) {
        server = Thread.currentThread();
        try {
            request.read(encoded);
            ByteBuf out = exchange.allocate(replyBytes);
            ReplyCodec.writeHeader(out, 1, 0, request.count());
            engine.answer(request, out);
            exchange.reply(out);
        } catch (Exception e) {
            exchange.fail(TarnException.from(e));
        }
    }

    private static GetRequest requestFor(long[] numbers) {
        byte[][] keys = Arrays.stream(numbers).mapToObj(Corpus::key).toArray(byte[][]::new);
        return new GetRequest(1, 1, keys, new long[keys.length], 0, null);
    }

    private static double median(double[] rates) {
        Arrays.sort(rates, rates.length - 3, rates.length);
        return rates[rates.length - 2];
    }
}
