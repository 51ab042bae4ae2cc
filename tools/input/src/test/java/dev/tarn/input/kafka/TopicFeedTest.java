package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tarn.client.Write;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import dev.tarn.push.feed.Marker;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.Restore;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.StreamRecords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes the feed between any two of its actions. A message's value is its offset. */
class TopicFeedTest {
    private static final int MESSAGES = 300;
    private static final int KEYS_PER_PARTITION = 6;
    private static final DatasetSpec SPEC =
            DatasetSpec.newBuilder().setPartitions(3).build();
    private static final List<TopicPartition> PARTITIONS =
            List.of(new TopicPartition("t", 0), new TopicPartition("t", 1));
    private static final Map<TopicPartition, Long> ENDS =
            Map.of(PARTITIONS.get(0), (long) MESSAGES, PARTITIONS.get(1), (long) MESSAGES);

    @Test
    void losesNothingAndTakesNoKeyBackward() {
        for (long seed = 0; seed < 500; seed++) {
            World world = new World(seed, true, true);
            world.run();
            assertThat(world.stepsBack).as("seed %d", seed).isZero();
            assertThat(world.dataset).as("seed %d", seed).isEqualTo(world.lastMessages());
        }
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void keysDoGoBackwardWithoutTheNotesOrTheMarks(boolean keepsNotes, boolean keepsMarks) {
        int stepsBack = 0;
        for (long seed = 0; seed < 20; seed++) {
            World world = new World(seed, keepsNotes, keepsMarks);
            world.run();
            stepsBack += world.stepsBack;
        }
        assertThat(stepsBack).isPositive();
    }

    @Test
    void countsEachMessageOnceHoweverLongItWasDown() {
        for (long seed = 0; seed < 500; seed++) {
            assertThat(new Counters(seed, true, true).endsRight())
                    .as("seed %d", seed)
                    .isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false"})
    void messagesDoCountTwiceWithoutTheNotesOrTheMarks(boolean keepsNotes, boolean keepsMarks) {
        assertThat(LongStream.range(0, 20)).anyMatch(seed -> !new Counters(seed, keepsNotes, keepsMarks).endsRight());
    }

    @Test
    void sendsExactlyWhatTheDatasetHasLost() {
        for (long seed = 0; seed < 200; seed++) {
            Counters world = new Counters(seed, true, true);
            world.run();
            world.loseTheEndOfAPartition();
            assertThat(world.endsRight()).as("seed %d", seed).isTrue();
        }
    }

    @Test
    void aReplayCountsEachMessageOnceMoreThoughWritesOfTheLastEpochStillLand() {
        for (long seed = 0; seed < 200; seed++) {
            Counters world = new Counters(seed, true, true);
            Arrays.fill(world.kinds, 39);
            world.run();
            FeedEpoch.nextEpoch(world.registered).addReplayFrom(100).addReplayFrom(250);
            world.run();
            world.run();
            assertThat(world.rows.values().stream()
                            .mapToLong(row -> row.get("count"))
                            .sum())
                    .as("seed %d", seed)
                    .isEqualTo(2 * MESSAGES + 200 + 50);
        }
    }

    @Test
    void noPutCountsAgainOverWhatAnotherWriterHasDoneSince() {
        for (long seed = 0; seed < 20; seed++) {
            List<String> counted = new ArrayList<>();
            new World(seed, true, true) {
                @Override
                void apply(Change change) {
                    counted.add(change.key()[0] + "@" + offsetOf(change));
                }
            }.run();
            assertThat(counted).as("seed %d", seed).isNotEmpty().doesNotHaveDuplicates();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tarn-2",
                "tarn-3 dataset d 1 topic id of 2 pass 7 wrote 5 replaying to 90 since 7 after 6",
            })
    void aBatchThatAnEarlyReleaseLeftUnfinishedStopsTheFeedUntilThatIsConfirmed(String origin) {
        Counters world = new Counters(1, true, true);
        world.commitAll(origin + " caught up 0 writing to 50 from 900000 until 920000");
        world.given = IncidentsTest.advisedBy(assertThatThrownBy(world::run)
                .hasMessageContainingAll("from offset 0 to 50", "--confirm=unfinished-batch@")
                .actual()
                .getMessage());
        assertThat(world.log).isEmpty();

        assertThat(world.endsRight()).isTrue();
        assertThat(world.commits.values()).noneMatch(commit -> commit.metadata().contains("writing to"));
    }

    @Test
    void putsWithIdsCountAgainOnceTheGroupIsMovedBack() {
        Events world = new Events();
        world.rules = withIds(List.of());
        world.run();
        world.commitAll("");
        world.run();
        assertThat(world.log.stream()
                        .filter(change -> "0/7".equals(change.id()))
                        .map(change -> StreamRecords.identity(change.toWrite().record()))
                        .distinct())
                .hasSize(2);
    }

    @Test
    void aTombstoneAmongAdditionsWithIdsIsRefusedThoughTheDatasetIsOrdered() {
        Events world = new Events();
        world.rules = withIds(List.of("n"));
        world.ordered = true;
        assertThatThrownBy(world::run).hasMessageContainingAll("offset 1", "tombstones");
        assertThat(world.ids).isNotEmpty().isSubsetOf("0/0", "1/0");
    }

    @Test
    void aFeedThatStopsAtAMessageHasSavedThoseBeforeItAndNoLaterOneOfItsPartition() {
        for (long seed = 0; seed < 100; seed++) {
            World world = new World(seed, true, true) {
                @Override
                public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
                    if (message.partition() == 1 && message.offset() == 123) {
                        throw new TarnException(ErrorCode.INVALID, "bad");
                    }
                    return super.decode(message);
                }
            };
            assertThatThrownBy(world::run).hasMessageContainingAll("bad. The messages before it are saved", "1=123}");
            assertThat(world.stepsBack).isZero();
            Map<Byte, Long> expected = new HashMap<>();
            LongStream.range(0, 123).forEach(offset -> expected.put(world.key(PARTITIONS.get(1), offset), offset));
            assertThat(Maps.filterKeys(world.dataset, key -> key >= KEYS_PER_PARTITION))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
        }
    }

    @Test
    void aTopicThatHasGrownStopsTheFeedUntilItKnowsWhere() {
        for (long seed = 0; seed < 200; seed++) {
            World world = new Grown(seed);
            world.commitAll("tarn-3 dataset d 1 topic id of 1 pass 7 caught up 0");
            assertThatThrownBy(world::run).hasMessageContainingAll("grown to 2", "--grown-at");
            assertThat(world.dataset).isEmpty();

            world.grownAt = Grown.SWITCH;
            world.run();
            assertThat(world.stepsBack).as("seed %d", seed).isZero();
            assertThat(world.dataset).as("seed %d", seed).isEqualTo(world.lastMessages());
            assertThat(world.commits.values())
                    .allMatch(commit -> commit.metadata().contains(" of 2 "));
        }
    }

    @Test
    void aRunningFeedWritesNothingThatItFetchedAfterAGrowth() {
        World world = new World(1, true, true) {
            @Override
            public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
                partitions = message.offset() >= 100 ? 3 : partitions;
                return super.decode(message);
            }
        };
        // Offsets that were left in the command from the growth before don't cover this one.
        world.grownAt = List.of(new Ingest.Switch(List.of(0L, 0L)));
        assertThatThrownBy(world::run).hasMessageContaining("grown to 3");
        assertThat(world.dataset.values()).isNotEmpty().allMatch(offset -> offset < 100);
    }

    @Test
    void aFeedThatOnlyAddsGoesOnAfterAGrowth() {
        Counters world = new Counters(1, true, true);
        Arrays.fill(world.kinds, 39);
        world.partitions = 3;
        assertThat(world.endsRight()).isTrue();
    }

    @Test
    void anOrderColumnLetsWholeRowsGoOnAfterAGrowthButNoSets() {
        World rows = new World(1, true, true) {
            @Override
            public void write(List<Change> changes) {}
        };
        Counters sets = new Counters(1, true, true);
        Arrays.fill(sets.kinds, 1);
        for (World world : List.of(rows, sets)) {
            world.ordered = true;
            world.partitions = 3;
        }
        assertThatCode(rows::run).doesNotThrowAnyException();
        assertThatThrownBy(sets::run).hasMessageContaining("grown to 3");
    }

    @Test
    void aNewGroupStopsAtAKeyInTwoPartitionsAndSoDoesItsNextRun() {
        World world = new Grown(1) {
            @Override
            void mayCrash() {}
        };
        assertThatThrownBy(world::run)
                .hasMessageContainingAll("also in partition", "--confirm=moved-keys --grown-at 0,0");
        assertThatThrownBy(world::run).hasMessageContaining("--grown-at");
        world.confirmed = true;
        world.grownAt = List.of(new Ingest.Switch(List.of(0L, 0L)));
        world.run();

        world.confirmed = false;
        world.commits.clear();
        world.grownAt = Grown.SWITCH;
        world.run();
        assertThat(world.dataset).isEqualTo(world.lastMessages());
    }

    @Test
    void aNewGroupStopsAtAMovedKeyIfEitherOfItsMessagesNeedsOrder() {
        for (long setAt : new long[] {0, MESSAGES - 1, -1}) {
            World world = new Grown(1) {
                @Override
                void mayCrash() {}

                @Override
                byte key(TopicPartition source, long offset) {
                    // One key moves: it is first in partition 0, and last in partition 1.
                    return offset == source.partition() * (MESSAGES - 1L) ? 100 : (byte) source.partition();
                }

                @Override
                public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
                    boolean moved = message.key()[0] == 100;
                    return moved && message.offset() == setAt
                            ? List.of(Change.set(message.key(), FieldUpdates.getDefaultInstance()))
                            : super.decode(message);
                }

                @Override
                public void write(List<Change> changes) {}
            };
            world.ordered = true;
            if (setAt >= 0) {
                assertThatThrownBy(world::run).hasMessageContaining("also in partition 0");
                assertThatThrownBy(world::run).hasMessageContaining("--grown-at");
                world.confirmed = true;
                world.grownAt = List.of(new Ingest.Switch(List.of(0L, 0L)));
            }
            assertThatCode(world::run).doesNotThrowAnyException();
        }
    }

