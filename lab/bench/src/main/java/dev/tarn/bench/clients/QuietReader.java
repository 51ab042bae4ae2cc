package dev.tarn.bench.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tarn.bench.Load;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.Cores;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Installation;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bystander: one client in a process and on cores of its own, which reads a second dataset at a low rate. If its reads are
 * slow too, the cause is in the servers and not in the busy generator.
 *
 * <p>The process takes a rate as a line of input, answers with an empty line, and starts a run. The next line ends the run with
 * its window, and the process prints the windows as JSON.
 */
final class QuietReader implements AutoCloseable {
    static final String DATASET = "quiet";
    static final int READS_PER_SECOND = 300;

    private static final String DATA = """
            keys = 2000
            partitions = 12
            batch_keys = 10
            warmup_seconds = 0
            seconds = 200
            """;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Process process;

    /** The dataset must be served. */
    QuietReader(Path clusterFile, int valueBytes, long seed, List<Integer> cpus) throws IOException {
        Path options = Installation.launcher().resolveSibling("lib/jvm/common.options");
        process = new ProcessBuilder(
                        "taskset",
                        "-c",
                        Cores.list(cpus),
                        ProcessHandle.current().info().command().orElseThrow(),
                        "@" + options,
                        "-XX:+UseZGC",
                        "-Xms512m",
                        "-Xmx512m",
                        "-XX:+AlwaysPreTouch",
                        "-cp",
                        System.getProperty("java.class.path"),
                        QuietReader.class.getName(),
                        "" + clusterFile,
                        "" + valueBytes,
                        "" + seed)
                .redirectError(Redirect.INHERIT)
                .start();
    }

    static Workload workload(int valueBytes, long seed, double rate) {
        return Workload.of(DATA, "value_bytes = " + valueBytes, "seed = " + seed, "reads_per_second = " + rate);
    }

    /** Returns as its first window begins. */
    void begin(double rate) {
        send("" + rate);
        var _ = receive();
    }

    /** Ends the run with the window that is under way. */
    void end() {
        send("");
    }

    /** After {@link #end}. */
    List<WindowReport> windows() {
        try {
            return List.of(JSON.readValue(receive(), WindowReport[].class));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void send(String line) {
        try {
            process.outputWriter().append(line).append('\n').flush();
        } catch (IOException e) {
            throw new UncheckedIOException("The quiet reader has ended", e);
        }
    }

    private String receive() {
        String line = readLine(process.inputReader());
        if (line == null) {
            throw new IllegalStateException("The quiet reader has ended");
        }
        return line;
    }

    private static @Nullable String readLine(BufferedReader in) {
        try {
            return in.readLine();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    static void main(String[] args) throws IOException {
        ClusterConfig cluster = ClusterFile.read(Path.of(args[0]));
        TarnTarget.holdValues(false);
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (TarnTarget target = new TarnTarget(cluster, ClientRig.REGION, DATASET, 0, List.of());
                TarnClient client = TarnClient.connect(cluster, ClientRig.REGION, 1)) {
            ClientCrowd one = new ClientCrowd(List.of(client), DATASET, ClientRig.TIMEOUT);
            for (String rate = readLine(orders); rate != null; rate = readLine(orders)) {
                Load load = new Load(
                        workload(Integer.parseInt(args[1]), Long.parseLong(args[2]), Double.parseDouble(rate)),
                        target.readBy(one.readers(1)),
                        Duration.ofSeconds(1));
                System.out.println();
                System.out.println(JSON.writeValueAsString(ClientRig.run(load, List.of(() -> {
                    var _ = readLine(orders);
                    load.endWithWindow();
                }))));
            }
        }
    }
}
