package dev.tarn.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.peers.Shape;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.BiPredicate;

/** Tarn's store against RocksDB. Each engine's line takes about 20 s. */
final class EngineTrial {
    private static final int CHUNK = 100;
    private static final double UPDATE_BYTES_PER_SECOND = 50e6;

    private final Workload workload;
    private final Corpus corpus;
    private final KeyPicker reads;
    private final KeyPicker writes;
    private volatile boolean updating;

    private EngineTrial(Shape shape) throws Exception {
        workload = Rig.workload(shape.keys(), shape.batchKeys(), shape.valueBytes());
        corpus = new Corpus(workload);
        reads = Rig.picker(workload, 1);
        writes = Rig.picker(workload, 2);
    }

    public static void main(String[] args) throws Exception {
        System.out.println("thousand keys per CPU-second: store, served, served under updates; ns and disk bytes per byte of an update");
        for (String name : args.length > 0 ? args : new String[] {"100x256B", "100x1KB", "1x1KB", "10x15KB"}) {
            EngineTrial trial = new EngineTrial(Shape.named(name));
            for (String kind : List.of("TARN", "PLAIN", "BLOCK", "BLOCK_MULTIGET")) {
                Path dir = Files.createTempDirectory("tarn-trial");
                try (Engine engine = kind.equals("TARN")
                        ? new TarnEngine(dir)
                        : new RocksEngine(dir, RocksEngine.Format.valueOf(kind))) {
                    System.out.printf("%-9s %-14s %s%n", name, kind, trial.measure(engine));
                } finally {
                    MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            }
        }
    }

    private String measure(Engine engine) throws Exception {
        engine.load(workload.keys(), number -> corpus.value(number, 1));
        Rig rig = new Rig(engine, workload, reads);
        BiPredicate<Long, byte[]> isRight = (number, value) -> corpus.tagOf(number, value) != 0;
        double direct = rig.direct();
        double served = rig.served(isRight);

        // As many bytes of updates as the push had, at full speed and with no reader.
        long cpu = Cpu.nanosOf(ProcessHandle.current());
        long written = bytesWritten();
        for (int done = 0; done < workload.keys(); done += CHUNK) {
            update(engine);
        }
        engine.settle();
        long updateNanos = (Cpu.nanosOf(ProcessHandle.current()) - cpu) / workload.keys();
        double amplification = (bytesWritten() - written) / workload.valueBytes().mean() / workload.keys();

        updating = true;
        FutureTask<?> writer = new FutureTask<>(() -> keepUpdating(engine));
        new Thread(writer).start();
        double busy = rig.served(isRight);
        updating = false;
        writer.get();
        return "%6.0f %6.0f %6.0f %7d %5.2f".formatted(direct / 1e3, served / 1e3, busy / 1e3, updateNanos, amplification);
    }

    private Void keepUpdating(Engine engine) throws Exception {
        long gapNanos = (long) (CHUNK * workload.valueBytes().mean() / UPDATE_BYTES_PER_SECOND * 1e9);
        for (long due = System.nanoTime(); updating; due += gapNanos) {
            Load.sleepUntil(due);
            update(engine);
        }
        return null;
    }

    private void update(Engine engine) throws Exception {
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        for (int i = 0; i < CHUNK; i++) {
            long number = writes.pick();
            keys.add(Corpus.key(number));
            values.add(corpus.value(number, -1));
        }
        engine.put(keys, values);
    }

    private static long bytesWritten() throws Exception {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).substring("wchar: ".length()));
    }
}
