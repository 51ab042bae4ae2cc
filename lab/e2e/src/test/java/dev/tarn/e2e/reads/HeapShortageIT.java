package dev.tarn.e2e.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.protocol.TarnException;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.CommandRunner;
import dev.tarn.testing.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** H1918. An application's heap is full for a moment, while it reads and writes. */
class HeapShortageIT {
    private static final String DATASET = "short-of-heap";

    @Test
    void theClientWorksAgainAfterEachShortage() {
        TestCluster cluster = TestCluster.sharedOneRegion();
        cluster.tarn("dataset", "create", DATASET, "--bytes", "--partitions=2");
        CommandResult result = CommandRunner.run(
                new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-Xmx96m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName(),
                        cluster.file().toString()),
                "");
        assertThat(result.stdout()).as("%s", result).contains("It worked after each shortage");
    }

    static final class Application {
        private static final List<byte[]> KEYS =
                IntStream.range(0, 100).mapToObj(key -> new byte[] {(byte) key}).toList();

        private static volatile boolean busy;
        private static Object[] hoard;

        public static void main(String[] args) throws Exception {
            TarnClient client = TarnClient.connect(Path.of(args[0]), "east");
            RawDataset data = client.raw(DATASET);
            data.write(KEYS.stream().map(key -> Write.put(key, new byte[200])).toList());
            for (int round = 0; round < 3; round++) {
                busy = true;
                for (int i = 0; i < 4; i++) {
                    repeat(() -> data.getAll(KEYS));
                }
                repeat(() -> data.put(new byte[2], new byte[200]));
                Thread.sleep(1_000);
                fillTheHeap();
                busy = false;

                byte[] value = {(byte) round};
                eventually(() -> data.put(KEYS.getFirst(), value));
                eventually(
                        () -> assertThat(data.getAll(KEYS).values().getFirst()).isEqualTo(value));
                long offset = client.admin().state().getNextOffset();
                eventually(
                        () -> assertThat(client.admin().state().getNextOffset()).isGreaterThan(offset));
            }
            System.out.println("It worked after each shortage");
            Runtime.getRuntime().halt(0);
        }

        private static void repeat(Runnable call) {
            Thread.ofPlatform().daemon().start(() -> {
                while (busy) {
                    try {
                        call.run();
                    } catch (RuntimeException | OutOfMemoryError expected) {
                        // Calls may fail while the heap is full.
                    }
                    LockSupport.parkNanos(2_000_000);
                }
            });
        }

        private static void fillTheHeap() throws InterruptedException {
            try {
                while (true) {
                    hoard = new Object[] {hoard, new byte[1_000]};
                }
            } catch (OutOfMemoryError full) {
                Thread.sleep(1_000);
            } finally {
                hoard = null;
            }
        }

        /** The check may fail for a while, but must not hang. */
        private static void eventually(Runnable check) throws Exception {
            CompletableFuture.runAsync(
                            () -> {
                                while (true) {
                                    try {
                                        check.run();
                                        return;
                                    } catch (TarnException | AssertionError notYet) {
                                        LockSupport.parkNanos(100_000_000);
                                    }
                                }
                            },
                            Thread.ofPlatform().daemon()::start)
                    .get(60, TimeUnit.SECONDS);
        }
    }
}
