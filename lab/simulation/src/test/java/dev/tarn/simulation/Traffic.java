package dev.tarn.simulation;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadCache;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.WriteResult;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A client in each region that reads and writes, and sessions that wander between them. All goes into the history. */
final class Traffic {
    private static final int SESSIONS = 3;

    /** Whether the faults may keep every replica that can be reached behind a session. */
    boolean sessionsMayWait;

    /** Whether reads go through their client's cache, all but the last ones. */
    boolean caching;

    private final World world;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final List<SimClient> clients = new ArrayList<>();
    private final Map<SimClient, ReadCache> caches = new HashMap<>();
    private long writes;

    private boolean stopped;

    /** A user with a session, or with none. */
    private static final class User {
        final long id;
        /** Per key, the lowest position that explains what it has seen. */
        final int[] positions = new int[Rows.KEYS];

        @Nullable
        Session session;

        User(long id) {
            this.id = id;
            session = id == Event.NO_SESSION ? null : new Session();
        }
    }

    Traffic(World world) {
        this.world = world;
        scheduler = world.scheduler;
        random = world.random;
        World.REGIONS.forEach(region -> clients.add(world.newClient("client", region)));
    }

    List<SimClient> clients() {
        return clients;
    }

    void start() {
        repeat(200, () -> readAnywhere(world.pick(clients), new User(Event.NO_SESSION)));
        repeat(400, () -> write(world.pick(clients), new User(Event.NO_SESSION)));
        for (int id = 1; id <= SESSIONS; id++) {
            wander(new User(id));
        }
    }

    long cacheHits() {
        return caches.values().stream().mapToLong(ReadCache::hits).sum();
    }

    void stop() {
        stopped = true;
    }

    CompletableFuture<?> readAll(SimClient client, boolean settled) {
        return read(
                client,
                new User(Event.NO_SESSION),
                LongStream.range(0, Rows.KEYS).toArray(),
                settled);
    }

    private void repeat(long longestGapMs, Runnable request) {
        if (!stopped) {
            request.run();
            scheduler.after(random.nextLong(longestGapMs), () -> repeat(longestGapMs, request));
        }
    }

    /** Often at once, since that is when the next replica is likeliest to be behind the last. */
    private void wander(User user) {
        if (!stopped) {
            // A token drops what a session knows of single keys, on which a cache relies.
            if (!caching || world.oneIn(8)) {
                user.session = Session.fromToken(requireNonNull(user.session).token());
            }
            SimClient client = world.pick(clients);
            CompletableFuture<?> request = world.oneIn(5) ? write(client, user) : readAnywhere(client, user);
            long gapMs = world.oneIn(2) ? 0 : random.nextLong(1_000);
            request.whenComplete((_, _) -> scheduler.after(gapMs, () -> wander(user)));
        }
    }

    private long[] someKeys() {
        return random.longs(1 + random.nextInt(Rows.KEYS), 0, Rows.KEYS).toArray();
    }

    private CompletableFuture<?> write(SimClient client, User user) {
        long key = random.nextInt(Rows.KEYS);
        Event.Write sent = new Event.Write(
                ++writes,
                client.region(),
                clients.indexOf(client),
                key,
                someChange(),
                scheduler.nowMs(),
                Long.MAX_VALUE,
                WriteResult.Outcome.UNKNOWN,
                Event.NO_OFFSET,
                user.id);
        record(sent);
        return track(
                client.tarn()
                        .records(Rows.DATASET)
                        .writeAsync(List.of(Rows.write(key, sent.change(), sent.id())), user.session),
                result -> {
                    Optional.ofNullable(result.failure()).ifPresent(scheduler::expected);
                    long offset = result.saved() ? savedOffset(client, user, sent) : Event.NO_OFFSET;
                    user.positions[(int) key] = Math.max(user.positions[(int) key], (int) offset + 1);
                    record(sent.ended(scheduler.nowMs(), result.outcome(), offset));
                },
                failure -> scheduler.check(false, () -> "A write gave no outcome: " + failure.getMessage()));
    }

