package dev.tarn.protocol;

/** What every interface says to a push that names no fixed moment. See journal/fixed-as-of.md. */
public final class AsOfRefusals {
    private AsOfRefusals() {}

    /** For {@code now} or an age. */
    public static TarnException moving(String given, String dataset) {
        return invalid("'" + given + "' is no as-of time, since it moves with the push while the data stays as old."
                + " Nothing was pushed. " + advice(dataset));
    }

    public static TarnException rewind(String dataset) {
        return invalid("A dataset can't have a rewind, since that moves with each push while the data stays as old."
                + " Nothing was changed. Leave it out, and date each push. " + advice(dataset));
    }

    public static TarnException undated(String cause, String dataset) {
        return invalid(cause + ", so the push must say how recent its data is. Nothing was pushed. " + advice(dataset));
    }

    public static TarnException unreadable(String given, String dataset) {
        return invalid("'" + given + "' is neither a time with its zone nor the text of a cut. " + advice(dataset));
    }

    private static String advice(String dataset) {
        return "Give the time up to which the data is complete, as in --as-of 2030-01-31T00:00:00Z (in Spark, the"
                + " option asOf). Later writes and patches then stay on top of it. To replace all earlier ones on"
                + " purpose, give --as-of \"$(tarn cut " + dataset + ")\"";
    }

    private static TarnException invalid(String message) {
        return new TarnException(ErrorCode.INVALID, message);
    }
}
