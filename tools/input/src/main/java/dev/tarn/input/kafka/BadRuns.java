package dev.tarn.input.kafka;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Tells stray bad messages from a long run of them, which rather shows that the feed misreads its producers. It looks at the topic
 * itself, so that it finds a run at its first message, and again after a restart. Values and tombstones each have their own runs.
 */
final class BadRuns {
    static final int LONG = 20;

    private record Kind(int partition, boolean tombstones) {
        Kind(ConsumerRecord<?, ?> message) {
            this(message.partition(), message.value() == null);
        }
    }

    private record Seen(long offset, boolean bad) {}

    private final MessageDecoder.Neighbours neighbours;
    private final Predicate<ConsumerRecord<byte[], byte[]>> isBad;
    /** Offsets that are in no long run. */
    private final Map<Kind, Range<Long>> cleared = new HashMap<>();

    BadRuns(MessageDecoder.Neighbours neighbours, Predicate<ConsumerRecord<byte[], byte[]>> isBad) {
        this.neighbours = neighbours;
        this.isBad = isBad;
    }

    /** The first offset of the long run that a bad message is in, if any. */
    OptionalLong start(ConsumerRecord<byte[], byte[]> message) {
        Kind kind = new Kind(message);
        Range<Long> known = cleared.get(kind);
        if (known != null && known.contains(message.offset())) {
            return OptionalLong.empty();
        }
        List<Seen> around = new ArrayList<>();
        neighbours.accept(message, other -> {
            if (new Kind(other).equals(kind)) {
                around.add(new Seen(other.offset(), isBad.test(other)));
            }
        });
        List<Long> run = new ArrayList<>();
        for (Seen seen : around) {
            if (seen.bad) {
                run.add(seen.offset);
            } else {
                run.clear();
            }
            if (seen.offset >= message.offset() && run.size() >= LONG) {
                return run.getFirst() <= message.offset() ? OptionalLong.of(run.getFirst()) : OptionalLong.empty();
            }
            if (seen.offset >= message.offset() && !seen.bad) {
                cleared.put(kind, Range.closed(message.offset(), seen.offset));
            }
        }
        return OptionalLong.empty();
    }
}
