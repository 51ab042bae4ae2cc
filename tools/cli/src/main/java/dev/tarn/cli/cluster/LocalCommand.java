package dev.tarn.cli.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "local",
        description = "Run a cluster on this machine.",
        subcommands = {
            LocalCommand.Up.class,
            LocalCommand.Status.class,
            LocalCommand.Start.class,
            LocalCommand.Down.class
        })
public final class LocalCommand {

    abstract static class InFolder extends Subcommand {
        @Option(
                names = "--dir",
                paramLabel = "DIR",
                description = "The cluster's folder. Default: that of --cluster, else ~/.tarn/local.")
        @Nullable
        Path dir;

        Path dir() {
            return dir != null ? dir : namedClusterFile().map(this::folderOf).orElseGet(LocalCluster::defaultDir);
        }

        private Path folderOf(Path file) {
            if (!file.endsWith(LocalCluster.FILE_NAME)) {
                throw wrongUsage(file + " is not a local cluster's file; name the cluster's folder with --dir");
            }
            return file.toAbsolutePath().resolveSibling("");
        }
    }

    @Command(name = "up", description = "Start the cluster, or what is down of it, and wait until it is ready.")
    static final class Up extends InFolder {
        @Option(
                names = "--regions",
                paramLabel = "N",
                description = "3, or 1 for a small development cluster that can't survive a lost region. Default: 3.")
        @Nullable
        Integer regions;

        @Option(
                names = "--servers",
                paramLabel = "N",
                description = "Servers in each region. Default: 4, or 1 with --regions 1.")
        @Nullable
        Integer servers;

        @Option(names = "--port", paramLabel = "P", description = "The first port to use. Default: 7400.")
        @Nullable
        Integer port;

        @Option(names = "--secure", description = "Give a new cluster TLS, users and rights.")
        boolean secure;

        @Override
        protected void run() throws IOException {
            int regionCount = Objects.requireNonNullElse(regions, Layout.REGIONS.size());
            Layout layout = checkUsage(() -> new Layout(
                    regionCount,
                    Objects.requireNonNullElse(servers, regionCount == 1 ? 1 : Layout.DEFAULT_SERVERS),
                    Objects.requireNonNullElse(port, Layout.DEFAULT_PORT)));
            LocalCluster cluster = LocalCluster.existsIn(dir()) ? reopen() : create(dir(), layout, secure);
            note("Starting "
                    + cluster.nodes().stream().filter(node -> !node.isUp()).count() + " nodes...");
            cluster.up();
            if (cluster.isForDevelopment()) {
                note("This cluster is for development. It has one region and one copy of its log, "
                        + "so it can't survive a lost region or disk.");
            }
            print(list(cluster).document(), welcome(cluster));
        }

        private LocalCluster reopen() {
            LocalCluster cluster = LocalCluster.open(dir());
            if (secure && cluster.config().security() == null) {
                throw wrongUsage("The cluster exists, and is plain. Stop it, and run `tarn security init` first");
            }
            int actualRegions = cluster.config().regions().size();
            if (regions != null && regions != actualRegions) {
                throw wrongUsage("The cluster in " + dir() + " exists, and has " + Output.count(actualRegions, "region")
                        + ". Leave out --regions to start it, or name a new folder with --dir");
            }
            NodeConfig first = cluster.config().nodes().getFirst();
            int actualServers =
                    cluster.config().nodes(Role.SERVER, first.region()).size();
            if ((servers != null && servers != actualServers) || (port != null && port != first.port())) {
                note("The cluster exists, and keeps its " + actualServers + " servers a region and its ports from "
                        + first.port() + ".");
            }
            return cluster;
        }

        private static String welcome(LocalCluster cluster) {
            Listing gateways = new Listing("gateways", "region", "http", "redis");
            cluster.nodes(node -> node.role() == Role.GATEWAY).forEach(node -> gateways.add(describe(node)));
            String hint = cluster.file().startsWith(LocalCluster.defaultDir())
                    ? ""
                    : "\n\nTo use it: export TARN_CLUSTER='" + cluster.file() + "'";
            return "The cluster is ready.\n\n" + gateways + hint;
        }
    }

    @Command(name = "status", description = "List the nodes and their processes.")
    static final class Status extends InFolder {
        @Override
        protected void run() {
            Listing nodes = list(LocalCluster.open(dir()));
            print(nodes.document(), nodes);
        }
    }

    @Command(name = "start", description = "Start the named nodes again.")
    static final class Start extends InFolder {
        // Short, because a node can't become ready while those that it needs are down.
        private static final Duration READY_WAIT = Duration.ofSeconds(20);

        @Parameters(paramLabel = "NODE", arity = "1..*", description = "Names from `tarn local status`.")
        List<String> names;

        @Override
        protected void run() {
            LocalCluster cluster = LocalCluster.open(dir());
            for (LocalNode node :
                    cluster.start(names.stream().map(cluster::node).toList(), READY_WAIT)) {
                note(node.name() + " runs, but is not ready yet. Its log is " + node.logFile());
            }
            print(list(cluster).document(), "Started " + String.join(", ", names) + ".");
        }
    }

    @Command(name = "down", description = "Stop all nodes. Their data stays.")
    static final class Down extends InFolder {
        @Override
        protected void run() {
            LocalCluster cluster = LocalCluster.open(dir());
            cluster.down();
            print(list(cluster).document(), "The cluster is down. Its data stays in " + dir() + ".");
        }
    }

    public static LocalCluster create(Path dir, Layout layout, boolean secure) throws IOException {
        LocalCluster plain = LocalCluster.create(dir, layout);
        if (!secure) {
            return plain;
        }
        SecurityCommand.secure(plain.file());
        return LocalCluster.open(dir);
    }

    private static Listing list(LocalCluster cluster) {
        Listing nodes = new Listing("nodes", "name", "up", "pid", "address", "http", "redis");
        cluster.nodes().forEach(node -> nodes.add(describe(node)));
        return nodes;
    }

    private static ObjectNode describe(LocalNode node) {
        NodeConfig config = node.config();
        Long pid = node.process().map(ProcessHandle::pid).orElse(null);
        ObjectNode entry = Output.object()
                .put("name", config.name())
                .put("role", config.role().toString())
                .put("region", config.region())
                .put("pid", pid)
                .put("up", pid != null)
                .put("dir", config.dir())
                .put("address", config.address())
                .put("metrics", node.scheme() + config.host() + ":" + config.metricsPort() + "/metrics")
                .put("log", node.logFile().toString());
        if (config.role() == Role.GATEWAY) {
            entry.put("http", node.scheme() + config.address()).put("redis", config.host() + ":" + config.redisPort());
        }
        return entry;
    }
}
