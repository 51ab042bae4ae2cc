package dev.tarn.protocol;

import dev.tarn.proto.SealPush;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The checks that a user has lifted. Each has a name, so that a harmless confirmation in a scheduled job leaves the others on. */
public record Confirmed(Set<Check> checks) implements Serializable {
    public static final Confirmed NONE = of();
    public static final Confirmed ALL = of(Check.values());

    public Confirmed {
        checks = Set.copyOf(checks);
    }

    public static Confirmed of(Check... checks) {
        return of(Arrays.stream(checks));
    }

    /** Names that only a later release knows are of checks that this one doesn't make. */
    public static Confirmed of(SealPush seal) {
        return of(Arrays.stream(Check.values())
                .filter(check ->
                        seal.getConfirmed() || seal.getConfirmedChecksList().contains(check.label())));
    }

    private static Confirmed of(Stream<Check> checks) {
        return new Confirmed(checks.collect(Collectors.toSet()));
    }

    /** Takes names with commas between them, or "true" for all and "false" for none. Throws INVALID for anything else. */
    public static Confirmed parse(String text) {
        String names = text.strip().toLowerCase(Locale.ROOT);
        return switch (names) {
            case "true" -> ALL;
            case "false" -> NONE;
            default -> of(Arrays.stream(names.split(",", -1)).map(String::strip).map(Confirmed::named));
        };
    }

    private static Check named(String name) {
        return Arrays.stream(Check.values())
                .filter(check -> check.label().equals(name))
                .findAny()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.INVALID,
                        "There is no check '" + name + "' to confirm. The checks are "
                                + Arrays.stream(Check.values())
                                        .map(Check::label)
                                        .collect(Collectors.joining(", "))));
    }

    public boolean has(Check check) {
        return checks.contains(check);
    }

    public Confirmed and(Confirmed others) {
        return of(Stream.concat(checks.stream(), others.checks.stream()));
    }

    public Confirmed and(Check... others) {
        return and(of(others));
    }

    /** A controller of release 0.4.0 knows only all or none, and takes any other choice for none. */
    public SealPush.Builder addTo(SealPush.Builder seal) {
        return equals(ALL)
                ? seal.setConfirmed(true)
                : seal.addAllConfirmedChecks(
                        checks.stream().sorted().map(Check::label).toList());
    }
}
