package dev.tarn.verify.traffic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.VerifyReport;
import dev.tarn.client.WriteResult.Outcome;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Event.Write;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Keys;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * Skewed, open-loop reads and writes that are recorded in a history. It takes time from the loop and has no thread of
 * its own, so a simulation can run it. Any thread may call, and no method blocks.
 *
 * <p>Half of the reads are in sessions. A session starts with a write that it must then see, keeps reading that key
 * among others, and now and then moves to another region by its token.
 */
public final class Traffic {
    private static final int SESSIONS = 8;
    private static final int READS_PER_SESSION = 40;
    private static final int MOVE_ONE_IN = 4;
    private static final int KEYS_PER_FINAL_READ = 200;
    private static final int RECORDER_SHIFT = 40;
    private static final long LOG_CLOCK_SLACK_MS = 1_000;
    private static final List<Change> CHANGES = List.of(Change.values());

    /** A session between two of its reads. */
    private record Visitor(long id, Session session, String region, List<Long> keys, int readsLeft) {}

    private final TrafficPlan plan;
    private final Loop loop;
    private final RandomGenerator random;
    private final History history;
    private final KeyChooser chooser;
    private final NavigableMap<String, TarnClient> clients = new TreeMap<>();
    private final Map<String, Long> clientIds = new HashMap<>();
    private final Map<String, RecordDataset> embedded = new HashMap<>();
    private final Map<String, List<RecordDataset>> crowds = new HashMap<>();
    private final Queue<Visitor> visitors = new ArrayDeque<>();
    private final Set<Event> versionsSeen = new HashSet<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final CompletableFuture<Void> stopping = new CompletableFuture<>();
    private @Nullable MergeTraffic merges;
    private long lastId;
    private int inFlight;
    private boolean stopped;

    /** @param random is used on the loop only */
    public Traffic(TrafficPlan plan, Loop loop, RandomGenerator random, History history) {
        this.plan = plan;
        this.loop = loop;
        this.random = random;
        this.history = history;
        chooser = new KeyChooser(plan, random);
        lastId = (long) plan.recorder() << RECORDER_SHIFT;
    }

    /** Creates a dataset that can take this traffic. */
    public static CompletableFuture<Dataset> createDataset(
            TarnClient client, String name, int partitions, Duration timeToLive) {
        return client.admin().createDataset(Rows.spec(name, partitions, timeToLive), Rows.SCHEMA);
    }

    /** Sends a share of the traffic through the region's client from now on. */
    public void join(String region, TarnClient client) {
        loop.execute(() -> {
            clients.put(region, client);
            clientIds.put(region, ++lastId);
        });
    }

    /** Sends half of the region's reads through an embedded reader's handle from now on. */
    public void embed(String region, RecordDataset dataset) {
        loop.execute(() -> embedded.put(region, dataset));
    }

    /** Spreads the region's reads over these clients' handles from now on. */
    public void readThrough(String region, List<RecordDataset> crowd) {
        loop.execute(() -> crowds.put(region, crowd));
    }

    /** Sends nothing more from the region. Its sessions move to others. */
    public void leave(String region) {
        loop.execute(() -> clients.remove(region));
    }

    public void start() {
        loop.execute(() -> {
            pace(plan.readsPerSecond(), (double) loop.nowMs(), this::read);
            pace(plan.writesPerSecond(), (double) loop.nowMs(), this::write);
        });
    }

    /** Adds counters and lists to the traffic. Only one recorder may, and only without a time to live. */
    public void startMerges() {
        loop.execute(() -> {
            merges = new MergeTraffic(
                    plan.dataset(),
                    loop,
                    random,
                    history,
                    () -> requireNonNull(clients.get(anyRegion())),
                    this::noteVersions,
                    new Session());
            inFlight++;
            merges.run(stopping)
                    .whenCompleteAsync(
                            (_, failure) -> {
                                if (failure != null) {
                                    history.add(new Event.Compared(
                                            0, List.of("The merges ended early: " + describe(failure))));
                                }
                                inFlight--;
                                checkDrained();
                            },
                            loop);
        });
    }

    /** Sends no more, and completes when all that was sent has an outcome. */
    public CompletableFuture<Void> stop() {
        loop.execute(() -> {
            stopped = true;
            stopping.complete(null);
            checkDrained();
        });
        return drained;
    }

