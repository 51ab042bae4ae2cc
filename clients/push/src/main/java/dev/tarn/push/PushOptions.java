package dev.tarn.push;

/**
 * What a push is, beyond its rows and their age. Start from {@link #DEFAULT}.
 *
 * @param label empty for none
 * @param run empty for none
 */
public record PushOptions(boolean patch, String label, String run) {
    /** All rows of the dataset, without a label. */
    public static final PushOptions DEFAULT = new PushOptions(false, "", "");

    /** The push replaces or deletes only the keys that it names. It keeps the served label. */
    public PushOptions asPatch() {
        return new PushOptions(true, label, run);
    }

    /** Reads report the label, and streamed writes with another one don't count in this version. */
    public PushOptions withLabel(String label) {
        return new PushOptions(patch, label, run);
    }

    /** Names a scheduler's run, which then makes at most one version. See {@link PushJob#resultOf}. */
    public PushOptions withRun(String run) {
        return new PushOptions(patch, label, run);
    }
}
