package dev.tarn.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerTurnsTest {
    @Test
    void allServersWorkAtOnceThoughNeighbouringJobsShareTheirs() {
        ServerTurns turns = new ServerTurns(2);
        List<CompletableFuture<Void>> started = new ArrayList<>();
        List<CompletableFuture<Void>> results = IntStream.range(0, 50 * 32)
                .mapToObj(job -> turns.run(List.of("a" + job / 32, "b" + job / 32), () -> {
                    CompletableFuture<Void> work = new CompletableFuture<>();
                    started.add(work);
                    return work;
                }))
                .toList();
        for (int round = 0; round < 32 / 2; round++) {
            List<CompletableFuture<Void>> running = List.copyOf(started);
            assertThat(running).hasSize(50 * 2);
            started.clear();
            running.forEach(work -> work.complete(null));
        }
        assertThat(results).allMatch(CompletableFuture::isDone);
    }
}
