package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.BaseEncoding;
import dev.tarn.log.BrokerDisk;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Place;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Plan;
import dev.tarn.proto.Push;
import dev.tarn.proto.Quota;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.PartitionCount;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.WriteRefusals;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.Ruling;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No command, and no amount of them, may wedge the control log or fill the log's disks. */
class BoundsTest {
    private static final long GB = 1_000_000_000;

    @Test
    void aStateLargerThanARecordIsSnapshottedAndReadBack() {
        FakeCluster cluster = new FakeCluster();
        Random random = new Random(1);
        for (int id = 1; id <= 8; id++) {
            byte[] noise = new byte[2_800_000];
            random.nextBytes(noise);
            appendDataset(cluster, id, BaseEncoding.base64().encode(noise));
        }
        cluster.loop.runFor(25 * 60_000);
        assertThat(cluster.state().getSerializedSize()).isGreaterThan(Limits.LOG_RECORD_BYTES);
        assertThat(cluster.join(cluster.admin.startOffsets(Topic.CONTROL, 1)).getFirst())
                .isPositive();

        cluster.startController("east-c1");
        Controller restarted = cluster.controllers.get("east-c1");
        cluster.loop.runUntil(10_000, restarted::ready);
        assertThat(restarted.state().getDatasetsMap()).isEqualTo(cluster.state().getDatasetsMap());
        assertThatThrownBy(() -> cluster.run(create(1)
                        .setCreateDataset(
                                create(1).getCreateDataset().toBuilder().setSchema("x".repeat(4_000_000)))))
                .hasMessageContaining("all datasets' schemas");
    }

    @Test
    void aSchemaThatDoesNotParseHoldsUpOnlyItsOwnDataset() {
        FakeCluster cluster = new FakeCluster();
        appendDataset(cluster, 1, "{not a schema");
        cluster.run(create(2));
        cluster.startController("east-c0");
        cluster.run(begin(5, 0));
        Manifest.Builder manifest = Manifest.newBuilder()
                .addAllPartitions(Collections.nCopies(
                        2, PartitionManifest.newBuilder().setKeys(1).build()));
        cluster.run(command().setSealPush(SealPush.newBuilder().setPushId(5).setManifest(manifest)));
        cluster.loop.runUntil(
                10_000, () -> States.currentVersion(cluster.dataset()).getNumber() == 1);
        cluster.run(Command.newBuilder()
                .setDataset("raw-1")
                .setDatasetId(1)
                .setDeleteDataset(Nothing.getDefaultInstance()));
        assertThat(cluster.state().getDatasetsMap()).containsOnlyKeys(FakeCluster.DATASET);
    }

    @Test
    void datasetsAndTheirPartitionsAreCounted() {
        ClusterState.Builder state = ClusterState.newBuilder();
        Dataset.Builder large =
                Dataset.newBuilder().setSpec(DatasetSpec.newBuilder().setPartitions(Limits.PARTITIONS));
        for (int i = 0; i < Limits.ALL_PARTITIONS / Limits.PARTITIONS; i++) {
            state.putDatasets("large-" + i, large.build());
        }
        assertThatThrownBy(() -> Bounds.check(state.build(), create(1).build()))
                .hasMessageContaining("all datasets' partitions");
        assertThatThrownBy(() -> Bounds.check(state.build(), create(0).build()))
                .hasMessageContaining("all datasets' partitions");
        for (int i = state.getDatasetsCount(); i < Limits.DATASETS; i++) {
            state.putDatasets("small-" + i, Dataset.getDefaultInstance());
        }
        assertThatThrownBy(() -> Bounds.check(state.build(), create(1).build()))
                .hasMessageContaining("number of datasets");
    }

    @Test
    void thePlanOfTheLargestDatasetIsSplitAndLosesNoLine() {
        Placement line = Placement.newBuilder()
                .addAllReplicas(Collections.nCopies(Limits.REPLICAS, "s".repeat(128)))
                .build();
        Place.Builder place = Place.newBuilder().setDataset("large");
        for (int partition = 0; partition < Limits.PARTITIONS; partition++) {
            place.putPartitions(partition, line);
        }
        List<Plan> records = PlanRecords.split(List.of(place.build()));
        assertThat(records).allMatch(record -> record.getSerializedSize() < 1 << 20);
        Place.Builder joined = Place.newBuilder();
        records.forEach(record -> record.getPlacesList().forEach(joined::mergeFrom));
        assertThat(joined.build().equals(place.build())).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0, 12", "30000000000000, 6000000, 2250000000, 7500", "0, 6000000, 0, 400", "0, 0, 50000000, 50"})
    void partitionsFollowTheExpectedSizeAndTraffic(long bytes, long reads, long stream, int partitions) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setExpectedBytes(bytes)
                .setExpectedKeysPerSecond(reads)
                .setExpectedStreamBytesPerSecond(stream)
                .build();
        assertThat(PartitionCount.of(spec)).isEqualTo(partitions);
    }