    /**
     * Reads back every key that this recorder wrote, in each region that has joined, and has the replicas compared.
     * Call it once all faults and pushes have ended, every recorder has stopped, and the replicas have had time to catch
     * up: {@code Checker.FRESH_MS}, or until the lag that they report is shorter than the time since.
     */
    public CompletableFuture<Void> finish() {
        return readAllBack().thenComposeAsync(_ -> compare(Set.of()), loop);
    }

    /** The first half of {@link #finish}. */
    CompletableFuture<Void> readAllBack() {
        return stop().thenComposeAsync(_ -> readBack(), loop);
    }

    /** Arrivals are Poisson, and keep their schedule however slow the answers are. */
    private void pace(double perSecond, double lastDueMs, Runnable send) {
        if (stopped || perSecond <= 0) {
            return;
        }
        double dueMs = lastDueMs + random.nextExponential() * 1000 / perSecond;
        loop.schedule(Math.max(0, (long) dueMs - loop.nowMs()), () -> {
            pace(perSecond, dueMs, send);
            if (!stopped && !clients.isEmpty()) {
                send.run();
            }
        });
    }

    private void write() {
        String region = anyRegion();
        TarnClient client = requireNonNull(clients.get(region));
        Dataset dataset = client.admin().state().getDatasetsMap().get(plan.dataset());
        if (dataset == null) {
            return;
        }
        noteVersions(dataset);
        boolean once = random.nextInt(4) == 0;
        long key = once ? chooser.toWriteOnce() : chooser.toOverwrite();
        Change change = once ? Change.PUT : CHANGES.get(random.nextInt(CHANGES.size()));
        long id = ++lastId;
        long nowMs = loop.nowMs();
        Write sent = new Write(
                id,
                region,
                requireNonNull(clientIds.get(region)),
                key,
                change,
                nowMs,
                nowMs,
                Outcome.UNKNOWN,
                Event.NO_OFFSET,
                id);
        history.add(sent);
        // A new session has seen this write alone, and so tells its offset.
        boolean mayVisit = visitors.size() < SESSIONS;
        Session session = mayVisit ? new Session() : Session.implicit();
        int partition = Keys.partition(key, dataset.getSpec().getPartitions());
        inFlight++;
        client.records(plan.dataset())
                .writeAsync(List.of(Rows.write(key, change, id)), session)
                .whenCompleteAsync(
                        (result, failure) -> {
                            Outcome outcome = failure == null ? result.outcome() : Outcome.UNKNOWN;
                            history.add(sent.ended(loop.nowMs(), outcome, session.position(partition) - 1));
                            if (outcome == Outcome.SAVED && mayVisit && visitors.size() < SESSIONS && !stopped) {
                                visit(new Visitor(id, session, region, List.of(key), READS_PER_SESSION));
                            }
                            inFlight--;
                            checkDrained();
                        },
                        loop);
    }

    private void read() {
        Visitor visitor = random.nextBoolean() ? visitors.poll() : null;
        if (visitor == null) {
            get(anyRegion(), chooser.toRead(), null, false);
        } else {
            visit(visitor);
        }
    }

    private void visit(Visitor visitor) {
        if (clients.isEmpty()) {
            return;
        }
        boolean moves = random.nextInt(MOVE_ONE_IN) == 0 || !clients.containsKey(visitor.region());
        String region = moves ? anyRegion() : visitor.region();
        Session session = moves ? Session.fromToken(visitor.session().token()) : visitor.session();
        // Half of the keys are those of its last read, since only a key that is read again can go backward.
        List<Long> keys = Stream.concat(visitor.keys().stream(), chooser.toRead().stream())
                .limit(plan.keysPerRead())
                .toList();
        Visitor next = new Visitor(
                visitor.id(), session, region, keys.subList(keys.size() / 2, keys.size()), visitor.readsLeft() - 1);
        get(region, keys, next, false).thenRun(() -> {
            if (next.readsLeft() > 0) {
                visitors.add(next);
            }
        });
    }

