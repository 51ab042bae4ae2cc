package dev.tarn.input.kafka;

import static java.lang.Character.MAX_RADIX;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What a feed leaves for the next one, in the metadata of a partition's committed offset. Times are on the log's clock.
 *
 * @param origin null if Kafka's tools or an earlier release wrote the offset
 * @param caughtUpMs all messages that the partition had by then lie before the offset; 0 if unknown
 * @param intent a batch that a release before 0.4.0 began, and that isn't saved yet
 * @param round null until this release has taken the partition over
 */
record Note(
        @Nullable Origin origin,
        long caughtUpMs,
        @Nullable Intent intent,
        @Nullable Round round) {
    static final Note NONE = new Note(null, 0, null, null);

    private static final String NUMBER = "([0-9]{1,18})";
    private static final String ID = "([0-9a-z]{1,13})";
    private static final Pattern FORMAT_1 = Pattern.compile("tarn-1 writing to " + NUMBER + " until " + NUMBER);
    private static final Pattern LATER_FORMATS = Pattern.compile("tarn-(?:2|[34] dataset (\\S+) " + ID
            + " topic (\\S+) of ([0-9]{1,9})( moved)? pass " + ID + "(?: wrote " + NUMBER + ")?"
            // Release 0.3.0 could note a wait for write ids to be forgotten.
            + "(?: replaying to [0-9]+ since [0-9]+(?: after [0-9]+)?)?) caught up " + NUMBER
            + "(?: writing to " + NUMBER + " from " + NUMBER + " until " + NUMBER + ")?"
            + "(?: feed # epoch # generation # round # from # sent to #)?".replace("#", NUMBER));

    /** What is fed from what. A topic or a dataset that is made again has another id. */
    record Ends(String dataset, long datasetId, String topicId) {}

    /**
     * @param partitions for how many the messages from the offset on were produced; see {@link Growth}
     * @param moved whether the feed has stopped at a key in two partitions
     * @param wroteMs when the group last saved a batch with messages of the partition; 0 if never
     */
    record Origin(Ends ends, int partitions, boolean moved, long wroteMs) {}

    /** The messages below {@code end} were first sent at {@code fromMs}, and can count only before {@code untilMs}. */
    record Intent(long end, long fromMs, long untilMs) {}

    /**
     * One reading of a partition, in which each message counts once. Moving the offset begins another.
     *
     * @param generation the offset holds only in this one
     * @param start the offset of its first message
     * @param sentTo messages below this may have been sent
     */
    record Round(int feed, long epoch, long generation, long number, long start, long sentTo) {
        Round(FeedEpoch feed, long number, long start, long sentTo) {
            this(feed.index(), feed.epoch(), feed.generation(), number, start, sentTo);
        }

        boolean isOf(FeedEpoch other) {
            return other.continues(feed, epoch);
        }

        Round sendingTo(long end) {
            return new Round(feed, epoch, generation, number, start, Math.max(sentTo, end));
        }
    }

    static Note parse(TopicPartition source, String text) {
        if (text.isEmpty()) {
            return NONE;
        }
        Matcher old = FORMAT_1.matcher(text);
        if (old.matches()) {
            return new Note(null, 0, new Intent(number(old, 1), number(old, 2), number(old, 2)), null);
        }
        Matcher parts = LATER_FORMATS.matcher(text);
        if (!parts.matches()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source + " is from another program or a newer Tarn: '" + text + "'");
        }
        return new Note(
                parts.group(1) == null
                        ? null
                        : new Origin(
                                new Ends(parts.group(1), id(parts, 2), parts.group(3)),
                                (int) number(parts, 4),
                                parts.group(5) != null,
                                parts.group(7) == null ? 0 : number(parts, 7)),
                number(parts, 8),
                parts.group(9) == null ? null : new Intent(number(parts, 9), number(parts, 10), number(parts, 11)),
                parts.group(12) == null
                        ? null
                        : new Round(
                                (int) number(parts, 12),
                                number(parts, 13),
                                number(parts, 14),
                                number(parts, 15),
                                number(parts, 16),
                                number(parts, 17)));
    }

    /** Whether no feed is known to have written up to this offset, as when Kafka's tools have set it. */
    boolean isUnfed() {
        return equals(NONE) || (origin != null && origin.wroteMs == 0 && sentTo() == (round == null ? 0 : round.start));
    }

    /** The end of the last batch that was begun, if that is known. */
    long sentTo() {
        return Math.max(intent == null ? 0 : intent.end, round == null ? 0 : round.sentTo);
    }

    /** The latest time at which the feed is known to have run. */
    long ranAtMs() {
        return Math.max(caughtUpMs, intent == null ? 0 : intent.fromMs);
    }

    String text() {
        return (origin == null
                        ? "tarn-2"
                        : "tarn-4 dataset " + origin.ends.dataset + " " + text(origin.ends.datasetId) + " topic "
                                + origin.ends.topicId + " of " + origin.partitions + (origin.moved ? " moved" : "")
                                + " pass 0"
                                + (origin.wroteMs == 0 ? "" : " wrote " + origin.wroteMs))
                + " caught up " + caughtUpMs
                + (intent == null
                        ? ""
                        : " writing to " + intent.end + " from " + intent.fromMs + " until " + intent.untilMs)
                + (round == null
                        ? ""
                        : " feed " + round.feed + " epoch " + round.epoch + " generation " + round.generation
                                + " round " + round.number + " from " + round.start + " sent to " + round.sentTo);
    }

    static String text(long id) {
        return Long.toUnsignedString(id, MAX_RADIX);
    }

    private static long id(Matcher parts, int group) {
        return Long.parseUnsignedLong(parts.group(group), MAX_RADIX);
    }

    private static long number(Matcher parts, int group) {
        return Long.parseLong(parts.group(group));
    }
}