    @Test
    void aFillingLogRefusesPushesAndThenWritesUntilItHasRoomAgain() {
        FakeCluster cluster = new FakeCluster();
        cluster.run(create(2));
        setFree(cluster, 50 * GB, 50 * GB);
        assertThatThrownBy(() -> cluster.run(begin(5, 60 * GB))).hasMessageContaining("the log has room for");

        cluster.run(begin(6, 0));
        long free = 50 * GB;
        while (States.push(cluster.dataset(), 6).orElseThrow().getStage() == Push.Stage.WRITING) {
            free -= GB;
            setFree(cluster, free, 50 * GB);
            cluster.loop.runFor(1_000);
        }
        assertThat(free).isBetween(2 * GB, 6 * GB);
        assertThat(cluster.join(cluster.admin.topics())).doesNotContain(Topic.batch(FakeCluster.DATASET_ID, 6));

        setFree(cluster, GB / 10, 50 * GB);
        cluster.loop.runFor(10_000);
        assertThat(cluster.dataset().hasLogFault()).isFalse();
        setFree(cluster, GB / 10, GB / 10);
        cluster.loop.runUntil(10_000, () -> cluster.dataset().getLogFault().getKind() == LogFault.Kind.UNSAFE);
        setFree(cluster, 50 * GB, 50 * GB);
        cluster.loop.runUntil(10_000, () -> !cluster.dataset().hasLogFault());
    }

    @Test
    void aPushThatFillsTheLogTakesNoSmallOneWithIt() {
        FakeCluster cluster = new FakeCluster();
        cluster.run(create(1));
        setFree(cluster, 50 * GB, 50 * GB);
        cluster.run(begin(5, 0));
        cluster.run(begin(6, 0));
        cluster.join(cluster.admin.append(Topic.batch(FakeCluster.DATASET_ID, 5), 0, new byte[500_000]));
        cluster.join(cluster.admin.append(Topic.batch(FakeCluster.DATASET_ID, 6), 0, new byte[5_000]));

        setFree(cluster, GB / 2, 50 * GB);
        cluster.loop.runFor(3_000);

        assertThat(States.push(cluster.dataset(), 5).filter(States::running)).isEmpty();
        assertThat(States.push(cluster.dataset(), 6).filter(States::running)).isPresent();
        // The disk stays full.
        cluster.loop.runFor(6_000);
        assertThat(States.push(cluster.dataset(), 6).filter(States::running)).isEmpty();
    }

    @Test
    void oneWriterLeavesTheOthersRoomInTheLog() {
        FakeCluster cluster = new FakeCluster();
        cluster.run(create(1));
        cluster.run(create(1).setDataset("quiet").setDatasetId(FakeCluster.DATASET_ID + 1));
        long total = 4_000_000;
        for (long free = total;
                WriteRefusals.of(cluster.state(), FakeCluster.DATASET).isEmpty(); ) {
            byte[] record = new byte[(int) (free / 10) + 1];
            cluster.join(cluster.admin.append(Topic.stream(cluster.dataset()), 0, record));
            free -= record.length;
            assertThat(free).isPositive();
            setFree(cluster, free, free, total);
            cluster.loop.runFor(1_000);
        }
        cluster.loop.runFor(30_000);
        assertThat(WriteRefusals.of(cluster.state(), "quiet"))
                .as("the refusal of a dataset that has written nothing")
                .isEmpty();
    }

    @Test
    void aDatasetPastItsShareOfTheLogIsRefusedUntilThatIsRaised() {
        FakeCluster cluster = new FakeCluster();
        cluster.run(create(1));
        setFree(cluster, 50 * GB, 50 * GB);
        cluster.run(command().setSetQuota(Quota.newBuilder().setLogBytes(100_000)));
        cluster.join(cluster.admin.append(Topic.stream(cluster.dataset()), 0, new byte[100_001]));
        cluster.loop.runUntil(10_000, () -> cluster.dataset().hasLogFault());
        assertThat(WriteRefusals.of(cluster.state(), FakeCluster.DATASET).orElseThrow())
                .hasMessageContaining("quota of 100000 bytes");

        // A push is the cure, so only the pushes' own bytes count against it.
        cluster.run(begin(5, 0));
        cluster.loop.runFor(5_000);
        assertThat(States.push(cluster.dataset(), 5).orElseThrow().getStage()).isEqualTo(Push.Stage.WRITING);
        cluster.join(cluster.admin.append(Topic.batch(FakeCluster.DATASET_ID, 5), 0, new byte[100_001]));
        cluster.loop.runUntil(
                5_000, () -> States.push(cluster.dataset(), 5).orElseThrow().getStage() == Push.Stage.ABORTED);

        cluster.run(command().setSetQuota(Quota.newBuilder().setLogBytes(200_000)));
        cluster.loop.runUntil(10_000, () -> !cluster.dataset().hasLogFault());
    }

    private static void setFree(FakeCluster cluster, long east, long others) {
        setFree(cluster, east, others, 100 * GB);
    }

    private static void setFree(FakeCluster cluster, long east, long others, long total) {
        cluster.log.setDisks(FakeCluster.REGIONS.stream()
                .map(region ->
                        new BrokerDisk(region + "-log", region, region.equals("east") ? east : others, total, Map.of()))
                .toList());
    }

    private static Command.Builder begin(long id, long bytes) {
        return command().setBeginPush(BeginPush.newBuilder().setPushId(id).setExpectedBytes(bytes));
    }

    private static Command.Builder create(int partitions) {
        return command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().addKeyColumns("id").setPartitions(partitions)));
    }

    /** Past the controllers' checks, as a release with another Avro might have written it. */
    private static void appendDataset(FakeCluster cluster, long id, String schema) {
        Command.Builder create = create(1).setDataset("raw-" + id).setDatasetId(id);
        create.getCreateDatasetBuilder().setSchema(schema);
        cluster.join(cluster.admin.append(
                Topic.CONTROL,
                0,
                new Ruling(cluster.state())
                        .add(ControlFold.record(create.build()))
                        .record()
                        .toByteArray()));
    }
}
