package dev.tarn.server.read;

import com.google.common.collect.Comparators;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.ListedKeys;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.RowsCodec;
import dev.tarn.protocol.get.View;
import dev.tarn.records.RowOrder;
import dev.tarn.server.read.PartitionReads.Held;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link BatchRead} needs to list a prefix's rows: {@link #begin}, then {@link #expand} or {@link #refuse}, the look-ups, perhaps
 * {@link #rank}, and {@link #write}. The batch-get answers each candidate as it would any key, and this keeps the answers that are rows.
 */
final class ListRead {
    private static final int[] NO_KEYS = {};

    /** Ranking takes about 0.6 µs a row, and a network thread has a millisecond for a read. */
    private static final int QUICKLY_RANKED = 1_500;

    private final Candidates candidates = new Candidates();
    private final ListedKeys keys = candidates.keys;
    private final ByteBuf scratch = Unpooled.buffer();
    private final BitSet absent = new BitSet();

    /** As {@link BatchRead#prefix} gave it before the candidates took the prefix's place. */
    long prefix;

    private @Nullable Outcome refusal;
    private @Nullable Postponed postponed;

    /** The highest of the answers so far. */
    private long position;

    /** The rows to send, in order. Null for all, as they come. */
    private int @Nullable [] chosen;

    /** By candidate, the position of the answer by which it was ranked. */
    private long[] rankedAt = {};

    /** Writes a candidate's answer to the buffer that it was made for. True if that stands for an entry which goes out as stored. */
    @FunctionalInterface
    interface Answerer extends IntPredicate {}

    void begin(RequestCodec request, KeyPlacement placement) {
        refusal = null;
        postponed = null;
        chosen = null;
        if (request.count() == 1) {
            keys.begin(request.keyBytes(), request.keyOffset(0), request.keyLength(0));
        }
        if (request.count() != 1
                || placement.prefixLength(keys.prefix(), 0, keys.prefix().length) != request.keyLength(0)) {
            throw new TarnException(
                    ErrorCode.INVALID, "A list takes one prefix, which is exactly the dataset's --place-by columns");
        }
    }

    /** Leaves the request without keys. */
    void refuse(RequestCodec request, Outcome cause) {
        refusal = cause;
        keys.clear();
        request.replacePrefix(keys);
    }

    /**
     * Puts the candidates in the prefix's place. False if there is no answer here and now.
     *
     * @param lowestPosition what the answer must name even without a candidate
     */
    boolean expand(RequestCodec request, Held held, ReadTier tier, long lowestPosition) {
        position = lowestPosition;
        try {
            if (candidates.gather(held, tier)) {
                if (tier.mustNotWait()
                        && keys.count() > QUICKLY_RANKED
                        && request.view() instanceof View.Rows rows
                        && rows.isRanked()) {
                    throw new Postponed(tier == ReadTier.DISK ? ReadTier.WAITING : ReadTier.RANKING);
                }
                request.replacePrefix(keys);
                return true;
            }
        } catch (Postponed later) {
            postponed = later;
        }
        refuse(request, Outcome.NOT_SERVING);
        return false;
    }

    /** Throws {@link Postponed} if the candidates must be gathered elsewhere. */
    void checkGathered() {
        if (postponed != null) {
            throw postponed;
        }
    }

    /** For the answers by which rows are ranked. */
    ByteBuf scratch() {
        return scratch;
    }

    /** Chooses the rows to send. The answerer writes the view that the order needs to the {@link #scratch}. */
    void rank(View.Rows rows, RowOrder order, Answerer answerer) {
        rankedAt = rankedAt.length < keys.count() ? new long[keys.count()] : rankedAt;
        List<RowOrder.Ranked> ranked = new ArrayList<>(keys.count());
        for (int key = 0; key < keys.count() && refusal == null; key++) {
            scratch.clear();
            var _ = answerer.test(key);
            if (isRow(scratch, 0)) {
                rankedAt[key] = RowsCodec.positionAt(scratch, 0);
                byte[] viewed = new byte[RowsCodec.lengthAt(scratch, 0)];
                scratch.getBytes(scratch.writerIndex() - viewed.length, viewed);
                RowOrder.Ranked row = order.rank(key, keys.copyOf(key), viewed);
                if (row != null) {
                    ranked.add(row);
                }
            }
        }
        scratch.clear().capacity(Math.min(scratch.capacity(), 1 << 16));
        int limit = rows.limit() == View.Rows.ALL ? ranked.size() : Math.min(rows.limit(), ranked.size());
        chosen = refusal != null
                ? NO_KEYS
                : ranked.stream().collect(Comparators.least(limit, order)).stream()
                        .mapToInt(row -> row.index)
                        .toArray();
    }

    /** Null unless the rows have been ranked. */
    int @Nullable [] chosen() {
        return chosen;
    }

    /** At most what {@link #write} adds to the answers. */
    int overheadBytes() {
        return RowsCodec.HEAD_BYTES + keys.start(keys.count());
    }

    /**
     * Writes the list's one answer.
     *
     * @param start where that begins. The buffer has room for its head, and then holds the stored entries
     */
    void write(ByteBuf out, int start, int entryBytes, Answerer answerer, ReadTier tier) {
        int rows = chosen == null ? writeAll(out, answerer) : writeChosen(out, chosen, answerer, tier);
        if (refusal != null) {
            ReplyCodec.writeAnswerHead(out.writerIndex(start), refusal, 0, 0);
            return;
        }
        int keysStart = out.writerIndex();
        if (chosen != null) {
            for (int key : chosen) {
                writeKeys(out, key, key + 1);
            }
        } else {
            for (int from = absent.nextClearBit(0); from < keys.count(); ) {
                int to = absent.nextSetBit(from) < 0 ? keys.count() : absent.nextSetBit(from);
                writeKeys(out, from, to);
                from = absent.nextClearBit(to);
            }
        }
        RowsCodec.writeHead(out, start, position, rows, entryBytes, keysStart);
    }

    private int writeAll(ByteBuf out, Answerer answerer) {
        absent.clear();
        for (int key = 0; key < keys.count(); key++) {
            int at = out.writerIndex();
            if (!answerer.test(key) && !isRow(out, at)) {
                absent.set(key);
                out.writerIndex(at);
            }
        }
        return keys.count() - absent.cardinality();
    }

    private int writeChosen(ByteBuf out, int[] rows, Answerer answerer, ReadTier tier) {
        for (int key : rows) {
            int at = out.writerIndex();
            var _ = answerer.test(key);
            boolean same = isRow(out, at) && RowsCodec.positionAt(out, at) == rankedAt[key];
            if (!same && refusal == null) {
                // The row has changed since it was ranked, and might now be out of order.
                throw new Postponed(tier.mustNotWait() ? ReadTier.WAITING : tier);
            }
        }
        return rows.length;
    }

    /** Notes the answer that has just been written. An absent key's position counts, or a replica that lags could bring its row back. */
    private boolean isRow(ByteBuf answers, int at) {
        Outcome outcome = RowsCodec.outcomeAt(answers, at);
        refusal = outcome.isRefusal() ? outcome : refusal;
        position = Math.max(position, RowsCodec.positionAt(answers, at));
        return outcome == Outcome.FOUND;
    }

    private void writeKeys(ByteBuf out, int from, int to) {
        out.writeBytes(keys.bytes(), keys.start(from), keys.start(to) - keys.start(from));
    }
}
