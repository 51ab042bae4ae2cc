package dev.tarn.verify.drill;

import static dev.tarn.client.TarnClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Workload;
import dev.tarn.client.Cut;
import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.*;
import dev.tarn.push.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * The drill's push, written by many machines as Spark's executors would write it. The push's target and the tasks' results pass
 * through a small dataset. Each step prints its Unix time in ms.
 */
public final class SplitPush {
    private static final String NOTES = "drill-tasks";
    private static final int TASKS_EACH = 4;

    record Round(PushTarget target, long tag) implements Serializable {}

    static void lead(TarnClient client, Workload data) {
        boolean first = !client.admin().state().containsDatasets(DrillPlan.LOADED);
        if (first) {
            await(client.admin().createDataset(spec(NOTES, 3), null));
            await(client.admin().createDataset(spec(DrillPlan.LOADED, data.partitions()), null));
        }
        int round = first ? 1 : 2;
        watch(client);
        say("begin " + round);
        Cut cut = await(Cut.take(client, DrillPlan.LOADED, Duration.ZERO));
        say("cut " + round);
        PushJob job = await(PushJob.begin(client, DrillPlan.LOADED, AsOf.cut(cut), 0));
        say("begun " + round);
        RawDataset notes = client.raw(NOTES);
        put(notes, "round " + round, new Round(job.target(), round));
        List<TaskResult> results = new ArrayList<>();
        for (int pusher = 0; pusher < Integer.getInteger("pushers"); pusher++) {
            results.addAll(SplitPush.<List<TaskResult>>take(notes, round + " " + pusher));
        }
        say("written " + round);
        await(job.commit(results));
        say("served " + round);
    }

    /** PLAN CLUSTER REGION INDEX */
    public static void main(String[] args) {
        Corpus corpus = new Corpus(DrillPlan.read(Path.of(args[0]), List.of()).data());
        ClusterConfig cluster = ClusterFile.read(Path.of(args[1]));
        int index = Integer.parseInt(args[3]);
        TarnClient client = TarnClient.connect(cluster, args[2], 1);
        await(client.admin().awaitState(state -> state.containsDatasets(NOTES), Duration.ofMinutes(20)));
        watch(client);
        RawDataset notes = client.raw(NOTES);
        ExecutorService threads = Executors.newCachedThreadPool();
        for (int number = 1; number <= 2; number++) {
            Round round = take(notes, "round " + number);
            say("writing " + number);
            List<CompletableFuture<TaskResult>> tasks = IntStream.range(index * TASKS_EACH, (index + 1) * TASKS_EACH)
                    .mapToObj(task -> CompletableFuture.supplyAsync(
                            () -> write(new KafkaLog(cluster, args[2]), client.admin().newId(), corpus, round, task), threads))
                    .toList();
            var results = new ArrayList<>(tasks.stream().map(TarnClient::await).toList());
            say("written " + number);
            put(notes, number + " " + index, results);
        }
    }

    private static TaskResult write(Log log, long attempt, Corpus corpus, Round round, int task) {
        int tasks = TASKS_EACH * Integer.getInteger("pushers");
        try (log) {
            TaskWriter writer = new TaskWriter(
                    log, round.target, attempt, 128 << 20, Math.ceilDiv(round.target.partitions(), tasks));
            for (int number = 0; number < corpus.keys(); number++) {
                byte[] key = corpus.keyOf(number);
                if (round.target.placement().partition(key) % tasks == task) {
                    writer.put(key, corpus.value(number, round.tag));
                }
            }
            return await(writer.finish());
        }
    }

    private static void watch(TarnClient client) {
        AtomicReference<String> last = new AtomicReference<>("");
        client.admin().onState(state -> {
            var dataset = state.getDatasetsMap().get(DrillPlan.LOADED);
            if (dataset != null && dataset.getPushesCount() > 0) {
                var push = dataset.getPushesList().getLast();
                String now = "state " + push.getStage() + " version " + push.getVersion() + " ready in "
                        + new TreeMap<>(state.getRegionsMap()).entrySet().stream()
                                .filter(region -> region.getValue().getProgress().getReadyPushesList().contains(push.getId()))
                                .map(Map.Entry::getKey)
                                .toList();
                if (!now.equals(last.getAndSet(now))) {
                    say(now);
                }
            }
        });
    }

    private static DatasetSpec spec(String name, int partitions) {
        return DatasetSpec.newBuilder().setName(name).setPartitions(partitions).build();
    }

    private static void put(RawDataset notes, String key, Serializable value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
            out.writeObject(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        while (true) {
            try {
                notes.put(key.getBytes(StandardCharsets.UTF_8), bytes.toByteArray());
                return;
            } catch (TarnException e) {
                say("retry " + e.getMessage());
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
        }
    }

    @SuppressWarnings("unchecked")
    private static <T> T take(RawDataset notes, String key) {
        while (true) {
            try {
                byte[] value = notes.get(key.getBytes(StandardCharsets.UTF_8)).value();
                if (value != null) {
                    return (T) new ObjectInputStream(new ByteArrayInputStream(value)).readObject();
                }
            } catch (TarnException e) {
                say("retry " + e.getMessage());
            } catch (IOException | ClassNotFoundException e) {
                throw new IllegalStateException(e);
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
        }
    }

    private static void say(String text) {
        System.out.println("@" + System.currentTimeMillis() + " " + text);
    }
}
