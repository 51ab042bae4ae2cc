package dev.tarn.log;

import dev.tarn.proto.Dataset;

/**
 * One log. Ids are random, so Tarn never uses a name twice.
 *
 * @param identity what the log gave the topic when it was made, or 0 for whichever has the name. An append fails with
 *     CORRUPT if someone has made another topic of that name
 */
public record Topic(Kind kind, long datasetId, long pushId, long identity) {
    public static final Topic CONTROL = new Topic(Kind.CONTROL, 0, 0, 0);

    public enum Kind {
        CONTROL,
        STREAM,
        BATCH,
        /** A dataset's erasures. It has one partition, and is never trimmed or deleted. */
        LEDGER
    }

    public static Topic stream(long datasetId) {
        return new Topic(Kind.STREAM, datasetId, 0, 0);
    }

    /** The very topic that was made for the dataset. Append through this. */
    public static Topic stream(Dataset dataset) {
        return stream(dataset.getId()).withIdentity(dataset.getTopicId());
    }

    public static Topic ledger(long datasetId) {
        return new Topic(Kind.LEDGER, datasetId, 0, 0);
    }

    public static Topic batch(long datasetId, long pushId) {
        return new Topic(Kind.BATCH, datasetId, pushId, 0);
    }

    public Topic withIdentity(long other) {
        return new Topic(kind, datasetId, pushId, other);
    }
}
