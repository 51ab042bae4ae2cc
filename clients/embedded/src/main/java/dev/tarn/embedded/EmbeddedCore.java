package dev.tarn.embedded;

import dev.tarn.client.RawDataset;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.host.Holder;
import dev.tarn.server.read.ReadService;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.space.MemoryKeeper;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Resources;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An {@link EmbeddedReader} without threads or sockets of its own, so that a simulation can run it. Only a scan blocks. */
public final class EmbeddedCore {
    final Follower follower;

    private final TarnClient client;
    private final ReadRight right;
    private final String dataset;
    private final Loop loop;
    private final Executor mayBlock;
    private final LocalFirstReads reads;

    /**
     * Takes the directory, and starts.
     *
     * @param resources with the client's clock
     * @param memory files that fit in it are loaded, and the others read directly. With null all are just mapped
     * @param mayBlock runs listeners, and reads that wait for the disk
     */
    public EmbeddedCore(
            TarnClient client,
            EmbeddedOptions options,
            Resources resources,
            MemoryKeeper.@Nullable Memory memory,
            Executor mayBlock,
            RandomGenerator random) {
        this.client = client;
        this.mayBlock = mayBlock;
        dataset = options.dataset();
        loop = resources.loop();
        ServerDisk disk = ServerDisk.open(options.dir(), client.cluster().id(), "embedded reader of " + dataset);
        try {
            disk.limitTo(options.maxDiskBytes());
            Holder.Embedded holder = new Holder.Embedded(client.region(), options::holds, random.nextInt(1 << 20));
            right = new ReadRight(resources.live().transport());
            follower = new Follower(dataset, holder, client.control(), resources.withLive(right), disk, memory);
            ReadService replicas = new ReadService(follower.catalog, loop, mayBlock, resources.meters());
            reads = new LocalFirstReads(follower, replicas, client.servers(), right, loop);
            follower.start();
        } catch (RuntimeException e) {
            disk.close();
            throw e;
        }
    }

    public RawDataset raw() {
        return client.raw(dataset, reads);
    }

    public RecordDataset records() {
        return client.records(dataset, reads);
    }

    public CompletableFuture<Void> ready() {
        return follower.ready.copy();
    }

    public boolean holds(byte[] key) {
        Serving serving = follower.serving();
        return serving != null
                && Arrays.binarySearch(
                                serving.partitions(),
                                serving.holder(serving.view().placement().partition(key)))
                        >= 0;
    }

    public void listen(ChangeListener listener) {
        follower.watch(activity -> new ChangeNotifier(follower, right, listener, activity, mayBlock));
    }

    /** As {@link EmbeddedReader#scan}. It waits for each partition through {@code await}. */
    public long scan(Consumer<Row> action, Function<CompletableFuture<RowCursor>, RowCursor> await) {
        right.require();
        Serving serving = follower.serving();
        if (serving == null) {
            throw follower.notServing();
        }
        for (int partition : serving.partitions()) {
            Serving.Stores stores = serving.stores(partition);
            try (RowCursor rows = await.apply(follower.snapshot(serving, partition))) {
                // Replicas show writes late, and a get must not be older than a row that was given.
                serving.announced().accumulateAndGet(partition, rows.position(), Math::max);
                Supplier<@Nullable Row> next = () -> next(rows, serving);
                for (Row row = stores.read(next); row != null; row = stores.read(next)) {
                    right.require();
                    action.accept(row);
                }
            }
        }
        return serving.version();
    }

    private static @Nullable Row next(RowCursor rows, Serving serving) {
        try {
            RowCursor.Row row = rows.next();
            return row == null ? null : new Row(serving.view().dataset(), row.key(), rows.value(row));
        } catch (RowCursor.Oversized row) {
            return Row.tooLarge(serving.view().dataset(), row.key());
        }
    }

    public EmbeddedStatus status() {
        Serving serving = follower.serving();
        Follower.Health health = follower.health();
        long lagMs = serving == null ? GetReply.UNKNOWN_LAG_MS : -serving.freshAsOfMs() + loop.nowMs() + 1;
        return new EmbeddedStatus(
                serving != null,
                serving == null ? -1 : serving.version(),
                Math.clamp(lagMs, 0, GetReply.UNKNOWN_LAG_MS),
                health.diskBytes(),
                reads.local.sum(),
                reads.forwarded.sum(),
                health.troubles());
    }

    /** Completes once its files are closed and its directory is free. The loop and executors must run until then. */
    public CompletableFuture<Void> close() {
        return follower.close();
    }
}
