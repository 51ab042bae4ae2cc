package dev.tarn.cli.dataset;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.cli.Listing;
import dev.tarn.cli.Output;
import dev.tarn.cli.Subcommand;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.PartitionCount;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The arithmetic of docs/operating/sizing.md, which says where its constants come from. */
@Command(name = "size", description = "Estimate what a dataset needs in each of three regions. It needs no cluster.")
public final class SizeCommand extends Subcommand {
    private static final double INDEX_BYTES_PER_KEY = 32;
    private static final double SERVER_OWN_BYTES = 5e9;
    private static final double CACHED_SHARE = 1.0 / 8;
    /** Compaction starts at twice the live bytes. */
    private static final double STREAM_SLACK = 2;

    private static final double WITH_A_REGION_LOST = 1.5;
    private static final double LOG_FRAMING = 1.03;
    private static final double LOG_NODE_BYTES_PER_SECOND = 145e6;

    @Option(names = "--keys", required = true, paramLabel = "N", description = "How many rows a version has.")
    long keys;

    @Option(
            names = "--row",
            required = true,
            paramLabel = "BYTES",
            converter = SizeConverter.class,
            description = "A row's stored size, such as 15KB.")
    long row;

    @Option(names = "--servers", required = true, paramLabel = "N", description = "The servers of one region.")
    int servers;

    @Option(names = "--reads", paramLabel = "N", description = "The keys that one region reads in a second.")
    long reads;

    @Option(names = "--updates", paramLabel = "N", description = "The streamed writes in a second.")
    long updates;

    @Option(
            names = "--update",
            paramLabel = "BYTES",
            converter = SizeConverter.class,
            description = "A streamed write's size. Default: a row's.")
    @Nullable
    Long update;

    @Option(names = "--replicas", paramLabel = "N", description = "Copies in each region. Default: 3.")
    int replicas = States.FEWEST_REPLICAS;

    @Option(names = "--keep", paramLabel = "N", description = "Kept versions. Default: 2.")
    int keep = 2;

    @Option(
            names = "--push-every",
            paramLabel = "AGE",
            description = "The time from one push to the next. Default: 1d.")
    Duration pushEvery = Duration.ofDays(1);

    @Option(
            names = "--push-in",
            paramLabel = "AGE",
            description = "How long a push may take, and how old its data is when it starts. Default: 4h.")
    Duration pushIn = Duration.ofHours(4);

    @Override
    protected void run() {
        if (LongStream.of(keys, row, keep, pushEvery.toSeconds(), pushIn.toSeconds())
                        .anyMatch(n -> n < 1)
                || reads < 0
                || updates < 0) {
            throw wrongUsage("Counts, sizes and times must be positive");
        }
        if (replicas < States.FEWEST_REPLICAS || servers < replicas) {
            throw wrongUsage(
                    "A dataset has at least " + States.FEWEST_REPLICAS + " replicas, and needs a server for each");
        }
        double version = (double) keys * row;
        double stream = (double) updates * (update == null ? row : update);
        int partitions = PartitionCount.of(DatasetSpec.newBuilder()
                .setReplicas(replicas)
                .setExpectedBytes((long) version)
                .setExpectedKeysPerSecond(reads)
                .setExpectedStreamBytesPerSecond((long) stream)
                .build());
        long used = Math.min(servers, (long) partitions * replicas);
        // From the oldest kept version's cut to the end of the next push.
        double keptSeconds = (double) keep * pushEvery.toSeconds() + 2.0 * pushIn.toSeconds();
        ObjectNode server = server(version, used, Math.min((double) keys, updates * keptSeconds));
        double intake = stream + version / pushIn.toSeconds();
        double logNodes = Math.ceil(intake / LOG_NODE_BYTES_PER_SECOND);
        ObjectNode log = Output.object()
                .put("role", "log")
                .put("count", (long) logNodes)
                .put("disk_bytes", (long) (LOG_FRAMING * ((keep + 1) * version + stream * keptSeconds) / logNodes))
                .put("peak_mbit_per_second", megabits(intake / logNodes));
        Listing nodes = new Listing(
                "nodes", "role", "count", "disk_bytes", "memory_bytes", "peak_keys_per_second", "peak_mbit_per_second");
        nodes.add(server);
        nodes.add(log);
        print(
                nodes.document().put("partitions", partitions),
                "Each node of a region, with %,d partitions. These are extrapolations, with no margin.%n%n%s"
                        .formatted(partitions, nodes));
    }

    /** At its peak a server has its share of a lost region's reads, and of a lost zone's. */
    private ObjectNode server(double version, long count, double streamedKeys) {
        double share = (double) replicas / count;
        double peak = WITH_A_REGION_LOST * reads / count * replicas / (replicas - 1);
        double indexes = INDEX_BYTES_PER_KEY * ((keep + 1.0) * keys + streamedKeys);
        return Output.object()
                .put("role", "server")
                .put("count", count)
                .put("disk_bytes", (long)
                        (share * ((keep + 1) * version + STREAM_SLACK * streamedKeys * row + indexes)))
                .put("memory_bytes", (long) (SERVER_OWN_BYTES + share * (indexes + CACHED_SHARE * version)))
                .put("peak_keys_per_second", (long) peak)
                .put("peak_mbit_per_second", megabits(peak * row));
    }

    private static long megabits(double bytes) {
        return (long) Math.ceil(bytes * Byte.SIZE / 1e6);
    }
}
