package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Write;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FetchCoding;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.UpgradeWaits;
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
    private static final String REFUSED = "refused";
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

            assertThat(UpgradeWaits.ofDatasets(quiet.admin().state())).isEmpty();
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

    /** W1367. */
    @Test
    void aPartitionThatHasLostItsDictionaryIsRefusedAndHoldsTheFormatBackUntilANewPush() {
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
            assertThat(answers(quiet, keys))
                    .as("a value after two rewrites")
                    .allSatisfy(answer -> assertThat(answer).isIn(VALUE, REFUSED))
                    .contains(REFUSED);
            assertThat(UpgradeWaits.ofDatasets(quiet.admin().state()))
                    .singleElement()
                    .asString()
                    .contains("Push bytes again");

            push(quiet, keys);
            quiet.runFor(20_000);

            assertThat(quiet.await(bytes.getAllAsync(keys, ReadOptions.DEFAULT)).values())
                    .containsOnly(VALUE);
            assertThat(UpgradeWaits.ofDatasets(quiet.admin().state())).isEmpty();
        });
    }

    /** W1367. Only the values of the checkpoint show whether such a push was compressed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsAPushThatHasLostAllItsRowsAndDictionaries(boolean compressed) {
        Quiet.play(quiet -> {
            create(quiet);
            PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), NAME));
            if (compressed) {
                quiet.await(job.compress(new Sample()));
            }
            quiet.await(job.commit(List.of(quiet.await(job.newTask(1 << 20).finish())), PushJob.Option.UNCHECKED));
            grow(quiet);
            List<byte[]> keys = writeIntoACheckpoint(quiet);
            endEmptyPartitionsAtZero(quiet, false);
            quiet.rebuildAll();
            quiet.runFor(20_000);
            quiet.await(quiet.admin().grow(NAME, 8, Duration.ofMinutes(1)));
            quiet.runFor(40_000);
            endEmptyPartitionsAtZero(quiet, true);

            quiet.rebuildAll();
            quiet.runFor(20_000);

            assertThat(answers(quiet, keys))
                    .allSatisfy(answer -> assertThat(answer).isEqualTo(compressed ? REFUSED : VALUE));
            assertThat(UpgradeWaits.ofDatasets(quiet.admin().state())).hasSize(compressed ? 1 : 0);
        });
    }

    private static List<Object> answers(Quiet quiet, List<byte[]> keys) {
        RawDataset bytes = quiet.client.tarn().raw(NAME);
        return keys.stream()
                .map(key -> quiet.await(bytes.getAsync(key, ReadOptions.DEFAULT)
                        .<Object>handle((read, failure) -> failure == null ? read.value() : REFUSED)))
                .toList();
    }

    @Test
    void aPlainPushThatAnEarlierReleaseRewroteHoldsNothingBack() {
        Quiet.play(quiet -> {
            create(quiet);
            push(quiet, List.of(new byte[] {1}));
            grow(quiet);
            List<byte[]> keys = writeIntoACheckpoint(quiet);
            endEmptyPartitionsAtZero(quiet, true);
            quiet.runFor(5_000);

            assertThat(UpgradeWaits.ofDatasets(quiet.admin().state())).isEmpty();
            assertThat(quiet.await(quiet.client.tarn().raw(NAME).getAllAsync(keys, ReadOptions.DEFAULT))
                            .values())
                    .containsOnly(VALUE);
        });
    }

    private static void push(Quiet quiet, List<byte[]> keys) {
        PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), NAME));
        TaskWriter task = job.newTask(1 << 20);
        keys.forEach(key -> task.put(key, VALUE));
        quiet.await(job.commit(List.of(quiet.await(task.finish()))));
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

    private static void create(Quiet quiet) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(NAME)
                .setPartitions(1)
                .setCheckpointMs(10_000)
                .setRetireMs(2_000)
                .build();
        quiet.await(quiet.admin().createDataset(spec, null));
    }

    private static void pushOneRowAndGrow(Quiet quiet) {
        create(quiet);
        PushJob job = quiet.await(FreshCut.begin(quiet.client.tarn(), NAME));
        quiet.await(job.compress(new Sample()));
        TaskWriter task = job.newTask(1 << 20);
        task.put(new byte[] {1}, VALUE);
        quiet.await(job.commit(List.of(quiet.await(task.finish()))));
        grow(quiet);
    }

    private static void grow(Quiet quiet) {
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
        Manifest.Builder rows = rewrite.getManifest().toBuilder()
                .setCountsDictionary(!mayBeMended)
                .setCompressed(false);
        if (mayBeMended) {
            rows.clearCompressed();
        }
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