    @Test
    void aNewGroupStopsAtAKeyThatHasMovedToAPartitionWhichItHasNotRead() {
        World world = new World(1, true, true) {
            @Override
            public List<Long> peek(
                    List<Long> from, List<Long> to, BiPredicate<ConsumerRecord<byte[], byte[]>, List<Change>> reader) {
                PARTITIONS.forEach(source -> {
                    var _ = reader.test(message(source, 7), decode(message(PARTITIONS.getFirst(), 0)));
                });
                return to;
            }
        };
        assertThatThrownBy(world::run).hasMessageContainingAll("offset 7 of partition 1", "--grown-at");
    }

    @Test
    void aGroupThatIsPastTheSwitchInOnePartitionWritesNothingFromBeforeItInAnother() {
        World world = new Grown(1);
        world.commitAll("tarn-3 dataset d 1 topic id of 1 pass 7 caught up 0");
        world.commits.compute(PARTITIONS.get(1), (_, commit) -> new OffsetAndMetadata(160, commit.metadata()));
        world.grownAt = Grown.SWITCH;
        assertThatThrownBy(world::run).hasMessageContaining("already written messages from after");
        assertThat(world.dataset).isEmpty();
    }

    /** From offset 150 on, the partitions swap their keys. */
    private static class Grown extends World {
        static final List<Ingest.Switch> SWITCH = List.of(new Ingest.Switch(List.of(150L, 150L)));

