package dev.tarn.bench.peers;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Runs stores at fixed rates. CPU time for each key repeats far better than a peak rate, so it can judge one change. */
public final class Ladder {
    private final List<Step> steps;

    /** Refuses a step that it can't read. */
    public Ladder(List<String> steps) {
        this.steps = steps.stream().map(Step::parse).toList();
    }

    /** Returns a description of each step's trial. */
    public List<String> run(Stage stage) throws IOException {
        Map<Store, Trials> stores = new EnumMap<>(Store.class);
        for (Store store : steps.stream().map(Step::store).distinct().sorted().toList()) {
            stores.put(store, stage.start(store, stage.shape()));
        }
        stage.clearReadersCores();
        List<String> results = new ArrayList<>();
        for (Step step : steps) {
            results.add(requireNonNull(stores.get(step.store())).run(step, stage.scratch()));
        }
        return results;
    }
}
