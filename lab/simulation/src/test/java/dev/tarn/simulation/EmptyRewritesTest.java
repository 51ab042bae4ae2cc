package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Write;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FetchCoding;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushJob;
import dev.tarn.push.Sample;
import dev.tarn.push.TaskWriter;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition of a compressed push needs the dictionary even without rows, since its checkpoints are compressed too. */
class EmptyRewritesTest {
    private static final String NAME = "bytes";
    private static final byte[] VALUE = new byte[1_000];

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebuiltReplicaDecodesTheCheckpointOverOne(boolean ofLastRelease) {
        Quiet.play(quiet -> {
            pushOneRowAndGrow(quiet);
            List<byte[]> keys = writeIntoACheckpoint(quiet);
            if (ofLastRelease) {
                endEmptyPartitionsAtZero(quiet, true);
            }

            quiet.rebuildAll();
            quiet.runFor(20_000);

            Dataset dataset = quiet.await(quiet.admin().describe(NAME));
            for (int partition = 0; partition < 4; partition++) {
                assertThat(hasDictionary(quiet, dataset, partition))
                        .as("the coding of partition %d", partition)
                        .isTrue();
            }
            for (byte[] key : keys) {
                // A client that had met another partition's dictionary would decode the value itself.
                RawDataset fresh =
                        quiet.world.newClient("reader" + key[0], "east").tarn().raw(NAME);
                assertThat(quiet.await(fresh.getAsync(key, ReadOptions.DEFAULT)).value())
                        .isEqualTo(VALUE);
            }
        });
    }

    @Test
    @KnownBug(value = "W1367", failsWith = "a value after two rewrites")
    void soItDoesIfTheLastReleaseRewroteItAgainFromACopyWithoutTheDictionary() {
        Quiet.play(quiet -> {
            pushOneRowAndGrow(quiet);
            List<byte[]> keys = writeIntoACheckpoint(quiet);
            endEmptyPartitionsAtZero(quiet, false);
            quiet.rebuildAll();
            quiet.runFor(20_000);
            quiet.await(quiet.admin().grow(NAME, 8, Duration.ofMinutes(1)));
            quiet.runFor(40_000);
            endEmptyPartitionsAtZero(quiet, true);

            quiet.rebuildAll();
            quiet.runFor(20_000);

            RawDataset bytes = quiet.client.tarn().raw(NAME);
            for (byte[] key : keys) {
                assertThat(quiet.await(bytes.getAsync(key, ReadOptions.DEFAULT)).value())
                        .as("a value after two rewrites")
                        .isEqualTo(VALUE);
            }
        });
    }

    private static List<byte[]> writeIntoACheckpoint(Quiet quiet) {
        RawDataset bytes = quiet.client.tarn().raw(NAME);
        List<byte[]> keys =
                IntStream.range(2, 22).mapToObj(key -> new byte[] {(byte) key}).toList();
        quiet.await(bytes.writeAsync(
                        keys.stream().map(key -> Write.put(key, VALUE)).toList()))
                .requireSaved();
        quiet.runFor(40_000);
        return keys;
    }

    private static boolean hasDictionary(Quiet quiet, Dataset dataset, int partition) {
        FetchCoding.Builder fetch = FetchCoding.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setVersion(States.currentVersion(dataset).getNumber());
        return quiet.callServer(Call.newBuilder().setFetchCoding(fetch))
                .getBaseCoding()
                .hasDictionary();
    }

    private static void pushOneRowAndGrow(Quiet quiet) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(NAME)
                .setPartitions(1)
                .setCheckpointMs(10_000)
                .setRetireMs(2_000)
                .build();
        quiet.await(quiet.admin().createDataset(spec, null));
        PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), NAME));
        quiet.await(job.compress(new Sample()));
        TaskWriter task = job.newTask(1 << 20);
        task.put(new byte[] {1}, VALUE);
        quiet.await(job.commit(List.of(quiet.await(task.finish()))));
        quiet.await(quiet.admin().grow(NAME, 4, Duration.ofMinutes(1)));
        quiet.runFor(20_000);
    }

    /** Leaves the manifest as release 0.4.0 sealed it. That release also mended none. */
    private static void endEmptyPartitionsAtZero(Quiet quiet, boolean mayBeMended) {
        Dataset dataset = quiet.await(quiet.admin().describe(NAME));
        Push rewrite = States.storedPushes(dataset).stream()
                .filter(push -> push.getRewrites() != 0)
                .findFirst()
                .orElseThrow();
        Manifest.Builder rows = rewrite.getManifest().toBuilder().setCountsDictionary(!mayBeMended);
        rows.getPartitionsBuilderList().stream()
                .filter(partition -> partition.getKeys() == 0)
                .forEach(partition -> partition.setEndOffset(0));
        quiet.await(quiet.admin()
                .submit(Command.newBuilder()
                        .setDataset(NAME)
                        .setMendRewrite(
                                SealPush.newBuilder().setPushId(rewrite.getId()).setManifest(rows))
                        .build()));
    }
}
