package dev.tarn.bench.peers;

import dev.tarn.bench.Load;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One trial of a ladder, written like {@code valkey:500k:push}.
 *
 * @param keysPerSecond for each server core
 */
record Step(Store store, long keysPerSecond, boolean push, int seconds, boolean profile) {
    private static final Pattern FORM = Pattern.compile(
            "(?:(?<store>[a-z]+):)?(?<rate>[1-9]\\d{0,7})(?<thousands>k)?(?:(?<push>:push)|:(?<seconds>[1-9]\\d{0,3})s)?(?<profile>:profile)?");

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
                parts.group("profile") != null);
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
