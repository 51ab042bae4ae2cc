package dev.tarn.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One log node on a small file system of its own, which only this test's processes see. */
class FullDiskIT {
    private static final String MOUNT = "mount -t tmpfs -o size=32m none \"$0\" && exec \"$@\"";
    private static final String FILLER = "another program's file";
    private static final String FILLED = "The disk is full";
    private static final String STARTED = "The node has started again";
    private static final String RUNS = "The node still runs";
    private static final String RESUMED = "With room, it serves its records again";

    private enum Fill {
        WHILE_DOWN,
        ONCE,
        AGAIN_AND_AGAIN,
        THROUGH_AN_END
    }

    @TempDir
    Path root;

    @Test
    void aNodeStartsOnADiskThatIsFullToItsLastBlock() throws Exception {
        assertThat(run(Fill.WHILE_DOWN)).as("a start on a full disk").contains(STARTED);
    }

    @Test
    void aNodeRunsOnWhenAnotherProgramHasFilledItsDisk() throws Exception {
        assertThat(run(Fill.ONCE)).contains(RUNS);
    }

    @Test
    void norDoesItEndIfThatProgramTakesEveryBlockThatIsFreed() throws Exception {
        assertThat(run(Fill.AGAIN_AND_AGAIN))
                .as("a node on a disk that stays full")
                .contains(RUNS, RESUMED);
    }

    /** Before Linux 5.11 the node can't start itself again, and ends as if it were killed. */
    @Test
    void aNodeThatEndsOnADiskThatStaysFullLosesNothingAndGoesOnOnceItIsStarted() throws Exception {
        assertThat(run(Fill.THROUGH_AN_END)).contains(RUNS, RESUMED);
    }

    private String run(Fill fill) throws Exception {
        Files.createDirectory(root.resolve("log0"));
        assumeTrue(onASmallDisk("true").waitFor() == 0, "This user can't mount a file system in a namespace");

        Process process = onASmallDisk(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                FullDiskIT.class.getName(),
                root.toString(),
                fill.name());
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains(FILLED);
        return output;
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

    public static void main(String[] args) throws Exception {
        try (LogCluster cluster = new LogCluster(Path.of(args[0]), 1)) {
            cluster.start(0);
            cluster.awaitReady(0);
            Fill fill = Fill.valueOf(args[1]);
            if (fill == Fill.AGAIN_AND_AGAIN || fill == Fill.THROUGH_AN_END) {
                keepFull(cluster, fill == Fill.THROUGH_AN_END);
                return;
            }
            if (fill == Fill.WHILE_DOWN) {
                cluster.kill(0);
            }
            fill(cluster.dir(0));
            System.out.println(FILLED);

            if (fill == Fill.WHILE_DOWN) {
                cluster.start(0);
                LogCluster.eventually("it is ready or has ended", () -> cluster.ready(0) || !cluster.isAlive(0));
                System.out.println(cluster.ready(0) ? STARTED : cluster.output(0));
                return;
            }
            long laterTick = cluster.stamp(0).getTick() + 20;
            LogCluster.eventually(
                    "it has ticked on or ended", () -> cluster.stamp(0).getTick() > laterTick || !cluster.isAlive(0));
            System.out.println(cluster.isAlive(0) ? RUNS : cluster.output(0));
        }
    }

    /** No node can write on such a disk, so it must wait, and go on by itself once there is room. */
    private static void keepFull(LogCluster cluster, boolean ends) throws Exception {
        Topic topic = Topic.stream(1);
        byte[] value = "saved before the disk was full".getBytes(UTF_8);
        try (LogAdmin admin = new KafkaLogAdmin(cluster.config);
                Log log = new KafkaLog(cluster.config, "east")) {
            LogCluster.create(admin, topic, 1);
            long offset = log.append(topic, 0, value).get();
            LogCluster.eventually("it waits or has ended", () -> {
                fill(cluster.dir(0));
                return cluster.output(0).contains("so the node waits") || !cluster.isAlive(0);
            });
            System.out.println(FILLED);
            if (ends) {
                cluster.kill(0);
                fill(cluster.dir(0));
                cluster.start(0);
            }
            for (int tenths = 0; tenths < 100; tenths++) {
                fill(cluster.dir(0));
                Thread.sleep(100);
            }
            System.out.println(cluster.isAlive(0) ? RUNS : cluster.output(0));

            Files.delete(cluster.dir(0).resolve(FILLER));
            LogCluster.eventually(
                    "it is ready or has ended",
                    () -> !cluster.isAlive(0) || cluster.report(0).getReady());
            if (cluster.isAlive(0)) {
                try (Log.Cursor cursor = log.open(topic, 0, offset, LogRecord.NO_EPOCH)) {
                    assertThat(cursor.next().get(1, TimeUnit.MINUTES).getFirst().value())
                            .isEqualTo(value);
                }
                System.out.println(RESUMED);
            }
        }
    }

    private static void fill(Path dir) throws IOException {
        try {
            Files.write(dir.resolve(FILLER), new byte[32 << 20], CREATE, APPEND);
        } catch (IOException full) {
            if (!String.valueOf(full.getMessage()).contains("No space left")) {
                throw full;
            }
        }
    }
}
