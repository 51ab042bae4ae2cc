package dev.tarn.bench.peers;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Another store's process on the dense server's cores and disk, with the same rows and as large a cache. */
abstract sealed class DensePeer implements Target, AutoCloseable permits RocksDbTarget, MemcachedTarget {
    final Process server;
    final Closer parts = Closer.create();

    DensePeer(List<String> command, Cores cores, Path dir) throws IOException {
        parts.register(() -> MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE));
        List<String> pinned = new ArrayList<>(List.of("taskset", "-c", Cores.list(cores.servers())));
        pinned.addAll(command);
        Process started = new ProcessBuilder(pinned)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(started::destroyForcibly));
        parts.register(() -> started.destroyForcibly().onExit().join());
        server = started;
    }

    /** Returns once the store holds the rows. */
    abstract void load() throws IOException;

    final DenseStep measure(String name, DenseShape shape, Consumer<String> progress) throws IOException {
        try (this) {
            progress.accept("Loading " + name);
            load();
            DenseStep.Driver driver = new DenseStep.Driver(shape, this, server::toHandle, progress);
            driver.warmUp();
            return driver.usual(name);
        }
    }

    @Override
    public final long serverCpuNanos() {
        return Cpu.nanosOf(server.toHandle());
    }

    @Override
    public final void close() throws IOException {
        parts.close();
    }
}
