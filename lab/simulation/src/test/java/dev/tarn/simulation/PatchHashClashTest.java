package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyHash;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.TaskWriter;
import dev.tarn.records.DatasetCodec;
import dev.tarn.verify.traffic.FreshCut;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read chooses its patch by the index, which holds only a part of each key's hash. */
class PatchHashClashTest {
    private static final String NAME = "clashing";

    private final Session session = new Session();
    private World world;
    private SimClient user;

    @ParameterizedTest
    @CsvSource({"'', '', 1", "put, '', 10", "add, '', 101", "'', add, 101", "add, put, 10", "'', put add, 110"})
    void aKeyThatOnlySeemsToBeInAPatchReadsAsBefore(String before, String after, long expected) {
        int[] keys = clash();
        Schedules.check(1, 1, _ -> Shape.of(3, 1), simulation -> {
            simulation.traffic.stop();
            world = simulation.world;
            user = world.newClient("user", World.REGIONS.getFirst());
            await(user.admin()
                    .createDataset(
                            DatasetSpec.newBuilder()
                                    .setName(NAME)
                                    .addKeyColumns("id")
                                    .setPartitions(1)
                                    .build(),
                            Oracle.SCHEMA));
            push(PushOptions.DEFAULT, keys[0], 1);
            write(keys[0], before);
            push(PushOptions.DEFAULT.asPatch(), keys[1], 2);
            write(keys[0], after);
            var rows = await(user.tarn().records(NAME).getAllAsync(List.of(keys[0], keys[1]), ReadOptions.in(session)));
            assertThat(rows.label()).isNull();
            assertThat(rows.values())
                    .map(row -> row == null ? null : row.get("required"))
                    .containsExactly(expected, 2L);
        });
    }

    /** Two keys with the same tag, and the same first slot among three. */
    private static int[] clash() {
        Map<Long, Integer> seen = new HashMap<>();
        for (int key = 0; ; key++) {
            long hash = KeyHash.of(Integer.toString(key).getBytes(UTF_8));
            Integer other = seen.put((hash >>> 32) * 3 + (((hash & 0xFFFFFFFFL) * 3) >>> 32), key);
            if (other != null) {
                return new int[] {other, key};
            }
        }
    }

    private void write(int key, String changes) {
        for (String change : Splitter.on(' ').omitEmptyStrings().split(changes)) {
            RecordWrite write = change.equals("put")
                    ? RecordWrite.put(key, Map.of("required", 10L))
                    : RecordWrite.add(key, Map.of("required", 100L));
            await(user.tarn().records(NAME).writeAsync(List.of(write), session)).requireSaved();
        }
    }

    private void push(PushOptions options, int key, long value) {
        PushJob job = await(FreshCut.begin(user.tarn(), NAME, options));
        TaskWriter task = job.newTask(1 << 20);
        task.put(
                Integer.toString(key).getBytes(UTF_8),
                DatasetCodec.of(job.dataset()).values().fromJava(Map.of("required", value)));
        await(job.commit(List.of(await(task.finish()))));
    }

    private <T> T await(CompletableFuture<T> future) {
        return world.scheduler.await(RandomUser.PATIENCE_MS, "The user's command", future);
    }
}
