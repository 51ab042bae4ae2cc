package dev.tarn.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One log node on a small file system of its own, which only this test's processes see. */
class FullDiskIT {
    private static final String MOUNT = "mount -t tmpfs -o size=32m none \"$0\" && exec \"$@\"";
    private static final String FILLED = "The disk is full";
    private static final String STARTED = "The node has started again";

    @TempDir
    Path root;

    @Test
    void aNodeStartsOnADiskThatIsFullToItsLastBlock() throws Exception {
        Files.createDirectory(root.resolve("log0"));
        assumeTrue(onASmallDisk("true").waitFor() == 0, "This user can't mount a file system in a namespace");
        Process process = onASmallDisk(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                FullDiskIT.class.getName(),
                root.toString());
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains(FILLED);
        assertThat(output).as("a start on a full disk").contains(STARTED);
    }

    private Process onASmallDisk(String... program) throws IOException {
        // Through env, so that a missing unshare is only an exit status.
        List<String> command = new ArrayList<>(List.of(
                "env", "unshare", "-rm", "sh", "-c", MOUNT, root.resolve("log0").toString()));
        command.addAll(List.of(program));
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    public static void main(String[] args) throws IOException {
        try (LogCluster cluster = new LogCluster(Path.of(args[0]), 1)) {
            cluster.start(0);
            cluster.awaitReady(0);
            cluster.kill(0);
            long free = Files.getFileStore(cluster.dir(0)).getUsableSpace();
            Files.write(cluster.dir(0).resolve("another program's file"), new byte[Math.toIntExact(free)]);
            System.out.println(FILLED);
            cluster.start(0);
            LogCluster.eventually("it is ready or has ended", () -> cluster.ready(0) || !cluster.isAlive(0));
            System.out.println(cluster.ready(0) ? STARTED : cluster.output(0));
        }
    }
}
