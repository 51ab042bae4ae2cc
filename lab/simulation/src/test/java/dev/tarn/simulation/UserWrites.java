package dev.tarn.simulation;

import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.WriteResult;
import dev.tarn.simulation.Oracle.Change;
import dev.tarn.simulation.Oracle.Write;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Streams to a simulated user's dataset. Each write is sent until it is saved, so their order needs no look at the log. */
final class UserWrites {
    private static final int ORDERS = 6;

    /** Has made every write. */
    final Session session = new Session();

    private final World world;
    private final String name;
    private final List<SimClient> clients;
    private final Oracle oracle;
    private final Judge judge;
    private final List<String> labels;
    /** With ids the stream is kept for longer than any schedule lasts, so only schedules without them trim it. */
    private final boolean ids;

    private int lastTried = -1;

    /** Null unless the writes have marks in place of ids. */
    UserFeed feed;
    /** Null unless the writes are counted. */
    UserCounts counts;
    /** Whether most additions and appends have an event time. */
    boolean timed;

    UserWrites(Simulation simulation, String name, Oracle oracle, Judge judge) {
        this.name = name;
        world = simulation.world;
        ids = world.oneIn(3);
        // One client's writes stay in order, so without ids a copy that lands late is next to its twin.
        clients = ids ? simulation.traffic.clients() : List.of(world.pick(simulation.traffic.clients()));
        this.oracle = oracle;
        this.judge = judge;
        labels = world.oneIn(2) ? List.of("", "a", "b") : List.of("");
    }

    /** @param calm whether its first outcome is sure to be known */
    void write(boolean calm) {
        Write write = draw(ids || calm || feed != null);
        boolean mayBeLabelled = !oracle.ordered() || !write.fields().containsKey("order");
        boolean ofEvent = timed && !write.fields().containsKey("order") && !world.oneIn(4);
        long eventMs =
                ofEvent ? World.EPOCH_MS + world.scheduler.nowMs() - world.random.nextLong(30_000) : Oracle.NO_EVENT;
        send(new Write(write.key(), write.change(), write.fields(), mayBeLabelled ? someLabel() : "", eventMs));
    }

    /** With an order that no earlier write or push has beaten, so that nothing before it matters any more. */
    void deleteForSure(int key) {
        send(new Write(key, Change.DELETE, Map.of("order", lowestOrder() + ORDERS - 1)));
    }

    /** At most half of the keys are erased, so that the others still test the rest. */
    void erase() {
        if (world.keys.placed() && world.oneIn(4)) {
            eraseSecondMember();
            return;
        }
        send(new Write(2 * world.random.nextInt(Oracle.KEYS / 2), Change.ERASE, Map.of()));
    }

    private void eraseSecondMember() {
        List<Integer> keys = UserReads.ALL.subList(UserKeys.PER_MEMBER, 2 * UserKeys.PER_MEMBER);
        keys.forEach(key -> oracle.add(new Write(key, Change.ERASE, Map.of())));
        world.scheduler.note(() -> "user: erases the prefix 1");
        untilErased(admin -> admin.erasePrefixes(List.of(1), session));
        keys.forEach(_ -> judge.saved(world.scheduler.nowMs()));
    }

    private void untilErased(Function<ErasureAdmin, CompletableFuture<?>> erasure) {
        world.scheduler.await(
                RandomUser.PATIENCE_MS,
                () -> world.scheduler.await(
                        RandomUser.PATIENCE_MS,
                        "An erasure",
                        erasure.apply(world.pick(clients).admin().erasures(name))
                                .handle((_, failure) ->
                                        Optional.ofNullable(failure).map(Throwable::getMessage))));
    }

    String someLabel() {
        return world.pick(labels);
    }

    /** Only a late write shows whether an absent key's delete is remembered. */
    void putLateWhereAbsent(Oracle.Version version) {
        for (int key = 0; key < Oracle.KEYS; key++) {
            int made = oracle.writes().size();
            if (oracle.ordered() && oracle.read(version, key, made) == null) {
                send(new Write(key, Change.PUT, Map.of("order", 1L, "required", made + 1L)));
            }
        }
    }

    private void send(Write write) {
        oracle.add(write);
        int index = oracle.writes().size() - 1;
        world.scheduler.note(() -> "user: write %d is %s of key %d, %s"
                .formatted(index, write.change(), write.key(), new TreeMap<>(write.fields())));
        if (feed == null || !feed.isMessage(index)) {
            save(index);
        } else {
            feed.send(index);
        }
        judge.saved(world.scheduler.nowMs());
    }

