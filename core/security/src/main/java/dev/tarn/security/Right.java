package dev.tarn.security;

import java.util.Locale;

/** What a user may do to a dataset. ADMIN includes the others; no other right includes another. */
public enum Right {
    READ,
    WRITE,
    ERASE,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
