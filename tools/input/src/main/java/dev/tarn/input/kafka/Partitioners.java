package dev.tarn.input.kafka;

import com.google.common.hash.Hashing;
import dev.tarn.protocol.KeyHash;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.utils.Utils;

/**
 * Finds keys that a growth has moved, by where the usual producers put a key now. It needs no memory for each key, and the key's two
 * partitions may be read by different processes. The last partition shows which rule the producers follow, since all its messages
 * were placed for the present count.
 */
final class Partitioners {
    /** Another rule agrees with the last partition's keys by a chance of at most one in two to this power. */
    private static final int PROOF_BITS = 30;

    record Keyed(byte[] messageKey, byte[] rowKey, boolean needsOrder) {}

    interface Tails {
        /** Shows the latest messages of a partition. */
        void read(int partition, Consumer<Keyed> reader);
    }

    private enum Rule {
        JAVA,
        LIBRDKAFKA;

        int place(byte[] key, int count) {
            return this == JAVA
                    ? Utils.toPositive(Utils.murmur2(key)) % count
                    : Integer.remainderUnsigned(Hashing.crc32().hashBytes(key).asInt(), count);
        }
    }

    private final int count;
    private final Tails topic;
    /** While a rule explains every message that was read, no key has moved. */
    private final Set<Rule> explaining = EnumSet.allOf(Rule.class);
    /** By partition and hash of the row's key: whether one of its latest messages needs order. */
    private final Map<Integer, Map<Long, Boolean>> tails = new HashMap<>();

    /** Those that explain all that was seen of the last partition. */
    private final Set<Rule> current = EnumSet.allOf(Rule.class);
    /** The hashes of some keys there. */
    private final Set<Long> proof = new HashSet<>();

    private boolean anyNeedsOrder;

    Partitioners(int count, Tails topic) {
        this.count = count;
        this.topic = topic;
    }

    /** The other partition that takes the key now, if there is one and the order of their messages can matter. */
    OptionalInt movedTo(Keyed message, int partition) {
        explaining.removeIf(rule -> rule.place(message.messageKey, count) != partition);
        note(message, partition);
        if (!explaining.isEmpty() || current.isEmpty()) {
            return OptionalInt.empty();
        }
        var _ = tail(count - 1);
        boolean proven = Math.pow(count, proof.size()) >= 1 << PROOF_BITS;
        for (Rule rule : current) {
            int other = rule.place(message.messageKey, count);
            if (other != partition) {
                // Too few messages to prove the rule are few enough to look the key up in.
                Boolean later = tail(other).get(KeyHash.of(message.rowKey));
                if ((proven && anyNeedsOrder) || (later != null && (later || message.needsOrder))) {
                    return OptionalInt.of(other);
                }
            }
        }
        return OptionalInt.empty();
    }

    /** After each batch, since producers may only just have begun to use the new count. */
    void forgetTails() {
        tails.clear();
    }

    private Map<Long, Boolean> tail(int partition) {
        Map<Long, Boolean> keys = tails.get(partition);
        if (keys == null) {
            List<Keyed> latest = new ArrayList<>();
            topic.read(partition, latest::add);
            keys = new HashMap<>();
            tails.put(partition, keys);
            latest.forEach(message -> note(message, partition));
        }
        return keys;
    }

    private void note(Keyed message, int partition) {
        anyNeedsOrder |= message.needsOrder;
        Map<Long, Boolean> keys = tails.get(partition);
        if (keys != null) {
            keys.merge(KeyHash.of(message.rowKey), message.needsOrder, Boolean::logicalOr);
        }
        if (partition == count - 1) {
            current.removeIf(rule -> rule.place(message.messageKey, count) != partition);
            if (proof.size() < PROOF_BITS) {
                proof.add(KeyHash.of(message.messageKey));
            }
        }
    }
}
