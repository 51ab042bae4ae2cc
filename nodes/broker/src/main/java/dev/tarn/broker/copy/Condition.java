package dev.tarn.broker.copy;

import org.apache.kafka.common.Uuid;

/** What a starting node has found out about a copy. */
public sealed interface Condition {
    /** It has all that the inventory lists. What follows that, up to {@code end}, may be saved too. */
    record Whole(Uuid topicId, long start, long end) implements Condition {}

    /** It never held a record, and is gone. */
    record Empty() implements Condition {}

    /** Saved records can't be read. */
    record Damaged(Damage damage) implements Condition {
        @Override
        public String toString() {
            return damage.toString();
        }
    }

    /** Its files are in order, but another node knows later records to be saved. */
    record Behind(String node) implements Condition {
        @Override
        public String toString() {
            return "it is older than " + node + "'s";
        }
    }

    /** It can be read up to an offset, before its saved end. */
    record EndMissing(long from) implements Condition {
        @Override
        public String toString() {
            return "its records from offset " + from + " are missing";
        }
    }

    /** Files are gone, or can't be read. */
    record Lacking(String what) implements Condition {
        @Override
        public String toString() {
            return what;
        }
    }
}
