package dev.tarn.security;

import java.util.Locale;

/** What a user may do to a dataset. ADMIN includes the others; WRITE doesn't include READ. */
public enum Right {
    READ,
    WRITE,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
