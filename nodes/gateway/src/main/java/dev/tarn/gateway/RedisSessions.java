package dev.tarn.gateway;

import dev.tarn.client.Session;
import java.util.HashMap;
import java.util.Map;

/** The sessions of one Redis connection, one for each dataset. */
final class RedisSessions {
    private static final int PRUNE_ABOVE = 64;

    private record Entry(Session session, long datasetId) {}

    private final Datasets datasets;
    private final Map<String, Entry> entries = new HashMap<>();

    RedisSessions(Datasets datasets) {
        this.datasets = datasets;
    }

    /** TARN.SESSION DATASET [TOKEN] */
    Object answer(RedisCommand command) {
        command.require(command.size() == 1 || command.size() == 2);
        if (command.size() == 1) {
            return get(command.text(0)).token();
        }
        put(command.text(0), Session.fromToken(command.text(1)));
        return Resp.OK;
    }

    /** A dataset that takes a deleted one's name gets a new session, since a pooled connection can't ask for one. */
    Session get(String dataset) {
        long id = datasets.known(dataset).getId();
        Entry entry = entries.get(dataset);
        if (entry != null && entry.datasetId() == id) {
            return entry.session();
        }
        Session session = entry != null && entry.datasetId() == 0 ? entry.session() : new Session();
        put(dataset, session);
        return session;
    }

    private void put(String dataset, Session session) {
        Inputs.checkName(dataset);
        if (entries.size() > PRUNE_ABOVE) {
            entries.keySet().removeIf(name -> datasets.known(name).getId() == 0);
        }
        entries.put(dataset, new Entry(session, datasets.known(dataset).getId()));
    }
}
