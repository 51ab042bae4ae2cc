package dev.tarn.push;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.records.FilledCells;
import dev.tarn.records.Schemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;

/**
 * Keeps a push from serving nulls where the served push has values, as after a failed join. Each full push's manifest has the share of
 * its rows that fill each column, so a confirmed change holds up no later push. See journal/null-shares.md.
 */
final class NullShares {
    /** With fewer values at stake than this, chance alone could halve a share. */
    private static final int LEAST_VALUES = 100;
    /** A sparser column may swing from night to night, and is refused only if it has no value left. */
    private static final int STEADY_PERCENT = 10;

    private final Schemas planned;
    private final long rows;
    private final long[] filled;

    NullShares(Schemas planned, Collection<CellCounter.Counts> tasks) {
        this.planned = planned;
        rows = tasks.stream().mapToLong(CellCounter.Counts::rows).sum();
        filled = new long[rows == 0 ? 0 : planned.newestValue().getFields().size()];
        for (CellCounter.Counts task : tasks) {
            if (task.rows() > 0) {
                long[] moved = FilledCells.inNewest(planned, task.schemaId(), Longs.toArray(task.filled()));
                Arrays.setAll(filled, i -> filled[i] + moved[i]);
            }
        }
    }

    /** For the manifest. Empty if there are too few rows to hold the next push to. */
    List<Integer> percents() {
        return rows < LEAST_VALUES
                ? List.of()
                : Arrays.stream(filled).mapToObj(this::percent).toList();
    }

    /** @param lacked the columns whose lack has passed a check of its own */
    void requireLikeServed(Dataset dataset, Set<String> lacked) {
        Manifest served = States.pushBeneath(
                        dataset, States.currentVersion(dataset).getPushId())
                .orElse(Push.getDefaultInstance())
                .getManifest();
        if (served.getFilledPercentsCount() == 0 || rows == 0) {
            return;
        }
        long[] before =
                FilledCells.inNewest(planned, served.getSchemaId(), Longs.toArray(served.getFilledPercentsList()));
        List<String> emptied = new ArrayList<>();
        for (Schema.Field field : planned.newestValue().getFields()) {
            long was = before[field.pos()];
            long now = filled[field.pos()];
            long expected = rows * was / 100;
            if (expected >= LEAST_VALUES
                    && (was >= STEADY_PERCENT ? now < expected / 2 : now == 0)
                    && !lacked.contains(field.name())) {
                emptied.add("'" + field.name() + "' " + (100 - percent(now)) + "% (served: " + (100 - was) + "%)");
            }
        }
        if (!emptied.isEmpty()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The push has far more nulls than the served one, in " + emptied.size()
                            + (emptied.size() == 1 ? " column: " : " columns: ")
                            + Ascii.truncate(String.join(", ", emptied), 600, "...")
                            + ". Nothing was served. If the rows are right, add "
                            + Check.NULL_SHARE.flagOrSparkOption(
                                    States.currentVersion(dataset).getNumber()));
        }
    }

    private int percent(long cells) {
        return (int) (cells * 100 / rows);
    }
}
