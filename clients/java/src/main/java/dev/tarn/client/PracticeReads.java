package dev.tarn.client;

import dev.tarn.client.write.NoLog;
import dev.tarn.net.NettyLanes;
import dev.tarn.net.NettyTransport;
import dev.tarn.net.PracticeServer;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Region;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.Version;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.ServerLoad;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateRelay;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Once in a process, a client of its own reads from a {@link PracticeServer}, first calmly and then through faults. The application's
 * first reads then load no classes. And its first fault neither loads any nor makes the JVM throw away the compiled code, which
 * has only the branches that were taken before. See journal/client-practice.md.
 */
final class PracticeReads implements Transport {
    private static final String NAME = "practice";
    private static final int SERVERS = 5;
    private static final int FIRST_READS = 30;
    /** The JVM notes the branches of a method only after some hundred calls. */
    private static final int CALM_READS = 400;

    private static final int ALL_READS = 1200;
    private static final int READS_BETWEEN_STATES = 100;
    /** So that a program which reads once is spared the rest. */
    private static final long PAUSE_MS = 1000;

    private static final long LONGEST_MS = 5000;
    private static final Duration TIMEOUT = Duration.ofMillis(200);
    private static final byte[] VALUE = new byte[1024];
    /** They are hashed in different ways by their length. */
    private static final List<byte[]> KEYS =
            IntStream.range(0, 40).mapToObj(i -> new byte[1 + i]).toList();

    private static final CompletableFuture<Void> WANTED = new CompletableFuture<>();
    private static volatile @Nullable CompletableFuture<Void> ended;

    private final PracticeServer server = new PracticeServer(PracticeReads::answer);
    private final ClusterConfig cluster = new ClusterConfig(
            NAME, List.of(new NodeConfig(NAME, Role.SERVER, NAME, NAME, "127.0.0.1", "127.0.0.1", 1, NAME)));
    private final NettyTransport sockets = new NettyTransport(cluster, 1);
    private final NettyLanes lanes =
            new NettyLanes(sockets, 1, name -> name.equals("0") ? server.deadAddress() : server.address());
    private final Loop loop = sockets.loop();
    private final StateRelay feed = new StateRelay(loop, state(0));
    final TarnClient client = TarnClient.start(cluster, NAME, loop, this, lanes.lanes(), NoLog.INSTANCE, new Random(1));
    final CompletableFuture<Void> over = new CompletableFuture<>();

    PracticeReads() throws IOException {}

    /** Blocks for the first few reads, and leaves the rest to the background. */
    static synchronized void beforeFirstRead() {
        if (ended == null) {
            try {
                PracticeReads practice = new PracticeReads();
                ended = practice.over;
                practice.begin();
            } catch (IOException noLoopback) {
                ended = CompletableFuture.completedFuture(null);
            }
        }
    }

    /** Completes once the practice is over, if it has begun. */
    static CompletableFuture<Void> hurry() {
        WANTED.complete(null);
        CompletableFuture<Void> known = ended;
        return known == null ? WANTED : known;
    }

    static boolean read(RawDataset dataset, List<byte[]> keys) {
        try {
            dataset.getAll(keys, options());
            return true;
        } catch (TarnException e) {
            // The caller's own reads will tell.
            return false;
        }
    }

    private static ReadOptions options() {
        return ReadOptions.in(new Session()).withTimeout(TIMEOUT);
    }

    void begin() {
        loop.repeat(100, () -> feed.freshness().advanceTo(loop.nowMs()));
        loop.schedule(PAUSE_MS, () -> WANTED.complete(null));
        loop.schedule(LONGEST_MS, this::end);
        for (int done = 0, failed = 0; done < FIRST_READS && failed < 3; done++) {
            failed += read(client.raw(NAME), KEYS) ? 0 : 1;
        }
        var unused = WANTED.thenRunAsync(() -> readOn(FIRST_READS), loop);
    }

    private void readOn(int done) {
        if (done == ALL_READS) {
            end();
            return;
        }
        if (done >= CALM_READS && done % READS_BETWEEN_STATES == 0) {
            server.beginFaults();
            feed.reset(state(done / READS_BETWEEN_STATES));
        }
        var unused = client.raw(NAME)
                .getViewsAsync(KEYS.subList(done % KEYS.size(), KEYS.size()), options())
                .handleAsync(
                        (views, failure) -> {
                            if (failure == null) {
                                views.close();
                            }
                            readOn(done + 1);
                            return true;
                        },
                        loop);
    }

    private void end() {
        try (server;
                sockets;
                lanes) {
            client.close();
        } finally {
            over.complete(null);
        }
    }

    /** The first server refuses connections. Only in every other state is it known to be down, and then another is warming. */
    private static ClusterState state(int number) {
        ClusterState.Builder state = ControlFold.EMPTY.toBuilder().setNextOffset(1L + number);
        RegionPlacement.Builder placed = RegionPlacement.newBuilder();
        for (int i = 0; i < SERVERS; i++) {
            Servers.put(
                    state,
                    "" + i,
                    Server.newBuilder()
                            .setName("" + i)
                            .setAddress("" + i)
                            .setRegion(NAME)
                            .setUp(i > 0 || number % 2 == 1)
                            .setWarming(i == 1 && number % 4 == 3)
                            .build());
            placed.addPartitions(Placement.newBuilder()
                    .addAllReplicas(IntStream.range(i, i + 3)
                            .mapToObj(replica -> "" + replica % SERVERS)
                            .toList()));
        }
        Dataset.Builder dataset = Dataset.newBuilder()
                .setId(1)
                .setSpec(DatasetSpec.newBuilder().setName(NAME).setPartitions(SERVERS))
                .addVersions(Version.newBuilder().setNumber(1))
                .putPlacements(NAME, placed.build());
        return state.putRegions(NAME, Region.newBuilder().setTerm(1).build())
                .putDatasets(NAME, dataset.build())
                .build();
    }

    private static void answer(ByteBuf get, ByteBuf out) {
        RequestCodec request = new RequestCodec();
        request.read(get);
        byte[][] entries = new byte[request.count()][];
        Arrays.setAll(entries, key -> {
            byte[] entry = new byte[EntryLayout.BASE.sizeOf(request.keyLength(key), VALUE.length)];
            EntryLayout.BASE.write(entry, 0, KEYS.get(request.keyLength(key) - 1), VALUE);
            return entry;
        });
        ReplyCodec.writeHeader(
                out,
                request.version(),
                0,
                entries.length,
                Arrays.stream(entries).mapToInt(entry -> entry.length).sum());
        Arrays.stream(entries).forEach(out::writeBytes);
        Arrays.stream(entries)
                .forEach(entry -> ReplyCodec.writeEntryHead(out, entry.length, EntryLayout.BASE.headerBytes(), 0));
        ReplyCodec.writeTrailer(out, 0, entries.length % 8 == 0 ? new ServerLoad(0, false, 500, 0, 0) : null);
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        return call.hasSyncState()
                ? feed.answer(call.getSyncState())
                : CompletableFuture.completedFuture(Reply.getDefaultInstance());
    }

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        throw new UnsupportedOperationException("Gets go through the lanes");
    }
}
