package dev.tarn.cli.demo;

import static dev.tarn.cli.demo.DemoData.DATASET;

import com.google.common.collect.ObjectArrays;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.cli.Tarn;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.Poll;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(name = "demo", description = "Show a push, a stream, a swap and a lost region on a throwaway cluster.")
public final class DemoCommand extends Subcommand {
    private static final String HOME_REGION = "east";
    private static final int SERVERS_PER_REGION = 3;
    private static final Duration STEP = Duration.ofSeconds(4);
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(30);

    private final DemoScreen screen = new DemoScreen(this::show);
    private volatile boolean ended;

    @Override
    protected void run() throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory("tarn-demo");
        LocalCluster cluster =
                LocalCluster.create(dir, Layout.onFreePorts(SERVERS_PER_REGION), DemoCommand::essentials);
        cluster.tieToThisProcess();
        // A hook, so that Ctrl-C cleans up too.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> end(cluster)));

        show("1. Start three regions: " + cluster.nodes().size() + " processes on this machine.");
        cluster.up();
        step("2. Push last night's recommendations for %,d users.".formatted(DemoData.USERS));
        Instant asOf = Instant.now().truncatedTo(ChronoUnit.SECONDS);
        String lastNight = asOf.minus(1, ChronoUnit.DAYS).toString();
        tarn(cluster, "dataset", "create", DATASET, "--key", "user_id", "--partitions", "3");
        tarn(cluster, "push", DATASET, DemoData.writeNight(dir, 1).toString(), "--as-of", lastNight);
        serve(cluster, DemoData.writeNight(dir, 2), asOf);

        print(screen.totals(), "\n" + screen.summary() + "\nFor a cluster of your own: ./tarn local up");
        if (!screen.allWell()) {
            markFailed();
        }
    }

    /** Leaves out gateways and standby controllers, whose start would only delay the demo on a small machine. */
    private static ClusterConfig essentials(ClusterConfig full) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (String region : full.regions()) {
            nodes.addAll(full.nodes(Role.LOG, region));
            nodes.add(full.nodes(Role.CONTROLLER, region).getFirst());
            nodes.addAll(full.nodes(Role.SERVER, region));
        }
        return new ClusterConfig(full.id(), nodes);
    }

    private void serve(LocalCluster cluster, Path secondNight, Instant asOf) throws InterruptedException {
        try (TarnClient client = TarnClient.connect(cluster.config(), HOME_REGION);
                DemoTraffic traffic = new DemoTraffic(client.records(DATASET), screen)) {
            step("3. An application in %s reads %d keys every %d ms, and checks each value."
                    .formatted(HOME_REGION, DemoTraffic.KEYS_PER_READ, DemoTraffic.REQUEST_INTERVAL_MS));
            traffic.startReading();
            Thread.sleep(STEP);

            step("4. Stream updates on top. Lag bounds the age of any saved update that a read may lack.");
            traffic.startWriting();
            Thread.sleep(STEP);

            step("5. Push tonight's batch under that load. The updates stay, and none is replayed.");
            tarn(cluster, "push", DATASET, secondNight.toString(), "--as-of", asOf.toString());
            tarn(cluster, "verify", DATASET);
            Thread.sleep(STEP);

            loseHomeRegion(cluster);
        }
    }

    private void loseHomeRegion(LocalCluster cluster) throws InterruptedException {
        step("6. kill -9 all of " + HOME_REGION + ". Reads move to the other regions; updates wait for the log.");
        cluster.kill(cluster.nodes(node -> node.region().equals(HOME_REGION)));
        Thread.sleep(STEP);
        long saved = screen.savedWrites();
        if (!Poll.until(FAILOVER_TIMEOUT, () -> screen.savedWrites() > saved)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Updates did not resume after the region was lost");
        }
        Thread.sleep(STEP.multipliedBy(2));
    }

    /** Shows a command as the user would type it, and runs it. */
    private void tarn(LocalCluster cluster, String... args) {
        show("   $ tarn " + String.join(" ", args));
        CommandLine command = Tarn.commandLine().setOut(Output.utf8(json() ? System.err : System.out));
        if (command.execute(ObjectArrays.concat(args, "--cluster=" + cluster.file())) != 0) {
            throw new TarnException(ErrorCode.INTERNAL, "The demo stopped, because `tarn " + args[0] + "` failed");
        }
    }

    private void end(LocalCluster cluster) {
        ended = true;
        cluster.destroy();
    }

    private void step(String title) {
        show("\n" + title);
    }

    private void show(String line) {
        if (!ended) {
            (json() ? System.err : System.out).println(line);
        }
    }
}
