package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import dev.tarn.client.ChangeOptions;
import dev.tarn.client.ChangedRow;
import dev.tarn.client.Changes;
import dev.tarn.client.ReadOptions;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.Row;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Consumers of a dataset's changes, each with a copy of its rows. The judge takes each answer's rows for a read of their keys in one session,
 * and the copy for a read of all keys whenever there is no more.
 */
final class ChangeReads {
    private static final long WATCH_MS = 50;
    private static final long NEVER = Long.MIN_VALUE / 2;

    private final World world;
    private final UserReads reads;
    private final String readerRegion;
    private final Multiset<String> done;
    private final List<Consumer> consumers = new ArrayList<>();
    private final Mirror mirror = new Mirror();
    private final Map<Integer, String> ids = new HashMap<>();
    private List<Object> excuses = List.of();

    /** When something last happened, apart from a new version, after which the manual allows a reset. */
    private long excusedMs;

    private boolean ended;

    private record Held(int key, Map<String, Object> fields) {}

    /** What a consumer saves after an answer. */
    private record Saved(String token, Map<String, Held> rows, long version, long freshAsOfMs, int partitions) {}

    ChangeReads(World world, UserReads reads, String readerRegion, Multiset<String> done) {
        this.readerRegion = readerRegion;
        this.world = world;
        this.reads = reads;
        this.done = done;
        int parts = world.random.nextInt(2, 4);
        consumers.add(new Consumer(0, 1, 150));
        consumers.add(new Consumer(0, 1, 12_000));
        IntStream.range(0, parts).forEach(part -> consumers.add(new Consumer(part, parts, 1_500)));
        consumers.add(new Consumer(0, 1, 100).dyingAtPatches());
        consumers.forEach(Consumer::poll);
        reads.embedded.listen(mirror);
        watch();
    }

    private void watch() {
        noteExcuses();
        if (!ended) {
            world.scheduler.after(WATCH_MS, this::watch);
        }
    }

    private void noteExcuses() {
        Dataset dataset = reads.dataset();
        List<Object> now = List.of(
                dataset.getTrimList(),
                dataset.getSchemasList(),
                dataset.getUnshownSchemasList(),
                dataset.getLossesAccepted(),
                dataset.getGenerationsCount(),
                dataset.getPushesList().stream()
                        .filter(push -> !PushKind.of(push).makesVersion() && push.getStage() == Push.Stage.ACTIVATED)
                        .map(Push::getId)
                        .toList());
        excusedMs = now.equals(excuses) ? excusedMs : world.scheduler.nowMs();
        excuses = now;
    }

    /** Once the user is done, every consumer must catch up, and so must the embedded reader's listener. */
    void end() {
        long quietMs = world.scheduler.nowMs();
        world.scheduler.await(
                RandomUser.PATIENCE_MS,
                () -> consumers.stream()
                        .filter(consumer -> consumer.saved.freshAsOfMs < quietMs)
                        .map(consumer -> consumer.name() + " has not caught up: " + consumer.failure)
                        .findFirst());
        reads.judge.check();
        // The listener follows its region's canary, and consumers never do.
        Version canary = reads.dataset().getCanary();
        boolean onTrial = canary.getCanaryRegion().equals(readerRegion);
        world.scheduler.await(RandomUser.PATIENCE_MS, () -> {
            var rows = onTrial
                    ? mirror.readAll()
                    : byKey(consumers.getFirst().saved.rows.values());
            return Optional.of("The listener has " + mirror.rows + ", and not " + rows)
                    .filter(_ -> !rows.equals(mirror.rows));
        });
        if (onTrial) {
            reads.judge.add(
                    new Judge.Answer(
                            "the listener", false, canary.getNumber(), null, mirror.rows, quietMs, (_, _) -> false),
                    0);
            reads.judge.check();
        }
        ended = true;
    }

    private static List<Map<String, Object>> byKey(Iterable<Held> held) {
        List<Map<String, Object>> rows = new ArrayList<>(Collections.nCopies(Oracle.KEYS, null));
        for (Held row : held) {
            if (row.key < Oracle.KEYS) {
                rows.set(row.key, row.fields);
            }
        }
        return rows;
    }

    private final class Consumer {
        private final int part;
        private final int parts;
        private final long longestPauseMs;
        private Saved saved = new Saved(null, Map.of(), 0, NEVER, 0);
        private Saved earlier = saved;
        private boolean resetSinceEarlier;
        private int lives;
        private String failure = "";
        private boolean diesAtPatches;

        /** The version that it is down for, or -1. */
        private long diedAt = -1;

        Consumer(int part, int parts, long longestPauseMs) {
            this.part = part;
            this.parts = parts;
            this.longestPauseMs = longestPauseMs;
        }

        /** It applies a new version's rows, dies before it saves their token, and is back only once that version has been replaced. */
        Consumer dyingAtPatches() {
            diesAtPatches = true;
            return this;
        }

        String name() {
            return "consumer %d of %d, who pauses for %d ms, in life %d".formatted(part, parts, longestPauseMs, lives);
        }

