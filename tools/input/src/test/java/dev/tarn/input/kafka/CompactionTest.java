package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Push;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.push.write.WriteRules;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;

class CompactionTest implements Compaction.Source {
    private static final long NOW = 100_000;
    private static final long RECENT = NOW - 999;
    private static final long OLD = NOW - 1_000;
    private static final Note.Round ROUND = new Note.Round(0, 1, 0, 1, 0, 0);

    private final Dataset.Builder dataset =
            Dataset.newBuilder().addVersions(Version.getDefaultInstance()).setStreamed(true);
    private Compaction.Keeps keeps = new Compaction.Keeps(true, 1_000, false);
    private final Feed.Builder feed = Feed.newBuilder();
    private long era;
    private long end;
    private boolean onlyMarkers;
    private boolean skipsTombstones;
    private Runnable afterStart = () -> {};
    private WriteRules rules = WriteRules.WHOLE_ROWS;
    private Confirmed confirmed = Confirmed.NONE;
    private long lastMessageMs;

    @Test
    void aRewoundFeedGoesByTheMessageBeforeTheHoleAndStopsIfThereIsNone() {
        for (Group.Start start : List.of(start(true, 0), start(true, NOW).in(ROUND, 5))) {
            lastMessageMs = 0;
            assertHole(start).hasMessageContainingAll("nothing shows their age", "--confirm=missed-deletes");
            lastMessageMs = OLD;
            assertHole(start).hasMessageContaining("Deletes may have been missed");
            lastMessageMs = RECENT;
            assertHole(start).doesNotThrowAnyException();
        }
    }

    @Test
    void aFeedThatWasCaughtUpLatelyGoesOnHoweverOldItsLastMessageIs() {
        lastMessageMs = 1;
        assertHole(start(true, RECENT)).doesNotThrowAnyException();
        confirmed = IncidentsTest.advisedBy(assertHole(start(true, OLD))
                .hasMessageContaining("Deletes may have been missed")
                .actual()
                .getMessage());
        assertHole(start(true, OLD)).doesNotThrowAnyException();
        era++;
        assertHole(start(true, OLD)).hasMessageContaining("Deletes may have been missed");
    }

    @Test
    void anyHoleCanHideADeleteFromAFeedThatSkipsTombstones() {
        skipsTombstones = true;
        onlyMarkers = true;
        assertHole(start(true, NOW)).doesNotThrowAnyException();
        onlyMarkers = false;
        keeps = new Compaction.Keeps(true, Long.MAX_VALUE, false);
        confirmed = IncidentsTest.advisedBy(assertHole(start(true, NOW))
                .hasMessageContainingAll("which the feed skips", "--confirm=missed-deletes")
                .actual()
                .getMessage());
        assertHole(start(true, NOW)).doesNotThrowAnyException();
    }

    @Test
    @KnownBug(value = "H2024", failsWith = "which the feed skips")
    void aFirstLoadThatSkipsTombstonesPassesHolesFromBeforeIt() {
        skipsTombstones = true;
        end = 12;
        dataset.setStreamed(false);
        afterStart = () -> dataset.setStreamed(true);
        assertHole(start(false, 0)).doesNotThrowAnyException();
    }

    @Test
    @KnownBug(value = "S604", failsWith = "Expecting actual not to be null")
    void aRewoundFeedStopsThoughTheMessageBeforeAnOldHoleWasDatedAhead() {
        // It was sent at OLD.
        lastMessageMs = RECENT;
        assertHole(start(true, 0)).hasMessageContaining("Deletes may have been missed");
    }

    @Test
    @KnownBug(value = "S1023", failsWith = "Expecting actual not to be null")
    void aHoleStopsAFeedThatNeverSawItsTopicCompacted() {
        keeps = Compaction.Keeps.ALL;
        assertHole(start(true, OLD)).hasMessageContaining("Deletes may have been missed");
    }

    @Test
    void aNewGroupGoesByTheAgeOfTheDatasetsRows() {
        assertHole(start(false, 0)).hasMessageContaining("Deletes may have been missed");
        dataset.setStreamed(false);
        assertHole(start(false, 0)).doesNotThrowAnyException();

        dataset.getVersionsBuilder(0).setPushId(7);
        Push.Builder push = dataset.addPushesBuilder().setId(7).setAsOfMs(RECENT);
        assertHole(start(false, 0)).doesNotThrowAnyException();
        assertHole(start(true, 0)).hasMessageContaining("Deletes may have been missed");
        push.setRestoredWrites(SavedWrites.newBuilder().setBeforeMs(OLD));
        assertHole(start(false, 0)).hasMessageContaining("Deletes may have been missed");
    }

