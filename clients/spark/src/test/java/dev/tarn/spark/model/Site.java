package dev.tarn.spark.model;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.TarnClient;
import dev.tarn.testing.CommandResult;
import dev.tarn.testing.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;

/** The dataset that is fed at present, and what its sources say that it should hold. */
final class Site {
    static final int KEYS_PER_SOURCE = 10;

    /** Adds to a key, or deletes it if the amount is 0. */
    record Event(long key, long amount) {
        String csv() {
            return key + "," + amount + "," + (amount == 0);
        }
    }

    final Path dir;
    final Map<Long, Long> sums = new ConcurrentHashMap<>();
    TestCluster cluster;
    String name = "fed";

    Site(Path dir) {
        this.dir = dir;
    }

    /** Half of a source's keys are never deleted, so that no later event hides a wrong sum. */
    List<Event> draw(Random random, int firstKey, int count) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            long key = firstKey + (long) random.nextInt(KEYS_PER_SOURCE);
            Event event = new Event(key, random.nextInt((int) (key % 2), 4));
            sums.compute(key, (unused, sum) -> event.amount == 0 ? null : (sum == null ? 0 : sum) + event.amount);
            events.add(event);
        }
        return events;
    }

    JsonNode tarn(String command) {
        return cluster.tarn(words(command));
    }

    CommandResult run(String command) {
        return cluster.run(words(command));
    }

    /** Kills a command once it has changed the key's row, unless it ends first. */
    void kill(String command, long key) throws Exception {
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Callable<String> row =
                    () -> String.valueOf(client.records(name).get(key).value());
            String before =
                    await().atMost(FeedModelIT.PATIENCE).ignoreExceptions().until(row, any -> true);
            Process process = cluster.command(words(command)).inheritIO().start();
            try {
                await().atMost(FeedModelIT.PATIENCE)
                        .pollInterval(Duration.ofMillis(2))
                        .ignoreExceptions()
                        .until(() -> !process.isAlive() || !row.call().equals(before));
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
    }

    private String[] words(String command) {
        return command.replace("NAME", name).split(" +");
    }
}
