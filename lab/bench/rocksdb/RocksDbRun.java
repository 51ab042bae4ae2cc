import dev.tarn.bench.Cpu;
import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.peers.Cores;
import dev.tarn.bench.peers.DenseServer;
import dev.tarn.net.NettyTransport;
import dev.tarn.protocol.get.GetRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads a {@link RocksDbServer} with Tarn's load generator and network code, on the cores that Tarn would get. */
record RocksDbRun(Process server, List<Reader> readers) implements Target {
    private static final int CLIENTS = 4;
    private static final int TIMEOUT_MS = 10_000;

    public static void main(String[] args) throws IOException, InterruptedException {
        int keys = (int) (Double.parseDouble(args[1]) * 1e9 / DenseServer.VALUE_BYTES);
        Cores cores = DenseServer.divideCores();
        Process server = new ProcessBuilder(
                        "taskset", "-c", Cores.list(cores.servers()),
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow",
                        "-Xms1g", "-Xmx1g", "-XX:+UseTransparentHugePages", "-Dio.netty.allocator.type=pooled",
                        "-Dio.netty.buffer.checkAccessible=false", "-Dio.netty.leakDetection.level=disabled",
                        "-cp", System.getProperty("java.class.path"), "RocksDbServer", args[0], "" + keys)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            Cores.pin(ProcessHandle.current(), Stream.concat(cores.support().stream(), cores.load().stream()).toList());
            String address = server.inputReader().readLine();
            RocksDbRun target = new RocksDbRun(
                    server, Stream.generate(() -> reader(address)).limit(CLIENTS).toList());
            target.load(keys, DenseServer.USUAL_KEYS_PER_SECOND / 2, 5);
            target.load(keys, DenseServer.USUAL_KEYS_PER_SECOND, 15);
            List<WindowReport> windows = target.load(keys, DenseServer.USUAL_KEYS_PER_SECOND, 20);
            System.out.println(new DenseServer.Step("RocksDB", windows, Double.NaN, "").line());
        } finally {
            server.destroyForcibly().waitFor();
        }
        System.exit(0);
    }

    private List<WindowReport> load(int keys, int keysPerSecond, int seconds) {
        return new Load(DenseServer.workload(keys, keysPerSecond, seconds), this, Duration.ofSeconds(1))
                .run(List.of(), _ -> {});
    }

    private static Reader reader(String address) {
        NettyTransport transport = new NettyTransport(RocksDbServer.CLUSTER, 1);
        return keys -> transport
                .get(address, new GetRequest(1, 1, keys.toArray(byte[][]::new), new long[keys.size()], 0, null), TIMEOUT_MS)
                .thenApply(reply -> new Answer(Arrays.asList(reply.values()), 1, 0));
    }

    /** The server makes its own updates, which spares it the network and the log. */
    @Override
    public CompletableFuture<?> write(byte[] key, byte[] value) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public long serverCpuNanos() {
        return Cpu.nanosOf(server.toHandle());
    }
}
