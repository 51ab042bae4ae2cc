package dev.tarn.push;

import dev.tarn.client.Internal;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.push.write.StreamScan;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads saved records of one partition. It blocks. */
@Internal
public record LogRange(Log log, Topic topic, int partition) {

    public void read(long from, long to, Consumer<LogRecord> action) {
        if (from >= to) {
            return;
        }
        try (Log.Cursor cursor = open(from)) {
            for (long next = from; next < to; ) {
                List<LogRecord> records = next(cursor);
                records.stream().filter(record -> record.offset() < to).forEach(action);
                next = records.get(records.size() - 1).offset() + 1;
            }
        }
    }

    /** The first offset in [from, to) whose record passes a test that all later ones pass too, or {@code to}. */
    public long first(Predicate<LogRecord> test, long from, long to) {
        long low = from;
        long high = to;
        while (low < high) {
            long middle = (low + high) >>> 1;
            try (Log.Cursor cursor = open(middle)) {
                if (test.test(next(cursor).get(0))) {
                    high = middle;
                } else {
                    low = middle + 1;
                }
            }
        }
        return high;
    }

    private Log.Cursor open(long from) {
        return log.open(topic, partition, from, LogRecord.NO_EPOCH);
    }

    private static List<LogRecord> next(Log.Cursor cursor) {
        return StreamScan.next(cursor, "The log doesn't answer, or the version is no longer kept");
    }
}
