package dev.tarn.lab;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.clients.ClientsBench;
import dev.tarn.bench.clients.ClientsBench.Part;
import dev.tarn.bench.clients.WideReads;
import dev.tarn.bench.peers.Cores;
import dev.tarn.bench.peers.LostServer;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "clients",
        description = "Measure many Java clients under overload and faults, and what one client costs.")
final class ClientsBenchCommand extends Subcommand {
    private static final int SERVERS = 3;

    private static final int SMALLEST_VALUE = 16;
    private static final int LARGEST_VALUE = 100 << 10;
    /** The part uneven reads 5,000 keys at once, and larger values leave too few. */
    private static final int LARGEST_UNEVEN_VALUE = 10_000;

    @Parameters(
            paramLabel = "PART",
            description =
                    "overload, faults, pause, kill, arrivals, restarts, blackout, uneven, cost, fleet, power-cut, wide or lost-server."
                            + " Default: all but the last three.")
    private Set<Part> parts = EnumSet.range(Part.OVERLOAD, Part.FLEET);

    @Option(names = "--clients", paramLabel = "N", split = ",", description = "For the overload. Default: 100,1000.")
    private List<Integer> clients = List.of(100, 1000);

    @Option(
            names = "--server-cores",
            paramLabel = "N",
            description = "The three measured servers share so many. Default: 3.")
    private int serverCores = SERVERS;

    @Option(names = "--regions", paramLabel = "N", description = "1 or 3. Default: 3.")
    private int regions = 3;

    @Option(
            names = "--peak",
            paramLabel = "N",
            description =
                    "The peak in reads a second, so that runs compare. Default: it is measured, for faults before each one.")
    private int peak;

    @Option(names = "--tls", description = "Give the three measured servers and their clients TLS.")
    private boolean tls;

    @Option(names = "--value-bytes", paramLabel = "N", description = "The size of their values. Default: 1024.")
    private int valueBytes = 1024;

    @Option(
            names = "--servers",
            paramLabel = "N",
            split = ",",
            description =
                    "For wide, multiples of 3 (default: 150,501,1500). For lost-server, one number (default: 12).")
    private List<Integer> servers = new ArrayList<>();

    @Option(names = "--server-mb", paramLabel = "N", description = "For lost-server: what each holds. Default: 500.")
    private int serverMb = LostServer.SERVER_MB;

    @Option(
            names = "--ballast-mb",
            paramLabel = "N",
            description = "For lost-server: what the lost one holds beyond that, unread. Default: 0.")
    private int ballastMb;

    @Option(names = "--slices", description = "For wide: place the partitions in slices. Default: they are scattered.")
    private boolean slices;

    @Option(names = "--threads", paramLabel = "N", description = "For wide: the client's network threads. Default: 1.")
    private int threads = 1;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "For wide: how long each size runs with stalls. Default: 30.")
    private int seconds = 30;

    @Option(
            names = "--rebuild-seconds",
            paramLabel = "N",
            description = "For lost-server: report a longer rebuild as unfinished. Default: 500.")
    private int rebuildSeconds = 500;

    @Option(
            names = "--rebuild-in",
            paramLabel = "DIR",
            description = "For lost-server: where the one that returns keeps its files. Default: beside the others.")
    private @Nullable Path rebuildIn;

    @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one.")
    private long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    @Override
    protected void run() throws IOException {
        checkOptions();
        Path dir = Files.createTempDirectory("tarn-bench-clients");
        List<String> lines = new ArrayList<>();
        ObjectNode figures;
        try {
            figures = measure(dir, line -> {
                note(line);
                lines.add(line);
            });
        } catch (GeneralSecurityException e) {
            throw new IOException("Can't make the certificates", e);
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        print(figures.put("seed", seed).set("results", Output.of(lines)), String.join("\n", lines));
    }

    private void checkOptions() {
        int cores = Cores.allowed().size();
        boolean usesRig = !Collections.disjoint(parts, Part.ofRig());
        if (cores < 2 || (usesRig && (serverCores < 1 || serverCores > Math.min(SERVERS, cores - 1)))) {
            throw wrongUsage("--server-cores must be from 1 to 3 and leave a core free");
        }
        if (Collections.min(clients) < 1 || threads < 1 || seconds < 1) {
            throw wrongUsage("--clients, --threads and --seconds must be at least 1");
        }
        int largest = parts.contains(Part.UNEVEN) ? LARGEST_UNEVEN_VALUE : LARGEST_VALUE;
        if (valueBytes < SMALLEST_VALUE || valueBytes > largest) {
            throw wrongUsage("For these parts, --value-bytes must be from " + SMALLEST_VALUE + " to " + largest);
        }
        if (parts.contains(Part.WIDE) && servers.stream().anyMatch(count -> count < SERVERS || count % SERVERS != 0)) {
            throw wrongUsage("For wide, --servers must be multiples of 3");
        }
        if (serverMb < 20 || serverMb > 100_000 || ballastMb < 0 || ballastMb > 100_000) {
            throw wrongUsage("--server-mb must be from 20 to 100,000, and --ballast-mb from 0 to 100,000");
        }
        if (parts.contains(Part.LOST_SERVER)
                && (servers.size() > 1 || servers.stream().anyMatch(count -> count < 2))) {
            throw wrongUsage("For lost-server, --servers must be one number, and at least 2");
        }
    }

    private ObjectNode measure(Path dir, Consumer<String> out) throws IOException, GeneralSecurityException {
        ObjectNode figures = Output.object();
        if (parts.contains(Part.WIDE)) {
            WideReads.Plan plan =
                    new WideReads.Plan(servers.isEmpty() ? WideReads.SIZES : servers, !slices, threads, seconds, seed);
            figures.setAll((ObjectNode) Output.of(WideReads.measure(dir.resolve("wide"), plan, out)));
        }
        ClientsBench.Plan plan =
                new ClientsBench.Plan(parts, clients, serverCores, Math.max(0, peak), tls, valueBytes, seed);
        figures.setAll((ObjectNode) Output.of(ClientsBench.run(dir, Layout.onFreePorts(regions, SERVERS), plan, out)));
        if (parts.contains(Part.LOST_SERVER)) {
            LostServer.Plan lost = new LostServer.Plan(
                    servers.isEmpty() ? LostServer.SERVERS : servers.getFirst(),
                    serverMb,
                    ballastMb,
                    Math.max(0, peak),
                    Duration.ofSeconds(rebuildSeconds),
                    rebuildIn,
                    seed);
            LostServer.measure(lost, this::note, out).forEach(part -> figures.setAll((ObjectNode) Output.of(part)));
        }
        return figures;
    }
}
