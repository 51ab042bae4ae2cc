package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.traffic.FreshCut;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One replica of nine can't store a push, though its stream goes on. */
class SickReplicaTest {
    @Test
    void aSickLeaderHoldsUpNoPush() {
        pushWithASickReplica(0);
    }

    @Test
    void aSickFollowerHoldsUpNoPush() {
        pushWithASickReplica(2);
    }

    @Test
    void verifyNamesAReplicaThatLacksTheCanary() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            SimServer sick = quiet.world.line("west", 0).getLast();
            new Faults(quiet.world).pause(sick, 600);
            PushJob job = quiet.begin(quiet.cut());
            spoilFolder(sick, job);
            quiet.await(job.commit(quiet.write(job, 2).tasks(), PushJob.Option.HOLD));
            quiet.await(quiet.admin().tryPush(Rows.DATASET, job.target().pushId(), "west", Duration.ofMinutes(1)));

            assertThat(quiet.await(quiet.admin().verify(Rows.DATASET)).unchecked())
                    .singleElement()
                    .satisfies(found -> {
                        assertThat(found.server()).isEqualTo(sick.config.name());
                        assertThat(found.detail()).contains("in the canary");
                    });
        });
    }

    private static void pushWithASickReplica(int placeInLine) {
        try (World world = new World(new Scheduler(false), new SplittableRandom(1), Shape.of(4, 1))) {
            Scheduler scheduler = world.scheduler;
            world.nodes().forEach(SimNode::start);
            SimClient client = world.newClient("client", "east");
            DatasetSpec spec = DatasetSpec.newBuilder()
                    .setName(Rows.DATASET)
                    .addKeyColumns("id")
                    .setPartitions(1)
                    .build();
            scheduler.await(60_000, "The dataset", client.admin().createDataset(spec, Rows.schema(0)));
            scheduler.runFor(3_000);
            SimServer sick = world.line("west", 0).get(placeInLine);
            // So that the folder is spoiled before the server hears of the push.
            new Faults(world).pause(sick, 600);
            PushJob job = scheduler.await(60_000, "The push's start", FreshCut.begin(client.tarn(), Rows.DATASET));
            spoilFolder(sick, job);

            TaskWriter writer = job.newTask(1 << 20);
            byte[] row = DatasetCodec.of(job.dataset()).values().fromJava(Rows.fields(1));
            CompletableFuture<PushResult> done = writer.putAsync(Keys.bytes(0), row)
                    .thenCompose(_ -> writer.finish())
                    .thenCompose(result -> job.seal(List.of(result)))
                    .thenCompose(_ -> job.awaitDone());
            scheduler.runFor(30_000);

            assertThat(done).as("the push, after half a minute").isCompleted();
        }
    }

    /** A file in the place of the base's folder stands for any I/O error that lasts. */
    private static void spoilFolder(SimServer server, PushJob job) {
        String base = "replicas/%016x-0/base-%016x"
                .formatted(job.dataset().getId(), job.target().pushId());
        try {
            Files.createFile(server.disk.dir().resolve(base));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
