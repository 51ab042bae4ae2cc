package dev.tarn.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.EmbeddedCore;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.EmbeddedStatus;
import dev.tarn.embedded.Row;
import dev.tarn.log.Log;
import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.server.work.Resources;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Keys;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A process with a client and the real embedded reader, whose listener keeps a mirror of its rows. */
final class SimApplication extends SimNode {
    final SimDisk disk;

    /** The keys of its partitions. */
    final long[] keys;

    /** How often its listener was told that any row may have changed. */
    int swaps;

    private final List<Integer> partitions;
    private @Nullable Life life;
    private long localReadsBefore;

    /** Set it before the start, to call the listeners in place of the simulation. */
    Executor listenerThread;

    /** Runs once the listener has read all rows, before its call returns. */
    Runnable whileInSwap = () -> {};

    private record Life(SimClient client, EmbeddedCore reader, Mirror mirror) {}

    SimApplication(World world, String name, String region, List<Integer> partitions) {
        super(world, new NodeConfig(region + "-" + name, Role.GATEWAY, region, "", "", "", 0, ""));
        this.partitions = partitions;
        disk = new SimDisk(world.directoryOf(config.name()), world.random);
        keys = LongStream.range(0, Rows.KEYS)
                .filter(key -> partitions.contains(world.truth.partition(key)))
                .toArray();
        world.applications.add(this);
    }

    @Override
    void launch(SimProcess started) {
        localReadsBefore = life == null ? 0 : localReads();
        SimClient client = world.newClient(started);
        EmbeddedOptions options = EmbeddedOptions.of(Rows.DATASET, disk.dir()).withPartitions(partitions);
        life = new Life(client, embed(started, client, options), new Mirror());
        life.reader().listen(life.mirror());
    }

    EmbeddedCore embed(SimProcess started, SimClient client, EmbeddedOptions options) {
        return embed(world, client, options, Objects.requireNonNullElse(listenerThread, started.workers()));
    }

    static EmbeddedCore embed(World world, SimClient client, EmbeddedOptions options, Executor listenerThread) {
        SimProcess started = client.process();
        Resources.Lane lane = new Resources.Lane(world.network.transport(started), started.workers());
        Resources resources = new Resources(
                started,
                forbiddenLog(world),
                lane,
                lane,
                started.workers(),
                new SimpleMeterRegistry(),
                false,
                world.shape.sizes(),
                Resources.Machine.roomy(0));
        return new EmbeddedCore(client.tarn(), options, resources, null, listenerThread, world.random);
    }

    private static Log forbiddenLog(World world) {
        return Reflection.newProxy(Log.class, (_, method, _) -> {
            world.scheduler.check(false, () -> "An embedded reader has no right to the log, and called " + method);
            return null;
        });
    }

    @Override
    void end(SimProcess crashed) {
        disk.moveOn();
        release(crashed);
    }

    void release(SimProcess crashed) {
        crashed.disconnect();
        TarnClient client = client().tarn();
        world.closing.add(life().reader().close().whenComplete((_, _) -> {
            client.close();
            crashed.kill();
        }));
    }

    /** Whether it can start a read. */
    boolean running() {
        return process() != null && !process().paused();
    }

    SimClient client() {
        return life().client();
    }

    RawDataset raw() {
        return life().reader().raw();
    }

    EmbeddedCore reader() {
        return life().reader();
    }

    EmbeddedStatus status() {
        return life().reader().status();
    }

    /** In all its lives. */
    long localReads() {
        return localReadsBefore + status().localReads();
    }

    /** As {@link #behind()}, and it must have all that was saved before a time. */
    Optional<String> behind(long sinceMs) {
        return status().lagMs() > world.scheduler.nowMs() - sinceMs ? Optional.of(this + " is " + status()) : behind();
    }

    /** Once all is quiet: how it or its listener is still behind. */
    Optional<String> behind() {
        EmbeddedStatus status = status();
        if (!status.ready() || status.lagMs() > 2_500) {
            return Optional.of(this + " is " + status);
        }
        Optional<Map<Long, Answer>> rows = readHere();
        return rows.isPresent() && rows.get().equals(life().mirror().rows)
                ? Optional.empty()
                : Optional.of(this + " reads " + rows + ", and its listener has " + life().mirror().rows);
    }

    private Optional<Map<Long, Answer>> readHere() {
        long before = status().localReads();
        CompletableFuture<ReadResult<byte[]>> read =
                raw().getAllAsync(Arrays.stream(keys).mapToObj(Keys::bytes).toList(), ReadOptions.DEFAULT);
        if (status().localReads() == before) {
            return Optional.empty();
        }
        Map<Long, Answer> rows = new TreeMap<>();
        for (int i = 0; i < keys.length; i++) {
            rows.put(keys[i], Rows.decode(keys[i], read.resultNow().values().get(i)));
        }
        return Optional.of(rows);
    }

    private final class Mirror implements ChangeListener {
        Map<Long, Answer> rows = new TreeMap<>();

        @Override
        public void onSwap(long version) {
            swaps++;
            rows = Optional.of(this)
                    .filter(life().mirror()::equals)
                    .flatMap(_ -> readHere())
                    .orElseThrow(() -> new TarnException(ErrorCode.UNAVAILABLE, "The reader can't answer now"));
            whileInSwap.run();
        }

        @Override
        public void onChanges(List<Row> changed) {
            for (Row row : changed) {
                rows.put(row.key().asLong(), Rows.decode(row.key().asLong(), row.valueBytes()));
            }
        }
    }

    @Override
    public CompletableFuture<Reply> handle(Call call) {
        throw new AssertionError("Nobody knows of an embedded reader");
    }

    @Override
    public CompletableFuture<GetReply> get(GetRequest request) {
        throw new AssertionError("Nobody knows of an embedded reader");
    }

    private Life life() {
        return requireNonNull(life);
    }
}
