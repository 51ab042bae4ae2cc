package dev.tarn.bench.control;

import dev.tarn.client.TarnClient;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.SealPush;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.protocol.control.Ruling;
import java.util.Collections;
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
        Ruling ruling = new Ruling(state.get());
        commands.forEach(command -> ruling.add(ControlFold.record(command.build())));
        return TarnClient.await(log.append(Topic.CONTROL, 0, ruling.record().toByteArray())) + 1;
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
                .setNow(Nothing.getDefaultInstance())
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
