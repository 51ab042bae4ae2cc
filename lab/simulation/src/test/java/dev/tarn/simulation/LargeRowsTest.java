package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RecordWrite;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large rows and long runs of updates. As in every run, the {@link StreamAudit} holds the feed to its limits. */
class LargeRowsTest {
    private static final int KEYS = 3;

    private static List<RecordWrite> writes(int count, IntFunction<RecordWrite> write) {
        return IntStream.range(0, count).mapToObj(write).toList();
    }

    @Test
    void manySmallSetsOnOneLargeRow() {
        Schedules.check(1, 2, _ -> Shape.PLAIN, simulation -> {
            LargeRows rows = new LargeRows(simulation, 0);
            rows.write(List.of(RecordWrite.put(1, Map.of("a", "x".repeat(50_000)))));
            rows.awaitWrites();
            rows.write(writes(2000, i -> RecordWrite.set(1, Map.of("n", i))));
            assertThat(rows.check()).isEqualTo(2001);
        });
    }

    @Test
    void oneSetOnEachOfManyLargeRows() {
        Schedules.check(1, 2, _ -> Shape.PLAIN, simulation -> {
            LargeRows rows = new LargeRows(simulation, 0);
            rows.write(writes(200, i -> RecordWrite.put(i, Map.of("a", "x".repeat(3_000)))));
            rows.awaitWrites();
            rows.write(writes(200, i -> RecordWrite.set(i, Map.of("n", i))));
            rows.awaitWrites();
            simulation.faults.crash(rows.line("east").getLast(), SimDisk.Fate.EMPTY, 100);
            assertThat(rows.check()).isEqualTo(400);
        });
    }

    @Test
    void aRowThatOutgrowsAnyOneWrite() {
        Schedules.check(1, 1, _ -> Shape.of(1, 1), simulation -> {
            LargeRows rows = new LargeRows(simulation, 4_000);
            for (String field : LargeRows.TEXTS) {
                rows.write(List.of(RecordWrite.set(1, Map.of(field, field.repeat(13 << 20)))));
                rows.awaitWrites();
            }
            assertThat(rows.check()).isEqualTo(4);
        });
    }

    @Test
    void runsOfUpdatesOfEveryKindUnderRandomFaults() {
        Schedules.check(1, Integer.getInteger("simulation.schedules", 2000) / 20, Shape::draw, simulation -> {
            World world = simulation.world;
            LargeRows rows = new LargeRows(simulation, world.oneIn(2) ? 0 : world.random.nextLong(2_000, 8_000));
            boolean withIds = world.oneIn(2);
            for (int runs = 0; runs < 12; runs++) {
                List<RecordWrite> run = writes(world.random.nextInt(1, 60), _ -> someWrite(world.random, withIds));
                world.scheduler.after(world.random.nextLong(3_000), () -> rows.write(run));
            }
            RandomSchedule.run(simulation);
            rows.check();
        });
    }

    private static RecordWrite someWrite(RandomGenerator random, boolean withIds) {
        int key = random.nextInt(KEYS);
        String text = random.nextInt(1000) + "x".repeat(1 << random.nextInt(13));
        RecordWrite write = switch (random.nextInt(40)) {
            case 0 -> RecordWrite.delete(key);
            case 1, 2 -> RecordWrite.put(key, Map.of("a", text, "n", random.nextInt(100)));
            case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12 ->
                RecordWrite.set(key, Map.of(LargeRows.TEXTS.get(random.nextInt(LargeRows.TEXTS.size())), text));
            case 13, 14, 15, 16, 17, 18, 19, 20 ->
                RecordWrite.append(key, Map.of("recent", List.of(text)), random.nextInt(1, 30));
            default -> RecordWrite.add(key, Map.of("n", random.nextInt(100)));
        };
        return withIds ? write.withId("id" + random.nextInt(400)) : write;
    }
}
