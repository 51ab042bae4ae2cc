package dev.tarn.push.feed;

import dev.tarn.proto.Feed;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.RunHistory;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps the runs that are sent after a restore or a loss in their order, since a run shuts out all lower ones. A run passes if it is known to be
 * the first that the rows lack. Otherwise the user must say so.
 */
record RunOrder(Feed feed, RunHistory history, long run) {
    /** The position of rows that may lack any run, of which the first is unknown. */
    static final List<Long> UNKNOWN = List.of(RunHistory.START);

    /** Whether every partition has all runs before this one, given their marks. */
    boolean isNext(List<List<Long>> marks) {
        List<Long> lowest = Collections.min(marks, MarkTable.ORDER);
        if (lowest.isEmpty()) {
            return !feed.getRun().hasUnmarkedThrough() && history.areNeighbours(RunHistory.START, run);
        }
        return lowest.get(0) >= run || (isWhole(lowest) && history.areNeighbours(lowest.get(0), run));
    }

    /**
     * Throws unless the run is the next, or the user has confirmed it.
     *
     * @param prefix tells the confirmation from another one about the same run
     */
    void require(List<List<Long>> marks, String prefix, Confirmed confirmed) {
        List<Long> lowest = Collections.min(marks, MarkTable.ORDER);
        boolean hasNone = lowest.isEmpty() || lowest.equals(UNKNOWN);
        Object reached = hasNone ? "start" : lowest.get(0);
        if (isNext(marks) || confirmed.has(Check.UNFINISHED_INPUT, prefix + reached)) {
            return;
        }
        String from = hasNone ? "its first run" : (isWhole(lowest) ? "the run after " : "run ") + reached;
        OptionalLong next = firstMissing(lowest);
        throw FileRun.refusal(
                feed,
                (next.isPresent() ? "lacks" : "may lack") + " rows since a loss or a restore, from " + from
                        + " on. Write those runs again in their order, since run " + run
                        + " would shut the earlier ones out. "
                        + (next.isPresent()
                                ? "The first is run " + next.getAsLong()
                                        + ". To go on without it and all others before run " + run
                                : "Nothing says which is the first. If it is run " + run
                                        + ", or to go on without the others")
                        + ", add " + Check.UNFINISHED_INPUT.flag(prefix + reached));
    }

    private OptionalLong firstMissing(List<Long> lowest) {
        if (lowest.equals(UNKNOWN) || (lowest.isEmpty() && feed.getRun().hasUnmarkedThrough())) {
            return OptionalLong.empty();
        }
        if (lowest.isEmpty()) {
            return history.after(RunHistory.START);
        }
        return isWhole(lowest) ? history.after(lowest.get(0)) : OptionalLong.of(lowest.get(0));
    }

    private static boolean isWhole(List<Long> position) {
        return position.equals(FileRuns.end(position.get(0)));
    }
}
