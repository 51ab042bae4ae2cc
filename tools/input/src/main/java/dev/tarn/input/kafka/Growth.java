package dev.tarn.input.kafka;

import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a key's messages in order when its topic gains partitions. Producers then move keys, among the old partitions
 * too, and nothing in the topic says which of a key's two partitions has the later message. So the feed stops until it
 * is told where the producers switched, and then saves everything below those offsets first.
 */
final class Growth {
    private static final int SAMPLED_KEYS = 1 << 16;
    private static final String OFFSETS = "--grown-at OFFSETS: for each partition in turn, the offset at which the"
            + " paused producers switched to the new count, and 0 for a new partition";

    /** A key's first partition, the last other one or else the same, and whether any of its messages needs order. */
    private record Seen(long hash, int first, int other, boolean needsOrder) {
        Seen and(Seen next) {
            if (next.hash != hash) {
                return next.hash < hash ? next : this;
            }
            return new Seen(hash, first, next.first == first ? other : next.first, needsOrder || next.needsOrder);
        }
    }

    private final String topic;
    private final Incidents incidents;
    /** The switches that the group has yet to reach, each with an offset for every partition that the topic then had. */
    private final Queue<List<Long>> switches;
    /** In each slot the lowest hash of a key, so that the same keys stay however many there are. It also shows moves that have done no harm yet. */
    private final Map<Integer, Seen> sample = new HashMap<>();
    /** For how many partitions the user has given offsets. */
    private final int told;

    /** For how many partitions all that the group has yet to read was produced. */
    private int settled;

    /** Where the partitions ended when the feed began. */
    private Map<TopicPartition, Long> ends = Map.of();

    private Map<TopicPartition, Group.Start> starts = Map.of();
    private List<Long> lastSwitch = List.of();
    private @Nullable Backlog backlog;
    private boolean doubted;
    private int partitions;

    /** How far the group may have written when this member got its partitions. */
    private final Map<TopicPartition, Long> written = new HashMap<>();

    Growth(String topic, List<Ingest.Switch> grownAt, Incidents incidents) {
        this.topic = topic;
        this.incidents = incidents;
        switches = new ArrayDeque<>(grownAt.stream().map(Ingest.Switch::offsets).toList());
        told = switches.stream().mapToInt(List::size).max().orElse(0);
    }

    /** Throws if a feed would wait for ever to reach the given offsets, or they are in the wrong order. */
    void requireWithin(Map<TopicPartition, Long> ends) {
        this.ends = Map.copyOf(ends);
        List<Long> before = List.of();
        for (List<Long> offsets : switches) {
            for (int partition = 0; partition < Math.max(offsets.size(), before.size()); partition++) {
                Long end = ends.get(new TopicPartition(topic, partition));
                long offset = partition < offsets.size() ? offsets.get(partition) : -1;
                if (end == null || offset > end) {
                    throw new TarnException(
                            ErrorCode.INVALID,
                            "--grown-at has the offset " + offset + " for partition " + partition + ", which "
                                    + (end == null ? topic + " doesn't have" : "ends at " + end));
                }
                if (offset < (partition < before.size() ? before.get(partition) : 0)) {
                    throw new TarnException(ErrorCode.INVALID, "Give each --grown-at in the order of the growths");
                }
            }
            before = offsets;
        }
    }

    /** @param committed of all partitions that have offsets */
    void start(Map<TopicPartition, Group.Start> committed, int partitions) {
        // Offsets that Kafka's tools have set have no note, and show only that their partitions were there.
        int withOffsets = committed.keySet().stream()
                .mapToInt(source -> source.partition() + 1)
                .max()
                .orElse(partitions);
        int noted = committed.values().stream()
                .map(start -> start.note().origin())
                .filter(Objects::nonNull)
                .mapToInt(Note.Origin::partitions)
                .filter(count -> count > 0)
                .min()
                .orElse(withOffsets);
        settled = Math.max(noted, lastSwitch.size());
        doubted = settled < partitions
                && committed.values().stream()
                        .map(start -> start.note().origin())
                        .anyMatch(origin -> origin != null && origin.moved());
        backlog = partitions == this.partitions ? backlog : null;
        starts = Map.copyOf(committed);
        this.partitions = partitions;
        committed.forEach((source, start) -> written.put(
                source, Math.max(start.position().offset(), start.note().sentTo())));
    }

    /** The count for the group's notes. Before a switch it is too low, so that a run without the offsets stops. */
    int noted() {
        return switches.isEmpty()
                ? settled
                : Math.min(settled, Math.max(1, switches.element().size() - 1));
    }

    /** Whether the partition was there before the group's offsets were, so that its early messages aren't missed. */
    boolean isOld(TopicPartition source) {
        return source.partition() < settled;
    }