    /** As a feed does after a crash. Its ids must keep the writes from counting again. */
    void replay() {
        int made = oracle.writes().size();
        if (feed != null) {
            replayFeed(made);
            return;
        }
        for (int index = Math.max(0, made - world.random.nextInt(1, 12)); ids && index < made; index++) {
            save(index);
        }
    }

    /** The same where some of the writes may have been discarded or lost, so the oracle must hear of the copies. */
    int sendAgain() {
        int made = oracle.writes().size();
        for (int index = Math.max(0, made - world.random.nextInt(1, 16)); ids && index < made; index++) {
            save(oracle.addCopy(index));
            judge.saved(world.scheduler.nowMs());
        }
        return oracle.writes().size() - made;
    }

    private void replayFeed(int made) {
        if (made > 0 && world.oneIn(4)) {
            feed.nextEpoch();
            List.copyOf(oracle.writes().subList(Math.max(0, made - world.random.nextInt(1, 6)), made))
                    .forEach(this::send);
            feed.wakeReplacedSender();
        }
        feed.crash();
    }

    /** Orders rise slowly, so that many writes are late and some tie. */
    long someOrder() {
        return lowestOrder() + world.random.nextLong(ORDERS);
    }

    private long lowestOrder() {
        return 1 + oracle.writes().size() / 8L;
    }

    private Write draw(boolean mayMerge) {
        // High keys rest through several versions, so that no write hides what those did to them.
        int key = world.random.nextInt(world.random.nextInt(Oracle.KEYS) + 1);
        long stamp = oracle.writes().size() + 1L;
        return switch (world.random.nextInt(mayMerge ? 8 : 6)) {
            case 0, 1 ->
                new Write(key, Change.PUT, Map.of("order", someOrder(), "required", stamp, "list", list(stamp)));
            case 2, 3 -> new Write(key, Change.DELETE, Map.of("order", someOrder()));
            case 4 -> new Write(key, Change.SET, Map.of("order", someOrder(), "required", stamp));
            case 5 -> new Write(key, Change.SET, Map.of("order", someOrder(), "sum", stamp));
            case 6 -> new Write(key, Change.ADD, Map.of("sum", stamp));
            default -> new Write(key, Change.APPEND, Map.of("list", List.of(stamp)));
        };
    }

    /** Three in four are so long that a writer packs their row, and so alike that the log then stores it against an earlier one. */
    static List<Long> list(long stamp) {
        LongStream items = new SplittableRandom(0).longs(stamp % 4 == 0 ? 0 : 400, 0, 8);
        return LongStream.concat(LongStream.of(stamp), items).boxed().toList();
    }

    private void save(int index) {
        Write write = oracle.writes().get(index);
        if (write.change() == Change.ERASE) {
            untilErased(admin -> admin.erase(List.of(world.keys.of(write.key())), session));
            return;
        }
        Map<String, Object> fields = write.fields();
        Object key = world.keys.of(write.key());
        RecordWrite plain = switch (write.change()) {
            case ERASE, EXPIRE -> throw new AssertionError();
            case PUT -> RecordWrite.put(key, fields);
            case DELETE -> oracle.ordered() ? RecordWrite.delete(key, fields.get("order")) : RecordWrite.delete(key);
            case SET -> RecordWrite.set(key, fields);
            case ADD -> RecordWrite.add(key, Map.of("sum", (long) fields.get("sum")));
            case APPEND -> RecordWrite.append(key, Map.of("list", (List<?>) fields.get("list")), Oracle.KEEP_LAST);
        };
        RecordWrite dated =
                write.eventMs() == Oracle.NO_EVENT ? plain : plain.at(Instant.ofEpochMilli(write.eventMs()));
        RecordWrite labelled = write.label().isEmpty() ? dated : dated.withLabel(write.label());
        List<RecordWrite> batch = List.of(ids ? labelled.withId("write " + index) : labelled);
        world.scheduler.await(RandomUser.PATIENCE_MS, () -> {
            SimClient client = world.pick(clients);
            Supplier<WriteResult> send = () -> world.scheduler.await(
                    RandomUser.PATIENCE_MS,
                    "A write",
                    client.tarn().records(name).writeAsync(batch, session));
            boolean counted = counts != null && index > lastTried;
            lastTried = Math.max(lastTried, index);
            WriteResult result = counted ? counts.around(client, index, write.key(), session, send) : send.get();
            return Optional.ofNullable(result.failure())
                    .map(failure -> write + " is not saved: " + failure.getMessage());
        });
    }
}
