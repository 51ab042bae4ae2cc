package dev.tarn.gateway.datasets;

import dev.tarn.client.Session;
import dev.tarn.gateway.connection.Inputs;
import java.util.HashMap;
import java.util.Map;

/** A session for each dataset, by name. Thread-safe. */
public final class SessionTable {
    private static final int PRUNE_ABOVE = 64;

    /** @param ahead the session is of that dataset, which this gateway has yet to know by its name */
    private record Entry(Session session, long datasetId, boolean ahead, long tokenBytes) {}

    private final Datasets datasets;
    private final Map<String, Entry> entries = new HashMap<>();
    private volatile long tokenBytes;

    public SessionTable(Datasets datasets) {
        this.datasets = datasets;
    }

    /** What the sessions that were given take. */
    public long tokenBytes() {
        return tokenBytes;
    }

    public synchronized void give(String dataset, Session session, long heapBytes) {
        long id = datasets.known(dataset).getId();
        boolean ahead = session.datasetId() != 0 && session.datasetId() != id;
        put(dataset, new Entry(session, ahead ? session.datasetId() : id, ahead, heapBytes));
    }

    /** A dataset that takes a deleted one's name gets a new session, since a pooled connection can't ask for one. */
    public synchronized Session get(String dataset, long id) {
        Entry entry = entries.get(dataset);
        if (entry != null && (entry.ahead() ? entry.datasetId() != id : entry.datasetId() == id)) {
            return entry.session();
        }
        Entry next = entry != null && entry.ahead()
                ? new Entry(entry.session(), id, false, entry.tokenBytes())
                : new Entry(new Session(), id, false, 0);
        // A call that began before the deletion must not take the successor's place.
        if (id == datasets.known(dataset).getId()) {
            put(dataset, next);
        }
        return next.session();
    }

    private void put(String dataset, Entry entry) {
        Inputs.checkName(dataset);
        if (entries.size() > PRUNE_ABOVE) {
            entries.keySet().removeIf(name -> datasets.known(name).getId() == 0);
        }
        entries.put(dataset, entry);
        tokenBytes = entries.values().stream().mapToLong(Entry::tokenBytes).sum();
    }
}