    /** Completes on the loop, and never fails. */
    private CompletableFuture<Void> get(String region, List<Long> keys, @Nullable Visitor visitor, boolean settled) {
        long session = visitor == null ? Event.NO_SESSION : visitor.id();
        ReadOptions options = visitor == null ? ReadOptions.DEFAULT : ReadOptions.in(visitor.session());
        long startMs = loop.nowMs();
        inFlight++;
        return source(region)
                .getAllAsync(keys, options)
                .handleAsync(
                        (result, failure) -> {
                            long endMs = loop.nowMs();
                            if (failure == null) {
                                noteVersions(result.dataset());
                                history.add(new Event.Read(
                                        region,
                                        session,
                                        startMs,
                                        endMs,
                                        result.version(),
                                        result.lagMs(),
                                        answers(keys, result),
                                        settled));
                            } else {
                                history.add(new Event.FailedRead(region, startMs, endMs, describe(failure)));
                            }
                            inFlight--;
                            checkDrained();
                            return null;
                        },
                        loop);
    }

    private RecordDataset source(String region) {
        List<RecordDataset> crowd = crowds.get(region);
        if (crowd != null) {
            return crowd.get(random.nextInt(crowd.size()));
        }
        return embedded.containsKey(region) && random.nextBoolean()
                ? embedded.get(region)
                : requireNonNull(clients.get(region)).records(plan.dataset());
    }

    private static List<Answer> answers(List<Long> keys, ReadResult<GenericRecord> result) {
        List<Answer> answers = new ArrayList<>(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            try {
                answers.add(Rows.answer(keys.get(i), result.values().get(i)));
            } catch (RuntimeException undecodable) {
                answers.add(Answer.all(keys.get(i), Answer.GARBLED));
            }
        }
        return answers;
    }

    private void noteVersions(Dataset dataset) {
        if (versionsSeen.isEmpty()) {
            history.add(new Event.TimeToLive(
                    dataset.getSpec().getTtlMs(), LOG_CLOCK_SLACK_MS, Checker.FRESH_MS, Long.MIN_VALUE));
        }
        for (Version version : States.asServedIn(dataset, dataset.getCanary().getCanaryRegion())
                .getVersionsList()) {
            Function<Long, Event> seenAt = atMs -> {
                Event.VersionSeen seen =
                        new Event.VersionSeen(version.getNumber(), version.getPushId(), version.getCutList(), atMs);
                return version.getCanaryRegion().isEmpty() ? seen : new Event.CanarySeen(seen);
            };
            if (versionsSeen.add(seenAt.apply(0L))) {
                history.add(seenAt.apply(loop.nowMs()));
            }
        }
    }

    private CompletableFuture<Void> readBack() {
        CompletableFuture<Void> done = completedFuture(null);
        for (List<Long> keys : Lists.partition(chooser.everWritten(), KEYS_PER_FINAL_READ)) {
            for (String region : clients.keySet()) {
                done = done.thenComposeAsync(_ -> get(region, keys, null, true), loop);
            }
        }
        MergeTraffic tallies = merges;
        for (TarnClient client : clients.values()) {
            done = tallies == null ? done : done.thenComposeAsync(_ -> tallies.read(client, true), loop);
        }
        return done;
    }

    /** The second half, on the loop. The servers of a lost region still count as up, and need not answer. */
    CompletableFuture<Void> compare(Set<String> lostServers) {
        Map.Entry<String, TarnClient> first = clients.firstEntry();
        return first.getValue().admin().verify(plan.dataset()).handle((report, failure) -> {
            history.add(
                    failure == null
                            ? compared(report, lostServers)
                            : new Event.Compared(0, List.of(describe(failure))));
            return null;
        });
    }

    private static Event.Compared compared(VerifyReport report, Set<String> lostServers) {
        return new Event.Compared(
                report.compared(),
                Stream.concat(
                                report.differing().stream(),
                                report.unchecked().stream().filter(found -> !lostServers.contains(found.server())))
                        .map(found -> found.server() + ", partition " + found.partition() + ": " + found.detail())
                        .toList());
    }

    private static String describe(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        return cause.code() + ": " + cause.getMessage();
    }

    private void checkDrained() {
        if (stopped && inFlight == 0) {
            drained.complete(null);
        }
    }

    private String anyRegion() {
        return List.copyOf(clients.keySet()).get(random.nextInt(clients.size()));
    }
}