        void poll() {
            if (ended) {
                return;
            }
            if (diedAt >= 0) {
                Version current = States.currentVersion(reads.dataset());
                if (current.getNumber() <= diedAt && !reads.isStopped()) {
                    world.scheduler.after(WATCH_MS, this::poll);
                    return;
                }
                done.add(current.getRollback() ? "unsaved answer that was rolled back" : "unsaved answer");
                diedAt = -1;
                lives++;
            }
            if (!diesAtPatches && !reads.isStopped() && world.oneIn(25)) {
                // Unless it saves its rows together with its token, it comes back with newer rows.
                boolean together = resetSinceEarlier || world.oneIn(2);
                saved = together
                        ? earlier
                        : new Saved(
                                earlier.token, saved.rows, earlier.version, earlier.freshAsOfMs, earlier.partitions);
                done.add(together ? "consumer that resumes" : "token that is older than its rows");
                lives++;
            }
            ChangeOptions options = ChangeOptions.after(saved.token)
                    .withPart(part, parts)
                    .withWait(Duration.ofMillis(world.oneIn(3) ? 500 : 0))
                    // So short that a snapshot is often left half done.
                    .withTimeout(Duration.ofMillis(world.oneIn(3) ? world.random.nextLong(1, 30) : 5_000));
            var answer = reads.anyClient().tarn().changesAsync(reads.name, options);
            world.scheduler.when(answer, this::apply, cause -> {
                failure = cause.getMessage();
                world.scheduler.check(
                        Set.of(ErrorCode.UNAVAILABLE, ErrorCode.SESSION_AHEAD, ErrorCode.OVERLOADED)
                                .contains(cause.code()),
                        () -> name() + " got " + cause);
            });
            // With its longest pauses, the next checkpoint's trim would overtake each snapshot.
            long pauseMs = world.random.nextLong(1, reads.isStopped() ? 100 : longestPauseMs);
            var _ = answer.whenComplete((_, _) -> world.scheduler.after(pauseMs, this::poll));
        }

        private void apply(Changes changes) {
            Map<String, Held> rows = new HashMap<>(changes.reset() ? Map.of() : saved.rows);
            Set<Integer> told = new HashSet<>();
            for (ChangedRow row : changes.rows()) {
                if (row.key() == null) {
                    Optional.ofNullable(rows.get(row.id())).ifPresent(held -> told.add(held.key));
                    done.add(rows.remove(row.id()) == null ? "erased id" : "erased row that a consumer had");
                    continue;
                }
                int key = row.key().get(1).asInt();
                assertThat(ids.computeIfAbsent(key, _ -> row.id())).isEqualTo(row.id());
                assertThat(isMine(key)).as("whether %s has key %d", name(), key).isTrue();
                told.add(key);
                rows.compute(row.id(), (_, _) -> row.isGone() ? null : new Held(key, UserColumns.fields(row.record())));
            }
            long freshAsOfMs = changes.more() ? NEVER : world.scheduler.nowMs() - changes.lagMs();
            IntPredicate judged = changes.more() ? told::contains : this::isMine;
            reads.judge.add(
                    new Judge.Answer(
                            name(),
                            true,
                            changes.version(),
                            null,
                            byKey(rows.values()),
                            freshAsOfMs,
                            (key, _) -> !judged.test(key)),
                    0);
            noteExcuses();
            if (changes.reset() && saved.freshAsOfMs > excusedMs + WATCH_MS) {
                reads.judge.add(new Judge.Reset(name(), saved.version, changes.version()));
            }
            done.add(changes.more() ? "changes with more" : "whole copy");
            if (saved.token != null && (changes.reset() || changes.version() > saved.version)) {
                done.add(changes.reset() ? "reset" : "new version without a reset");
            }
            int partitions = Partitions.count(reads.dataset());
            if (partitions > saved.partitions && !changes.reset()) {
                done.add("growth without a reset");
            }
            if (diesAtPatches
                    && !reads.isStopped()
                    && !changes.reset()
                    && changes.version() > saved.version
                    && !told.isEmpty()) {
                saved = new Saved(saved.token, rows, saved.version, saved.freshAsOfMs, saved.partitions);
                diedAt = changes.version();
                return;
            }
            saved = new Saved(changes.next(), rows, changes.version(), freshAsOfMs, partitions);
            resetSinceEarlier |= changes.reset();
            if (world.oneIn(8)) {
                earlier = saved;
                resetSinceEarlier = false;
            }
        }

        private boolean isMine(int key) {
            byte[] bytes = world.keys.bytes(key);
            return KeyHash.partition(new KeyPlacement(1, 1).prefixHash(bytes, 0, bytes.length), parts) == part;
        }
    }

    /** It tells of an erasure only once a minute. */
    private final class Mirror implements ChangeListener {
        List<Map<String, Object>> rows = new ArrayList<>();

        @Override
        public void onSwap(long version) {
            rows = readAll();
        }

        List<Map<String, Object>> readAll() {
            long before = reads.embedded.status().localReads();
            var read = reads.embedded.records().getAllAsync(world.keys.all(), ReadOptions.DEFAULT);
            if (reads.embedded.status().localReads() == before || !read.isDone()) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The reader can't answer now");
            }
            return new ArrayList<>(
                    read.resultNow().values().stream().map(UserColumns::fields).toList());
        }

        @Override
        public void onChanges(List<Row> changed) {
            for (Row row : changed) {
                if (row.key().get(1).asInt() < Oracle.KEYS) {
                    rows.set(row.key().get(1).asInt(), UserColumns.fields(row.record()));
                }
            }
        }
    }
}
