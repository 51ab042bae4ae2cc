package dev.tarn.broker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.WriteDebts;
import dev.tarn.protocol.control.States;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Counts the streamed bytes that this node is offered as a leader, and holds each dataset to its quota of them. Thread-safe. */
final class WriteRates {
    /** What writers held back through a failover arrives at once. */
    private static final long BURST_MS = 5_000;

    /** A user's heartbeats only take cuts, a few at a time. */
    private static final int USERS_HEARTBEAT_BYTES = 4 << 10;

    private static final String TAKEN = "tarn.log.stream.bytes";
    private static final String REFUSED = "tarn.log.stream.refused.bytes";

    private final KafkaLayout layout;
    private final Supplier<ClusterState> state;
    private final LongSupplier nowMs;
    private final MeterRegistry meters;

    private final WriteDebts debts = new WriteDebts();

    WriteRates(KafkaLayout layout, Supplier<ClusterState> state, LongSupplier nowMs, MeterRegistry meters) {
        this.layout = layout;
        this.state = state;
        this.nowMs = nowMs;
        this.meters = meters;
    }

    /**
     * Why the records may not be appended, if there is a reason. If not, they count as written.
     *
     * @param user empty for a node, and on a cluster without users
     * @param areAdminsNotes see {@link LogAuthorizer#appendsAdminsNotes}
     */
    Optional<String> objection(
            TopicPartition partition, MemoryRecords records, String user, BooleanSupplier areAdminsNotes) {
        return layout.parse(partition.topic())
                .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                .flatMap(topic -> States.dataset(state.get(), topic.datasetId()))
                .flatMap(dataset -> objection(dataset, records, user, areAdminsNotes));
    }

    private Optional<String> objection(
            Dataset dataset, MemoryRecords records, String user, BooleanSupplier areAdminsNotes) {
        long quota = WriteDebts.quota(dataset);
        int bytes = records.sizeInBytes();
        // Without heartbeats no replica stays fresh, and no push gets its cut.
        boolean taken = quota == 0
                || ((user.isEmpty() || bytes <= USERS_HEARTBEAT_BYTES)
                        && LostOffsets.areAll(records, StreamRecord::hasHeartbeat))
                || (user.isEmpty() && Iterables.any(records.records(), UserAppends::erases))
                || areAdminsNotes.getAsBoolean()
                || take(dataset, bytes);
        String name = dataset.getSpec().getName();
        Tags tags = Tags.of("dataset", name, "user", user);
        meters.counter(TAKEN, tags).increment(taken ? bytes : 0);
        meters.counter(REFUSED, tags).increment(taken ? 0 : bytes);
        return taken
                ? Optional.empty()
                : Optional.of(
                        KafkaLayout.OVER_QUOTA + name + " may stream " + quota
                                + " bytes a second to each log node. Write more slowly, or raise that with `tarn dataset quota`");
    }

    /** Call it now and then, since an append that races with a deletion can bring a series back. */
    void forgetDeletedDatasets() {
        Stream.of(TAKEN, REFUSED)
                .flatMap(name -> meters.find(name).meters().stream())
                .filter(meter -> !state.get()
                        .containsDatasets(requireNonNull(meter.getId().getTag("dataset"))))
                .forEach(meters::remove);
    }

    /** A batch of any size gets through while some of the burst is left.  */
    private synchronized boolean take(Dataset dataset, int bytes) {
        long now = nowMs.getAsLong();
        if (debts.aheadMs(dataset, now) >= BURST_MS) {
            return false;
        }
        debts.add(dataset, bytes, now);
        return true;
    }
}
