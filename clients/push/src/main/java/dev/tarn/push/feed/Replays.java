package dev.tarn.push.feed;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hashing;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.protocol.rules.FeedRules;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A feed remembers its replays, so that offsets which stay in a service's command line begin no second one. */
public final class Replays {
    /** The entry among the feeds that remembers what those of another dataset's backup had done. */
    public static final String OF_BACKUP = FeedRules.UNNAMED + "backup";

    private static final int KEPT = 1_000;

    private Replays() {}

    public static boolean hasBegun(FeedOrBuilder feed, List<Long> offsets) {
        return feed.getReplayFromList().equals(offsets)
                || feed.getEarlierReplaysList().contains(hash(offsets));
    }

    /** The hashes of the latest replays that these feeds have had, with their current ones. */
    public static List<Long> of(FeedOrBuilder... feeds) {
        Set<Long> all = new LinkedHashSet<>();
        for (FeedOrBuilder feed : feeds) {
            all.addAll(feed.getEarlierReplaysList());
            if (feed.getReplayFromCount() > 0) {
                all.add(hash(feed.getReplayFromList()));
            }
        }
        return all.stream().skip(Math.max(0, all.size() - KEPT)).toList();
    }

    private static long hash(List<Long> offsets) {
        return Hashing.murmur3_128()
                .hashObject(offsets, Funnels.sequentialFunnel(Funnels.longFunnel()))
                .asLong();
    }
}
