package dev.tarn.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tarn.log.Log;
import dev.tarn.proto.Dataset;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutTest {
    private final FakeCluster cluster = new FakeCluster();
    private long stalledUntilMs;

    private long saveMs = 50;
    private final TarnClient client = cluster.connect(Reflection.newProxy(
            Log.class,
            (proxy, method, args) ->
                    method.getName().equals("appendTimed") ? stampAtOnce() : method.invoke(cluster.log, args)));

    @Test
    void aLogThatStaysSlowGivesNoTimeForADatasetWithWrites() {
        Dataset dataset = client.admin().state().getDatasetsOrThrow("d");
        saveMs = 3000;

        assertThatThrownBy(() -> cluster.await(Cut.logTimeAtCall(
                        client, dataset.toBuilder().setStreamed(true).build())))
                .hasMessageContaining("too slow");
        assertThat(cluster.await(Cut.logTimeAtCall(
                        client, dataset.toBuilder().setStreamed(false).build())))
                .isBefore(Instant.ofEpochMilli(cluster.loop.nowMs()));
    }

    @Test
    void aLogThatStallsAfterItsStampDoesNotMoveTheTimeOfTheCall() {
        Dataset dataset = client.admin().state().getDatasetsOrThrow("d");
        long calledMs = cluster.loop.nowMs();
        stalledUntilMs = calledMs + 3000;

        Instant time = cluster.await(Cut.logTimeAtCall(client, dataset));

        assertThat(calledMs - time.toEpochMilli()).as("ms early").isBetween(0L, 100L);
    }

    private CompletableFuture<Log.Saved> stampAtOnce() {
        long stampMs = cluster.loop.nowMs();
        CompletableFuture<Log.Saved> saved = new CompletableFuture<>();
        cluster.loop.schedule(
                Math.max(saveMs, stalledUntilMs - stampMs), () -> saved.complete(new Log.Saved(0, stampMs)));
        return saved;
    }
}
