package dev.tarn.gateway;

import dev.tarn.protocol.KeyHash;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps two of a gateway's connections from both counting one change, such as a key's deletion. A command whose count isn't zero
 * claims its keys after its read. If another has claimed one since that read began, it reads again. One that keeps losing takes a
 * turn, in which nobody else can claim its keys. Thread-safe.
 */
final class CountClaims {
    private static final int KEYS_KEPT = 50_000;
    private static final int READS_BEFORE_A_TURN = 3;

    /** The number of each key's latest claim, oldest first. */
    private final SequencedMap<Long, Long> claims = new LinkedHashMap<>();
    /** These are claimed, but a read that begins now may still lack their writes. */
    private final Set<Long> sending = new HashSet<>();
    /** The end of the last turn that is taken or awaited at each key. */
    private final Map<Long, CompletableFuture<Void>> turns = new HashMap<>();

    private volatile long latest;
    private long forgotten;

    /**
     * Runs a command as often as it takes. Each run reads, and then calls {@link Attempt#send}.
     *
     * @param keys all that it may count
     */
    <T> CompletableFuture<T> run(
            Supplier<List<RedisKey>> keys, Executor executor, Function<Attempt<T>, CompletableFuture<T>> command) {
        return command.apply(new Attempt<>(keys, executor, command));
    }

    final class Attempt<T> {
        private final Supplier<List<RedisKey>> keys;
        private final Executor executor;
        private final Function<Attempt<T>, CompletableFuture<T>> command;
        private long before = latest;
        private int lost;
        private Runnable endTurn = () -> {};

        private Attempt(
                Supplier<List<RedisKey>> keys, Executor executor, Function<Attempt<T>, CompletableFuture<T>> command) {
            this.keys = keys;
            this.executor = executor;
            this.command = command;
        }

        /** Sends the writes if it can claim the keys that count, and otherwise runs the command again. */
        CompletableFuture<T> send(List<RedisKey> counting, Supplier<CompletableFuture<T>> writes) {
            List<Long> claimed = hashes(counting);
            if (claimed.isEmpty()) {
                endTurn.run();
                return writes.get();
            }
            if (!tryClaim(claimed, before, lost >= READS_BEFORE_A_TURN)) {
                return ++lost == READS_BEFORE_A_TURN ? inTurn() : again(CompletableFuture.completedFuture(null));
            }
            try {
                return writes.get();
            } finally {
                sent(claimed);
                endTurn.run();
            }
        }

        private CompletableFuture<T> inTurn() {
            List<Long> all = hashes(keys.get());
            CompletableFuture<Void> end = new CompletableFuture<>();
            endTurn = () -> {
                leave(all, end);
                end.complete(null);
            };
            return again(lineUp(all, end)).whenComplete((_, _) -> endTurn.run());
        }

        private CompletableFuture<T> again(CompletableFuture<?> ready) {
            return ready.thenComposeAsync(
                    _ -> {
                        before = latest;
                        return command.apply(this);
                    },
                    executor);
        }
    }

    /** In a turn only the last claim from before it can be later than the read, and that is too new to be forgotten. */
    private synchronized boolean tryClaim(List<Long> keys, long before, boolean inTurn) {
        if (keys.stream().anyMatch(key -> sending.contains(key) || claims.getOrDefault(key, 0L) > before)
                || (!inTurn && (forgotten > before || keys.stream().anyMatch(turns::containsKey)))) {
            return false;
        }
        sending.addAll(keys);
        return true;
    }

    private synchronized void sent(List<Long> keys) {
        long number = latest + 1;
        latest = number;
        keys.forEach(sending::remove);
        keys.forEach(key -> claims.putLast(key, number));
        while (claims.size() > KEYS_KEPT) {
            forgotten = claims.sequencedValues().removeFirst();
        }
    }

    private synchronized CompletableFuture<?> lineUp(List<Long> keys, CompletableFuture<Void> end) {
        CompletableFuture<?>[] earlier = keys.stream()
                .filter(turns::containsKey)
                .map(turns::get)
                .distinct()
                .toArray(CompletableFuture<?>[]::new);
        keys.forEach(key -> turns.put(key, end));
        return CompletableFuture.allOf(earlier);
    }

    private synchronized void leave(List<Long> keys, CompletableFuture<Void> end) {
        keys.forEach(key -> turns.remove(key, end));
    }

    private static List<Long> hashes(List<RedisKey> keys) {
        return keys.stream()
                .map(key -> KeyHash.of(key.key()) + key.dataset().hashCode())
                .toList();
    }
}
