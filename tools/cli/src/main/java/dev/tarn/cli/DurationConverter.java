package dev.tarn.cli;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads lengths of time such as 90s, 6h or 1d12h. Every option of type Duration uses it. */
public final class DurationConverter implements ITypeConverter<Duration> {
    private static final Pattern TERM = Pattern.compile("(\\d{1,9})(ms|s|m|h|d|w)");
    private static final Pattern WHOLE = Pattern.compile("0|(" + TERM + "){1,6}");
    private static final Map<String, ChronoUnit> UNITS = Map.of(
            "ms", ChronoUnit.MILLIS,
            "s", ChronoUnit.SECONDS,
            "m", ChronoUnit.MINUTES,
            "h", ChronoUnit.HOURS,
            "d", ChronoUnit.DAYS,
            "w", ChronoUnit.WEEKS);

    @Override
    public Duration convert(String text) {
        if (!WHOLE.matcher(text).matches()) {
            throw new TypeConversionException("'" + text + "' is not a length of time such as 90s, 15m, 6h or 1d12h");
        }
        return TERM.matcher(text).results().map(DurationConverter::length).reduce(Duration.ZERO, Duration::plus);
    }

    private static Duration length(MatchResult term) {
        return requireNonNull(UNITS.get(term.group(2))).getDuration().multipliedBy(Long.parseLong(term.group(1)));
    }
}
