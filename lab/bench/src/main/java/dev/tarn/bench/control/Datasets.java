package dev.tarn.bench.control;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Result;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.rules.Ruling;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The records of the large dataset. They go straight to the control log: a controller would first create its topics,
 * and three brokers on one disk can't hold 33,000 partitions.
 */
final class Datasets {
    static final String LARGE = "large";
    static final long LARGE_ID = 1;
    static final long STREAM_POSITION = 1_000_000_000;
    static final long PARTITION_BYTES = 4L << 30;

    private static final long FIRST_PUSH_ID = 1_000;

    private final Log log;
    private final Supplier<ClusterState> state;
    private final int partitions;
    private final SplittableRandom random = new SplittableRandom(1);
    private long pushId = FIRST_PUSH_ID;

    Datasets(Log log, Supplier<ClusterState> state, int partitions) {
        this.state = state;
        this.log = log;
        this.partitions = partitions;
    }

    /** Returns the offset from which on the state holds the commands, as the other methods do. */
    long append(Stream<Command.Builder> commands) {
        List<ControlRecord> requests =
                commands.map(command -> ControlFold.record(command.build())).toList();
        while (true) {
            Ruling ruling = new Ruling(state.get());
            requests.forEach(ruling::add);
            ControlRecord record = ruling.record();
            long end = TarnClient.await(log.append(Topic.CONTROL, 0, record.toByteArray())) + 1;
            while (state.get().getNextOffset() < end) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
            }
            if (mayHaveCounted(record.getResult(), end)) {
                return end;
            }
        }
    }

    /** False if the last change of what it rests on came between its base and itself, as a controller's audit may. */
    private boolean mayHaveCounted(Result result, long end) {
        ClusterState now = state.get();
        long changed = result.hasClusterEdit()
                ? now.getUnchangedFrom()
                : now.getDatasetsOrDefault(LARGE, Dataset.getDefaultInstance()).getUnchangedFrom();
        return changed >= end || changed <= result.getBase().getNextOffset();
    }

    long createLarge() {
        return append(Stream.of(large().setCreateDataset(CreateDataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().setPartitions(partitions)))));
    }

    /** Seals a push to the large dataset, and holds it. */
    long push() {
        pushId++;
        BeginPush.Builder begin = BeginPush.newBuilder()
                .setPushId(pushId)
                .setTimeMs(0)
                .setTaken(true)
                .addAllCut(Collections.nCopies(partitions, STREAM_POSITION));
        Manifest.Builder manifest = Manifest.newBuilder();
        for (int i = 0; i < partitions; i++) {
            manifest.addPartitions(PartitionManifest.newBuilder()
                    .setKeys(random.nextInt(240_000, 250_000))
                    .setBytes(PARTITION_BYTES - random.nextInt(1 << 26))
                    .setChecksum(random.nextLong())
                    .setEndOffset(random.nextInt(8_000, 9_000)));
        }
        SealPush.Builder seal =
                SealPush.newBuilder().setPushId(pushId).setManifest(manifest).setHold(true);
        return append(Stream.of(large().setBeginPush(begin), large().setSealPush(seal)));
    }

    long heldPush() {
        return pushId;
    }

    long release() {
        return append(Stream.of(large().setReleasePush(pushId)));
    }

    private static Command.Builder large() {
        return Command.newBuilder().setDataset(LARGE).setDatasetId(LARGE_ID);
    }
}
