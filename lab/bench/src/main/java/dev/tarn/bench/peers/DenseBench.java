package dev.tarn.bench.peers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One server with eight times more data than it caches, and then other stores in its place. Linux only. */
public record DenseBench(
        DenseShape shape, Set<Part> parts, List<Integer> pushRates, int manyKeys, boolean tls, Path dir) {
    /** The steps, in their order. */
    public enum Part {
        UPDATES,
        PUSH,
        SWAP,
        CRASH,
        PEAK,
        REBUILD,
        OVERLOAD,
        MANY_KEYS,
        ROCKSDB,
        MEMCACHED
    }

    /**
     * The stores' figures are keys per CPU-second beside updates. Each figure is 0 if its step didn't run.
     *
     * @param keysPerSecond the highest rate that held through a push, or 0 if none did
     * @param worstP99Ms of the windows at that rate, or else at the first rate
     */
    public record Report(
            long keysPerSecond, double worstP99Ms, long tarn, long rocksdb, long memcached, List<DenseStep> steps) {
        public List<String> lines() {
            String comparison = String.format(
                    Locale.ROOT, "Keys per CPU-second: Tarn %,d, RocksDB %,d, memcached %,d", tarn, rocksdb, memcached);
            return Stream.concat(
                            steps.stream().map(DenseStep::line),
                            Stream.of(comparison).filter(_ -> rocksdb + memcached > 0))
                    .toList();
        }
    }

    public Report run(Consumer<String> progress) throws IOException {
        Cores cores = shape.divideCores();
        Cores.pinThisProcess(DenseCluster.generatorsCores(cores));
        Files.createDirectories(dir);
        List<DenseStep> steps = new ArrayList<>();
        if (!Set.of(Part.ROCKSDB, Part.MEMCACHED).containsAll(parts)) {
            steps.addAll(DenseServer.run(this, cores, progress));
        }
        if (parts.contains(Part.ROCKSDB)) {
            steps.add(new RocksDbTarget(shape, cores, scratch()).measure("RocksDB", shape, progress));
        }
        if (parts.contains(Part.MEMCACHED)) {
            Optional<Path> program = Programs.onPath("memcached");
            if (program.isPresent()) {
                steps.add(new MemcachedTarget(program.get(), shape, cores, scratch(), freePort())
                        .measure("memcached", shape, progress));
            } else {
                progress.accept("memcached is left out, since it is not on the PATH");
            }
        }
        List<DenseStep> pushes = named("push", steps).toList();
        Optional<DenseStep> held =
                pushes.stream().filter(DenseStep::held).max(Comparator.comparingLong(DenseStep::keysPerSecond));
        return new Report(
                held.map(DenseStep::keysPerSecond).orElse(0L),
                held.or(() -> pushes.stream().findFirst())
                        .map(DenseStep::worstP99Ms)
                        .orElse(0.0),
                keysPerCpuSecond("updates", steps),
                keysPerCpuSecond("RocksDB", steps),
                keysPerCpuSecond("memcached", steps),
                steps);
    }

    private Path scratch() throws IOException {
        return Files.createTempDirectory(dir, "tarn-dense-");
    }

    private static int freePort() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }

    private static long keysPerCpuSecond(String name, List<DenseStep> steps) {
        return named(name, steps).mapToLong(DenseStep::keysPerCpuSecond).sum();
    }

    private static Stream<DenseStep> named(String name, List<DenseStep> steps) {
        return steps.stream().filter(step -> step.name().equals(name));
    }
}