        Grown(long seed) {
            super(seed, true, true);
        }

        @Override
        byte key(TopicPartition source, long offset) {
            return super.key(offset < 150 ? source : PARTITIONS.get(1 - source.partition()), offset);
        }
    }

    private static WriteRules withIds(List<String> add) {
        return WriteRules.of(false, false, false, add, List.of(), 0, null, "event", null);
    }

    @Test
    void aFeedHasNotSavedWhatAnotherMemberHasYetToRead() {
        World world = new Events() {
            @Override
            void mayCrash() {}
        };
        World.Member member = world.new Member();
        Group group = world.group(member);
        TopicFeed feed = world.feed(member, group);
        do {
            feed.step(ENDS, world.nowMs());
        } while (!feed.hasSaved(ENDS));

        Map<TopicPartition, Long> all = new HashMap<>(ENDS);
        TopicPartition others = new TopicPartition("t", PARTITIONS.size());
        all.put(others, 1L);
        assertThat(feed.hasSaved(all)).as("a partition that another member has").isFalse();
        world.commits.put(others, new OffsetAndMetadata(1));
        assertThat(feed.hasSaved(all)).isTrue();
        world.commits.put(others, new OffsetAndMetadata(1, "tarn-3 dataset e 2 topic id of 3 pass 7 caught up 0"));
        assertThatThrownBy(() -> feed.hasSaved(all)).hasMessageContaining("belongs to the feed of e");
    }

