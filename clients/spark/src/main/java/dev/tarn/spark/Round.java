package dev.tarn.spark;

import com.google.common.base.Splitter;
import dev.tarn.push.feed.FeedEpoch;
import java.io.Serializable;
import java.util.List;

/**
 * What the marks of a driver's batches begin with. Each driver takes a higher number, since a checkpoint that was repaired
 * or put back gives the numbers of saved batches to other rows.
 *
 * @param source differs for a copy of the checkpoint, which would otherwise silence the original
 */
record Round(int feed, long epoch, int source, long number) implements Serializable {
    static Round parse(String text) {
        List<Long> parts =
                Splitter.on('-').splitToStream(text).map(Long::valueOf).toList();
        return new Round(parts.get(0).intValue(), parts.get(1), parts.get(2).intValue(), parts.get(3));
    }

    String text() {
        return feed + "-" + epoch + "-" + source + "-" + number;
    }

    boolean isOf(FeedEpoch other) {
        return feed == other.index() && epoch == other.epoch();
    }

    /** Whether that epoch has this round's marks. */
    boolean leadsTo(FeedEpoch other) {
        return other.continues(feed, epoch);
    }
}
