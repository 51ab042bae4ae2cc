package dev.tarn.gateway.redis;

import dev.tarn.client.Session;
import dev.tarn.client.SessionByDataset;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.SessionTable;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The sessions of one Redis connection. A pool is one client to its user, so each shares all that it sees and writes with the
 * user's other connections to this gateway. A token stays with the connection, as it could be ahead of every replica in reach.
 */
public final class RedisSessions {
    /** The most that a token takes once it is parsed. */
    private static final long HEAP_BYTES_PER_CHARACTER = 18;

    private final Datasets datasets;
    private final SessionTable own;
    private final Supplier<SessionTable> users;
    private volatile boolean shares = true;

    /** @param users gives the table of whoever is logged in */
    public RedisSessions(Datasets datasets, Supplier<SessionTable> users) {
        this.datasets = datasets;
        own = new SessionTable(datasets);
        this.users = users;
    }

    long tokenBytes() {
        return own.tokenBytes();
    }

    /** TARN.SESSION DATASET [TOKEN] */
    Object answer(RedisCommand command, LongConsumer requireRoom) {
        command.require(command.size() == 1 || command.size() == 2);
        if (command.size() == 1) {
            return get(command.text(0)).token();
        }
        long heapBytes = HEAP_BYTES_PER_CHARACTER * command.bytes(1).length;
        Session given = Session.fromToken(command.text(1));
        requireRoom.accept(heapBytes);
        own.give(command.text(0), given, heapBytes);
        return Resp.OK;
    }

    /** TARN.UNSHARE */
    Object unshare(RedisCommand command) {
        command.require(command.size() == 0);
        shares = false;
        return Resp.OK;
    }

    /** For one read or write. */
    Session get(String dataset) {
        return new SessionByDataset(datasets.known(dataset).getId(), id -> of(dataset, id));
    }

    Session of(String dataset, long id) {
        Session session = own.get(dataset, id);
        session.shareWith(shares ? users.get().get(dataset, id) : null);
        return session;
    }
}
