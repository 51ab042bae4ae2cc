package dev.tarn.push;

import org.jspecify.annotations.Nullable;

/** When a push's values are compressed. See journal/compression.md. */
public enum Compression {
    /** If its first 8 MiB are values of 4 KiB or more on average, which shrink to half. A patch never is. */
    WHERE_IT_PAYS,
    ALWAYS,
    NEVER;

    /** From an option that may be true, false or left out. */
    public static Compression of(@Nullable Boolean asked) {
        return asked == null ? WHERE_IT_PAYS : asked ? ALWAYS : NEVER;
    }
}
