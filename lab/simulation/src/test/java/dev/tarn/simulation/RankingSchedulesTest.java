package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.embedded.EmbeddedCore;
import dev.tarn.embedded.EmbeddedOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The simulated users' schedules on datasets that are placed by a prefix, with lists, reads of kept versions and consumers of changes beside them. */
class RankingSchedulesTest {
    private static final long SCHEDULES = Long.getLong("simulation.schedules", 2_000);

    private final Multiset<String> done = ConcurrentHashMultiset.create();

    @Test
    void everyListKeptVersionAndChangeIsTheOracles() {
        run(400, simulation -> new LifecycleUser(simulation, done).run());
        run(2_000, simulation -> new LifecycleUser(simulation, done, 1).run());
        run(500, simulation -> new LifecycleUser(simulation, done, 4, true).run());
        run(2_000, simulation -> new LifecycleUser(simulation, done, 1, true).run());
        run(
                300,
                simulation -> new RandomUser(simulation, done, true)
                        .growingAndRestoring()
                        .run());
        run(700, simulation -> new GroupUser(simulation, done).run());

        System.out.println("The schedules passed, with " + done);
        if (SCHEDULES >= 2_000) {
            assertThat(done.elementSet())
                    .contains("patch", "rollback", "group", "restore", "expiry", "accepted loss")
                    .contains(
                            "earlier version by number",
                            "earlier version by label",
                            "call by label",
                            "version below the session's floor")
                    .contains("whole list", "list that was cut short", "replica's list", "embedded answer")
                    .contains(
                            "whole copy",
                            "changes with more",
                            "consumer that resumes",
                            "token that is older than its rows",
                            "unsaved answer that was rolled back",
                            "reset")
                    .contains(
                            "new version without a reset", "erased row that a consumer had", "growth without a reset");
        }
    }

    private void run(int divisor, Consumer<Simulation> user) {
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                Math.max(1, SCHEDULES / divisor),
                _ -> Shape.of(3, 1),
                simulation -> {
                    World world = simulation.world;
                    world.keys = UserKeys.PLACED;
                    List<EmbeddedCore> readers = new ArrayList<>();
                    List<ChangeReads> consumers = new ArrayList<>();
                    world.moreReads = reads -> {
                        SimClient host = world.newClient("host of " + reads.name, world.pick(World.REGIONS));
                        reads.embedded = SimApplication.embed(
                                world,
                                host,
                                EmbeddedOptions.of(reads.name, world.directoryOf(reads.name)),
                                host.process().workers());
                        readers.add(reads.embedded);
                        new KeptReads(world, reads, done).readOften();
                        new ListReads(world, reads, done).start();
                        consumers.add(new ChangeReads(world, reads, host.region(), done));
                    };
                    user.accept(simulation);
                    consumers.forEach(ChangeReads::end);
                    for (EmbeddedCore reader : readers) {
                        done.add("embedded answer", (int) reader.status().localReads());
                        world.scheduler.await(RandomUser.PATIENCE_MS, "Closing an embedded reader", reader.close());
                    }
                });
    }
}