    @Test
    void rowsThatAddOrMergeNeedEveryMessage() {
        for (List<String> add : List.of(List.of("n"), List.<String>of())) {
            rules = WriteRules.of(true, false, false, add, List.of(), 0, null, null, null);
            confirmed = Confirmed.of(Check.MISSED_DELETES);
            feed.clear();
            keeps = Compaction.Keeps.ALL;
            assertHole(start(false, 0)).doesNotThrowAnyException();
            keeps = new Compaction.Keeps(true, Long.MAX_VALUE, false);
            onlyMarkers = true;
            assertHole(start(true, OLD)).doesNotThrowAnyException();
            onlyMarkers = false;
            assertHole(start(true, NOW))
                    .hasMessageContainingAll("min.compaction.lag.ms", "--confirm=compacted-updates");
            confirmed = Confirmed.of(Check.COMPACTED_UPDATES);
            assertHole(start(true, NOW)).doesNotThrowAnyException();
        }
    }

    @Test
    void soDoOrderedRowsSinceCompactionKeepsALateOne() {
        dataset.getSpecBuilder().setOrderBy("at");
        keeps = new Compaction.Keeps(true, Long.MAX_VALUE, false);
        assertHole(start(true, NOW)).hasMessageContaining("--confirm=compacted-updates");

        feed.clear();
        end = 12;
        assertHole(start(false, 0)).as("a hole from before the feed began").doesNotThrowAnyException();
    }

    @Test
    void settingsThatWereChangedAfterACompactionDoNotHideIt() {
        assertHole(start(true, OLD)).hasMessageContaining("Deletes may have been missed");
        for (Compaction.Keeps later : List.of(new Compaction.Keeps(true, NOW, false), Compaction.Keeps.ALL)) {
            keeps = later;
            assertHole(start(true, OLD)).hasMessageContaining("Deletes may have been missed");
            assertHole(start(true, RECENT)).doesNotThrowAnyException();
        }
    }

    @Test
    void storedBatchesTellMarkersFromWhatCompactionHasDropped() {
        MemoryRecords marker = MemoryRecords.withEndTransactionMarker(
                7, 0, 0, 1, (short) 0, new EndTransactionMarker(ControlRecordType.COMMIT, 0));
        assertThat(StoredBatches.wholeUntil(marker, 7)).isEqualTo(8);
        assertThat(StoredBatches.wholeUntil(marker, 6)).isEqualTo(6);
        MemoryRecordsBuilder thinned =
                MemoryRecords.builder(ByteBuffer.allocate(200), Compression.NONE, TimestampType.CREATE_TIME, 7);
        thinned.appendWithOffset(8, 0, new byte[1], new byte[1]);
        assertThat(StoredBatches.wholeUntil(thinned.build(), 7)).isEqualTo(7);
    }

    @Override
    public boolean hasAll(TopicPartition source, long from, long to) {
        return onlyMarkers;
    }

    private static Group.Start start(boolean committed, long caughtUpMs) {
        return new Group.Start(new OffsetAndMetadata(10), committed, new Note(null, caughtUpMs, null, ROUND));
    }

    private AbstractThrowableAssert<?, ?> assertHole(Group.Start start) {
        Compaction compaction = new Compaction(
                this,
                dataset::build,
                () -> NOW,
                rules,
                skipsTombstones,
                new Incidents(confirmed, () -> List.of(era), () -> List.of(12L)));
        compaction.note(feed, Map.of(new TopicPartition("t", 0), end));
        compaction.recall(feed.build());
        afterStart.run();
        PartitionProgress progress = new PartitionProgress(start, compaction.coveredUntilMs(start.committed()));
        progress.polled(new ConsumerRecord<>("t", 0, 11, "key", "value"));
        return assertThatCode(() -> progress.checkHoles(hole -> compaction.check(new TopicPartition("t", 0), hole)));
    }

    @Override
    public Compaction.Keeps keeps() {
        return keeps;
    }

    @Override
    public long timeBefore(TopicPartition source, long offset) {
        return lastMessageMs;
    }
}
