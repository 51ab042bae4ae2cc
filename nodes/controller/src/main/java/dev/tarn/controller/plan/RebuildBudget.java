package dev.tarn.controller.plan;

/** How many replicas may be rebuilding at once. A strained server is one whose reads or live stream suffer. */
public record RebuildBudget(int perSource, int perTarget, int perRegion, int perStrainedServer) {
    public static final RebuildBudget DEFAULT = new RebuildBudget(4, 4, 512, 1);

    public static final RebuildBudget UNLIMITED =
            new RebuildBudget(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);

    /** Admits no rebuild. Leaders still move, and new datasets are still placed. */
    public static final RebuildBudget NONE = new RebuildBudget(0, 0, 0, 0);
}
