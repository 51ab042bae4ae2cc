package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Workload;
import dev.tarn.local.Layout;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.SecurityConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Divides the cores for a shape, and starts and fills its stores. Closing it stops them, and deletes their files. */
public final class Stage implements AutoCloseable {
    private static final int MAX_CLIENTS_PER_SERVER = 8;
    /** As much as each of Tarn's clients holds. */
    private static final long TRACKED_BYTES = 64 << 20;
    /** How far above the first port those of the other stores begin. */
    private static final int TARN_PORTS = 400;

    private final Shape shape;
    private final Settings settings;
    private final Consumer<String> progress;
    private final Closer parts = Closer.create();
    /** Closed last, when no process writes any more. */
    private final Closer folders = parts.register(Closer.create());

    private final Cores cores;
    private final Path dir;
    private final @Nullable Wire wire;
    private int peerPorts;
    private @Nullable TarnContender tarn;

    /**
     * What a run may choose beside its shape.
     *
     * @param firstPort 0 for any free ports
     * @param valkey the program; null to find it
     */
    public record Settings(
            long seed, int firstPort, @Nullable Path valkey) {}

    public Stage(Shape shape, Settings settings, Consumer<String> progress) throws IOException {
        if (!shape.fitsThisMachine()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    shape.name() + " needs " + shape.coresNeeded() + " cores. Try the shape small, or fewer servers");
        }
        this.shape = shape;
        this.settings = settings;
        Stopwatch watch = Stopwatch.createStarted();
        this.progress = line -> progress.accept(
                String.format(Locale.ROOT, "%3d s: %s", watch.elapsed().toSeconds(), line));
        List<Integer> all = Cores.allowed();
        cores = shape.has(Shape.Trait.MANY_SERVERS)
                ? Cores.divide(all, shape.servers(), 2)
                : Cores.divide(all, shape.servers());
        dir = deletedAtClose(Files.createTempDirectory("tarn-peers-"));
        parts.register(() -> Cores.pinThisProcess(all));
        Cores.pinThisProcess(cores.others());
        progress.accept(shape.name());
        wire = shape.has(Shape.Trait.WIRED) ? connectWire() : null;
    }

    private Wire connectWire() throws IOException {
        Wire connected = new Wire(cores.servers(), cores.readers().subList(0, clients()));
        parts.register(() -> {
            progress.accept(String.format(Locale.ROOT, "The link carried %,d bytes of replies", connected.bytesSent()));
            connected.close();
        });
        return connected;
    }

    /** The one that was started last. */
    TarnContender tarn() {
        return requireNonNull(tarn);
    }

    void note(String line) {
        progress.accept(line);
    }

    Shape shape() {
        return shape;
    }

    Path scratch() {
        return dir;
    }

    Path scratchIn(Path parent) throws IOException {
        return deletedAtClose(Files.createTempDirectory(parent.toAbsolutePath(), "tarn-peers-"));
    }

    Cores cores() {
        return cores;
    }

    /** The layout is the stage's shape, or one with other values. */
    Trials start(Store store, Shape layout) throws IOException {
        Workload workload = layout.workload(settings.seed());
        ReaderThreads threads = new ReaderThreads(wire);
        Contender contender = store == Store.TARN
                ? startTarn(workload, threads)
                : startPeer(peer(store, workload), workload, threads);
        progress.accept(contender.name() + " is filled");
        return new Trials(contender, threads, layout, workload, cores, progress);
    }

    /** Call once all stores have started. The collector, the writers and the pusher then keep off the readers' cores. */
    void clearReadersCores() {
        Cores.pinThisProcess(cores.background());
    }

    private TarnContender startTarn(Workload workload, ReaderThreads threads) throws IOException {
        int servers = shape.has(Shape.Trait.ONE_PROCESS) ? 1 : shape.servers();
        int regions = shape.has(Shape.Trait.ONE_REGION) ? 1 : Layout.REGIONS.size();
        Layout layout = settings.firstPort() == 0
                ? Layout.onFreePorts(regions, servers)
                : new Layout(regions, servers, settings.firstPort());
        PinnedCluster cluster =
                new PinnedCluster(Files.createTempDirectory(dir, "tarn-"), cores, layout, shape.has(Shape.Trait.TLS));
        cluster.keepOthersIn(deletedAtClose(Files.createTempDirectory(Path.of("/dev/shm"), "tarn-peers-")));
        parts.register(cluster::close);
        TarnContender started = new TarnContender(shape, workload, cluster, clients(), threads, progress);
        parts.register(started::close);
        tarn = started;
        return started;
    }

    private Peer peer(Store store, Workload workload) throws IOException {
        return switch (store) {
            case VALKEY ->
                new Valkey(
                        settings.valkey() == null
                                ? ValkeyProgram.find()
                                : settings.valkey().toAbsolutePath(),
                        workload.valueBytes().max(),
                        shape.has(Shape.Trait.TRACKING) ? TRACKED_BYTES : 0,
                        certificate());
            case MEMCACHED -> new Memcached(Memcached.find(), workload, certificate());
            case BARE -> BareSender.compile(workload, dir);
            case TARN -> throw new IllegalArgumentException("Tarn is no peer");
        };
    }

    private @Nullable PeerCertificate certificate() {
        if (shape.has(Shape.Trait.TLS) && tarn == null) {
            throw new TarnException(
                    ErrorCode.INVALID, "With TLS the other stores use Tarn's certificate, so add a step for Tarn");
        }
        SecurityConfig server = tarn == null ? null : tarn.certificate();
        return server == null ? null : PeerCertificate.of(server);
    }

    private Contender startPeer(Peer peer, Workload workload, ReaderThreads threads) throws IOException {
        int connections = shape.connectionsOfEach(clients());
        if (peer instanceof Valkey) {
            // Each of its connections may await little, so few of them would leave it idle while reads queue in the
            // client.
            connections = Math.max(connections, Math.ceilDiv(MAX_CLIENTS_PER_SERVER, clients()));
        }
        PeerTarget target = new PeerTarget(peer, new Corpus(workload), clients(), connections);
        parts.register(target::close);
        target.start(cores.servers(), dir, this::nextPeerPort, threads);
        target.reload(_ -> {});
        return target;
    }

    private int nextPeerPort() {
        return settings.firstPort() == 0 ? freePort() : settings.firstPort() + TARN_PORTS + peerPorts++;
    }

    static int freePort() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private int clients() {
        return Math.min(cores.readers().size() / shape.coresOfEachClient(), MAX_CLIENTS_PER_SERVER * shape.servers());
    }

    private Path deletedAtClose(Path folder) {
        folders.register(() -> MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE));
        return folder;
    }

    @Override
    public void close() throws IOException {
        parts.close();
    }
}
