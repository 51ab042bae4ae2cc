package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.embedded.EmbeddedStatus;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Embedded readers take half of two regions' reads, so sessions move between them and the servers. */
final class EmbeddedReaders {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private EmbeddedReaders() {}

    static void throughFaults(Run run) {
        String home = run.any(REGIONS);
        String other = Run.otherRegions(home).getFirst();
        List<Integer> all = IntStream.range(0, run.partitions()).boxed().toList();
        EmbeddedReader whole = run.embed(home, all);
        EmbeddedReader part = run.embed(other, all.subList(1, all.size()));
        awaitVersion(run, whole, run.push(other), "It swaps to a push");

        List<LocalNode> source = List.of(run.any(run.line(home, 0)));
        run.faults().pause(source);
        run.sleep(run.fullOrShort(20_000, 5_000));
        run.faults().resume(source);
        run.rollBack(home);

        run.mark("The reader in " + home + " stops, and misses two pushes");
        run.unembed(home);
        demandLocalReads(run, whole, "It answers reads itself");
        run.push(home);
        long missed = run.push(other);
        EmbeddedReader again = run.embed(home, all);
        awaitVersion(run, again, missed, "It restarts from its old disk");

        run.faults().kill(run.bed().nodes(Role.SERVER, home));
        awaitVersion(run, again, run.push(other), "It loads a push from another region");
        run.sleep(run.fullOrShort(10_000, 2_000));
        demandLocalReads(run, again, "It answers while its region has no servers");
        demandLocalReads(run, part, "One with some partitions answers reads of those");
        run.demand().none("No read fails", figures -> figures.failedReads().size());
    }

    private static void awaitVersion(Run run, EmbeddedReader reader, long version, String demand) {
        boolean reached = Poll.until(PATIENCE, () -> reader.status().version() >= version);
        EmbeddedStatus status = reader.status();
        run.demand().that(demand, reached, "version " + status.version() + " " + String.join(" ", status.troubles()));
    }

    private static void demandLocalReads(Run run, EmbeddedReader reader, String demand) {
        EmbeddedStatus status = reader.status();
        run.demand()
                .that(
                        demand,
                        status.localReads() > 0,
                        "%,d of %,d".formatted(status.localReads(), status.localReads() + status.forwardedReads()));
    }
}
