package dev.tarn.push.write;

import static dev.tarn.client.TarnClient.await;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.CountedWrites.Label;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * Tells from the log whether rows with their own ids were sent before. In a replay that reaches back past the ids'
 * window, the old rows would count again, and the recent ones that replaced them be taken for repeats. A loader then
 * waits until all ids are forgotten, so that every row counts again in its order.
 */
public final class IdReplay {
    /** Also outlasts the writes that a stopped loader left on their way. */
    public static final Duration WAIT = Duration.ofMillis(Limits.ID_WINDOW_MS).plusSeconds(40);

    public static final String WARNING = warning(WAIT.toSeconds());

    /** When some changes were last sent. Of the answers for several, the highest holds. */
    public enum Sent {
        NEVER,
        /** The log doesn't have them, but it has been trimmed. */
        UNKNOWN,
        /** The user lacks the read right. */
        UNREADABLE,
        LATELY,
        LONG_AGO
    }

    /** Takes a write with an id, and returns whether it wants more. */
    public interface Reader {
        boolean take(byte[] key, String id, boolean adds, long sentMs);
    }

    private interface Offsets {
        List<Long> find(LogAdmin log, List<Long> ends);
    }

    private final TarnClient client;
    private final Dataset dataset;
    private final Topic topic;
    private final int partitions;

    public IdReplay(TarnClient client, Dataset dataset) {
        this.client = client;
        this.dataset = dataset;
        topic = Topic.stream(dataset);
        partitions = dataset.getSpec().getPartitions();
    }

    public static String warning(long seconds) {
        return "These rows may have been written too long ago for their ids to tell repeats. Waiting " + seconds
                + " s, until the dataset has forgotten the recent ids too, so that all rows count again and in their order";
    }

    /** Reads all that the log keeps of the changes' partitions. */
    public Sent find(List<Change> changes, Duration longAgo) {
        if (!dataset.getTakesIds() || changes.isEmpty()) {
            return Sent.NEVER;
        }
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        Map<Integer, Set<Label>> wanted = changes.stream()
                .collect(groupingBy(change -> placement.partition(change.key()), mapping(Label::of, toSet())));
        Map<Label, Long> lastMs = new HashMap<>();
        try (LogAdmin log = admin()) {
            List<Long> starts = await(log.startOffsets(topic, partitions));
            List<Long> ends = await(log.endOffsets(topic, partitions));
            wanted.forEach((partition, labels) -> StreamScan.read(
                    client, dataset, partition, starts.get(partition), ends.get(partition), (write, logged) -> {
                        Label label = new Label(write.getKey(), write.getId());
                        if (labels.contains(label) && AppendWindows.admit(write, logged.appendTimeMs())) {
                            lastMs.put(label, logged.appendTimeMs());
                        }
                        return true;
                    }));
            if (lastMs.isEmpty()) {
                return wanted.keySet().stream().anyMatch(partition -> starts.get(partition) > 0)
                        ? Sent.UNKNOWN
                        : Sent.NEVER;
            }
        } catch (TarnException e) {
            return switch (e.code()) {
                case FORBIDDEN -> Sent.UNREADABLE;
                case NOT_FOUND -> Sent.UNKNOWN;
                default -> throw e;
            };
        }
        long oldMs = nowMs() - longAgo.toMillis();
        return lastMs.values().stream().anyMatch(ms -> ms <= oldMs) ? Sent.LONG_AGO : Sent.LATELY;
    }

    /** Whether the replicas may remember any id. */
    public boolean remembersAny() {
        return !readRecent((key, id, adds, sentMs) -> false);
    }

    /**
     * Whether a key of the changes may have a remembered id from between two times, on a write whose order with them matters.
     * That of two additions doesn't.
     */
    public boolean remembersKeys(List<Change> changes, long afterMs, long beforeMs) {
        Map<ByteString, Boolean> onlyAdds = new HashMap<>();
        changes.forEach(change -> onlyAdds.merge(
                ByteString.copyFrom(change.key()), change.kind() == Change.Kind.ADD, Boolean::logicalAnd));
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        return !read(
                changes.stream()
                        .mapToInt(change -> placement.partition(change.key()))
                        .distinct(),
                (log, ends) -> await(log.offsetsAt(topic, ends, Math.max(afterMs, nowMs() - Limits.ID_WINDOW_MS))),
                (log, ends) -> await(log.offsetsAt(topic, ends, beforeMs)),
                (key, id, adds, sentMs) -> {
                    Boolean ours = onlyAdds.get(ByteString.copyFrom(key));
                    return ours == null || (ours && adds);
                });
    }

    /** Gives the ids that the replicas may remember. False if the reader has stopped it, or the log can't tell. */
    public boolean readRecent(Reader reader) {
        return read(
                IntStream.range(0, partitions),
                (log, ends) -> await(log.offsetsAt(topic, ends, nowMs() - WAIT.toMillis())),
                (log, ends) -> ends,
                reader);
    }

    /** Gives all ids that the log keeps of a partition, if it can. */
    public void readAll(int partition, Reader reader) {
        read(
                IntStream.of(partition),
                (log, ends) -> await(log.startOffsets(topic, partitions)),
                (log, ends) -> ends,
                reader);
    }

    private boolean read(IntStream which, Offsets from, Offsets to, Reader reader) {
        AtomicBoolean goesOn = new AtomicBoolean(true);
        try (LogAdmin log = admin()) {
            List<Long> logEnds = await(log.endOffsets(topic, partitions));
            List<Long> firsts = from.find(log, logEnds);
            List<Long> ends = to.find(log, logEnds);
            return which.allMatch(partition -> {
                StreamScan.read(
                        client, dataset, partition, firsts.get(partition), ends.get(partition), (write, logged) -> {
                            if (!write.getId().isEmpty() && AppendWindows.admit(write, logged.appendTimeMs())) {
                                goesOn.set(reader.take(
                                        write.getKey().toByteArray(),
                                        write.getId(),
                                        write.hasAdd(),
                                        logged.appendTimeMs()));
                            }
                            return goesOn.get();
                        });
                return goesOn.get();
            });
        } catch (TarnException e) {
            if (Set.of(ErrorCode.FORBIDDEN, ErrorCode.NOT_FOUND, ErrorCode.CONFLICT)
                    .contains(e.code())) {
                return false;
            }
            throw e;
        }
    }

    /** On the log's clock. */
    public long nowMs() {
        return await(Cut.logTime(client, dataset)).toEpochMilli();
    }

    private LogAdmin admin() {
        LogAdmin log = new KafkaLogAdmin(client.cluster());
        log.follow(client.admin().state().getMembers());
        return log;
    }
}
