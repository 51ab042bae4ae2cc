package dev.tarn.broker;

import dev.tarn.broker.copy.Inventory.Held;
import dev.tarn.broker.copy.KafkaSegment;
import dev.tarn.broker.kafka.BrokerRules;
import dev.tarn.broker.kafka.EmbeddedKafka;
import dev.tarn.broker.kafka.NoteWaiter;
import dev.tarn.broker.kafka.SpanBatches;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.protocol.control.FormatGate;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps Kafka from destroying records that are known to be saved, whatever a leader says, and from filling its disk. Any thread may call. */
final class Refusals implements BrokerRules {
    private static final Logger LOG = LoggerFactory.getLogger(Refusals.class);

    /** It stands for as long as that leader does. */
    private record Refusal(int leaderEpoch, long offset, long savedEnd) {
        @Override
        public String toString() {
            return "its leader lacks the saved records from offset " + offset + " to " + savedEnd;
        }
    }

    private final NodeParts node;
    private final EmbeddedKafka kafka;
    private final Repairs repairs;
    private final Trims trims;
    private final String controlTopic;
    private final Map<TopicPartition, Refusal> refusals = new ConcurrentHashMap<>();

    Refusals(NodeParts node, EmbeddedKafka kafka, Repairs repairs, Trims trims) {
        this.trims = trims;
        this.node = node;
        this.repairs = repairs;
        this.kafka = kafka;
        controlTopic = node.layout().name(Topic.CONTROL);
    }

    @Override
    public void prepareFiles() throws IOException, InterruptedException {
        repairs.finish(kafka::awaitRegistration);
        node.files().writeCheckpoints(node.disk().inventory());
    }

    @Override
    public void checkOpened(UnifiedLog log) {
        node.copies().checkOpened(log);
    }

    @Override
    public void checkAllOpened(Set<TopicPartition> opened) {
        node.copies().checkAllOpened(opened);
    }

    @Override
    public long savedEnd(UnifiedLog log) {
        return node.disk().inventory().savedEnd(log);
    }

    @Override
    public void checkTruncation(UnifiedLog log, long offset) {
        if (offset >= log.logEndOffset() || !KafkaLayout.isGuarded(log.topicPartition())) {
            return;
        }
        long savedEnd = savedEnd(log);
        if (offset < savedEnd) {
            TopicPartition partition = log.topicPartition();
            Refusal refusal = new Refusal(kafka.leaderEpoch(partition), offset, savedEnd);
            refusals.put(partition, refusal);
            LOG.error(
                    "{} keeps its copy of {} and stops following: {}",
                    node.self().name(),
                    partition,
                    refusal);
            throw new IllegalStateException(refusal.toString());
        }
    }

    @Override
    public void willTruncate(UnifiedLog log, long offset) {
        if (offset < log.logEndOffset() && KafkaLayout.isGuarded(log.topicPartition())) {
            new Truncations(node, kafka).prepare(log, offset);
        }
    }

    @Override
    public void noteRepair(TopicPartition partition, String what) {
        node.health().repaired(partition, what);
    }

    @Override
    public Confirmations confirmations() {
        return node.confirmations();
    }

    @Override
    public <T> T appendTimed(UnifiedLog log, MemoryRecords records, Function<MemoryRecords, T> append) {
        return node.timedAppends().append(log, records, append);
    }

    @Override
    public boolean allowsSpans() {
        return FormatGate.allowsSpans(node.state().get());
    }

    @Override
    public boolean isNoted(NoteWaiter waiter, Predicate<MetadataImage> isNewEnough) {
        return node.notes().cover(waiter, isNewEnough);
    }

    @Override
    public Optional<ApiException> checkAppend(UnifiedLog log, MemoryRecords records) {
        TopicPartition partition = log.topicPartition();
        return LogAuthorizer.objection(partition, records)
                .or(() -> OldWriters.objection(partition, records))
                .or(() -> Optional.of("Only a log node may tag a record")
                        .filter(_ -> KafkaLayout.isStream(partition.topic())
                                && LostOffsets.any(records, SpanBatches::isTagged)))
                .or(() -> node.fence().objection(LossFence.End.of(log), records))
                .<ApiException>map(PolicyViolationException::new)
                .or(() -> node.lostOffsets().objection(partition, log.logEndOffset(), records))
                .or(() -> node.timedAppends().objection(records))
                .or(() -> node.rates()
                        .objection(
                                partition,
                                records,
                                LogAuthorizer.appendingUser(),
                                () -> LogAuthorizer.appendsAdminsNotes(partition, records))
                        .map(PolicyViolationException::new))
                .or(() -> takeRoom(partition, records.sizeInBytes(), true).map(PolicyViolationException::new));
    }

    @Override
    public Optional<String> checkTrim(TopicPartition partition, long offset) {
        return trims.objection(partition, offset);
    }

    @Override
    public void willAppend(TopicPartition partition, Records records) {
        node.notedHeartbeats().note(partition, records);
    }

    @Override
    public Optional<String> takeRoom(TopicPartition partition, int bytes, boolean leading) {
        DiskReserve.Use use = partition.topic().equals(controlTopic)
                ? DiskReserve.Use.CONTROL
                : leading ? DiskReserve.Use.LEADING : DiskReserve.Use.FOLLOWING;
        if (use != DiskReserve.Use.CONTROL && !node.room().takeSegment(() -> kafka.wouldRoll(partition, bytes))) {
            return Optional.of(
                    node.self().name()
                            + " takes no writes, since it can keep no more files open. Raise its `ulimit -n` and vm.max_map_count");
        }
        return node.room().take(bytes, use)
                ? Optional.empty()
                : Optional.of(node.self().name() + " takes no writes, since it is out of disk space");
    }

    @Override
    public boolean mayDeleteSegments(UnifiedLog log) {
        if (!KafkaLayout.isGuarded(log.topicPartition())) {
            return true;
        }
        long givenUp = node.disk()
                .inventory()
                .get(log.topicPartition())
                .map(Held::start)
                .orElse(0L);
        return givenUp >= log.logStartOffset();
    }

    /** By folder. */
    Map<String, String> describe() {
        Map<String, String> described = new ConcurrentHashMap<>();
        standing().forEach((partition, refusal) -> described.put(partition.toString(), refusal.toString()));
        return described;
    }

    private Map<TopicPartition, Refusal> standing() {
        refusals.entrySet()
                .removeIf(entry ->
                        kafka.leaderEpoch(entry.getKey()) != entry.getValue().leaderEpoch());
        return Map.copyOf(refusals);
    }

    /** For an operator: puts the records in kept/, and follows the leaders again. */
    synchronized void giveUp() throws IOException {
        for (var entry : standing().entrySet()) {
            TopicPartition partition = entry.getKey();
            long offset = entry.getValue().offset();
            LOG.warn(
                    "{} moves {} from offset {} to kept/, as an operator asks",
                    node.self().name(),
                    partition,
                    offset);
            node.dir()
                    .copyToKept(
                            partition.toString(),
                            node.files().copy(partition).segmentsFrom(offset).stream()
                                    .map(KafkaSegment::file)
                                    .toList());
            long end = kafka.truncateAnyway(partition, offset);
            node.disk().updateInventory(inventory -> inventory.cutAt(partition, end));
            refusals.remove(partition);
            kafka.followAgain(partition);
        }
    }
}