    /** A session makes one call at a time, so its write is the latest that it knows. The log must bear that out. */
    private long savedOffset(SimClient client, User user, Event.Write sent) {
        if (user.session == null) {
            return client.log().lastOffset();
        }
        long offset = user.session.position(world.truth.partition(sent.key())) - 1;
        scheduler.check(
                world.truth.savedSince(sent.key(), offset, sent.startMs()),
                () -> "The session is at offset " + offset + ", which is not that of " + sent);
        return offset;
    }

    private Change someChange() {
        if (world.shape.partialUpdates() && world.oneIn(2)) {
            return world.oneIn(2) ? Change.SET_X : Change.SET_Y;
        }
        return world.oneIn(5) ? Change.DELETE : Change.PUT;
    }

    void readAllSettled(SimApplication application) {
        read(application.client(), application.raw(), new User(Event.NO_SESSION), application.keys, true);
    }

    /** Through the client, or half of the time through an embedded reader, if any is running. */
    private CompletableFuture<?> readAnywhere(SimClient client, User user) {
        List<SimApplication> running =
                world.applications.stream().filter(SimApplication::running).toList();
        if (running.isEmpty() || world.oneIn(2)) {
            return read(client, user, someKeys(), false);
        }
        SimApplication application = world.pick(running);
        long[] keys = world.oneIn(4)
                ? someKeys()
                : Arrays.stream(someKeys())
                        .map(key -> application.keys[(int) key % application.keys.length])
                        .toArray();
        return read(application.client(), application.raw(), user, keys, false);
    }

    private CompletableFuture<?> read(SimClient client, User user, long[] keys, boolean settled) {
        return read(client, client.tarn().raw(Rows.DATASET), user, keys, settled);
    }

    private CompletableFuture<?> read(SimClient client, RawDataset dataset, User user, long[] keys, boolean settled) {
        int disturbances = client.process().disturbances();
        long startMs = scheduler.nowMs();
        ReadOptions options = user.session == null ? ReadOptions.DEFAULT : ReadOptions.in(user.session);
        if (caching && !settled) {
            options = options.withCache(
                    caches.computeIfAbsent(client, _ -> client.tarn().newCache(1 << 20, Duration.ofSeconds(5))));
        }
        return track(
                dataset.getAllAsync(Arrays.stream(keys).mapToObj(Keys::bytes).toList(), options),
                result -> {
                    List<Answer> answers = IntStream.range(0, keys.length)
                            .mapToObj(i -> Rows.decode(keys[i], result.values().get(i)))
                            .toList();
                    answers.forEach(answer -> checkAgainstLog(user, result, answer));

                    record(new Event.Read(
                            client.region(),
                            user.id,
                            startMs,
                            scheduler.nowMs(),
                            result.version(),
                            result.lagMs(),
                            answers,
                            settled));
                },
                failure -> {
                    if (client.process().disturbances() == disturbances
                            && (!sessionsMayWait || failure.code() != ErrorCode.SESSION_AHEAD)) {
                        record(new Event.FailedRead(client.region(), startMs, scheduler.nowMs(), failure.getMessage()));
                    }
                });
    }

    /** The lag must hold to the millisecond, and from when a write was saved rather than acknowledged. */
    private void checkAgainstLog(User user, ReadResult<byte[]> result, Answer answer) {
        Truth truth = world.truth;
        int key = (int) answer.key();
        int promised = truth.positionAt(key, scheduler.nowMs() - result.lagMs());
        int seen = user.positions[key];
        Supplier<String> read = () -> "Version " + result.version() + " gave " + answer;
        scheduler.check(
                truth.firstPositionShowing(result.version(), answer, promised) != Truth.NOWHERE,
                () -> read.get() + ", which no position from " + promised + " on gives; its lag was " + result.lagMs());
        user.positions[key] = truth.firstPositionShowing(result.version(), answer, seen);
        scheduler.check(
                user.positions[key] != Truth.NOWHERE,
                () -> read.get() + ", but session " + user.id + " had seen position " + seen);
    }

    private <T> CompletableFuture<?> track(
            CompletableFuture<T> request, Consumer<T> done, Consumer<TarnException> failed) {
        scheduler.track("read or write", request, done, failed);
        return request;
    }

    private void record(Event event) {
        scheduler.note(event::toString);
        world.history.add(event);
    }
}