    @Test
    void offsetsFromBeforeALossDoNotShowThatAnotherMemberHasCaughtUp() {
        Counters world = new Counters(1, true, true) {
            @Override
            void mayCrash() {}
        };
        for (int loss = 0; loss < 5; loss++) {
            // The second run commits the first's last batch.
            world.run();
            World.Member member = world.new Member();
            TopicFeed feed = world.feed(member, world.group(member));
            IntStream.range(0, 50).forEach(_ -> feed.step(ENDS, world.nowMs()));
            assertThat(world.group(world.new Member()).hasReached(ENDS)).isTrue();

            world.loseTheEndOfAPartition();
            assertThat(world.group(world.new Member()).hasReached(ENDS)).isFalse();
        }
    }

    @Test
    void commitsPastAnAbortedTransactionAtTheEndAsOtherMembersWaitForThat() {
        World world = new Events() {
            @Override
            void mayCrash() {}

            @Override
            public void checkHole(TopicPartition source, PartitionProgress.Hole hole) {}
        };
        World.Member member = world.new Member();
        Group group = world.group(member);
        TopicFeed feed = world.feed(member, group);
        Map<TopicPartition, Long> ends = Maps.transformValues(ENDS, end -> end + 5);
        for (int step = 0; step < 300; step++) {
            member.aborted = step < 200 ? 0 : 5;
            feed.step(ends, 0);
        }
        assertThat(group.hasReached(ends)).isTrue();
    }

    /** Each partition has one key, and rows with ids. Its second message is a tombstone. */
    private static class Events extends World {
        final Set<String> ids = new HashSet<>();

        Events() {
            super(1, true, true);
        }

        @Override
        public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
            byte[] key = {(byte) message.partition()};
            return List.of(
                    message.offset() == 1
                            ? Change.delete(key)
                            : Change.put(key, message.value()).withId(message.partition() + "/" + message.offset()));
        }

        @Override
        void apply(Change change) {
            ids.add(change.id());
        }

