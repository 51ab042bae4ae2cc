package dev.tarn.store;

import static dev.tarn.store.Fixtures.CLOSED;
import static dev.tarn.store.Fixtures.read;
import static dev.tarn.store.Fixtures.sealedBase;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.store.base.Base;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosingTest {
    /** In a JVM without a compiler, since compiled code is hardly ever stopped in the middle of an access. */
    @Test
    void closingABaseInterruptsNoReader(@TempDir Path dir) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Path output = dir.resolve("output");
        Process race = new ProcessBuilder(
                        java,
                        "-Xint",
                        "-Xmx256m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ClosingTest.class.getName(),
                        dir.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        race.waitFor();
        assertThat(output).content().contains("Interrupted: 0.");
    }

    static void main(String[] args) throws InterruptedException {
        Path dir = Path.of(args[0]);
        sealedBase(dir.resolve("base"), 20).close();
        AtomicInteger interrupted = new AtomicInteger();
        try (StreamStore stream = StreamStore.open(dir.resolve("stream"), 4096)) {
            for (int round = 0; round < 100; round++) {
                Base base = Base.open(dir.resolve("base"));
                Runnable reading = () -> {
                    while (!read(stream, base, 0, 20).contains(CLOSED)) {
                        Thread.onSpinWait();
                    }
                    interrupted.addAndGet(Thread.interrupted() ? 1 : 0);
                };
                List<Thread> readers = IntStream.range(0, 4)
                        .mapToObj(_ -> Thread.ofPlatform().start(reading))
                        .toList();
                Thread.sleep(5);
                base.close();
                for (Thread reader : readers) {
                    reader.join();
                }
            }
        }
        System.out.println("Interrupted: " + interrupted + ".");
    }
}
