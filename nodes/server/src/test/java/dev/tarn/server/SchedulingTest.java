package dev.tarn.server;

import static java.net.HttpURLConnection.HTTP_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tarn.protocol.runtime.ThreadRank;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SchedulingTest {
    @Test
    void theThreadsThatAnswerAScrapeAreKnownByTheirNames() throws Exception {
        Queue<KernelThread> used = new ConcurrentLinkedQueue<>();
        InetAddress loopback = InetAddress.getLoopbackAddress();
        HttpServer http = HttpServer.create(new InetSocketAddress(loopback, 0), 0);
        http.setExecutor(task -> {
            used.add(thisThread());
            Thread.startVirtualThread(task);
        });
        http.createContext("/", exchange -> {
            used.add(thisThread());
            exchange.sendResponseHeaders(HTTP_OK, -1);
            exchange.close();
        });
        http.start();
        try {
            new URI("http", null, loopback.getHostAddress(), http.getAddress().getPort(), "/", null, null)
                    .toURL()
                    .openStream()
                    .close();
        } finally {
            http.stop(0);
        }
        assertThat(used).hasSizeGreaterThan(1).allMatch(thread -> thread.dueRank() == ThreadRank.LIVE);
    }

    @Test
    void theCollectorAndTheMakerOfReadThreadsKeepTheirRank() {
        assertThat(KernelThread.all())
                .filteredOn(thread -> thread.name().matches("VM Thread|java|GC .*|G1 .*"))
                .isNotEmpty()
                .allMatch(thread -> thread.dueRank() == ThreadRank.INHERITED);
    }

    private static KernelThread thisThread() {
        try {
            return KernelThread.parse(Files.readString(Path.of("/proc/thread-self/stat")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Without a class of its own it would get the idle one, which waits for as long as any read is at the disk. */
    @Test
    void aSpareThreadKeepsItsShareOfTheDisk() throws Exception {
        try (ExecutorService spare = Executors.newSingleThreadExecutor()) {
            String id = spare.submit(
                            () -> "" + Path.of("/proc/thread-self").toRealPath().getFileName())
                    .get();
            Scheduling.apply(ThreadRank.SPARE, Integer.parseInt(id));
            assertThat(new ProcessBuilder("ionice", "-p", id)
                            .start()
                            .inputReader()
                            .readLine())
                    .startsWith("best-effort");
        }
    }
}
