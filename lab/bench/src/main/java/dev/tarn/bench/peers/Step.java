package dev.tarn.bench.peers;

import dev.tarn.bench.Load;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One step of a ladder, written like {@code valkey:500k:push}.
 *
 * @param keysPerSecond for each server core
 */
record Step(Store store, long keysPerSecond, boolean push, int seconds, boolean profile, boolean bracket) {
    private static final double BRACKET_FACTOR = 1.06;
    private static final int MOST_BRACKET_TRIALS = 5;
    private static final Pattern FORM = Pattern.compile(
            "(?:(?<store>[a-z]+):)?(?<rate>[1-9]\\d{0,7})(?<thousands>k)?(?:(?<push>:push)|:(?<seconds>[1-9]\\d{0,3})s)?(?:(?<profile>:profile)|(?<bracket>:bracket))?");

    static Step parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Can't read the step " + text + ". Write it like 400k, 400k:5s, 400k:profile or valkey:400k:push");
        }
        String store = parts.group("store");
        String seconds = parts.group("seconds");
        boolean push = parts.group("push") != null;
        int usualSeconds = push ? Trials.RELOAD_RUN_SECONDS : Load.WINDOW_SECONDS;
        return new Step(
                store == null ? Store.TARN : storeNamed(store),
                Long.parseLong(parts.group("rate")) * (parts.group("thousands") == null ? 1 : 1000),
                push,
                seconds == null ? usualSeconds : Integer.parseInt(seconds),
                parts.group("profile") != null,
                parts.group("bracket") != null);
    }

    /**
     * Runs one trial. To bracket the limit, it goes on until a rate has held and one has failed: upward from one that held, and
     * else downward. Above a rate that held, a void trial is repeated.
     */
    List<Trial> run(DoubleFunction<Trial> atKeysPerSecond) {
        List<Trial> trials = new ArrayList<>();
        double rate = (double) keysPerSecond;
        boolean held = false;
        boolean failed = false;
        do {
            Trial trial = atKeysPerSecond.apply(rate);
            trials.add(trial);
            held |= trial.held();
            failed |= !trial.held() && !trial.isVoid();
            if (trial.held()) {
                rate *= BRACKET_FACTOR;
            } else if (!held) {
                rate /= BRACKET_FACTOR;
            }
        } while (bracket && !(held && failed) && trials.size() < MOST_BRACKET_TRIALS);
        return trials;
    }

    private static Store storeNamed(String name) {
        return Stream.of(Store.values())
                .filter(store -> store.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new TarnException(
                        ErrorCode.INVALID,
                        "There is no store " + name + "; the stores are " + List.of(Store.values())));
    }
}
