package dev.tarn.bench.peers;

import com.google.common.io.Resources;
import dev.tarn.bench.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The roofline: a C program that sends values out of an array. It has no hashing, updates, replication or TLS. */
record BareSender(Path program, Workload workload) implements Peer {
    static BareSender compile(Workload workload, Path dir) throws IOException {
        Path source = Files.write(
                dir.resolve("bare.c"), Resources.toByteArray(Resources.getResource(BareSender.class, "bare.c")));
        Path program = dir.resolve("bare");
        Programs.run("cc", "-O2", "-o", "" + program, "" + source);
        return new BareSender(program, workload);
    }

    @Override
    public String name() {
        return "bare";
    }

    @Override
    public ProcessBuilder server(int port, int primaryPort, Path dir) {
        return new ProcessBuilder(
                "" + program,
                "" + port,
                "" + workload.keys(),
                "" + workload.valueBytes().max());
    }

    @Override
    public PeerConnection connection(@Nullable TrackedValues tracked) {
        return new ValkeyConnection(Long.MAX_VALUE, null);
    }
}
