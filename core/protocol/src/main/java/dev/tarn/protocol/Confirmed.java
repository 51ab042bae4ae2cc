package dev.tarn.protocol;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.tarn.proto.SealPush;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The checks that a user has lifted. All that users give goes through {@link #parse}, which lifts a check about an incident only for the
 * state that it names. So a confirmation that stays in a job covers nothing new.
 *
 * @param checks lifted whatever the state
 */
public record Confirmed(Set<Check> checks, Set<Incident> incidents) implements Serializable {
    public static final Confirmed NONE = of();

    /** For pushes whose rows Tarn itself vouches for, such as a restore's. */
    public static final Confirmed ALL = of(Check.values());

    public record Incident(Check check, String state) implements Serializable {}

    public Confirmed {
        checks = Set.copyOf(checks);
        incidents = Set.copyOf(incidents);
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
        return new Confirmed(checks.collect(Collectors.toSet()), Set.of());
    }

    /** Takes NAME or NAME@STATE, several with commas between them, or "false" for none. Throws INVALID for anything else. */
    public static Confirmed parse(String text) {
        if (text.strip().equalsIgnoreCase("false")) {
            return NONE;
        }
        return Splitter.on(',')
                .trimResults()
                .splitToStream(text)
                .map(Confirmed::parseOne)
                .reduce(NONE, Confirmed::and);
    }

    private static Confirmed parseOne(String text) {
        List<String> parts = Splitter.on('@').limit(2).splitToList(text);
        Check check = named(parts.get(0).toLowerCase(Locale.ROOT));
        if (check.scope() == Check.Scope.STANDING) {
            if (parts.size() > 1) {
                throw invalid("The check '" + check.label() + "' takes no state. Give " + check.flagOrSparkOption());
            }
            return of(check);
        }
        String state = parts.size() > 1 ? parts.get(1) : "";
        if (state.isEmpty() || (check.scope() == Check.Scope.VERSION && !state.matches("0|[1-9][0-9]*"))) {
            throw invalid("The check '" + check.label() + "' is about one incident, so it is confirmed as "
                    + check.label() + (check.scope() == Check.Scope.VERSION ? "@VERSION" : "@STATE")
                    + ". Nothing was done. Leave it out, and if the check stops the run, give what its refusal prints");
        }
        return new Confirmed(Set.of(), Set.of(new Incident(check, state)));
    }

    private static Check named(String name) {
        if (name.isEmpty() || name.equals("true")) {
            throw invalid("A confirmation must name its check, or it would also let an empty or broken input through."
                    + " Nothing was done. Leave it out, and if a check stops the run, give what its refusal prints");
        }
        if (name.equals("tombstone-times") || name.equals("merged-tombstones")) {
            throw invalid(
                    "There is no check '" + name + "' any more. Nothing was done. Leave it out, and give `tarn ingest`"
                            + " --tombstones=timestamp if each tombstone's timestamp is the time of its delete");
        }
        return Arrays.stream(Check.values())
                .filter(check -> check.label().equals(name))
                .findAny()
                .orElseThrow(() -> invalid("There is no check '" + name + "' to confirm. The checks are "
                        + Arrays.stream(Check.values()).map(Check::label).collect(Collectors.joining(", "))));
    }

    private static TarnException invalid(String message) {
        return new TarnException(ErrorCode.INVALID, message);
    }

    public boolean has(Check check) {
        return checks.contains(check);
    }

    public boolean has(Check check, Object state) {
        return has(check) || incidents.contains(new Incident(check, state.toString()));
    }

    /** The states that were given for a check, for one whose state is a range. */
    public Stream<String> states(Check check) {
        return incidents.stream().filter(given -> given.check == check).map(Incident::state);
    }

    /** For a push that began while this version was served: lifts the checks that were confirmed with its number. */
    public Confirmed over(long version) {
        Set<Check> lifted = new HashSet<>(checks);
        for (Check check : Check.values()) {
            if (check.scope() == Check.Scope.VERSION && has(check, version)) {
                lifted.add(check);
            }
        }
        return new Confirmed(lifted, incidents);
    }

    public Confirmed and(Confirmed others) {
        return new Confirmed(Sets.union(checks, others.checks), Sets.union(incidents, others.incidents));
    }

    public Confirmed and(Check... others) {
        return and(of(others));
    }

    /** A seal carries no states, so call {@link #over} first. */
    public SealPush.Builder addTo(SealPush.Builder seal) {
        return seal.addAllConfirmedChecks(
                checks.stream().sorted().map(Check::label).toList());
    }
}
