package dev.tarn.log;

/** One log. Ids are random, so a name is never used twice. */
public record Topic(Kind kind, long datasetId, long pushId) {
    public static final Topic CONTROL = new Topic(Kind.CONTROL, 0, 0);

    public enum Kind {
        CONTROL,
        STREAM,
        BATCH
    }

    public static Topic stream(long datasetId) {
        return new Topic(Kind.STREAM, datasetId, 0);
    }

    public static Topic batch(long datasetId, long pushId) {
        return new Topic(Kind.BATCH, datasetId, pushId);
    }
}
