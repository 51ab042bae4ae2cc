package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.verify.history.Keys;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read stays in its region while its own partition's replicas there are well. The two partitions share no server. */
class LocalReadsTest {
    private static final String ABROAD = "the keys that other regions were asked for";

    private final World world = new World(new Scheduler(false), new SplittableRandom(1), Shape.of(6, 2));
    private final Faults faults = new Faults(world);
    private SimClient client;

    @BeforeEach
    void start() {
        world.nodes().forEach(SimNode::start);
        client = world.newClient("client", "east");
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(Rows.DATASET)
                .addKeyColumns("id")
                .setPartitions(2)
                .build();
        world.scheduler.await(60_000, "The dataset", client.admin().createDataset(spec, Rows.schema(0)));
        world.scheduler.runFor(5_000);
        assertThat(world.line("east", 0)).doesNotContainAnyElementsOf(world.line("east", 1));
        assertThat(keysSentAbroad()).as("before any fault").isZero();
    }

    @AfterEach
    void stop() {
        faults.heal();
        world.close();
    }

    @Test
    void theLossOfAnotherPartitionsReplicasSendsNoReadAbroad() {
        world.line("east", 1).forEach(server -> faults.crash(server, Faults.UNTIL_HEALED));
        world.scheduler.runFor(8_000);
        assertThat(keysSentAbroad()).as(ABROAD).isZero();
    }

    @Test
    void norDoesAPausedController() {
        world.controllers.stream()
                .filter(controller -> controller.config.region().equals("east"))
                .forEach(controller -> faults.pause(controller, Faults.UNTIL_HEALED));
        world.scheduler.runFor(8_000);
        assertThat(keysSentAbroad()).as(ABROAD).isZero();
    }

    /** Reads 20 keys of the first partition, one by one. */
    private long keysSentAbroad() {
        world.servers.forEach(server -> server.keysAskedFor = 0);
        LongStream.iterate(0, key -> key + 1)
                .filter(key -> Keys.partition(key, 2) == 0)
                .limit(20)
                .forEach(key -> world.scheduler.await(
                        10_000,
                        "A read",
                        client.tarn().raw(Rows.DATASET).getAsync(Keys.bytes(key), ReadOptions.DEFAULT)));
        return world.servers.stream()
                .filter(server -> !server.config.region().equals("east"))
                .mapToLong(server -> server.keysAskedFor)
                .sum();
    }
}
