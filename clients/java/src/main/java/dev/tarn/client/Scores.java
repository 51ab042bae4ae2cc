package dev.tarn.client;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The scores of a batch's records. Version, lag and label are as in {@link ReadResult}.
 *
 * @param values in the order of the keys, with null where the key is absent or its vector is null
 * @param keys as they are stored, so that two spellings of one key are equal
 */
public record Scores(
        List<@Nullable Float> values,
        List<ByteBuffer> keys,
        long version,
        long lagMs,
        @Nullable String label) {
    /** A score, and the index at which the request first names its key. */
    public record Ranked(int index, float score) {}

    private static final Comparator<Ranked> BEST_FIRST =
            Comparator.comparingDouble(Ranked::score).reversed().thenComparingInt(Ranked::index);

    public Scores(List<@Nullable Float> values, List<ByteBuffer> keys, long version, long lagMs) {
        this(values, keys, version, lagMs, null);
    }

    /** Decodes a raw read of these encoded keys with a {@code View.Score}. */
    public static Scores of(ReadResult<byte[]> raw, List<byte[]> keys) {
        List<@Nullable Float> scores = new ArrayList<>(raw.values().size());
        for (byte[] value : raw.values()) {
            scores.add(decode(value));
        }
        return new Scores(
                Collections.unmodifiableList(scores),
                Lists.transform(keys, ByteBuffer::wrap),
                raw.version(),
                raw.lagMs(),
                raw.label());
    }

    /** One value of such a read. */
    public static @Nullable Float decode(byte @Nullable [] value) {
        return value == null || value.length == 0
                ? null
                : ByteBuffer.wrap(value).getFloat();
    }

    /** The k keys with the highest scores, best first, and each once. Keys without a score, or with NaN, are left out. */
    public List<Ranked> top(int k) {
        if (k < 0) {
            throw new TarnException(ErrorCode.INVALID, "The k of a top-k can't be negative: " + k);
        }
        List<Ranked> ranked = new ArrayList<>(values.size());
        Set<ByteBuffer> named = new HashSet<>();
        for (int index = 0; index < values.size(); index++) {
            Float score = values.get(index);
            if (named.add(keys.get(index)) && score != null && !score.isNaN()) {
                ranked.add(new Ranked(index, score));
            }
        }
        return ranked.stream().collect(Comparators.least(Math.min(k, ranked.size()), BEST_FIRST));
    }
}
