package dev.tarn.cli.write;

import com.google.common.hash.Hashing;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.WriteRules;
import org.jspecify.annotations.Nullable;

/** Has the dataset remember a pipe whose rows have ids, so that a {@link Rerun} of it is known at any later time. */
final class PipedIds {

    private final TarnClient client;
    private final Dataset dataset;
    private final WriteRules rules;
    private final Confirmed confirmed;
    private @Nullable FeedEpoch begun;

    PipedIds(TarnClient client, Dataset dataset, WriteRules rules, Confirmed confirmed) {
        this.client = client;
        this.dataset = dataset;
        this.rules = rules;
        this.confirmed = confirmed;
    }

    /** See {@link Rerun.Inputs}. The write's fields are left out, as their bytes change with the schema. */
    long firstRunMs(Change first, long nowMs) {
        long fingerprint = Hashing.murmur3_128()
                .newHasher()
                .putInt(first.key().length)
                .putBytes(first.key())
                .putUnencodedChars(first.id() + rules.text())
                .hash()
                .asLong();
        FeedEpoch epoch = FeedEpoch.put(
                client.admin(),
                dataset,
                new UnnamedInput(UnnamedInput.Kind.PIPE_WITH_IDS, fingerprint, 0, nowMs, confirmed)::placeIn);
        begun = epoch;
        return epoch.feed().getInputMs();
    }

    /** Once all rows are saved. */
    void finish() {
        if (begun != null) {
            var _ = begun.change(client.admin(), dataset, Feed.Builder::clearUnfinished);
        }
    }
}
