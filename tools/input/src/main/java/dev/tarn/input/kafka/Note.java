package dev.tarn.input.kafka;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What a feed leaves for the next one, in the metadata of a partition's committed offset. Times are on the log's clock.
 *
 * @param caughtUpMs all messages that the partition had by then lie before the offset; 0 if unknown
 * @param intent the batch that starts at the offset, if some of it may have been written
 */
record Note(long caughtUpMs, @Nullable Intent intent) {
    private static final String NUMBER = "([0-9]{1,18})";
    private static final Pattern FORMAT_1 = Pattern.compile("tarn-1 writing to " + NUMBER + " until " + NUMBER);
    private static final Pattern FORMAT_2 = Pattern.compile(
            "tarn-2 caught up " + NUMBER + "(?: writing to " + NUMBER + " from " + NUMBER + " until " + NUMBER + ")?");

    /** The messages below {@code end} were first sent at {@code fromMs}, and can count only before {@code untilMs}. */
    record Intent(long end, long fromMs, long untilMs) {}

    static Note parse(TopicPartition source, String text) {
        if (text.isEmpty()) {
            return new Note(0, null);
        }
        Matcher old = FORMAT_1.matcher(text);
        if (old.matches()) {
            return new Note(0, new Intent(number(old, 1), number(old, 2), number(old, 2)));
        }
        Matcher parts = FORMAT_2.matcher(text);
        if (!parts.matches()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The group's offset of " + source + " is from another program or a newer Tarn: '" + text + "'");
        }
        return new Note(
                number(parts, 1),
                parts.group(2) == null ? null : new Intent(number(parts, 2), number(parts, 3), number(parts, 4)));
    }

    String text() {
        return "tarn-2 caught up " + caughtUpMs
                + (intent == null
                        ? ""
                        : " writing to " + intent.end + " from " + intent.fromMs + " until " + intent.untilMs);
    }

    private static long number(Matcher parts, int group) {
        return Long.parseLong(parts.group(group));
    }
}
