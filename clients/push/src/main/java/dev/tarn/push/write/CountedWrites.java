package dev.tarn.push.write;

import static dev.tarn.client.TarnClient.await;

import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a stretch of a dataset's stream log, to find which of some writes counted. It needs the read right. */
public final class CountedWrites {
    private static final Logger LOG = LoggerFactory.getLogger(CountedWrites.class);
    /** Append times can step back where a partition changes its leader. */
    private static final long CLOCK_SLACK_MS = 10_000;

    record Label(ByteString key, @Nullable String id) {
        static Label of(Change change) {
            return new Label(ByteString.copyFrom(change.key()), change.id());
        }
    }

    private final long untilMs;
    private final Set<Label> missing = ConcurrentHashMap.newKeySet();

    private CountedWrites(long untilMs) {
        this.untilMs = untilMs;
    }

    /** If the log can't tell, it throws unless {@code confirmed}, and then answers that none counted. */
    public static Predicate<Change> find(
            TarnClient client, Dataset dataset, List<Change> changes, long fromMs, long untilMs, boolean confirmed) {
        try {
            return search(client, dataset, changes, fromMs, untilMs);
        } catch (TarnException e) {
            if (e.code() != ErrorCode.NOT_FOUND && e.code() != ErrorCode.FORBIDDEN) {
                throw e;
            }
            String doubt = "An earlier run stopped in the middle of a batch, and the log can't tell how much of it was"
                    + " saved: " + e.getMessage();
            if (!confirmed) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        doubt + ". To write its " + changes.size() + " changes again, and perhaps count some twice, add"
                                + " --confirm",
                        e);
            }
            LOG.warn("{}. Writing it again", doubt);
            return change -> false;
        }
    }

    /** Throws NOT_FOUND if that stretch has been trimmed away. */
    private static Predicate<Change> search(
            TarnClient client, Dataset dataset, List<Change> changes, long fromMs, long untilMs) {
        int partitions = dataset.getSpec().getPartitions();
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        Topic topic = Topic.stream(dataset);
        CountedWrites search = new CountedWrites(untilMs);
        changes.forEach(change -> search.missing.add(Label.of(change)));
        List<Long> ends = await(Cut.take(client, dataset.getSpec().getName(), Duration.ZERO))
                .offsets();
        try (LogAdmin log = new KafkaLogAdmin(client.cluster())) {
            log.follow(client.admin().state().getMembers());
            List<Long> firsts = await(log.offsetsAt(topic, partitions, fromMs - CLOCK_SLACK_MS));
            List<Long> starts = await(log.startOffsets(topic, partitions));
            changes.stream()
                    .map(change -> placement.partition(change.key()))
                    .distinct()
                    .parallel()
                    .forEach(partition -> {
                        long start = starts.get(partition);
                        if (start > 0 && firsts.get(partition) <= start) {
                            throw new TarnException(ErrorCode.NOT_FOUND, "a push or a checkpoint has trimmed it since");
                        }
                        StreamScan.read(
                                client, dataset, partition, firsts.get(partition), ends.get(partition), search::take);
                    });
        }
        return change -> change.id() != null && !search.missing.contains(Label.of(change));
    }

    private boolean take(StreamRecord write, LogRecord logged) {
        if (AppendWindows.admit(write, logged.appendTimeMs())) {
            missing.remove(new Label(write.getKey(), write.getId()));
        }
        return logged.appendTimeMs() <= untilMs + CLOCK_SLACK_MS;
    }
}