        @Override
        public void write(List<Change> changes) {
            changes.forEach(this::land);
        }
    }

    @Test
    void aHoleIsAsOldAsTheLastTimeThatAllWasSaved() {
        List<Long> ages = new ArrayList<>();
        PartitionProgress progress = new PartitionProgress(
                new Group.Start(
                        new OffsetAndMetadata(10), true, new Note(null, 1_000, null, new Note.Round(0, 1, 0, 1, 0, 0))),
                0);
        progress.polled(new ConsumerRecord<>("t", 0, 10, "key", "value"));
        progress.checkHoles(hole -> ages.add(5_000 - hole.afterMs()));
        progress.aimAt(20, 5_000);
        assertThat(progress.markSaved()).isFalse();
        progress.polledTo(new OffsetAndMetadata(20));
        progress.checkHoles(hole -> ages.add(6_000 - hole.afterMs()));
        assertThat(progress.markSaved()).isTrue();
        progress.polledTo(new OffsetAndMetadata(21));
        progress.checkHoles(hole -> ages.add(7_000 - hole.afterMs()));
        assertThat(ages).containsExactly(5_000L, 2_000L);
    }

    @Test
    void readsTheNotesOfTheFirstRelease() {
        assertThat(Note.parse(PARTITIONS.getFirst(), "tarn-1 writing to 7 until 9000")
                        .intent())
                .isEqualTo(new Note.Intent(7, 9000, 9000));
    }

    /** A message deletes its key, or adds one to it and perhaps sets one of two fields. */
    private static class Counters extends World {

        final int[] kinds;

        final Map<Byte, Map<String, Long>> rows = new HashMap<>();

        Counters(long seed, boolean keepsNotes, boolean keepsMarks) {
            super(seed, keepsNotes, keepsMarks);
            this.kinds = random.ints(MESSAGES, 0, 40).toArray();
        }

        boolean endsRight() {
            Map<Byte, Map<String, Long>> expected = new HashMap<>();
            for (int offset = 0; offset < MESSAGES; offset++) {
                for (TopicPartition source : PARTITIONS) {
                    changes(key(source, offset), offset).forEach(change -> apply(change, expected));
                }
            }
            run();
            return rows.equals(expected);
        }

        List<Change> changes(byte name, long offset) {
            byte[] key = {name};
            int kind = kinds[(int) offset];
            Change add = new Change(Change.Kind.ADD, key, Write.delete(key), 1, null);
            FieldUpdates field = FieldUpdates.newBuilder()
                    .setSchemaId(kind % 3)
                    .putFields("f" + kind % 2, ByteString.copyFrom(Longs.toByteArray(offset)))
                    .build();
            Change set = Change.set(key, field);

            return kind == 0 ? List.of(Change.delete(key)) : kind < 20 ? List.of(set, add) : List.of(add);
        }

        void apply(Change change, Map<Byte, Map<String, Long>> rows) {
            Map<String, Long> row = rows.computeIfAbsent(change.key()[0], _ -> new HashMap<>());
            switch (change.kind()) {
                case WHOLE -> row.clear();
                case ADD, APPEND -> row.merge("count", 1L, Long::sum);
                case SET ->
                    change.write()
                            .record()
                            .getSet()
                            .getFieldsMap()
                            .forEach((name, value) -> row.put(name, Longs.fromByteArray(value.toByteArray())));
            }
        }

        @Override
        void apply(Change change) {
            apply(change, rows);
        }

        void loseTheEndOfAPartition() {
            int lostFrom = random.nextInt(log.size());
            List<Change> kept = IntStream.range(0, log.size())
                    .filter(i -> i < lostFrom || partitionOf(log.get(i)) != 0)
                    .mapToObj(log::get)
                    .toList();
            List.of(log, stragglers).forEach(List::clear);
            rows.clear();
            marks.replaceAll(_ -> new MarkTable());
            kept.forEach(this::land);
            generation++;
        }

        @Override
        void stayDown() {
            nowMs += random.nextInt(2 * (int) Limits.ID_WINDOW_MS);
        }

        @Override
        public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
            return changes(message.key()[0], message.offset());
        }
    }

    private static int partitionOf(Change change) {
        return KeyPlacement.of(SPEC).partition(change.key());
    }

    private static long offsetOf(Change put) {
        return Longs.fromByteArray(put.write().record().getPut().toByteArray());
    }

    private static final class Crash extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    static class World implements TopicFeed.Sink, Rounds.Control {
        final Random random;
        final boolean keepsNotes;
        final int[] keys;
        final Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
        final List<Change> log = new ArrayList<>();
        final List<MarkTable> marks = Arrays.asList(new MarkTable(), new MarkTable(), new MarkTable());
        final Feed.Builder registered = Feed.newBuilder().setEpoch(1);
        long generation;
        final Map<Byte, Long> dataset = new HashMap<>();
        /** Writes of frozen processes, and those whose outcome was unknown. They land at any later time. */
        final List<Change> stragglers = new ArrayList<>();

        final boolean keepsMarks;
        final long skewMs;
        long nowMs = 1_000_000;

        int stepsBack;
        WriteRules rules = WriteRules.WHOLE_ROWS;
        boolean ordered;

        Confirmed given = Confirmed.NONE;
        boolean confirmed;
        int partitions = PARTITIONS.size();
        List<Ingest.Switch> grownAt = List.of();
        Growth growth;

        World(long seed, boolean keepsNotes, boolean keepsMarks) {
            this.random = new Random(seed);
            this.skewMs = random.nextInt(30_000) - 15_000L;
            this.keepsMarks = keepsMarks;
            this.keepsNotes = keepsNotes;
            this.keys = random.ints(MESSAGES, 0, KEYS_PER_PARTITION).toArray();
        }

        void run() {
            while (true) {
                try {
                    Member member = new Member();
                    TopicFeed feed = feed(member, group(member));
                    do {
                        feed.step(ENDS, nowMs());
                    } while (!feed.hasSaved(ENDS));
                    return;
                } catch (Crash expected) {
                    // The next process starts with nothing but the commits.
                    stayDown();
                }
            }
        }

        Group group(Member member) {
            growth = new Growth(
                    "t",
                    grownAt,
                    IncidentsTest.of(confirmed ? Confirmed.of(Check.MOVED_KEYS, Check.PASSED_GROWTH) : Confirmed.NONE));
            growth.requireWithin(ENDS);
            Restore none = new Restore(SavedWrites.getDefaultInstance(), false);
            return new Group(
                    member,
                    "t",
                    new Note.Ends("d", 1, "id"),
                    growth,
                    new Rounds(this, false),
                    new Group.Checks(() -> partitions, _ -> true, IncidentsTest.of(given), none));
        }

        /** Each poll makes a batch. */
        TopicFeed feed(Member member, Group group) {
            return new TopicFeed(
                    member,
                    group,
                    growth,
                    new TopicFeed.Settings(
                            "t", SPEC.toBuilder().setOrderBy(ordered ? "t" : "").build(), rules, epoch(), 0),
                    this);
        }

        void commitAll(String note) {
            PARTITIONS.forEach(source -> commits.put(source, new OffsetAndMetadata(0, note)));
        }

        void stayDown() {}

        Map<Byte, Long> lastMessages() {
            Map<Byte, Long> last = new HashMap<>();
            for (long offset = 0; offset < MESSAGES; offset++) {
                for (TopicPartition source : PARTITIONS) {
                    last.put(key(source, offset), offset);
                }
            }
            return last;
        }

        byte key(TopicPartition source, long offset) {
            return (byte) (source.partition() * KEYS_PER_PARTITION + keys[(int) offset]);
        }

        void mayCrash() {
            if (random.nextInt(25) == 0) {
                throw new Crash();
            }
        }

        @Override
        public List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
            return List.of(Change.put(message.key(), message.value()));
        }

        @Override
        public List<Long> peek(
                List<Long> from, List<Long> to, BiPredicate<ConsumerRecord<byte[], byte[]>, List<Change>> reader) {
            return to;
        }

        @Override
        public List<Long> offsetsAt(long timeMs, int count) {
            return Collections.nCopies(count, 0L);
        }

        @Override
        public boolean keysNameRows() {
            return true;
        }

        ConsumerRecord<byte[], byte[]> message(TopicPartition source, long offset) {
            return new ConsumerRecord<>(
                    "t", source.partition(), offset, new byte[] {key(source, offset)}, Longs.toByteArray(offset));
        }

        @Override
        public void passMarks(Collection<Marker> sources) {
            for (int partition = 0; partition < marks.size(); partition++) {
                for (Marker source : sources) {
                    source.passing(partition).ifPresent(marks.get(partition)::admit);
                }
            }
        }

        @Override
        public FeedEpoch epoch() {
            return new FeedEpoch(0, registered.build(), generation);
        }

        @Override
        public void requireCurrent() {}

        @Override
        public long newRound() {
            return registered.setRounds(registered.getRounds() + 1).getRounds();
        }

        @Override
        public FeedMarks marks() {
            return new FeedMarks(epoch(), marks);
        }

        @Override
        public void checkHole(TopicPartition source, PartitionProgress.Hole hole) {
            throw new AssertionError("The topic has no holes");
        }

        @Override
        public long coveredUntilMs(boolean chosen) {
            return 0;
        }

        @Override
        public void write(List<Change> changes) {
            for (Change change : changes) {
                nowMs += random.nextInt(random.nextInt(100) == 0 ? 40_000 : 10);
                if (!stragglers.isEmpty() && random.nextInt(10) == 0) {
                    land(stragglers.remove(random.nextInt(stragglers.size())));
                }
                stragglers.add(change);
                mayCrash();
                // After an unknown outcome the sender makes a second copy, and the first may land whenever.
                if (random.nextInt(40) != 0) {
                    stragglers.removeLast();
                }
                land(change);
            }
        }

        void land(Change change) {
            log.add(change);
            if (marks.get(partitionOf(change)).admit(change.write().record().getMarks(0)) || !keepsMarks) {
                apply(change);
            }
        }

        void apply(Change change) {
            long value = offsetOf(change);
            Long before = dataset.put(change.key()[0], value);
            stepsBack += before != null && before > value ? 1 : 0;
        }

        /** Far from the log's clock, which must cost only time. */
        @Override
        public long nowMs() {
            return nowMs + skewMs;
        }

        /** Returns a random number of messages in each poll, and sometimes loses its partitions. */
        final class Member extends MockConsumer<byte[], byte[]> {
            final Map<TopicPartition, Long> positions = new HashMap<>();
            final Set<TopicPartition> paused = new HashSet<>();
            ConsumerRebalanceListener listener;
            boolean fenced = true;
            /** Offsets after the last message. */
            int aborted;

            Member() {
                super("earliest");
            }

            @Override
            public void subscribe(Collection<String> topics, ConsumerRebalanceListener rebalances) {
                listener = rebalances;
            }

            @Override
            public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
                mayCrash();
                if (fenced) {
                    rejoin();
                }
                Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> polled = new HashMap<>();
                for (TopicPartition source : PARTITIONS) {
                    long from = positions.get(source);
                    long to = paused.contains(source) ? from : Math.min(MESSAGES, from + random.nextInt(20));
                    polled.put(source, new ArrayList<>());
                    for (long offset = from; offset < to; offset++) {
                        polled.get(source).add(message(source, offset));
                    }
                    positions.put(source, to < MESSAGES ? to : MESSAGES + aborted);
                }
                return new ConsumerRecords<>(
                        polled, Map.copyOf(Maps.transformValues(positions, OffsetAndMetadata::new)));
            }

            void rejoin() {
                listener.onPartitionsLost(PARTITIONS);
                paused.clear();
                PARTITIONS.forEach(source -> positions.put(
                        source,
                        commits.getOrDefault(source, new OffsetAndMetadata(0)).offset()));
                fenced = false;
                listener.onPartitionsAssigned(PARTITIONS);
            }

            @Override
            public synchronized void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
                fenced |= random.nextInt(20) == 0;
                if (fenced) {
                    throw new CommitFailedException();
                }
                offsets.forEach((source, commit) -> {
                    mayCrash();
                    commits.put(source, keepsNotes ? commit : new OffsetAndMetadata(commit.offset()));
                });
                mayCrash();
            }

            @Override
            public synchronized Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> sources) {
                return Map.copyOf(Maps.filterKeys(commits, source -> sources.contains(source)));
            }

            @Override
            public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> sources) {
                return Maps.toMap(sources, _ -> 0L);
            }

            @Override
            public synchronized Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> sources) {
                return ENDS;
            }

            @Override
            public void seek(TopicPartition source, OffsetAndMetadata position) {
                positions.put(source, position.offset());
            }

            @Override
            public synchronized void pause(Collection<TopicPartition> sources) {
                paused.addAll(sources);
            }

            @Override
            public synchronized void resume(Collection<TopicPartition> sources) {
                paused.removeAll(sources);
            }

            @Override
            public synchronized Set<TopicPartition> paused() {
                return Set.copyOf(paused);
            }
        }
    }
}
