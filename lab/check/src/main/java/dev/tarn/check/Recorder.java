package dev.tarn.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.*;
import dev.tarn.embedded.*;
import dev.tarn.net.NettyTransport;
import dev.tarn.proto.*;
import dev.tarn.protocol.*;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.config.ClusterFile;
import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/** One region's clients: it notes what they send and what they get. Arguments: the run's folder and the region's number. `run` steers it over standard input. */
public final class Recorder {
    final Path dir;
    final int region;
    final String name;
    final JsonNode setup;
    final boolean secure;
    final List<Data.Spec> specs;
    final TarnClient client;
    final Map<Data.Spec, Long> held = new ConcurrentHashMap<>();
    volatile boolean writing = true, reading = true;

    private final Map<Data.Spec, History.Out> files = new HashMap<>();
    private final Queue<Map.Entry<Data.Spec, Object>> unwritten = new ConcurrentLinkedQueue<>();
    private final PrintStream events;
    private final AtomicLong numbers = new AtomicLong(1000), seeds = new AtomicLong();
    private final Map<History.Op, Data.Spec> open = new ConcurrentHashMap<>();
    /** Keys with a delete that has no id and no known outcome. The log can't tell two of those apart. */
    private final Set<Integer> deleting = ConcurrentHashMap.newKeySet();

    private final ScheduledExecutorService later = Executors.newScheduledThreadPool(1);
    private final Semaphore asyncWrites = new Semaphore(6000), asyncReads = new Semaphore(3000);
    private final Semaphore[] gatewayRoom = {new Semaphore(5), new Semaphore(5), new Semaphore(5)};
    private final ThreadLocal<Gateway[]> connections = ThreadLocal.withInitial(() -> new Gateway[3]);
    private final BlockingDeque<User> users = new LinkedBlockingDeque<>();
    private final Map<Data.Spec, Copy> copies = new ConcurrentHashMap<>();
    private final ReadCache cache;
    private final NettyTransport transport;
    private final DatagramSocket mail;
    private final Latest latest;
    private Operator operator;
    private Thread operating;

    private Recorder(Path dir, int region) throws Exception {
        this.dir = dir;
        this.region = region;
        name = History.REGIONS.get(region);
        setup = History.JSON.readTree(dir.resolve("history/setup.json").toFile());
        secure = setup.get("secure").asBoolean();
        specs = setup.get("datasets")
                .valueStream()
                .map(dataset -> Data.named(dataset.asText()))
                .toList();
        for (Data.Spec spec : specs)
            files.put(spec, new History.Out(dir.resolve("history/" + spec.name() + "." + name)));
        events = new PrintStream(dir.resolve("history/" + name + ".jsonl").toFile());
        client = TarnClient.connect(dir.resolve("cluster.toml"), name);
        cache = client.newCache(32 << 20, Duration.ofSeconds(3));
        transport = new NettyTransport(ClusterFile.read(dir.resolve("cluster.toml")), 1);
        mail = new DatagramSocket(
                setup.get("mail").asInt() + region,
                InetAddress.getByName(setup.get("net").asText() + ".0.1"));
        latest = findLatest();
    }

    /** What needs this release's classes. An upgrade's old recorders are compiled without it, and do none of this. */
    interface Latest {
        default void startTail() {}

        default void readLogAgain() throws Exception {}

        default void startReads(String caller) {}

        default void noteCopy(Data.Spec spec) throws InterruptedException {}
    }

    private Latest findLatest() throws ReflectiveOperationException {
        try {
            return Class.forName("dev.tarn.check.NewReads")
                    .asSubclass(Latest.class)
                    .getDeclaredConstructor(Recorder.class)
                    .newInstance(this);
        } catch (ClassNotFoundException lastRelease) {
            return new Latest() {};
        }
    }

