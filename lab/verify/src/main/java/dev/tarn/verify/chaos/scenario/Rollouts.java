package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import com.google.common.collect.Sets;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.RegionClient;
import dev.tarn.verify.traffic.RecordedPush;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;

/** Something dies at each stage of a push, under a stream of writes. Each scenario ends with a rollback. */
final class Rollouts {
    private static final int TASK_ATTEMPTS = 4;

    private enum Stage {
        BEGUN,
        HALF_WRITTEN,
        WRITTEN,
        SEALED,
        ACTIVATED
    }

    private Rollouts() {}

    static void pusherDies(Run run) {
        for (Stage stage : stages(run)) {
            String region = run.any(REGIONS);
            RegionClient pusher = run.newClient(region);
            RecordedPush push = run.await("Beginning the push", run.beginPush(pusher.client()));
            advance(run, push, region, Stage.BEGUN, stage);
            run.mark("The pusher dies at " + stage);
            pusher.close();
            run.sleep(1_500);
            long next = run.push(region);
            run.demand().that("The next push works after a death at " + stage, next > 0, "version " + next);
        }
        run.rollBack(run.any(REGIONS));
    }

    static void leaderDies(Run run) {
        rollOut(
                run,
                stages(run),
                _ -> run.faults().kill(run.line(run.any(REGIONS), 0).subList(0, 1)));
    }

    /** Any region's controller may be the one that activates, so all three die. */
    static void controllersDie(Run run) {
        rollOut(
                run,
                stages(run),
                region -> run.faults()
                        .kill(REGIONS.stream()
                                .map(each -> run.client(region)
                                        .admin()
                                        .state()
                                        .getRegionsOrThrow(each)
                                        .getController())
                                .map(run.bed()::node)
                                .toList()));
    }

    static void regionDies(Run run) {
        List<Stage> stages = run.fullOrShort(stages(run), List.of(Stage.HALF_WRITTEN));
        rollOut(run, stages, region -> run.loseRegion(run.any(Run.otherRegions(region))));
    }

    private static List<Stage> stages(Run run) {
        return run.fullOrShort(List.of(Stage.values()), List.of(Stage.HALF_WRITTEN, Stage.SEALED));
    }

    /** @param death is told the pusher's region */
    private static void rollOut(Run run, List<Stage> stages, Consumer<String> death) {
        for (Stage stage : stages) {
            String region = run.any(REGIONS);
            RecordedPush push = run.await("Beginning the push", run.beginPush(run.client(region)));
            advance(run, push, region, Stage.BEGUN, stage);
            run.mark("The push is at " + stage);
            long diedMs = run.nowMs();
            death.accept(region);
            advance(run, push, region, stage, Stage.SEALED);
            long version = run.await("The push", push.job().awaitDone()).version();
            run.mark("Version " + version + " is served");
            run.demand()
                    .that(
                            "The push completes after a death at " + stage,
                            true,
                            "%,d ms".formatted(run.nowMs() - diedMs));
            run.recover();
        }
        run.rollBack(run.any(REGIONS));
    }

    private static void advance(Run run, RecordedPush push, String region, Stage from, Stage to) {
        for (Stage next : Sets.difference(EnumSet.range(Stage.BEGUN, to), EnumSet.range(Stage.BEGUN, from))) {
            switch (next) {
                case BEGUN -> {}
                case HALF_WRITTEN -> write(run, push, 0.5);
                case WRITTEN -> write(run, push, 1);
                case SEALED -> run.await("Sealing", push.seal());
                case ACTIVATED -> awaitActivation(run, push, region);
            }
        }
    }

    /** A task that fails is run again, as in any batch job. */
    private static void write(Run run, RecordedPush push, double share) {
        for (int attempt = 1; ; attempt++) {
            try {
                run.await("A task of the push", push.writeUpTo(share));
                return;
            } catch (TarnException e) {
                if (attempt == TASK_ATTEMPTS) {
                    throw e;
                }
                run.mark(e.getMessage());
            }
        }
    }

    private static void awaitActivation(Run run, RecordedPush push, String region) {
        long pushId = push.job().target().pushId();
        long datasetId = push.job().target().datasetId();
        run.await(
                "Activation",
                run.client(region)
                        .admin()
                        .awaitState(
                                state -> States.dataset(state, datasetId)
                                        .filter(dataset ->
                                                States.currentVersion(dataset).getPushId() == pushId)
                                        .isPresent(),
                                Duration.ofMinutes(2)));
    }
}
