package dev.tarn.client.overload;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.client.read.Batch;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.runtime.Loop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * A dataset's {@link ReadLimit}, and one more for each prefix that has lately had a large share of the reads. All reads
 * of a prefix go to the same few servers. When those are slow or refuse them, other prefixes must not wait behind them.
 * Thread-safe.
 */
public final class ReadLimits {
    private static final int SAMPLE_READS = 2048;

    /** Under 1% of the sample, since on a thousand servers that is already more than three of them usually get. */
    private static final int POPULAR_READS = 16;

    /** Few, as each adds to what the client may have under way when all servers are overloaded. */
    private static final int MOST_POPULAR = 8;

    /** So many get a limit at once, even beyond those few, before their refusals have spent the others' retries. */
    private static final int HOT_READS = SAMPLE_READS / MOST_POPULAR / 2;

    private final Loop loop;
    private final ReadLimit shared;
    private final Multiset<Long> sample = HashMultiset.create();
    private Map<Long, ReadLimit> popular = new HashMap<>();

    public ReadLimits(Loop loop) {
        this.loop = loop;
        shared = new ReadLimit(loop);
    }

    public ReadLimit of(Batch batch) {
        if (batch.dataset.getSpec().getPlacingColumns() == 0 || batch.keys.length == 0) {
            return shared;
        }
        byte[] key = batch.keys[0];
        return ofPrefix(KeyPlacement.of(batch.dataset.getSpec()).prefixHash(key, 0, key.length));
    }

    private synchronized ReadLimit ofPrefix(Long prefix) {
        if (sample.size() == SAMPLE_READS) {
            keepMostPopular();
        }
        int before = sample.add(prefix, 1);
        if (before == HOT_READS || (before == POPULAR_READS && popular.size() < MOST_POPULAR)) {
            popular.computeIfAbsent(prefix, unused -> new ReadLimit(loop));
        }
        return popular.getOrDefault(prefix, shared);
    }

    private void keepMostPopular() {
        Map<Long, ReadLimit> before = popular;
        popular = sample.elementSet().stream()
                .filter(prefix -> sample.count(prefix) >= POPULAR_READS)
                .sorted(Comparator.comparingInt(sample::count).reversed())
                .limit(MOST_POPULAR)
                .collect(toMap(
                        prefix -> prefix,
                        prefix -> requireNonNullElseGet(before.get(prefix), () -> new ReadLimit(loop))));
        sample.clear();
    }
}
