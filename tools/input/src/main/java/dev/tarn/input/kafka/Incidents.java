package dev.tarn.input.kafka;

import com.google.common.base.Splitter;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Names a feed's incidents, so that a confirmation which stays in a service's command line covers no later one.
 *
 * @param era what offsets and ids are relative to: the topic, the dataset, and the feed's epoch and generation
 * @param ends of the topic's partitions, now
 */
record Incidents(Confirmed confirmed, Supplier<List<?>> era, Supplier<List<Long>> ends) {
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,9}):([0-9]{1,18})(?:-([0-9]{1,18}))?");

    /**
     * Empty if the feed may go on. Otherwise it must stop, and this is the option that ends its advice.
     *
     * @param facts differ from those of any other incident which this check can meet in one era
     */
    Optional<String> stopAt(Check check, Object facts) {
        String state = Check.tag(era.get(), facts);
        return confirmed.has(check, state) ? Optional.empty() : Optional.of(check.flag(state));
    }

    /**
     * The same for a message, whose state is ranges of offsets and the era, as in 0:0-511+3:1200-1900/9f3a1c2e. One broken producer spoils
     * many messages, so the advice covers all that the topic has now.
     */
    Optional<String> stopAt(Check check, int partition, long offset) {
        if (covers(check, partition, offset)) {
            return Optional.empty();
        }
        List<Long> now = ends.get();
        String ranges = IntStream.range(0, now.size())
                .filter(each -> now.get(each) > 0)
                .mapToObj(each -> each + ":" + (each == partition ? offset : 0) + "-" + (now.get(each) - 1))
                .collect(Collectors.joining("+"));
        return Optional.of(check.flag(ranges + suffix()));
    }

    boolean covers(Check check, int partition, long offset) {
        String suffix = suffix();
        return confirmed.has(check)
                || confirmed
                        .states(check)
                        .filter(state -> state.endsWith(suffix))
                        .flatMap(state ->
                                Splitter.on('+').splitToStream(state.substring(0, state.length() - suffix.length())))
                        .anyMatch(range -> contains(range, partition, offset));
    }

    private String suffix() {
        return "/" + Check.tag(era.get());
    }

    private static boolean contains(String range, int partition, long offset) {
        Matcher parts = RANGE.matcher(range);
        return parts.matches()
                && Integer.parseInt(parts.group(1)) == partition
                && Long.parseLong(parts.group(2)) <= offset
                && offset <= Long.parseLong(parts.group(parts.group(3) == null ? 2 : 3));
    }
}
