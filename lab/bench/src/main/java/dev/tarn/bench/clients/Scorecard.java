package dev.tarn.bench.clients;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;

/** The worst figures of a run's episodes, by their names in its JSON. A figure that no part measured is left out. */
final class Scorecard {
    private final Map<String, Double> worst = new LinkedHashMap<>();
    private final Map<String, Long> sums = new LinkedHashMap<>();
    private final List<Episode> episodes = new ArrayList<>();

    /** Of an episode in which no read may be slow or fail. */
    void addFault(Episode episode) {
        addVisitors(episode.crowd());
        addQuiet(episode);
    }

    /** They count as the crowd does. */
    void addVisitors(Episode.Reads reads) {
        keep("worst_p99_ms", reads.p99Ms(), Math::max);
        sums.merge("failed", reads.failed(), Long::sum);
        sums.merge("late", reads.late(), Long::sum);
    }

    /** The crowd's excess is meant to fail, so only the quiet reader's figures count. */
    void addOverload(Episode episode, double answeredAtOnset) {
        keep("overload_onset_share", Math.round(100 * answeredAtOnset) / 100.0, Math::min);
        addQuiet(episode);
    }

    /** Every reader's reads may fail for a while. */
    void addBlackout(Episode episode, double secondsUntilLastFailure) {
        keep("blackout_seconds", Math.round(10 * secondsUntilLastFailure) / 10.0, Math::max);
        episodes.add(episode);
    }

    private void addQuiet(Episode episode) {
        keep("quiet_p99_ms", episode.quiet().p99Ms(), Math::max);
        sums.merge("quiet_failed", episode.quiet().failed(), Long::sum);
        sums.merge("quiet_late", episode.quiet().late(), Long::sum);
        episodes.add(episode);
    }

    private void keep(String name, double value, DoubleBinaryOperator worse) {
        worst.merge(name, value, worse::applyAsDouble);
    }

    Map<String, Object> figures() {
        Map<String, Object> figures = new LinkedHashMap<>(worst);
        figures.putAll(sums);
        if (!episodes.isEmpty()) {
            figures.put(
                    "doubtful",
                    episodes.stream()
                            .filter(Episode::doubtful)
                            .map(Episode::name)
                            .toList());
            figures.put("episodes", episodes);
        }
        return figures;
    }
}
