package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Call;
import dev.tarn.proto.CountWrites;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.WatchKeys;
import dev.tarn.server.work.Resources;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CountsTest {
    /** H1922. */
    @ParameterizedTest
    @ValueSource(ints = {10, 20_000})
    void everyWatchThatIsAdmittedGivesItsCount(int valueBytes, @TempDir Path dir) {
        try (Rig rig = new Rig(dir, DatasetSpec.newBuilder())) {
            TestServer server = rig.server("a");
            server.stop();
            server.machine = new Resources.Machine(1, 0, 8 << 20, 1L << 40);
            server.start();
            rig.awaitServing("a");
            List<String> watched = new ArrayList<>();
            List<String> keys = Rig.keys(2_000);
            for (String key : keys) {
                WatchKeys.Builder watch = WatchKeys.newBuilder()
                        .setDatasetId(Rig.DATASET)
                        .setWatchId(watched.size())
                        .addKeys(ByteString.copyFromUtf8(key))
                        .addWriteBytes(valueBytes);
                if (ended(
                                rig,
                                server.receive(
                                        Call.newBuilder().setWatchKeys(watch).build()))
                        .isCompletedExceptionally()) {
                    break;
                }
                watched.add(key);
            }
            assertThat(watched).hasSizeBetween(10, keys.size() - 1);

            List<SavedWrite> saved = watched.stream()
                    .map(key -> SavedWrite.newBuilder()
                            .setKey(ByteString.copyFromUtf8(key))
                            .setOffset(rig.put(key, "v".repeat(valueBytes)))
                            .build())
                    .toList();
            rig.loop.runFor(2_000);
            for (int id = saved.size() - 1; id >= 0; id--) {
                CountWrites.Builder count =
                        CountWrites.newBuilder().setWatchId(id).addWrites(saved.get(id));
                assertThat(ended(
                                rig,
                                server.receive(
                                        Call.newBuilder().setCountWrites(count).build())))
                        .isCompletedWithValueMatching(
                                reply -> !reply.getWriteCounts().getCounts(0).getHadRow());
            }
        }
    }

    private static CompletableFuture<Reply> ended(Rig rig, CompletableFuture<Reply> call) {
        rig.loop.runUntil(20_000, call::isDone);
        return call;
    }
}
