package dev.tarn.spark;

import dev.tarn.client.TarnClient;
import dev.tarn.push.feed.Resender;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A client for one task at a time. It outlives the task, since connecting takes longer than a small batch does. */
record PooledClient(Target target, TarnClient client, Resender resender) {
    private static final long IDLE_SECONDS = 120;
    private static final Deque<Idle> IDLE = new ConcurrentLinkedDeque<>();

    /** One spell of idleness, equal to no other. */
    private static final class Idle {
        final PooledClient connection;

        Idle(PooledClient connection) {
            this.connection = connection;
        }
    }

    /** The work must throw if its resender has failed or has writes under way, so that no other task gets it. */
    static <T> T use(Target target, Function<PooledClient, T> work) {
        PooledClient connection = take(target);
        boolean sound = false;
        try {
            T result = work.apply(connection);
            sound = true;
            return result;
        } finally {
            if (sound) {
                connection.rest();
            } else {
                connection.close();
            }
        }
    }

    private static PooledClient take(Target target) {
        for (Idle idle : List.copyOf(IDLE)) {
            if (idle.connection.target.equals(target) && IDLE.remove(idle)) {
                return idle.connection;
            }
        }
        TarnClient client = Resender.patiently(() -> TarnClient.connect(target.cluster(), target.region(), 1));
        return new PooledClient(target, client, new Resender(client, target.dataset()));
    }

    private void rest() {
        Idle idle = new Idle(this);
        IDLE.addFirst(idle);
        CompletableFuture.delayedExecutor(IDLE_SECONDS, TimeUnit.SECONDS).execute(() -> {
            if (IDLE.remove(idle)) {
                close();
            }
        });
    }

    private void close() {
        resender.close();
        client.close();
    }
}
