package dev.tarn.verify.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/** What a scenario demands beyond the promises. Each is judged at the end, when the history has been checked. */
public final class Demands {
    /** With fewer cores, the cluster's 21 processes wait for each other more than for any timeout. */
    private static final int CORES_FOR_TIMING = 8;

    private final List<Function<Figures, Finding>> demands = new ArrayList<>();

    public void that(String demand, boolean met, String measured) {
        demands.add(figures -> Finding.of(demand, met, measured));
    }

    public void count(String demand, ToLongFunction<Figures> measure, LongPredicate met) {
        demands.add(figures -> {
            long measured = measure.applyAsLong(figures);
            return Finding.of(demand, met.test(measured), "%,d".formatted(measured));
        });
    }

    public void none(String demand, ToLongFunction<Figures> measure) {
        count(demand, measure, measured -> measured == 0);
    }

    public void within(String demand, long limitMs, ToLongFunction<Figures> measureMs) {
        timed(figures -> {
            long measuredMs = measureMs.applyAsLong(figures);
            return Finding.of(
                    demand + " within " + limitMs / 1000 + " s", measuredMs <= limitMs, "%,d ms".formatted(measuredMs));
        });
    }

    void timed(Function<Figures, Finding> demand) {
        boolean binding = Runtime.getRuntime().availableProcessors() >= CORES_FOR_TIMING;
        demands.add(demand.andThen(found -> found.status() == Finding.Status.FAILED && !binding
                ? new Finding(found.demand(), Finding.Status.SLOW, found.measured())
                : found));
    }

    void notRun(String reason) {
        demands.add(figures -> new Finding("Every fault is caused", Finding.Status.NOT_RUN, reason));
    }

    List<Finding> judge(Figures figures) {
        return demands.stream().map(demand -> demand.apply(figures)).distinct().toList();
    }
}