    /** The offsets of the next switch. Empty if there is none. */
    Map<TopicPartition, Long> next() {
        Map<TopicPartition, Long> next = new HashMap<>();
        switches.stream()
                .findFirst()
                .ifPresent(offsets ->
                        offsets.forEach(offset -> next.put(new TopicPartition(topic, next.size()), offset)));
        return next;
    }

    /** Messages from this offset on wait for the next switch. */
    long waitsFrom(TopicPartition source) {
        List<Long> next = switches.peek();
        return next == null ? Long.MAX_VALUE : source.partition() < next.size() ? next.get(source.partition()) : 0;
    }

    /** The group has saved everything below {@link #next}. */
    void pass() {
        lastSwitch = switches.remove();
        settled = Math.max(settled, lastSwitch.size());
        backlog = null;
        doubted = false;
        sample.clear();
    }

    /** Before writes whose order matters, with the topic's count from after their messages were fetched. */
    void requireOrder(int now) {
        if (now > Math.max(settled, told)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Topic " + topic + " has grown to " + now
                            + " partitions, or an earlier run has met a key in two of them. An older"
                            + " message could overwrite a newer one, and the feed has stopped before its next batch."
                            + " To go on, add " + OFFSETS);
        }
        if (written.entrySet().stream().anyMatch(end -> end.getValue() > waitsFrom(end.getKey()))) {
            incidents.stopAt(Check.PASSED_GROWTH, switches.element()).ifPresent(option -> {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "The group has already written messages from after the offsets of --grown-at, and earlier ones"
                                + " could overwrite those. With Kafka's tools, move it back to these offsets where it is"
                                + " past them. If rows add or append, push a new batch instead, and move the group on to"
                                + " where that ends. To go on as it is, add " + option);
            });
        }
    }

    /**
     * Kafka keeps no record of a growth from before the group began, but a key in two partitions shows it. That matters
     * if any of its messages needs order, whichever is read first.
     */
    void requireOnePartition(Backlog.Keyed keyed, Backlog.Reader reader) {
        if (incidents.confirmed().has(Check.MOVED_KEYS)) {
            return;
        }
        int partition = keyed.message().partition();
        long hash = KeyHash.of(keyed.rowKey());
        Seen seen = sample.merge(
                Math.floorMod(hash, SAMPLED_KEYS), new Seen(hash, partition, partition, keyed.needsOrder()), Seen::and);
        if (seen.hash == hash && seen.needsOrder && seen.first != seen.other) {
            throw moved("its key is also in partition " + (seen.first == partition ? seen.other : seen.first));
        }
        // A growth that is known has its own checks.
        if (Math.max(settled, told) >= partitions) {
            if (backlog == null) {
                backlog = new Backlog(
                        IntStream.range(0, partitions).mapToObj(this::stretch).toList(),
                        reader,
                        Runtime.getRuntime().maxMemory() / 4);
            }
            backlog.findMoved(keyed).map(Backlog.Keyed::message).ifPresent(found -> {
                throw moved("the key at offset " + found.offset() + " of partition " + found.partition()
                        + " is also in another partition");
            });
        }
    }

    private Backlog.Stretch stretch(int partition) {
        TopicPartition source = new TopicPartition(topic, partition);
        Group.Start start = starts.get(source);
        long unread = start == null ? 0 : start.position().offset();
        Note.Round round = start == null ? null : start.note().round();
        long first = Math.max(
                round == null ? unread : round.start(), partition < lastSwitch.size() ? lastSwitch.get(partition) : 0);
        return new Backlog.Stretch(first, unread, ends.getOrDefault(source, 0L), waitsFrom(source));
    }

    void endBatch() {
        if (backlog != null) {
            backlog.endBatch();
        }
    }

    private MovedKey moved(String sign) {
        return new MovedKey(sign
                + ", as after a topic has gained partitions or if messages have no Kafka key, so older messages can overwrite"
                + " newer ones. With Kafka's tools, move the group back to before that growth, and add " + OFFSETS
                + ". If rows that add or append were saved from after the growth, push a new batch instead, and move the group on to where that ends. If the order doesn't matter, add "
                + Check.MOVED_KEYS.flag() + " --grown-at "
                + String.join(",", Collections.nCopies(partitions, "0")));
    }

    /** Makes the next run stop too, though it may not meet a moved key at once. */
    void doubt() {
        settled = Math.max(1, settled - 1);
        doubted = true;
    }

    /** Whether every batch needs order, since the messages that made a run stop may lie behind the group. */
    boolean isDoubted() {
        return doubted;
    }

    /** A key was seen in two partitions. */
    static final class MovedKey extends TarnException {
        private static final long serialVersionUID = 1;

        MovedKey(String message) {
            super(ErrorCode.CONFLICT, message);
        }
    }
}
