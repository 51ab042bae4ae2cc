package dev.tarn.client;

import dev.tarn.client.changes.ChangeCall;
import dev.tarn.client.changes.PageSource;
import dev.tarn.client.control.CommandSender;
import dev.tarn.client.control.ControlView;
import dev.tarn.client.read.Codings;
import dev.tarn.client.read.Reader;
import dev.tarn.client.route.Peers;
import dev.tarn.client.route.Router;
import dev.tarn.client.write.Handover;
import dev.tarn.client.write.NoLog;
import dev.tarn.client.write.WriteCounter;
import dev.tarn.client.write.Writer;
import dev.tarn.log.Log;
import dev.tarn.log.PositionedLog;
import dev.tarn.net.NettyLanes;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.runtime.HeapShortages;
import dev.tarn.protocol.runtime.Lane;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;

/**
 * A connection to a cluster from one region. It is thread-safe, and one is enough for a process. Its futures complete
 * on its own threads, so what is chained to them must not block.
 */
public final class TarnClient implements AutoCloseable {
    @Internal
    public static final long CONNECT_TIMEOUT_MS = 10_000;
    /** How long {@link #connect} waits for the slowest of the region's servers. */
    private static final long WARM_UP_MS = 200;

    private static final long PREPARE_MS = 5_000;

    private final Lifetime lifetime = new Lifetime();
    private final ClusterConfig cluster;
    final Loop loop;
    private final Log log;
    private volatile Runnable closeParts = () -> {};
    private final ControlView control;
    private final Peers peers;
    private final Router router;
    private final Reader reader;
    private final Writer writer;
    private final WriteCounter counter;
    private final PageSource changePages;
    private final String region;
    private final Admin admin;

    private TarnClient(
            ClusterConfig cluster,
            String region,
            Loop loop,
            Transport transport,
            List<Lane> lanes,
            Log log,
            RandomGenerator random) {
        this.cluster = cluster;
        this.loop = loop;
        this.region = region;
        control = new ControlView(cluster, region, loop, transport, lifetime, random.nextInt());
        this.log = NoLog.is(log) ? log : new PositionedLog(log, control::state);
        long seed = random.nextLong();
        peers = new Peers(region, loop, lanes, control, lifetime, (int) seed);
        router = new Router(region, loop, peers, control, seed);
        CommandSender commands = new CommandSender(control, loop, transport, lifetime, random);
        reader = new Reader(loop, lanes, control, router, new Codings(loop, transport), lifetime, random.nextInt());
        writer = new Writer(
                loop, this.log, control, commands, new Handover(loop, transport, this.log, router, lifetime), lifetime);
        counter = new WriteCounter(loop, transport, control, region, commands::newId);
        changePages = new PageSource(loop, transport, router, (int) seed);
        admin = new Admin(loop, control, commands, transport, lifetime);
        control.follower.addListener(state -> router.update());
        if (!NoLog.is(log)) {
            control.follower.addListener(state -> log.useNodesOf(state.getMembers()));
            // A guess, until a server or the log tells better.
            log.tellTime(System.currentTimeMillis(), 0);
            control.follower.onLogTime(log::tellTime);
        }
        control.follower.start();
    }

    /** Returns once the client has the routing map. Throws UNAVAILABLE if no node answers. See also {@link #prepare}. */
    public static TarnClient connect(Path clusterFile, String region) {
        SharedLibraries.check();
        return connect(ClusterFile.read(clusterFile), region);
    }

    public static TarnClient connect(ClusterConfig cluster, String region) {
        return connect(cluster, region, defaultThreads());
    }

    /** With so many network threads. One is cheapest for each read, while it keeps up. */
    public static TarnClient connect(ClusterConfig cluster, String region, int threads) {
        TarnClient client = awaitConnected(start(cluster, region, threads));
        client.practise();
        return client;
    }

