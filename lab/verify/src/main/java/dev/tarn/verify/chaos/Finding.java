package dev.tarn.verify.chaos;

/** The outcome of something that a scenario demands beyond the promises. */
public record Finding(String demand, Status status, String measured) {
    public enum Status {
        MET,
        FAILED,
        /** A timing target that was missed on a machine too small to be held to it. */
        SLOW,
        /** The machine lacks the means for a fault. The run doesn't pass. */
        NOT_RUN
    }

    public String text() {
        return "  %-9s %s: %s".formatted(status, demand, measured);
    }

    public static Finding of(String demand, boolean met, String measured) {
        return new Finding(demand, met ? Status.MET : Status.FAILED, measured);
    }
}
