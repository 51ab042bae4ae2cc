package dev.tarn.simulation;

import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.PutFeed;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Sends the {@link Oracle}'s writes as a feed with two sources, whose senders crash, freeze and wake. The oracle knows nothing of marks. */
final class UserFeed {
    private static final int SOURCES = 2;

    private final World world;
    private final List<SimClient> clients;
    private final Oracle oracle;
    private final Dataset dataset;
    private final Session session;
    /** All that any sender has marked. */
    private final List<Write> marked = new ArrayList<>();

    private List<Marker> markers;
    /** Whether no append can time out. */
    boolean calm = true;

    private long epoch;
    private int epochStart;

    UserFeed(Simulation simulation, Oracle oracle, Dataset dataset, Session session) {
        this.session = session;
        world = simulation.world;
        clients = simulation.traffic.clients();
        this.oracle = oracle;
        this.dataset = dataset;
        world.scheduler.await(
                RandomUser.PATIENCE_MS,
                "Creating a feed",
                world.pick(clients).admin().submit(creation(RandomUser.DATASET)));
        nextEpoch();
    }

    static Command creation(String dataset) {
        return Command.newBuilder()
                .setDataset(dataset)
                .setPutFeed(PutFeed.newBuilder()
                        .setAfter(Feed.newBuilder().setName("feed").setEpoch(1)))
                .build();
    }

    void nextEpoch() {
        epoch++;
        epochStart = oracle.writes().size();
        restart();
    }

    /** Now and then a write that follows it comes first, and must wait for its turn. */
    void send(int index) {
        if (world.oneIn(8)) {
            Marker frozen = marker(source(index));
            // Under faults a copy may land once its turn has come, and would rightly count. So it follows one that is
            // never sent.
            var _ = frozen.mark(change(index), calm ? index : index + 500L);
            save(frozen.mark(change(index), index + 1_000L).write());
        }
        marked.add(markers.get(source(index)).mark(change(index), index).write());
        save(marked.getLast());
    }

    /** The next sender starts at an earlier message, and writes of any age land again. */
    void crash() {
        restart();
        int made = oracle.writes().size();
        for (int index = Math.max(epochStart, made - world.random.nextInt(12)); index < made; index++) {
            if (isMessage(index)) {
                save(markers.get(source(index)).mark(change(index), index).write());
            }
        }
        for (int left = marked.isEmpty() ? 0 : world.random.nextInt(4); left > 0; left--) {
            save(world.pick(marked));
        }
    }

    /** A sender of the epoch before goes on with a new message for the key of the last write. */
    void wakeReplacedSender() {
        int last = oracle.writes().size() - 1;
        if (isMessage(last)) {
            save(new Marker(dataset.getSpec(), 0, epoch - 1, source(last))
                    .mark(change(last), last)
                    .write());
        }
    }

    boolean isMessage(int index) {
        return oracle.writes().get(index).change() != Oracle.Change.ERASE;
    }

    private void restart() {
        markers = IntStream.range(0, SOURCES).mapToObj(this::marker).toList();
    }

    private Marker marker(int source) {
        return new Marker(dataset.getSpec(), 0, epoch, source);
    }

    private int source(int index) {
        return oracle.writes().get(index).key() % SOURCES;
    }

    private Change change(int index) {
        return change(dataset, oracle, oracle.writes().get(index));
    }

    static Change change(Dataset dataset, Oracle oracle, Oracle.Write write) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        byte[] key = codec.keys().fromJava(write.key());
        Map<String, Object> fields = write.fields();
        Write plain = switch (write.change()) {
            case ERASE, EXPIRE -> throw new AssertionError("An erasure is no message");
            case PUT -> Write.put(key, codec.values().putFromJava(fields));
            case DELETE ->
                oracle.ordered() ? Write.delete(key, codec.orderColumn().of(fields.get("order"))) : Write.delete(key);
            case SET -> Write.set(key, codec.updates().fromJava(fields));
            case ADD -> Write.add(key, codec.updates().amounts(Map.of("sum", (long) fields.get("sum"))));
            case APPEND ->
                Write.append(
                        key, codec.updates().items(Map.of("list", (List<?>) fields.get("list"))), Oracle.KEEP_LAST);
        };
        return new Change(
                Change.Kind.WHOLE, key, write.label().isEmpty() ? plain : plain.withLabel(write.label()), 0, null);
    }

    private void save(Write write) {
        world.scheduler.await(RandomUser.PATIENCE_MS, () -> {
            var sent = world.pick(clients).tarn().raw(RandomUser.DATASET).writeAsync(List.of(write), session);
            return Optional.ofNullable(world.scheduler
                            .await(RandomUser.PATIENCE_MS, "A write", sent)
                            .failure())
                    .map(failure -> "a feed's write is not saved: " + failure.getMessage());
        });
    }
}
