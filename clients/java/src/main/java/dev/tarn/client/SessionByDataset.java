package dev.tarn.client;

import dev.tarn.proto.Dataset;
import java.util.function.LongFunction;

/**
 * For one call by a dataset's name. Only the call finds out which dataset has that name, since the client may have yet to
 * hear that it was deleted and made again.
 */
@Internal
public final class SessionByDataset extends ForwardingSession {
    private final LongFunction<Session> byId;
    private long id;
    private Session chosen;

    /** @param knownId of the dataset that has the name so far, or 0 */
    public SessionByDataset(long knownId, LongFunction<Session> byId) {
        this.byId = byId;
        id = knownId;
        chosen = byId.apply(knownId);
    }

    @Override
    synchronized Session real() {
        return chosen;
    }

    @Override
    synchronized Session realFor(Dataset dataset) {
        if (dataset.getId() != id) {
            id = dataset.getId();
            chosen = byId.apply(id);
        }
        return chosen;
    }
}
