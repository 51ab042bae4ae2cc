package dev.tarn.push.write;

import static dev.tarn.client.TarnClient.await;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.Log;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a stretch of a dataset's stream log, to find which of some writes counted. It needs the read right. */
public final class CountedWrites {
    private static final long LOG_TIMEOUT_S = 60;
    /** Append times can step back where a partition changes its leader. */
    private static final long CLOCK_SLACK_MS = 10_000;

    private record Label(ByteString key, @Nullable String id) {
        static Label of(Change change) {
            return new Label(ByteString.copyFrom(change.key()), change.id());
        }
    }

    private final TarnClient client;
    private final Topic topic;
    private final long untilMs;
    private final Set<Label> missing = ConcurrentHashMap.newKeySet();

    private CountedWrites(TarnClient client, Topic topic, long untilMs) {
        this.client = client;
        this.topic = topic;
        this.untilMs = untilMs;
    }

    /** Throws NOT_FOUND if that stretch has been trimmed away. */
    public static Predicate<Change> find(
            TarnClient client, Dataset dataset, List<Change> changes, long fromMs, long untilMs) {
        int partitions = dataset.getSpec().getPartitions();
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        CountedWrites search = new CountedWrites(client, Topic.stream(dataset), untilMs);
        changes.forEach(change -> search.missing.add(Label.of(change)));
        List<Long> ends = await(Cut.take(client, dataset.getSpec().getName())).offsets();
        try (LogAdmin log = new KafkaLogAdmin(client.cluster())) {
            List<Long> firsts = await(log.offsetsAt(search.topic, partitions, fromMs - CLOCK_SLACK_MS));
            List<Long> starts = await(log.startOffsets(search.topic, partitions));
            changes.stream()
                    .map(change -> placement.partition(change.key()))
                    .distinct()
                    .parallel()
                    .forEach(partition -> {
                        long start = starts.get(partition);
                        if (start > 0 && firsts.get(partition) <= start) {
                            throw new TarnException(ErrorCode.NOT_FOUND, "a push or a checkpoint has trimmed it since");
                        }
                        search.read(partition, firsts.get(partition), ends.get(partition));
                    });
        }
        return change -> change.id() != null && !search.missing.contains(Label.of(change));
    }

    private void read(int partition, long from, long to) {
        try (Log.Cursor cursor = client.log().open(topic, partition, from, LogRecord.NO_EPOCH)) {
            for (long next = from; next < to; ) {
                List<LogRecord> records = await(cursor.next().completeOnTimeout(List.of(), LOG_TIMEOUT_S, SECONDS));
                if (records.isEmpty()) {
                    throw new TarnException(ErrorCode.UNAVAILABLE, "The log doesn't answer");
                }
                records.forEach(this::take);
                LogRecord last = records.get(records.size() - 1);
                next = last.appendTimeMs() > untilMs + CLOCK_SLACK_MS ? to : last.offset() + 1;
            }
        }
    }

    private void take(LogRecord record) {
        try {
            StreamRecord write = StreamRecord.parseFrom(record.value());
            if (AppendWindows.admit(write, record.appendTimeMs())) {
                missing.remove(new Label(write.getKey(), write.getId()));
            }
        } catch (InvalidProtocolBufferException ignored) {
            // The servers skip it too.
        }
    }
}