    /** For a command, which the practice reads would only delay. */
    @Internal
    public static TarnClient connectWithoutPractice(ClusterConfig cluster, String region) {
        return awaitConnected(start(cluster, region));
    }

    private static TarnClient awaitConnected(TarnClient client) {
        try {
            return await(client.connected());
        } catch (TarnException e) {
            client.close();
            throw e;
        }
    }

    private void practise() {
        PracticeReads.beforeFirstRead();
        // A real read would connect to the servers of a dataset that may never be used.
        if (peers.isRegionSmall()) {
            control.state().getDatasetsMap().keySet().stream()
                    .findAny()
                    .ifPresent(name -> PracticeReads.read(raw(name), List.of(new byte[1])));
        }
    }

    /** Returns at once, and connects in the background for as long as it takes. See {@link #ready}. */
    public static TarnClient start(ClusterConfig cluster, String region) {
        return start(cluster, region, defaultThreads());
    }

    private static int defaultThreads() {
        return Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));
    }

    private static TarnClient start(ClusterConfig cluster, String region, int threads) {
        checkRegion(cluster, region);
        if (threads < 1) {
            throw new TarnException(ErrorCode.INVALID, "A client needs at least one network thread");
        }
        NettyTransport transport = new NettyTransport(cluster, 1);
        NettyLanes lanes = new NettyLanes(transport, threads);
        Log log = NoLog.orKafka(cluster, region);
        TarnClient client =
                new TarnClient(cluster, region, transport.loop(), transport, lanes.lanes(), log, new SecureRandom());
        HeapShortages shortages = new HeapShortages(task -> new Thread(task, "tarn-mender"), () -> {
            transport.mend();
            lanes.mend();
            client.control.follower.pollAnew();
            client.reader.mend();
            client.writer.mend();
        });
        client.closeParts = () -> {
            try (transport;
                    lanes;
                    shortages) {
                log.close();
            }
        };
        return client;
    }

    /** A client on the given parts, such as a simulation's. Closing it closes none of them. */
    public static TarnClient start(
            ClusterConfig cluster, String region, Loop loop, Transport transport, Log log, RandomGenerator random) {
        return start(cluster, region, loop, transport, List.of(Lane.of(loop, transport)), log, random);
    }

    /** The same, with lanes of their own for the reads. They must be on the loop's clock. */
    public static TarnClient start(
            ClusterConfig cluster,
            String region,
            Loop loop,
            Transport transport,
            List<Lane> lanes,
            Log log,
            RandomGenerator random) {
        checkRegion(cluster, region);
        return new TarnClient(cluster, region, loop, transport, lanes, log, random);
    }

    private static void checkRegion(ClusterConfig cluster, String region) {
        if (!cluster.regions().contains(region)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "The cluster has no region named " + region + "; it has " + String.join(", ", cluster.regions()));
        }
    }

    /** Waits for any of the client's futures, and throws its failure as a TarnException. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            if (future instanceof WriteFuture) {
                future.handle((result, failure) -> true).join();
            }
            return future.get();
        } catch (ExecutionException e) {
            throw TarnException.from(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TarnException(
                    ErrorCode.INTERRUPTED,
                    "Interrupted while waiting for the cluster. The call goes on, and may still take effect",
                    e);
        }
    }

    /** What {@link #connect} waits for. Requests that are made earlier wait for the routing map themselves. */
    public CompletableFuture<TarnClient> connected() {
        return control.awaitReady(CONNECT_TIMEOUT_MS).thenCompose(state -> {
            CompletableFuture<TarnClient> warm = lifetime.bound(new CompletableFuture<>());
            loop.schedule(WARM_UP_MS, () -> warm.complete(this));
            loop.execute(() -> peers.connectIfSmall().thenRun(() -> warm.complete(this)));
            return warm;
        });
    }

    /**
     * Connects to the dataset's servers in this region, so that no read has to. It completes once all have answered or failed to,
     * and the process's practice reads are over, or else after 5 s at the latest. Without it the first read starts the same work. Fails with NOT_FOUND if there is no such dataset.
     */
    public CompletableFuture<Void> prepare(String dataset) {
        CompletableFuture<Void> prepared = lifetime.bound(new CompletableFuture<>());
        long deadlineMs = loop.nowMs() + PREPARE_MS;
        var unused = control.syncFor(dataset, PREPARE_MS)
                .thenCompose(state -> {
                    CompletableFuture<Void> connected =
                            CompletableFuture.allOf(router.connect(router.require(dataset)), PracticeReads.hurry());
                    loop.schedule(Math.max(0, deadlineMs - loop.nowMs()), () -> prepared.complete(null));
                    return connected;
                })
                .handle((done, failure) ->
                        failure == null ? prepared.complete(null) : prepared.completeExceptionally(failure));
        return prepared;
    }

    /** Whether the client has a routing map. */
    public boolean ready() {
        return control.ready();
    }

    /** A dataset's keys and values as bytes. The handle is cheap, and follows the name if the dataset is replaced. */
    public RawDataset raw(String dataset) {
        return new RawDataset(dataset, reader, writer);
    }

    /** A dataset of Avro records. The handle is cheap, and follows the name if the dataset is replaced. */
    public RecordDataset records(String dataset) {
        return new RecordDataset(dataset, reader, writer);
    }

    /** The rows that have changed since a token, or all rows. See {@link Changes}. */
    public Changes changes(String dataset, ChangeOptions options) {
        return await(changesAsync(dataset, options));
    }

    public CompletableFuture<Changes> changesAsync(String dataset, ChangeOptions options) {
        CompletableFuture<Changes> result = lifetime.bound(new ReadFuture<>(loop::isCurrent));
        try {
            new ChangeCall(loop, control, changePages, dataset, options, result).start();
        } catch (TarnException e) {
            result.completeExceptionally(e);
        }
        return result;
    }

    /** For an embedded reader: the same handle, with its reads answered by another source. */
    public RawDataset raw(String dataset, ReadSource source) {
        return new RawDataset(dataset, source, writer);
    }

    public RecordDataset records(String dataset, ReadSource source) {
        return new RecordDataset(dataset, source, writer);
    }

    /** For an embedded reader: where this client's own reads go. */
    public ReadSource servers() {
        return reader;
    }

    /** For an embedded reader: this client's copy of the control state. It closes with the client. */
    public StateFollower control() {
        return control.follower;
    }

    /**
     * A cache for those of this client's reads that name it in their options, of any datasets.
     *
     * @param maxLag an answer is used until it may lack changes this old: up to 5 s. Servers' own lag, which is up to
     *     about a second, counts toward it
     */
    public ReadCache newCache(long maxBytes, Duration maxLag) {
        return ReadCache.answering(reader, maxBytes, maxLag);
    }

    /**
     * What this client's reads have done so far, by dataset. Those of a name that the client didn't know as they began
     * count under the empty name.
     */
    public Map<String, ReadMetrics> metrics() {
        return reader.metrics();
    }

    /** Starts a call of several reads, in which the datasets of a group give the same version. */
    public Together together() {
        return new Together(
                name -> control.state().getDatasetsOrDefault(name, Dataset.getDefaultInstance()), loop::nowMs);
    }

    public ClusterConfig cluster() {
        return cluster;
    }

    public Admin admin() {
        return admin;
    }

    @Internal
    public WriteCounter counter() {
        return counter;
    }

    public String region() {
        return region;
    }

    /** The log, for a push. It connects on first use, and closes with the client. */
    public Log log() {
        return log;
    }

    /** Fails the requests that are under way, but waits up to 15 s for the writes that were sent, so that none lands later. */
    @Override
    public void close() {
        control.follower.close();
        lifetime.close();
        reader.close();
        writer.close();
        closeParts.run();
    }
}
