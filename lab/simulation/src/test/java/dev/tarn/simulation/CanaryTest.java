package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.push.PushJob;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CanaryTest {
    private static final List<byte[]> KEYS =
            LongStream.range(0, Rows.KEYS).mapToObj(Keys::bytes).toList();

    @Test
    void aReadThatFailsOverIntoTheCanarysRegionGetsItOnlyIfItsSessionHasSeenIt() {
        Schedules.check(1, 3, _ -> Shape.PLAIN, simulation -> {
            World world = simulation.world;
            long served = simulation.push("east").version();
            SimClient west = world.newClient("reader", "west");
            SimClient east = world.newClient("reader", "east");
            SimClient unaware = world.newClient("unaware", "east");
            read(world, unaware, new Session());
            world.network.deafToControlState.add("east-unaware");

            long canary =
                    await(world, west.admin().tryPush(Rows.DATASET, hold(world, west), "west", Duration.ofSeconds(30)));
            Session travelled = new Session();
            assertThat(read(world, west, travelled).version()).isEqualTo(canary);

            simulation.faults.cut(
                    "east's readers from all but west",
                    (from, to) ->
                            (from.name().equals("east-reader") || from.name().equals("east-unaware"))
                                    && !to.region().equals("west"),
                    Faults.UNTIL_HEALED);
            simulation.runFor(8_000);
            for (SimClient client : List.of(east, unaware)) {
                assertThat(read(world, client, travelled).version()).isEqualTo(canary);
                ReadResult<byte[]> other = read(world, client, new Session());
                assertThat(other.version()).isEqualTo(served);
                assertThat(other.lagMs()).isLessThan(5_000);
            }
            world.network.deafToControlState.clear();
        });
    }

    @Test
    void aReadThatFailsOverOutOfTheCanarysRegionCountsItInItsLag() {
        Schedules.check(1, 1, _ -> Shape.PLAIN, simulation -> {
            World world = simulation.world;
            simulation.push("east");
            SimClient west = world.newClient("reader", "west");
            SimClient unaware = world.newClient("unaware", "east");
            read(world, unaware, new Session());
            world.network.deafToControlState.add("east-unaware");

            long canary =
                    await(world, west.admin().tryPush(Rows.DATASET, hold(world, west), "east", Duration.ofSeconds(30)));
            simulation.faults.cut(
                    "east's reader from all but west",
                    (from, to) ->
                            from.name().equals("east-unaware") && !to.region().equals("west"),
                    Faults.UNTIL_HEALED);
            simulation.runFor(8_000);
            ReadResult<byte[]> answer = read(world, unaware, new Session());
            if (answer.version() < canary) {
                assertThat(answer.lagMs())
                        .as("the lag of an answer without its region's canary")
                        .isGreaterThanOrEqualTo(8_000);
            }
            world.network.deafToControlState.clear();
        });
    }

    @Test
    void abroadOnlyTheCanarysOwnRegionGetsItOrLagsBehindIt() {
        Schedules.check(1, 1, _ -> Shape.PLAIN, simulation -> {
            World world = simulation.world;
            long served = simulation.push("east").version();
            SimClient admin = world.newClient("admin", "west");
            SimClient east = world.newClient("unaware", "east");
            SimClient north = world.newClient("unaware", "north");
            for (SimClient client : List.of(east, north)) {
                read(world, client, new Session());
            }
            world.network.deafToControlState.addAll(List.of("east-unaware", "north-unaware"));

            long pushId = hold(world, admin);
            long canary = await(world, admin.admin().tryPush(Rows.DATASET, pushId, "east", Duration.ofSeconds(30)));
            simulation.faults.cut(
                    "the readers from all but west",
                    (from, to) ->
                            from.name().endsWith("-unaware") && !to.region().equals("west"),
                    Faults.UNTIL_HEALED);
            simulation.runFor(8_000);
            ReadResult<byte[]> tried = read(world, east, new Session());
            ReadResult<byte[]> other = read(world, north, new Session());
            assertThat(List.of(tried.version(), other.version())).containsExactly(canary, served);
            assertThat(List.of(tried.lagMs(), other.lagMs())).allMatch(lagMs -> lagMs < 5_000);

            // Release 0.2.0 reads only this figure, wherever it is.
            assertThat(askWestFromAbroad(world, served).lagMs()).isGreaterThanOrEqualTo(8_000);
            await(world, admin.admin().releasePush(Rows.DATASET, pushId));
            simulation.runFor(3_000);
            GetReply released = askWestFromAbroad(world, served);
            assertThat(released.currentVersion()).isEqualTo(canary);
            assertThat(released.seenFrom("east").lagMs()).isGreaterThanOrEqualTo(8_000);
            assertThat(released.seenFrom("north").lagMs()).isLessThan(8_000);
            world.network.deafToControlState.clear();
        });
    }

    private static GetReply askWestFromAbroad(World world, long version) {
        GetRequest request = new GetRequest(
                world.truth.dataset().getId(),
                version,
                new byte[][] {KEYS.getFirst()},
                new long[1],
                0,
                null,
                false,
                GetRequest.NO_TIMEOUT,
                0,
                true,
                GetRequest.NONE_HELD);
        return await(world, world.servers("west").getFirst().get(request));
    }

    private static long hold(World world, SimClient client) {
        long startMs = world.scheduler.nowMs();
        PushJob job = await(world, FreshCut.begin(client.tarn(), Rows.DATASET));
        long pushId = job.target().pushId();
        world.history.add(new Event.PushBegun(pushId, Rows.KEYS, startMs, world.scheduler.nowMs()));
        byte[] value = DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(-pushId));
        TaskWriter writer = job.newTask(1 << 20);
        LongStream.range(0, Rows.KEYS)
                .filter(key -> Keys.inBase(key, pushId, Rows.KEYS))
                .forEach(key -> await(world, writer.putAsync(Keys.bytes(key), value)));
        world.history.add(new Event.PushSealed(pushId));
        await(world, job.seal(List.of(await(world, writer.finish())), PushJob.Option.HOLD, PushJob.Option.UNCHECKED));
        await(world, job.awaitDone());
        return pushId;
    }

    private static ReadResult<byte[]> read(World world, SimClient client, Session session) {
        return await(world, client.tarn().raw(Rows.DATASET).getAllAsync(KEYS, ReadOptions.in(session)));
    }

    private static <T> T await(World world, CompletableFuture<T> step) {
        return world.scheduler.await(60_000, "A step", step);
    }
}