    public static void main(String[] args) throws Exception {
        Recorder recorder = new Recorder(Path.of(args[0]), Integer.parseInt(args[1]));
        BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String command; (command = commands.readLine()) != null; System.out.println("done " + command)) {
            switch (command) {
                case "create" -> recorder.create();
                case "start" -> recorder.start();
                case "quiet" -> recorder.quiet();
                case "scan" -> recorder.scanAll();
                case "new-reads" ->
                    recorder.setup.get("callers").forEach(caller -> recorder.latest.startReads(caller.asText()));
                case "log" -> recorder.latest.readLogAgain();
                case "end" -> recorder.end();
                default -> throw new IllegalArgumentException(command);
            }
        }
        Runtime.getRuntime().halt(0);
    }

    private void create() {
        for (Data.Spec spec : specs) {
            DatasetSpec.Builder wanted = DatasetSpec.newBuilder()
                    .setName(spec.name())
                    .setPartitions(spec.partitions())
                    .setTtlMs(spec.ttlMs())
                    .setCheckpointMs(spec.checkpointMs())
                    .setKeep(spec.keep())
                    .setOrderBy(spec.ordered() ? "ord" : "")
                    .setPlacingColumns(spec.placed() ? 1 : 0)
                    .addAllKeyColumns(spec.bytes() ? List.of() : spec.placed() ? List.of("p", "i") : List.of("k"));
            TarnClient.await(client.admin().createDataset(wanted.build(), spec.bytes() ? null : spec.schema(1)));
        }
    }

    private void start() throws Exception {
        for (Data.Spec spec : specs) TarnClient.await(client.admin().describe(spec.name()));
        operator = new Operator(this);
        latest.startTail();
        for (Data.Spec spec : specs) notePlacement(spec);
        loop("record", 50, random -> writeOut());
        loop("stalls", 0, random -> {
            long begun = History.now();
            Thread.sleep(20);
            if (History.now() - begun > 300_000) event("stall", "begun", begun);
        });
        loop("state", 1000, random -> {
            Map<String, String> active = new HashMap<>();
            client.admin()
                    .state()
                    .getRegionsMap()
                    .forEach((region, state) -> active.put(region, state.getController()));
            Files.move(
                    Files.write(dir.resolve(name + ".new"), History.JSON.writeValueAsBytes(active)),
                    dir.resolve(name + ".active"),
                    StandardCopyOption.ATOMIC_MOVE);
        });
        loop("writer", 20, this::writeSome);
        double slower = 1 / Math.min(1, setup.get("rate").asDouble());
        loop("reader", (int) (10 * slower), this::readSome);
        loop("mail", 0, random -> receive());
        for (int i = 0; i < 12; i++) loop("user", (int) (60 * slower), this::visit);
        for (int i = 0; i < 6; i++)
            loop(
                    "guest",
                    (int) (30 * slower),
                    random -> read(weighted(random, Data.Spec::readWeight), null, null, random));
        for (int i = 0; i < 2; i++)
            loop("poster", (int) (150 * slower), random -> post(weighted(random, Data.Spec::writes), random));
        for (int i = 0; i < 2; i++) loop("redis", 500, random -> useRedis(1, random));
        loop("scanner", (int) (400 * slower), this::scanOne);
        loop("newcomer", 4000, this::arrive);
        loop("sequence", 3000, this::writeSequence);
        loop("spoilt", 1000, this::writeSpoilt);
        if (region == 0) loop("schemas", 4000, random -> operator.evolve(specs.get(random.nextInt(specs.size()))));
        loop("verifier", 8000, random -> operator.verify(specs.get(random.nextInt(specs.size())), false));
        for (Data.Spec spec : specs)
            if (!spec.placed() && spec.index() % 3 == region) loop("embedded", 0, random -> embed(spec, random));
        for (JsonNode caller : setup.get("callers")) {
            switch (caller.asText()) {
                case "impatient" -> {
                    for (int i = 0; i < 3; i++) loop("impatient", 300, this::writeImpatiently);
                }
                case "pooled" -> {
                    for (int i = 0; i < 2; i++) loop("pool", 500, random -> useRedis(3, random));
                }
                case "closing" -> {
                    for (int i = 0; i < 4; i++) loop("closing", 100, this::closeSequence);
                }
                case "kept", "lists", "changes" -> {}
                default -> throw new IllegalArgumentException(caller.asText());
            }
        }
        operating = Thread.ofPlatform().daemon().start(() -> {
            try {
                while (writing) operator.step();
            } catch (Exception e) {
                event("recorder-error", "text", describe(e));
            }
        });
    }

    private void notePlacement(Data.Spec spec) throws InterruptedException {
        for (int i = 0; i < 300 && replicas(spec, 0).isEmpty(); i++) Thread.sleep(100);
        event(
                "placement",
                "dataset",
                spec.name(),
                "partitions",
                IntStream.range(0, spec.partitions())
                        .mapToObj(partition -> replicas(spec, partition))
                        .toList());
    }

    private void quiet() throws Exception {
        writing = false;
        operating.join(150_000);
        for (int i = 0; i < 700 && open.keySet().stream().anyMatch(op -> op instanceof History.Write); i++)
            Thread.sleep(100);
    }

    private void end() throws Exception {
        reading = writing = false;
        for (int i = 0; i < 200 && !open.isEmpty(); i++) Thread.sleep(100);
        open.forEach((op, spec) -> {
            if (op instanceof History.Write write) write.all(History.Outcome.NEVER_ENDED);
            op.error = "NEVER_ENDED";
            finish(spec, op);
        });
        client.metrics()
                .forEach((dataset, metrics) -> event(
                        "metrics",
                        "dataset",
                        dataset,
                        "confirmed",
                        metrics.confirmedKeys(),
                        "cached",
                        metrics.cachedKeys()));
        copies.forEach((spec, copy) -> event(
                "embedded",
                "dataset",
                spec.name(),
                "local",
                copy.reader.status().localReads()));
        writeOut();
        for (History.Out file : files.values()) file.close();
    }

    // Writes

    List<Data.Change> changes(Data.Spec spec, int count, int[] among, boolean plain, Random random) {
        List<Data.Change> changes = new ArrayList<>();
        long sharedId = 0, wallMs = System.currentTimeMillis();
        boolean ids = spec.ids() && !plain && random.nextInt(4) > 0;
        while (changes.size() < count) {
            int key = among == null ? spec.pick(random) : among[random.nextInt(among.length)],
                    choice = random.nextInt(100);
            Data.Kind kind = switch (spec.mix()) {
                case PUTS -> choice < 85 ? Data.Kind.PUT : Data.Kind.DELETE;
                case SUMS -> choice < 70 ? Data.Kind.ADD : Data.Kind.APPEND;
                case MERGES ->
                    choice < 8
                            ? Data.Kind.PUT
                            : choice < 14
                                    ? Data.Kind.DELETE
                                    : choice < 35 || plain
                                            ? Data.Kind.SET
                                            : choice < 75 ? Data.Kind.ADD : Data.Kind.APPEND;
            };
            // A third of the keys never get a put or a delete, so their pushed rows stay beneath.
            if (spec.mix() == Data.Mix.MERGES && key / 3 % 3 == 1 && kind.compareTo(Data.Kind.SET) < 0)
                kind = Data.Kind.SET;
            if (kind == Data.Kind.DELETE
                    && !ids
                    && ((plain && spec.ordered()) || key % 3 != region || !deleting.add(key * 16 + spec.index())))
                kind = Data.Kind.PUT;
            long number = numbers.incrementAndGet() * 4 + region;
            // Some writes share an id, which makes a repeat only of those with the same key.
            if (sharedId == 0) sharedId = number;
            long id = !ids ? 0 : kind != Data.Kind.DELETE && random.nextInt(4) == 0 ? sharedId : number;
            boolean merges = kind == Data.Kind.ADD || kind == Data.Kind.APPEND;
            changes.add(new Data.Change(
                    number,
                    key,
                    kind,
                    id,
                    spec.ordered() && !merges ? wallMs / 100 - random.nextInt(random.nextBoolean() ? 3 : 600) : 0,
                    merges && random.nextBoolean() ? wallMs - random.nextInt(20_000) : 0,
                    Data.crc(Data.pad(spec, number))));
        }
        return changes;
    }

    private long writtenUntil;

    private void writeSome(Random random) {
        double seconds = Math.min(0.2, (History.now() - writtenUntil) / 1e6);
        writtenUntil = History.now();
        for (Data.Spec spec : specs) {
            int count = (int) (spec.writes() * setup.get("rate").asDouble() * seconds + random.nextDouble());
            if (writing && count > 0 && asyncWrites.tryAcquire()) {
                writeJava(spec, changes(spec, count, null, false, random), History.Via.JAVA, null, null, 0)
                        .thenRun(asyncWrites::release);
            }
        }
    }

    CompletableFuture<Void> writeJava(
            Data.Spec spec, List<Data.Change> changes, History.Via via, User user, Session session, int tries) {
        History.Write write = begin(spec, new History.Write(), via, user, region, changes);
        CompletableFuture<WriteResult> result = spec.bytes()
                ? client.raw(spec.name())
                        .writeAsync(
                                changes.stream()
                                        .map(change -> change.kind() == Data.Kind.PUT
                                                ? Write.put(
                                                        spec.keyBytes(change.key()),
                                                        change.row(spec).encode())
                                                : Write.delete(spec.keyBytes(change.key())))
                                        .toList(),
                                session)
                : client.records(spec.name())
                        .writeAsync(
                                changes.stream()
                                        .map(change -> recordWrite(spec, change))
                                        .toList(),
                                session);
        return result.handle((done, failure) -> {
            write.all(
                    failure != null
                            ? History.Outcome.UNKNOWN
                            : History.Outcome.valueOf(done.outcome().name()));
            for (int i = 0; failure == null && i < done.outcomes().size(); i++)
                write.outcomes[i] =
                        History.Outcome.valueOf(done.outcomes().get(i).name());
            write.error = failure != null ? "THROWN: " + failure : done.saved() ? "" : describe(done.failure());
            written(spec, write, tries);
            return null;
        });
    }

    private List<Data.Change> puts(Data.Spec spec, int count, int[] among, Random random) {
        return IntStream.range(0, count)
                .mapToObj(i -> {
                    long number = numbers.incrementAndGet() * 4 + region;
                    return new Data.Change(
                            number,
                            among[random.nextInt(among.length)],
                            Data.Kind.PUT,
                            0,
                            spec.ordered() ? System.currentTimeMillis() / 100 : 0,
                            0,
                            Data.crc(Data.pad(spec, number)));
                })
                .toList();
    }

    private static Write rawPut(Data.Spec spec, Data.Change change) {
        return Write.put(spec.keyBytes(change.key()), change.row(spec).encode());
    }

    private void note(Data.Spec spec, History.Write write, WriteResult done) {
        write.all(History.Outcome.valueOf(done.outcome().name()));
        for (int i = 0; i < Math.min(done.outcomes().size(), write.outcomes.length); i++)
            write.outcomes[i] = History.Outcome.valueOf(done.outcomes().get(i).name());
        write.error = done.saved() ? "" : describe(done.failure());
        finish(spec, write);
    }

    /** Batches to a few keys for some seconds, which don't wait for each other. Their calls share a session's number. */
    private void writeSequence(Random random) throws Exception {
        Data.Spec spec = weighted(random, wanted -> wanted.mix() == Data.Mix.SUMS || wanted.bytes() ? 0 : 1);
        if (spec == null || !writing) return;
        User user = newUser(spec, random);
        List<CompletableFuture<Void>> batches = new ArrayList<>();
        try (WriteSequence sequence = client.raw(spec.name()).sequence()) {
            for (int i = 0; i < 60 && writing; i++, Thread.sleep(random.nextInt(400))) {
                History.Write write = begin(
                        spec,
                        new History.Write(),
                        History.Via.SEQUENCE,
                        user,
                        region,
                        puts(spec, 1 + random.nextInt(4), user.keys, random));
                batches.add(sequence.writeAsync(dataset -> write.changes.stream()
                                .map(change -> rawPut(spec, change))
                                .toList())
                        .thenAccept(done -> note(spec, write, done)));
            }
            CompletableFuture.allOf(batches.toArray(CompletableFuture[]::new)).get(80, TimeUnit.SECONDS);
        }
    }

    /** Closes a sequence with a write under way, as an exception would. Once that write has its outcome, the client writes the same keys again. */
    private void closeSequence(Random random) throws Exception {
        Data.Spec spec = weighted(random, wanted -> wanted.mix() == Data.Mix.SUMS ? 0 : 1);
        if (spec == null || !writing) return;
        User user = newUser(spec, random);
        CompletableFuture<Void> last = CompletableFuture.completedFuture(null);
        try (WriteSequence sequence = client.raw(spec.name()).sequence()) {
            // The first batch opens the connections.
            for (History.Via via : List.of(History.Via.SEQUENCE, History.Via.CLOSED)) {
                last.get(80, TimeUnit.SECONDS);
                if (via == History.Via.CLOSED) Thread.sleep(random.nextInt(3000));
                History.Write write =
                        begin(spec, new History.Write(), via, user, region, puts(spec, 8, user.keys, random));
                last = sequence.writeAsync(dataset -> write.changes.stream()
                                .map(change -> rawPut(spec, change))
                                .toList())
                        .thenAccept(done -> note(spec, write, done));
            }
            Thread.sleep(random.nextInt(20));
        }
        last.get(80, TimeUnit.SECONDS);
        if (writing)
            writeJava(spec, puts(spec, 8, user.keys, random), History.Via.JAVA, user, new Session(), 0)
                    .get(80, TimeUnit.SECONDS);
    }

    /** An HTTP request or a Redis pipeline with an ordinary timeout. After that, its caller hangs up and writes the same keys through another gateway. */
    private void writeImpatiently(Random random) throws Exception {
        Data.Spec spec = weighted(random, wanted -> wanted.mix() == Data.Mix.SUMS || wanted.bytes() ? 0 : 1);
        if (spec == null || !writing) return;
        boolean redis = random.nextBoolean();
        int timeoutMs = 250 << random.nextInt(4);
        History.Write write = null;
        try (Gateway gateway = new Gateway(this, region, redis)) {
            write = begin(
                    spec,
                    new History.Write(),
                    History.Via.IMPATIENT,
                    null,
                    region,
                    puts(spec, 1 + random.nextInt(12), keys(spec, random), random));
            write.all(History.Outcome.UNKNOWN);
            if (redis) {
                for (Data.Change change : write.changes) gateway.send(redisWords(spec, change));
                for (int i = 0; i < write.outcomes.length; i++) noteRedis(write, i, gateway.reply(timeoutMs));
            } else {
                noteHttp(
                        write,
                        gateway.post(
                                spec,
                                "write",
                                Map.of(
                                        "writes",
                                        write.changes.stream()
                                                .map(change -> Gateway.json(spec, change))
                                                .toList()),
                                timeoutMs));
            }
        } catch (IOException e) {
            if (write == null) return;
            write.error = e instanceof SocketTimeoutException ? History.GAVE_UP : "CONNECTION: " + e;
        }
        finish(spec, write);
        if (writing && write.error.equals(History.GAVE_UP)) {
            int[] keys = write.changes.stream().mapToInt(Data.Change::key).toArray();
            int other = (region + 1 + random.nextInt(2)) % 3;
            writeHttp(spec, puts(spec, keys.length, keys, random), History.Via.HTTP, null, other, 0);
            disconnect(other);
        }
    }

    private static void noteHttp(History.Write write, Gateway.Reply reply) {
        write.all(
                reply.status() == 200
                        ? History.Outcome.SAVED
                        : reply.status() < 500 ? History.Outcome.REFUSED : History.Outcome.UNKNOWN);
        if (reply.status() != 200) write.error = reply.error();
    }

    private static void noteRedis(History.Write write, int index, Object reply) {
        write.outcomes[index] = History.Outcome.SAVED;
        if (reply instanceof Gateway.Refusal refusal) {
            write.error = refusal.text().replaceFirst(" ", ": ");
            write.outcomes[index] =
                    write.error.startsWith("OUTCOME_UNKNOWN") ? History.Outcome.UNKNOWN : History.Outcome.REFUSED;
        }
    }

    private static Object[] redisWords(Data.Spec spec, Data.Change change) throws IOException {
        List<Object> words = new ArrayList<>(List.of(
                change.kind() == Data.Kind.PUT ? "SET" : change.kind() == Data.Kind.SET ? "HSET" : "DEL",
                spec.name() + ":" + spec.keyText(change.key())));
        if (change.kind() == Data.Kind.PUT)
            words.add(spec.bytes() ? change.row(spec).encode() : History.JSON.writeValueAsBytes(change.fields(spec)));
        else change.fields(spec).forEach((field, value) -> words.addAll(List.of(field, value)));
        return words.toArray();
    }

    /** Writes that must be refused: sound ones in a batch with a malformed one, or ones whose window has passed. */
    private void writeSpoilt(Random random) throws Exception {
        Data.Spec spec = specs.get(random.nextInt(specs.size()));
        if (!writing) return;
        History.Write write = begin(
                spec, new History.Write(), History.Via.SPOILT, null, region, puts(spec, 3, keys(spec, random), random));
        boolean windowed = spec.bytes() || random.nextBoolean();
        List<Write> writes = new ArrayList<>(write.changes.stream()
                .map(change -> windowed ? rawPut(spec, change).within(1000, 2000) : rawPut(spec, change))
                .toList());
        if (!windowed) writes.add(Write.put(spec.keyBytes(0), new byte[] {1, 2}));
        note(spec, write, client.raw(spec.name()).writeAsync(writes).get(80, TimeUnit.SECONDS));
    }

    private static RecordWrite recordWrite(Data.Spec spec, Data.Change change) {
        Object key = spec.keyObject(change.key());
        RecordWrite write = switch (change.kind()) {
            case PUT -> RecordWrite.put(key, change.fields(spec));
            case DELETE -> spec.ordered() ? RecordWrite.delete(key, change.ord()) : RecordWrite.delete(key);
            case SET -> RecordWrite.set(key, change.fields(spec));
            case ADD ->
                RecordWrite.add(key, Map.of("n", change.number(), "f", (Double)
                        change.fields(spec).get("f")));
            case APPEND -> RecordWrite.append(key, Map.of("items", List.of(change.number())), change.keepLast());
        };
        if (change.eventMs() != 0) write = write.at(Instant.ofEpochMilli(change.eventMs()));
        return change.id() == 0 ? write : write.withId(Long.toString(change.id()));
    }

    /** Writes with ids are sent again after a failure, and now and then long after they were saved. */
    private void written(Data.Spec spec, History.Write write, int tries) {
        finish(spec, write);
        for (int i = 0; i < write.outcomes.length; i++) {
            Data.Change change = write.changes.get(i);
            if (change.kind() == Data.Kind.DELETE && change.id() == 0 && write.outcomes[i] != History.Outcome.UNKNOWN)
                deleting.remove(change.key() * 16 + spec.index());
        }
        Random random = ThreadLocalRandom.current();
        boolean failed = !write.error.isEmpty();
        if (write.changes.getFirst().id() != 0 && tries < 3 && (failed || random.nextInt(12) == 0)) {
            later.schedule(
                    () -> {
                        if (!writing) return;
                        int other = ThreadLocalRandom.current().nextInt(6);
                        if (other < 3)
                            Thread.startVirtualThread(() -> {
                                writeHttp(spec, write.changes, History.Via.AGAIN, null, other, tries + 1);
                                disconnect(other);
                            });
                        else writeJava(spec, write.changes, History.Via.AGAIN, null, null, tries + 1);
                    },
                    random.nextInt(failed ? 8000 : 100_000),
                    TimeUnit.MILLISECONDS);
        }
    }

    private void post(Data.Spec spec, Random random) {
        if (writing)
            writeHttp(
                    spec,
                    changes(spec, 1 + random.nextInt(spec.bytes() ? 1 : 20), null, false, random),
                    History.Via.HTTP,
                    null,
                    region,
                    0);
    }

    private void writeHttp(Data.Spec spec, List<Data.Change> changes, History.Via via, User user, int at, int tries) {
        Gateway gateway = connect(at);
        if (gateway == null) {
            for (Data.Change change : changes)
                if (change.kind() == Data.Kind.DELETE && change.id() == 0)
                    deleting.remove(change.key() * 16 + spec.index());
            return;
        }
        History.Write write = begin(spec, new History.Write(), via, user, at, changes);
        Map<String, Object> request = new HashMap<>(Map.of(
                "writes",
                changes.stream().map(change -> Gateway.json(spec, change)).toList()));
        if (user != null) request.put("session", user.token);
        try {
            Gateway.Reply reply = gateway.post(spec, "write", request, 60_000);
            noteHttp(write, reply);
            if (reply.status() == 200 && user != null)
                user.token = reply.body().get("session").asText();
        } catch (IOException e) {
            write.all(History.Outcome.UNKNOWN);
            write.error = "CONNECTION: " + e;
            disconnect(at);
        } finally {
            gatewayRoom[at].release();
        }
        written(spec, write, tries);
    }

    /** Null if the gateway is away, or too many threads wait for it already. */
    private Gateway connect(int at) {
        if (!gatewayRoom[at].tryAcquire()) return null;
        try {
            if (connections.get()[at] == null) connections.get()[at] = new Gateway(this, at, false);
            return connections.get()[at];
        } catch (Exception away) {
            gatewayRoom[at].release();
            return null;
        }
    }

    private void disconnect(int at) {
        if (connections.get()[at] != null) connections.get()[at].close();
        connections.get()[at] = null;
    }

    // Reads

    int[] keys(Data.Spec spec, Random random) {
        int prefix = spec.pick(random) / 8 * 8;
        if (spec.placed() && random.nextBoolean())
            return IntStream.range(prefix, prefix + 8).toArray();
        int count = spec.broad()
                ? 100
                : random.nextInt(5) == 0 ? 1 : 2 + random.nextInt(spec.placed() ? 60 : spec.bytes() ? 24 : 14);
        return IntStream.range(0, count).map(i -> spec.pick(random)).toArray();
    }

    /** Reads that don't wait for each other, so that some begin at any moment of a fault. */
    private void readSome(Random random) {
        for (int i = 0; i < 2 && asyncReads.tryAcquire(); i++) {
            Data.Spec spec = weighted(random, Data.Spec::readWeight);
            History.Read read = begin(spec, new History.Read(), History.Via.JAVA, null, region, null);
            read.keys(keys(spec, random));
            if (random.nextInt(10) == 0) read.timeoutMs = 2 + random.nextInt(200);
            read.heldPush = random.nextBoolean() ? held.getOrDefault(spec, 0L) : 0;
            ReadTrace trace = spec.broad() && random.nextBoolean() ? new ReadTrace() : null;
            client.raw(spec.name())
                    .getAllAsync(
                            Arrays.stream(read.keys).mapToObj(spec::keyBytes).toList(),
                            new ReadOptions(null, Duration.ofMillis(read.timeoutMs), null, read.heldPush, trace))
                    .whenComplete((result, failure) -> {
                        asyncReads.release();
                        if (trace != null) read.servers = answering(trace);
                        if (failure == null) take(read, result);
                        else read.error = describe(failure);
                        finish(spec, read);
                    });
        }
    }

    private static int answering(ReadTrace trace) {
        return (int) trace.calls().stream()
                .filter(call -> call.outcome().equals("ANSWERED"))
                .map(ReadTrace.Call::server)
                .distinct()
                .count();
    }

    /** A new client's first read. */
    private void arrive(Random random) {
        Data.Spec spec = weighted(random, Data.Spec::readWeight);
        History.Read read = begin(spec, new History.Read(), History.Via.JAVA, null, region, null);
        read.keys(keys(spec, random));
        read.fresh = true;
        try (TarnClient newcomer = TarnClient.connect(client.cluster(), name, 1)) {
            take(
                    read,
                    newcomer.raw(spec.name())
                            .getAll(Arrays.stream(read.keys)
                                    .mapToObj(spec::keyBytes)
                                    .toList()));
        } catch (RuntimeException e) {
            read.error = describe(e);
        }
        finish(spec, read);
    }

    /** A read without a session that overlaps a user's read of the same key, so that one may share the other's answer. */
    private void crowd(Data.Spec spec, int key) {
        History.Read read = begin(spec, new History.Read(), History.Via.JAVA, null, region, null);
        read.keys(new int[] {key});
        client.raw(spec.name())
                .getAsync(spec.keyBytes(key), ReadOptions.DEFAULT)
                .whenComplete((result, failure) -> {
                    if (failure != null) read.error = describe(failure);
                    else take(read, result);
                    finish(spec, read);
                });
    }

    private static void take(History.Read read, ValueResult<byte[]> result) {
        read.ended = History.now();
        read.version = result.version();
        read.lagMs = read.streamLagMs = (int) result.lagMs();
        read.found(0, result.value() == null ? null : Data.Row.decode(ByteBuffer.wrap(result.value())));
    }

    /** In one of the ways that there are to read. */
    private void read(Data.Spec spec, User user, Session session, Random random) throws Exception {
        int[] keys = user == null || random.nextInt(spec.placed() ? 2 : 4) == 0 ? keys(spec, random) : user.keys;
        int choice = random.nextInt(20);
        if (choice < 6 && session == null) {
            readHttp(spec, keys, user, choice < 4 ? region : random.nextInt(3), random);
            return;
        }
        Copy copy = copies.get(spec);
        History.Via via = choice >= 14 && copy != null
                ? History.Via.EMBEDDED
                : choice % 5 == 0 ? History.Via.CACHE : choice % 5 == 1 ? History.Via.VIEWS : History.Via.JAVA;
        if (user != null && session == null) session = user.session();
        History.Read read = begin(spec, new History.Read(), via, user, region, null);
        read.keys(keys);
        read.projected = !spec.bytes() && via != History.Via.VIEWS && random.nextInt(5) == 0;
        read.shortToken = user != null && user.shortened();
        ReadOptions options =
                new ReadOptions(session, ReadOptions.DEFAULT.timeout(), via == History.Via.CACHE ? cache : null);
        try {
            RawDataset raw = via == History.Via.EMBEDDED ? copy.reader.raw() : client.raw(spec.name());
            RecordDataset records = via == History.Via.EMBEDDED ? copy.reader.records() : client.records(spec.name());
            if (via == History.Via.VIEWS) {
                try (ValueViews views = raw.getViews(
                        Arrays.stream(keys).mapToObj(spec::keyBytes).toList(), options)) {
                    read.ended = History.now();
                    if (random.nextInt(4) == 0) Thread.sleep(30);
                    read.version = views.version();
                    read.lagMs = (int) views.lagMs();
                    read.streamLagMs = (int) views.streamLagMs();
                    for (int i = 0; i < keys.length; i++)
                        read.found(i, views.get(i) == null ? null : Data.Row.decode(views.get(i)));
                }
            } else if (keys.length == 1
                    && user != null
                    && !read.projected
                    && setup.path("crowd").asBoolean()) {
                crowd(spec, keys[0]);
                CompletableFuture<ValueResult<byte[]>> answer = raw.getAsync(spec.keyBytes(keys[0]), options);
                for (int i = 0; i < 10; i++, java.util.concurrent.locks.LockSupport.parkNanos(300_000))
                    crowd(spec, keys[0]);
                take(read, TarnClient.await(answer));
            } else if (spec.bytes()) {
                take(
                        read,
                        raw.getAll(Arrays.stream(keys).mapToObj(spec::keyBytes).toList(), options));
            } else {
                take(
                        read,
                        (read.projected ? records.select("w", "n", "items") : records)
                                .getAll(
                                        Arrays.stream(keys)
                                                .mapToObj(spec::keyObject)
                                                .toList(),
                                        options));
            }
        } catch (RuntimeException e) {
            read.error = describe(e);
        }
        if (user != null) user.token = session.token();
        finish(spec, read);
    }

    static void take(History.Read read, ReadResult<?> result) {
        read.ended = History.now();
        read.version = result.version();
        read.lagMs = (int) result.lagMs();
        read.streamLagMs = (int) result.streamLagMs();
        if (result.values().size() != read.keys.length) read.error = "WRONG_COUNT";
        for (int i = 0; i < read.keys.length && read.error.isEmpty(); i++) {
            read.found(
                    i,
                    switch (result.values().get(i)) {
                        case byte[] bytes -> Data.Row.decode(ByteBuffer.wrap(bytes));
                        case GenericRecord record -> row(record, read.projected);
                        case null, default -> null;
                    });
        }
    }

    static Data.Row row(GenericRecord record, boolean projected) {
        long[] items = ((List<?>) record.get("items"))
                .stream().mapToLong(item -> (Long) item).toArray();
        if (projected)
            return new Data.Row((Long) record.get("w"), 0, 0, (Long) record.get("n"), 0, 0, items, new byte[0]);
        ByteBuffer buffer = ((ByteBuffer) record.get("pad")).duplicate();
        byte[] pad = new byte[buffer.remaining()];
        buffer.get(pad);
        return new Data.Row(
                (Long) record.get("w"),
                (Long) record.get("b"),
                (Long) record.get("s"),
                (Long) record.get("n"),
                (Long) record.get("ord"),
                0,
                items,
                pad);
    }

    private void readHttp(Data.Spec spec, int[] keys, User user, int at, Random random) {
        Gateway gateway = connect(at);
        if (gateway == null) return;
        History.Read read = begin(spec, new History.Read(), History.Via.HTTP, user, at, null);
        read.keys(keys);
        read.projected = !spec.bytes() && random.nextInt(5) == 0;
        read.shortToken = user != null && user.shortened();
        Map<String, Object> request = new HashMap<>(
                Map.of("keys", Arrays.stream(keys).mapToObj(spec::keyObject).toList()));
        if (read.projected) request.put("fields", List.of("w", "n", "items"));
        if (user != null && !user.token.isEmpty()) request.put("session", user.token);
        try {
            Gateway.Reply reply = gateway.post(spec, "get", request, 16_000);
            JsonNode body = reply.body();
            read.error = reply.status() != 200
                    ? reply.error()
                    : body.get("values").size() != keys.length ? "WRONG_COUNT" : "";
            if (read.error.isEmpty()) {
                read.version = body.get("version").asLong();
                read.lagMs = body.get("lag_ms").asInt();
                read.streamLagMs = body.get("stream_lag_ms").asInt();
                for (int i = 0; i < keys.length; i++)
                    read.found(i, Gateway.row(body.get("values").get(i)));
                if (user != null) user.token = body.get("session").asText();
            }
        } catch (IOException e) {
            read.error = "CONNECTION: " + e;
            disconnect(at);
        } finally {
            gatewayRoom[at].release();
        }
        finish(spec, read);
    }

    // Sessions

    /** A session, with the keys that it keeps coming back to. It moves between clients, gateways and regions as its token. */
    static final class User {
        long id, until;
        Data.Spec spec;
        int[] keys;
        String token = "";

        Session session() {
            return token.isEmpty() ? new Session() : Session.fromToken(token);
        }

        boolean shortened() {
            return !token.isEmpty() && Base64.getUrlDecoder().decode(token)[0] == 3;
        }
    }

    User newUser(Data.Spec spec, Random random) {
        User user = new User();
        user.id = numbers.incrementAndGet() * 4 + region;
        user.until = History.now() + (spec.placed() ? 150 : 5 + random.nextInt(90)) * 1_000_000L;
        user.spec = spec;
        user.keys = keys(spec, random);
        return user;
    }

    private void visit(Random random) throws Exception {
        User user = users.size() < 4 && random.nextInt(20) == 0 ? null : users.poll(200, TimeUnit.MILLISECONDS);
        if (user == null || user.until < History.now()) {
            if (users.size() > 12) return;
            user = newUser(weighted(random, Data.Spec::readWeight), random);
        }
        // One Session object for the whole visit, or the token for each call.
        Session kept = random.nextInt(3) == 0 ? user.session() : null;
        for (int calls = 1 + random.nextInt(6); calls > 0 && reading; calls--) {
            if (writing && random.nextInt(user.spec.bytes() ? 30 : 8) == 0) {
                List<Data.Change> changes = changes(user.spec, 1 + random.nextInt(3), user.keys, false, random);
                if (kept == null && random.nextInt(3) == 0) {
                    writeHttp(user.spec, changes, History.Via.HTTP, user, random.nextInt(3), 0);
                } else {
                    Session session = kept != null ? kept : user.session();
                    writeJava(user.spec, changes, History.Via.JAVA, user, session, 0)
                            .get(80, TimeUnit.SECONDS);
                    user.token = session.token();
                }
            } else {
                read(user.spec, user, kept, random);
            }
        }
        if (random.nextBoolean()) {
            users.add(user);
        } else {
            byte[] letter = History.JSON.writeValueAsBytes(
                    List.of(user.id, user.until, user.spec.name(), user.keys, user.token));
            mail.send(new DatagramPacket(
                    letter,
                    letter.length,
                    InetAddress.getByName(setup.get("net").asText() + ".0.1"),
                    setup.get("mail").asInt() + (region + 1 + random.nextInt(2)) % 3));
        }
    }

    private void receive() throws IOException {
        DatagramPacket packet = new DatagramPacket(new byte[8192], 8192);
        mail.receive(packet);
        JsonNode letter = History.JSON.readTree(packet.getData(), 0, packet.getLength());
        User user = new User();
        user.id = letter.get(0).asLong();
        user.until = letter.get(1).asLong();
        user.spec = Data.named(letter.get(2).asText());
        user.keys = letter.get(3).valueStream().mapToInt(JsonNode::asInt).toArray();
        user.token = letter.get(4).asText();
        users.addFirst(user);
    }

    /** One caller is a session, until a connection breaks. With several connections it takes any for each call, as from a pool. */
    private void useRedis(int poolSize, Random random) throws Exception {
        Data.Spec spec = weighted(random, Data.Spec::readWeight);
        User user = newUser(spec, random);
        History.Op op = null;
        History.Via via = poolSize == 1 ? History.Via.REDIS : History.Via.POOL;
        List<Gateway> pool = new ArrayList<>();
        try {
            while (pool.size() < poolSize) pool.add(new Gateway(this, region, true));
            for (int calls = 100;
                    calls > 0 && reading;
                    calls--,
                            Thread.sleep(
                                    poolSize > 1
                                            ? 15
                                            : (long) (15
                                                    / Math.min(
                                                            1, setup.get("rate").asDouble())))) {
                Gateway redis = pool.get(poolSize > 1 ? random.nextInt(poolSize) : 0);
                if (writing && spec.mix() != Data.Mix.SUMS && random.nextInt(spec.bytes() ? 40 : 6) == 0) {
                    Data.Change change =
                            changes(spec, 1, user.keys, true, random).getFirst();
                    History.Write write = begin(spec, new History.Write(), via, user, region, List.of(change));
                    op = write;
                    write.all(History.Outcome.UNKNOWN);
                    noteRedis(write, 0, redis.command(60_000, redisWords(spec, change)));
                    written(spec, write, 0);
                    continue;
                }
                History.Read read = begin(spec, new History.Read(), via, user, region, null);
                op = read;
                read.keys(user.keys);
                List<Object> words = new ArrayList<>(List.of("TARN.MGET"));
                for (int key : user.keys) words.add(spec.name() + ":" + spec.keyText(key));
                Object reply = redis.command(16_000, words.toArray());
                if (reply instanceof Gateway.Refusal refusal)
                    read.error = refusal.text().replaceFirst(" ", ": ");
                for (int i = 0; reply instanceof List<?> map && i < map.size(); i += 2) {
                    Object value = map.get(i + 1);
                    switch (map.get(i) instanceof byte[] field
                            ? new String(field, StandardCharsets.UTF_8)
                            : map.get(i).toString()) {
                        case "version" -> read.version = (Long) value;
                        case "lag_ms" -> read.lagMs = read.streamLagMs = ((Long) value).intValue();
                        case "values" -> {
                            for (int key = 0; key < user.keys.length; key++) {
                                if (((List<?>) value).get(key) instanceof byte[] bytes)
                                    read.found(
                                            key,
                                            spec.bytes()
                                                    ? Data.Row.decode(ByteBuffer.wrap(bytes))
                                                    : Gateway.row(History.JSON.readTree(bytes)));
                            }
                        }
                        default -> {}
                    }
                }
                finish(spec, read);
            }
        } catch (IOException e) {
            if (op == null) return;
            op.error = "CONNECTION: " + e;
            finish(spec, op);
        } finally {
            pool.forEach(Gateway::close);
        }
    }

    // Embedded readers

    /** An embedded reader, and the copy that its listener keeps. */
    private static final class Copy implements ChangeListener {
        EmbeddedReader reader;
        Data.Spec spec;
        final Map<Integer, Data.Row> rows = new HashMap<>();
        long version = -1;

        @Override
        public synchronized void onSwap(long swapped) {
            version = -1;
            rows.clear();
            version = reader.scan(row -> onChanges(List.of(row)));
        }

        @Override
        public synchronized void onChanges(List<Row> changed) {
            for (Row row : changed) {
                rows.put(
                        spec.parseKey(new String(row.keyBytes(), StandardCharsets.UTF_8)),
                        row.valueBytes() == null ? null : Data.Row.decode(ByteBuffer.wrap(row.valueBytes())));
            }
        }
    }

    private void embed(Data.Spec spec, Random random) throws Exception {
        Copy copy = new Copy();
        copy.spec = spec;
        try {
            copy.reader = EmbeddedReader.start(
                    client,
                    EmbeddedOptions.of(spec.name(), dir.resolve("embedded/" + spec.name()))
                            .withMaxMemoryBytes(2L << 30));
        } catch (TarnException e) {
            event("embedded-failed", "text", describe(e));
            Thread.sleep(3000);
            return;
        }
        copy.reader.listen(copy);
        copies.put(spec, copy);
        Thread.sleep(30_000 + random.nextInt(90_000));
        while (!writing) Thread.sleep(1000);
        event("embedded", "dataset", spec.name(), "local", copy.reader.status().localReads());
        copy.reader.close();
        Thread.sleep(random.nextInt(5000));
    }

    // Single replicas

    private void scanOne(Random random) {
        Data.Spec spec = specs.get(random.nextInt(specs.size()));
        if (spec.bytes() && random.nextInt(4) > 0) return;
        int partition = random.nextInt(spec.partitions());
        List<String> servers = replicas(spec, partition);
        if (!servers.isEmpty()) scan(spec, partition, servers.get(random.nextInt(servers.size())), false);
    }

    private List<String> replicas(Data.Spec spec, int partition) {
        RegionPlacement placement = dataset(spec).getPlacementsMap().get(name);
        return placement == null
                ? List.of()
                : placement.getPartitions(partition).getReplicasList();
    }

    /** With the call that an export makes, which names the position of its rows. */
    private History.Read scan(Data.Spec spec, int partition, String server, boolean last) {
        Dataset dataset = dataset(spec);
        History.Read read = begin(spec, new History.Read(), History.Via.REPLICA, null, region, null);
        KeyPlacement placement = KeyPlacement.of(dataset.getSpec());
        read.keys(IntStream.range(0, spec.keys())
                .filter(key -> placement.partition(spec.keyBytes(key)) == partition)
                .toArray());
        read.version = dataset.getVersions(dataset.getVersionsCount() - 1).getNumber();
        read.server = server;
        read.partition = partition;
        read.last = last;
        read.lagMs = History.UNKNOWN_LAG;
        ScanRows.Builder call = ScanRows.newBuilder()
                .setDatasetId(dataset.getId())
                .setPartition(partition)
                .setVersion(read.version)
                .setScanId(client.admin().newId());
        try {
            for (RowPage page = null; page == null || !page.getLast(); call.setPage(call.getPage() + 1)) {
                page = TarnClient.await(transport.call(
                                client.admin().state().getServersList().stream()
                                        .filter(entry -> entry.getKey().equals(server))
                                        .findAny()
                                        .orElseThrow()
                                        .getValue()
                                        .getAddress(),
                                Call.newBuilder().setScanRows(call).build(),
                                8000))
                        .getRowPage();
                read.position = page.getPosition();
                read.streamLagMs = (int) Math.min(page.getLagMs(), History.UNKNOWN_LAG);
                for (KeyValue row : page.getRowsList()) {
                    int index = Arrays.binarySearch(
                            read.keys, spec.parseKey(row.getKey().toStringUtf8()));
                    byte[] value = row.getValue().toByteArray();
                    Data.Row found = Data.Row.decode(ByteBuffer.wrap(
                            PackedValues.isPacked(value, 0, value.length) ? PackedValues.unpack(value) : value));
                    if (index < 0 || read.hashes[index] != 0)
                        read.error = "WRONG_COUNT: a key twice, or of another partition";
                    else read.found(index, found);
                    read.digest += Data.mix(found.hash() + index);
                    read.floats += Data.mix(Double.doubleToLongBits(found.f()) + index);
                }
            }
        } catch (RuntimeException e) {
            read.error = describe(e);
        }
        finish(spec, read);
        return read;
    }

    /** Once writes have stopped: every replica of the region, every key through the client, and the listeners' copies. */
    private void scanAll() throws Exception {
        for (Data.Spec spec : specs) {
            for (int partition = 0; partition < spec.partitions(); partition++) {
                // A checkpoint or a move can come between.
                for (int index = 0, tries = 0; index < replicas(spec, partition).size(); ) {
                    String server = replicas(spec, partition).get(index);
                    if (scan(spec, partition, server, true).error.isEmpty()) index++;
                    else if (++tries < 10) Thread.sleep(2000);
                    else {
                        event("unscanned", "dataset", spec.name(), "partition", partition, "server", server);
                        break;
                    }
                }
            }
            for (int from = 0; from < spec.keys(); from += 200) {
                History.Read read = begin(spec, new History.Read(), History.Via.JAVA, null, region, null);
                read.keys(IntStream.range(from, from + 200).toArray());
                read.last = true;
                try {
                    take(
                            read,
                            client.raw(spec.name())
                                    .getAll(Arrays.stream(read.keys)
                                            .mapToObj(spec::keyBytes)
                                            .toList()));
                } catch (RuntimeException e) {
                    read.error = describe(e);
                }
                finish(spec, read);
            }
            if (spec.index() % 3 == region) operator.verify(spec, true);
            latest.noteCopy(spec);
            for (int tries = 0;
                    spec.ttlMs() == 0 && copies.get(spec) instanceof Copy copy && tries < 15 && !noteCopy(spec, copy);
                    tries++) Thread.sleep(1000);
        }
    }

    private boolean noteCopy(Data.Spec spec, Copy copy) {
        synchronized (copy) {
            if (copy.version < 0) return false;
            History.Read read = begin(spec, new History.Read(), History.Via.LISTENER, null, region, null);
            read.keys(IntStream.range(0, spec.keys()).toArray());
            read.last = true;
            read.version = copy.version;
            read.lagMs = read.streamLagMs = 10_000;
            copy.rows.forEach(read::found);
            finish(spec, read);
            return true;
        }
    }

    // Shared

    <T extends History.Op> T begin(
            Data.Spec spec, T op, History.Via via, User user, int at, List<Data.Change> changes) {
        op.via = via;
        op.recorder = region;
        op.region = at;
        op.session = user == null ? 0 : user.id;
        if (op instanceof History.Write write) write.changes = changes;
        open.put(op, spec);
        return op;
    }

    void finish(Data.Spec spec, History.Op op) {
        if (op.ended == 0) op.ended = History.now();
        if (open.remove(op) != null) add(spec, op);
    }

    /** Callbacks run on the client's network threads, which must not wait for the disk or for each other. */
    void add(Data.Spec spec, Object entry) {
        unwritten.add(Map.entry(spec, entry));
    }

    private synchronized void writeOut() {
        for (Map.Entry<Data.Spec, Object> next; (next = unwritten.poll()) != null; )
            files.get(next.getKey()).add(next.getValue());
    }

    Dataset dataset(Data.Spec spec) {
        return client.admin().state().getDatasetsOrThrow(spec.name());
    }

    Random random() {
        return new Random(Data.mix(setup.get("seed").asLong() * 1000 + seeds.incrementAndGet() * 4 + region));
    }

    Data.Spec weighted(Random random, ToIntFunction<Data.Spec> weight) {
        int left = random.nextInt(Math.max(1, specs.stream().mapToInt(weight).sum()));
        for (Data.Spec spec : specs) if ((left -= weight.applyAsInt(spec)) < 0) return spec;
        return null;
    }

    static String describe(Throwable failure) {
        while ((failure instanceof ExecutionException || failure instanceof CompletionException)
                && failure.getCause() != null) failure = failure.getCause();
        return failure instanceof TarnException known ? known.code() + ": " + known.getMessage() : "THROWN: " + failure;
    }

    void event(String type, Object... pairs) {
        Map<Object, Object> event = new LinkedHashMap<>(Map.of("type", type, "at", History.now(), "recorder", region));
        for (int i = 0; i < pairs.length; i += 2) event.put(pairs[i], pairs[i + 1]);
        events.println(History.JSON.valueToTree(event).toString());
    }

    interface Step {
        void run(Random random) throws Exception;
    }

    void loop(String role, int pauseMs, Step step) {
        Random random = random();
        Thread.ofPlatform().daemon().name(role).start(() -> {
            while (reading) {
                try {
                    Thread.sleep(random.nextInt(2 * pauseMs + 1));
                    step.run(random);
                } catch (Exception e) {
                    e.printStackTrace();
                    event("recorder-error", "role", role, "text", describe(e));
                    java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
                }
            }
        });
    }
}
