package dev.tarn.client;

import com.google.common.collect.Comparators;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The scores of a batch's records. Version and lag are as in {@link ReadResult}.
 *
 * @param values in the order of the keys, with null where the key is absent or its vector is null
 */
public record Scores(List<@Nullable Float> values, long version, long lagMs) {
    /** A score, and the index of its key in the request. */
    public record Ranked(int index, float score) {}

    private static final Comparator<Ranked> BEST_FIRST =
            Comparator.comparingDouble(Ranked::score).reversed().thenComparingInt(Ranked::index);

    /** Decodes a raw read with a {@code View.Score}. */
    public static Scores of(ReadResult<byte[]> raw) {
        List<@Nullable Float> scores = new ArrayList<>(raw.values().size());
        for (byte[] value : raw.values()) {
            scores.add(
                    value == null || value.length == 0
                            ? null
                            : ByteBuffer.wrap(value).getFloat());
        }
        return new Scores(Collections.unmodifiableList(scores), raw.version(), raw.lagMs());
    }

    /** The k highest scores, best first. Keys without a score, or with NaN, are left out. */
    public List<Ranked> top(int k) {
        if (k < 0) {
            throw new TarnException(ErrorCode.INVALID, "The k of a top-k can't be negative: " + k);
        }
        List<Ranked> ranked = new ArrayList<>(values.size());
        for (int index = 0; index < values.size(); index++) {
            Float score = values.get(index);
            if (score != null && !score.isNaN()) {
                ranked.add(new Ranked(index, score));
            }
        }
        return ranked.stream().collect(Comparators.least(Math.min(k, ranked.size()), BEST_FIRST));
    }
}
