package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import java.util.List;
import java.util.stream.Stream;

/** What an upgrade does: each node stops and starts again, and the next waits until all are ready. */
final class Restarts {
    private Restarts() {}

    static void rolling(Run run) {
        for (LocalNode node : run.fullOrShort(everyNode(run), oneOfEachRole(run))) {
            run.faults().stop(List.of(node));
            run.recover();
        }
        run.push(run.any(REGIONS));
        run.demand().none("No read fails", figures -> figures.failedReads().size());
    }

    private static List<LocalNode> everyNode(Run run) {
        return Stream.of(Role.LOG, Role.CONTROLLER, Role.SERVER)
                .flatMap(role -> run.bed().nodes(role).stream())
                .toList();
    }

    /** The controller is the active one, and the server leads a partition. */
    private static List<LocalNode> oneOfEachRole(Run run) {
        String region = run.any(REGIONS);
        String controller =
                run.client(region).admin().state().getRegionsOrThrow(region).getController();
        return List.of(
                run.bed().nodes(Role.LOG, region).getFirst(),
                run.bed().node(controller),
                run.line(region, 0).getFirst());
    }
}
