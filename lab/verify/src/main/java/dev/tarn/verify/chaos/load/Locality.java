package dev.tarn.verify.chaos.load;

import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Quota;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.chaos.Run;
import java.util.List;
import java.util.stream.IntStream;

/** Faults that must send few of a crowd's reads abroad, or none. The load is light, so it needs no quiet machine. */
public final class Locality {
    private static final int CLIENTS = 20;
    private static final int PARTITIONS = 8;
    private static final String DATA = """
            keys = 2000
            value_bytes = 100
            batch_keys = 1
            skew = 0
            reads_per_second = 300
            warmup_seconds = 0
            seconds = 9
            partitions =\s""" + PARTITIONS;

    private Locality() {}

    public static void throughFaults(Run run) {
        Workload workload = Workload.of(DATA);
        try (Heavy crowd = new Heavy(run, "local", workload, CLIENTS)) {
            crowd.finish(crowd.start(workload.at(300, 2)));

            List<LocalNode> controllers = run.bed().nodes(Role.CONTROLLER, Heavy.REGION);
            crowd.demandAbroad("Without the region's controllers", 0.001, () -> {
                run.faults().pause(controllers);
                crowd.demandNone(
                        "No read fails without them", crowd.finish(crowd.start(workload)), WindowReport::failedReads);
            });
            run.faults().resume(controllers);

            setQuota(run, crowd, 10);
            crowd.demandAbroad("At seven times the quota", 0.001, () -> {
                long failed = crowd.finish(crowd.start(Workload.of(DATA, "seconds = 3")))
                        .getFirst()
                        .failedReads();
                run.demand().that("The excess is refused", failed > 0, failed + " reads");
            });
            setQuota(run, crowd, 0);
            run.sleep(2000);

            Dataset dataset =
                    run.await("The placement", run.client(Heavy.REGION).admin().describe(crowd.name()));
            List<String> slice = line(dataset, 0);
            long lost = IntStream.range(0, PARTITIONS)
                    .filter(partition -> slice.containsAll(line(dataset, partition)))
                    .count();
            // With a margin for the reads' randomness.
            crowd.demandAbroad("With one slice dead", (double) lost / PARTITIONS + 0.1, () -> {
                run.faults().kill(slice.stream().map(run.bed()::node).toList());
                crowd.demandNone(
                        "No read fails without it", crowd.finish(crowd.start(workload)), WindowReport::failedReads);
            });
            run.recover();
        }
    }

    private static List<String> line(Dataset dataset, int partition) {
        return States.placement(dataset, Heavy.REGION, partition).getReplicasList();
    }

    private static void setQuota(Run run, Heavy crowd, int keysPerSecond) {
        Quota quota = Quota.newBuilder().setKeysPerSecond(keysPerSecond).build();
        run.await("The quota", run.client(Heavy.REGION).admin().setQuota(crowd.name(), quota));
    }
}
