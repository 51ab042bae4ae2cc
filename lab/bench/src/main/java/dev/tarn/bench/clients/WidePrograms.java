package dev.tarn.bench.clients;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.KeyPicker;
import dev.tarn.bench.Tools;
import dev.tarn.bench.Workload;
import dev.tarn.bench.peers.Cores;
import dev.tarn.bench.peers.Programs;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.security.SecurityFolder;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** The C programs of {@link WideReads}: servers that cost a client what real ones do, and the client that is its floor. */
final class WidePrograms {
    private static final int FLOOR_WARM_UP_READS = 100;

    private final Path dir;
    private final Path openssl = findOpenssl();
    private final Path entries;
    private final int entryBytes;

    /** Compiles them, and writes the data as a server stores it. The folder has the certificates. */
    WidePrograms(Path dir, Workload data) throws IOException {
        this.dir = dir;
        copySource("wide.h");
        compile("stand-ins");
        compile("floor");
        entries = dir.resolve("entries");
        entryBytes =
                EntryLayout.BASE.sizeOf(Corpus.key(0).length, data.valueBytes().max());
        Corpus corpus = new Corpus(data);
        byte[] entry = new byte[entryBytes];
        try (OutputStream out = Files.newOutputStream(entries)) {
            for (int number = 0; number < data.keys(); number++) {
                EntryLayout.BASE.write(entry, 0, Corpus.key(number), corpus.value(number, 1));
                out.write(entry);
            }
        }
    }

    /** Before 3.1, OpenSSL has no vector AES. That would raise the floor, and so flatter Tarn. */
    private static Path findOpenssl() {
        return Programs.onPath("openssl")
                .filter(program -> Files.exists(program.resolveSibling("../include/openssl/ssl.h")))
                .filter(program -> Tools.run("" + program, "version").matches("OpenSSL (3\\.[1-9]|[4-9]).*"))
                .orElseGet(() -> Programs.fromCondaForge("openssl", "3.6", "openssl"));
    }

    String library() {
        return Tools.run("" + openssl, "version").replaceFirst(" \\(.*", "");
    }

    private Path copySource(String name) throws IOException {
        return Files.write(dir.resolve(name), Resources.toByteArray(Resources.getResource(WidePrograms.class, name)));
    }

    private void compile(String name) throws IOException {
        Path lib = openssl.resolveSibling("../lib");
        Tools.run(
                "cc",
                "-O2",
                "-pthread",
                "-o",
                "" + dir.resolve(name),
                "" + copySource(name + ".c"),
                "-I" + openssl.resolveSibling("../include"),
                "-L" + lib,
                "-Wl,-rpath," + lib,
                "-lssl",
                "-lcrypto");
    }

    /** Each has a port of its own. */
    record StandIns(Process process, List<Integer> ports) implements AutoCloseable {
        /** From now on each stalls once in every period, independently of the others. A length of 0 ends that. */
        void stall(int lengthMs, int everyMs) throws IOException {
            process.outputWriter().append(lengthMs + " " + everyMs + "\n").flush();
        }

        @Override
        public void close() {
            process.destroyForcibly().onExit().join();
        }
    }

    StandIns start(int servers, List<Integer> cpus) throws IOException {
        Path identity = new SecurityFolder(dir).identity(DictatedClient.NODE, true);
        Process process = new ProcessBuilder(
                        "taskset",
                        "-c",
                        Cores.list(cpus),
                        "" + dir.resolve("stand-ins"),
                        "" + identity,
                        "" + entries,
                        "" + entryBytes,
                        "" + servers)
                .redirectError(Redirect.INHERIT)
                .start();
        String ports = process.inputReader().readLine();
        if (ports == null) {
            throw new IOException("The stand-in servers did not start");
        }
        return new StandIns(
                process,
                Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(ports)
                        .map(Integer::valueOf)
                        .toList());
    }

    /** Has the C client run the load, on this process's cores. Returns its microseconds of CPU a key. */
    double runFloor(StandIns servers, WideRegion region, Workload load) throws IOException {
        Path plan = dir.resolve("plan");
        int count = servers.ports().size();
        int reads = FLOOR_WARM_UP_READS + (int) (load.readsPerSecond() * load.seconds());
        SplittableRandom random = new SplittableRandom(load.seed());
        Random ties = new Random(load.seed());
        KeyPicker picker = new KeyPicker(load, random, reads * load.batchKeys().mean());
        try (DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(plan)))) {
            out.writeInt(count);
            for (int port : servers.ports()) {
                out.writeInt(port);
            }
            out.writeInt(FLOOR_WARM_UP_READS);
            for (int read = 0; read < reads; read++) {
                out.writeInt((int) (1e6 / load.readsPerSecond()));
                long[] numbers = picker.pickBatch();
                int[] chosen = region.cover(
                        Arrays.stream(numbers).mapToObj(Corpus::key).toList(), ties);
                for (int key = 0; key < numbers.length; key++) {
                    out.writeInt((int) numbers[key]);
                    out.writeInt(chosen[key]);
                }
            }
        }
        return Long.parseLong(Tools.run("" + dir.resolve("floor"), "" + entries, "" + entryBytes, "" + plan)) / 1000.0;
    }
}
