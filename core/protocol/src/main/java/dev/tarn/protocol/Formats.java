package dev.tarn.protocol;

/** Keeps what a newer release wrote from being taken for damage, which would get it discarded. */
public final class Formats {
    private Formats() {}

    public static boolean newer(int found, int known) {
        return Integer.compareUnsigned(found, known) > 0;
    }

    /** Throws NEWER_FORMAT. */
    public static void refuseNewer(String what, int found, int known) {
        if (newer(found, known)) {
            throw new TarnException(
                    ErrorCode.NEWER_FORMAT,
                    what + " is in format " + Integer.toUnsignedString(found)
                            + ", which needs a newer release; this one reads up to " + known);
        }
    }
}
