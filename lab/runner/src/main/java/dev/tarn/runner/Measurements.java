package dev.tarn.runner;

import static java.util.stream.Collectors.groupingBy;

import dev.tarn.runner.Execution.Outcome;
import dev.tarn.runner.Result.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What each job used when it last passed, as scripts/test-costs.txt records it. */
record Measurements(Map<String, Usage> byGroup) {
    static final String FILE = "scripts/test-costs.txt";

    private static final String HEADER = """
            # What each job of `./tarn test` has used, with all its processes and parts. The runner books cores and memory by this.
            # Don't edit it. Each run leaves a new test-costs.txt beside its logs: copy that here, best from CI on a quiet machine.
            # seconds    cpu megabytes  job
            """;

    static Measurements read(Path file) throws IOException {
        Map<String, Usage> byGroup = new TreeMap<>();
        for (List<String> words : Plan.table(file)) {
            byGroup.put(
                    words.get(3),
                    new Usage(
                            Double.parseDouble(words.get(0)),
                            Double.parseDouble(words.get(1)),
                            Long.parseLong(words.get(2))));
        }
        return new Measurements(byGroup);
    }

    Optional<Usage> of(String group) {
        return Optional.ofNullable(byGroup.get(group));
    }

    /** Takes the figures of the jobs that passed in all their parts, and drops those of jobs that no longer exist. */
    Measurements updated(List<Outcome> outcomes, Set<String> existing) {
        Map<String, Usage> next = new TreeMap<>(byGroup);
        outcomes.stream().collect(groupingBy(outcome -> outcome.job().group())).forEach((group, parts) -> {
            if (parts.stream().allMatch(part -> part.count(Status.FAILED) == 0)) {
                parts.stream()
                        .map(Outcome::usage)
                        .reduce(Usage::plus)
                        .filter(Usage::isMeasured)
                        .ifPresent(usage -> next.put(group, usage));
            }
        });
        next.keySet().retainAll(existing);
        return new Measurements(next);
    }

    void write(Path file) throws IOException {
        StringBuilder text = new StringBuilder(HEADER);
        byGroup.forEach((group, usage) -> text.append(String.format(
                Locale.ROOT, "%9.0f %6.0f %9d  %s%n", usage.seconds(), usage.cpuSeconds(), usage.megabytes(), group)));
        Files.writeString(file, text);
    }
}
