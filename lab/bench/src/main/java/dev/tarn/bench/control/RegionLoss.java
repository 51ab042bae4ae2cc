package dev.tarn.bench.control;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.protocol.config.ClusterConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Times saves through the loss of a region that leads some of them. */
final class RegionLoss {
    private static final Topic TOPIC = Topic.stream(Long.MAX_VALUE - 1);
    private static final int PARTITIONS = 12;
    private static final int PER_SECOND = 100;
    private static final int SECONDS = 8;

    private RegionLoss() {}

    static Duration longestSave(ClusterConfig cluster, Log log, String region, Runnable lose) {
        try (KafkaLogAdmin admin = new KafkaLogAdmin(cluster)) {
            TarnClient.await(admin.create(TOPIC, PARTITIONS));
            longestSave(log);
            Set<String> leading =
                    TarnClient.await(admin.describe(TOPIC)).orElseThrow().leadingRegions();
            Preconditions.checkState(leading.contains(region), "Only %s lead the stream", leading);
        }
        lose.run();
        return longestSave(log);
    }

    private static Duration longestSave(Log log) {
        RateLimiter pace = RateLimiter.create(PER_SECOND);
        List<CompletableFuture<Duration>> saves = new ArrayList<>();
        for (int i = 0; i < PER_SECOND * SECONDS; i++) {
            pace.acquire();
            Stopwatch watch = Stopwatch.createStarted();
            saves.add(log.append(TOPIC, i % PARTITIONS, HeartbeatCost.HEARTBEAT).thenApply(_ -> watch.elapsed()));
        }
        return Collections.max(Lists.transform(saves, TarnClient::await));
    }
}
