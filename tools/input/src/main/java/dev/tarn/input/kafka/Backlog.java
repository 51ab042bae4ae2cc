package dev.tarn.input.kafka;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.tarn.protocol.KeyHash;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for a key in two partitions, among the messages that the group has yet to save. While a usual partitioner puts each key where
 * it is, none has moved. Otherwise it reads ahead in all partitions, since other processes may have them. So no message is written
 * before it has been compared with all older ones that could still overwrite it.
 */
final class Backlog {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    /** Producers learn of new partitions within five minutes by default. */
    private static final long SWITCH_MS = Duration.ofMinutes(10).toMillis();

    /** A message, and the key of the row that it writes. */
    record Keyed(ConsumerRecord<byte[], byte[]> message, byte[] rowKey, boolean needsOrder) {}

    /** Apart from the group. Lists have an offset for each partition. */
    interface Reader {
        /** Of the first messages with that timestamp or a later one, or else {@link Long#MAX_VALUE}. */
        List<Long> offsetsAt(long timeMs, int partitions);

        /** Shows messages until the reader returns false, and returns the lower of {@code to} and the ends. */
        List<Long> read(List<Long> from, List<Long> to, Predicate<Keyed> reader);

        /** The group has saved all messages below these. */
        List<Long> saved(int partitions);

        /** False once a message's key has not been that of its row. */
        boolean keysNameRows();

        long nowMs();
    }

    /**
     * Offsets of one partition.
     *
     * @param first the messages before it are known to be older than all unread ones
     * @param unread the group had come this far
     * @param end where the partition ended
     * @param limit the messages from here on are known to be newer than all before
     */
    record Stretch(long first, long unread, long end, long limit) {}

    private enum Partitioner {
        JAVA,
        LIBRDKAFKA;

        int place(byte[] key, int count) {
            return this == JAVA
                    ? Utils.toPositive(Utils.murmur2(key)) % count
                    : Integer.remainderUnsigned(Hashing.crc32().hashBytes(key).asInt(), count);
        }
    }

    private final List<Stretch> stretches;
    private final Reader topic;
    private final long mostBytes;
    private final Set<Partitioner> explaining = EnumSet.allOf(Partitioner.class);

    /** How far it has read ahead. Empty until it has. */
    private List<Long> readTo = List.of();
    /** The messages below these have been compared. That is less if the keys no longer fit in memory. */
    private List<Long> clearedTo = List.of();
    /** Kept while producers may still be about to switch. */
    private @Nullable KeyPlaces keys;

    private long keptUntilMs;
    private boolean isStale;
    private @Nullable Keyed moved;

    Backlog(List<Stretch> stretches, Reader topic, long mostBytes) {
        this.stretches = stretches;
        this.topic = topic;
        this.mostBytes = mostBytes;
    }

    int partitions() {
        return stretches.size();
    }

    /** Before a message is written. Gives any message whose key is in another partition too, if their order matters. */
    Optional<Keyed> findMoved(Keyed keyed) {
        ConsumerRecord<byte[], byte[]> next = keyed.message;
        if (moved != null || partitions() == 1 || next.partition() >= partitions()) {
            return Optional.ofNullable(moved);
        }
        boolean isPlacedByRow = next.key() != null && topic.keysNameRows();
        explaining.removeIf(rule -> !isPlacedByRow || rule.place(next.key(), partitions()) != next.partition());
        // Additions that aren't placed by their rows' keys ordinarily lie anywhere.
        if (explaining.isEmpty() && (isPlacedByRow || keyed.needsOrder)) {
            if (keys != null && (isCleared(next) ? isStale : keys.isWhole())) {
                readTo = read(readTo, Lists.transform(stretches, Stretch::limit), keys);
                clearedTo = keys.isWhole() ? readTo : clearedTo;
            }
            if (moved == null && !isCleared(next)) {
                readAhead(next);
            }
            isStale = false;
        }
        return Optional.ofNullable(moved);
    }

    private boolean isCleared(ConsumerRecord<byte[], byte[]> message) {
        return !clearedTo.isEmpty() && message.offset() < clearedTo.get(message.partition());
    }

    void endBatch() {
        isStale = true;
        if (keys != null && topic.nowMs() > keptUntilMs) {
            keys = null;
        }
    }

    /** Another process may have read newer messages than this one's next. */
    private void readAhead(ConsumerRecord<byte[], byte[]> next) {
        if (readTo.isEmpty()) {
            LOG.info(
                    "The keys are not where the usual partitioners put them. Reading ahead, in case the topic has grown");
        }
        keys = null;
        List<Long> unsaved = next.offset() < stretches.get(next.partition()).end
                ? Lists.transform(stretches, Stretch::unread)
                : topic.saved(partitions());
        List<Long> newer = topic.offsetsAt(Math.max(0, next.timestamp()), partitions());
        List<Long> from = IntStream.range(0, partitions())
                .mapToObj(at -> Math.max(stretches.get(at).first, Math.min(unsaved.get(at), newer.get(at))))
                .toList();
        keptUntilMs = topic.nowMs() + SWITCH_MS;
        KeyPlaces seen = new KeyPlaces(mostBytes);
        List<Long> ends = read(from, Lists.transform(stretches, Stretch::limit), seen);
        while (moved == null && seen.turnToNextShare()) {
            var _ = read(from, ends, seen);
        }
        readTo = ends;
        clearedTo = ends;
        keys = seen;
    }

    private List<Long> read(List<Long> from, List<Long> to, KeyPlaces seen) {
        return topic.read(from, to, keyed -> {
            if (seen.add(KeyHash.of(keyed.rowKey), keyed.message.partition(), keyed.needsOrder)) {
                moved = keyed;
            }
            return moved == null;
        });
    }
}
