package dev.tarn.broker;

import static dev.tarn.broker.Timekeeping.STEP_SLACK_MS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.ClockStep;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.FileRecords.TimestampAndOffset;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicas go by append times alone, so when the log's time steps forward they forget recent write ids early. Until those would
 * have been forgotten anyway, this refuses their repeats. A partition's leader finds them in its own copy, when a write with an id
 * first comes. Any thread may call.
 */
final class StrandedIds {
    private static final Logger LOG = LoggerFactory.getLogger(StrandedIds.class);
    private static final int READ_BYTES = 1 << 20;

    /** An entry is a hash of a key and an id, above the seconds by which its write precedes the last step. */
    private static final long SECONDS_MASK = 1023;

    private final KafkaLayout layout;
    private final Supplier<ClockReport> clock;
    private final LongSupplier nowMs;
    private final Executor searcher;
    private final long maxIds;
    private final Map<TopicPartition, Search> searches = new ConcurrentHashMap<>();

    StrandedIds(KafkaLayout layout, Supplier<ClockReport> clock, LongSupplier nowMs) {
        this(
                layout,
                clock,
                nowMs,
                new ThreadPoolExecutor(
                        0,
                        1,
                        1,
                        TimeUnit.SECONDS,
                        new LinkedBlockingQueue<>(),
                        Thread.ofPlatform().name("tarn-log-ids").daemon().factory()),
                Runtime.getRuntime().maxMemory() / 8 / Long.BYTES);
    }

    /** @param searcher runs one task at a time */
    StrandedIds(KafkaLayout layout, Supplier<ClockReport> clock, LongSupplier nowMs, Executor searcher, long maxIds) {
        this.layout = layout;
        this.clock = clock;
        this.nowMs = nowMs;
        this.searcher = searcher;
        this.maxIds = maxIds;
    }

    /** Why the records may not be appended, if there is a reason. */
    Optional<ApiException> objection(UnifiedLog log, MemoryRecords records) {
        ClockReport report = clock.get();
        if (report.getStepsCount() == 0 && !report.getStepping()) {
            if (!searches.isEmpty()) {
                searches.clear();
            }
            return Optional.empty();
        }
        // Another leader may have stamped a record with the time that this one has yet to step to.
        long latestMs =
                report.getStepsList().stream().mapToLong(ClockStep::getToMs).reduce(nowMs.getAsLong(), Math::max);
        long forgottenMs = latestMs + STEP_SLACK_MS - Limits.ID_WINDOW_MS;
        List<ClockStep> steps = report.getStepsList().stream()
                .filter(step -> step.getFromMs() < forgottenMs)
                .toList();
        if ((steps.isEmpty() && !report.getStepping()) || !isStream(log)) {
            return Optional.empty();
        }
        List<StreamRecord> writes = withIds(records.records());
        if (writes.isEmpty()) {
            return Optional.empty();
        }
        Search search = report.getStepping() ? null : search(log, steps);
        if (search == null || !search.found.isDone()) {
            // Producers try this again by themselves.
            return Optional.of(new NotEnoughReplicasException("Writes with ids wait, as the log's time steps forward"));
        }
        if (search.found.isCompletedExceptionally()) {
            return Optional.of(new PolicyViolationException("The log's time has stepped forward, and "
                    + log.topicPartition() + " can't tell repeats. It takes ids again within 10 minutes"));
        }
        return writes.stream().anyMatch(write -> search.hasOnlyBefore(write, forgottenMs))
                ? Optional.of(new PolicyViolationException("A write in this batch has the id of one that is saved."
                        + " It would count again, as the log's time has stepped forward since"))
                : Optional.empty();
    }

    private boolean isStream(UnifiedLog log) {
        return layout.parse(log.topicPartition().topic())
                .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                .isPresent();
    }

    private Search search(UnifiedLog log, List<ClockStep> steps) {
        Search wanted = new Search(log, steps);
        Search search = searches.merge(log.topicPartition(), wanted, (old, _) -> old.isSameAs(wanted) ? old : wanted);
        if (search.equals(wanted)) {
            searcher.execute(search::run);
        }
        return search;
    }

    /** Whether a cut after the step may have kept too little. Its span also shows the earlier steps that it covers. */
    private static boolean outrunsTrims(ClockStep step) {
        long fromMs = Math.min(step.getUntilMs(), step.getFromMs() + Limits.ID_WINDOW_MS);
        return step.getToMs() - fromMs > Limits.ID_MARGIN_MS;
    }

    private static List<StreamRecord> withIds(Iterable<Record> records) {
        List<StreamRecord> writes = new ArrayList<>();
        try {
            for (Record record : records) {
                parse(record).filter(write -> !write.getIdBytes().isEmpty()).ifPresent(writes::add);
            }
        } catch (KafkaException refusedByKafka) {
            return writes;
        }
        return writes;
    }

    private static Optional<StreamRecord> parse(Record record) {
        try {
            return record.hasValue() ? Optional.of(StreamRecord.parseFrom(record.value())) : Optional.empty();
        } catch (InvalidProtocolBufferException skippedByReplicas) {
            return Optional.empty();
        }
    }

    private static long hash(StreamRecord write) {
        return Hashing.murmur3_128()
                        .newHasher()
                        .putInt(write.getKey().size())
                        .putBytes(write.getKey().asReadOnlyByteBuffer())
                        .putBytes(write.getIdBytes().asReadOnlyByteBuffer())
                        .hash()
                        .asLong()
                & ~SECONDS_MASK;
    }

    /** The ids that some steps have stranded in one partition. Under another leader that may have taken more. */
    private final class Search {
        /** Sorted entries. It fails if the log can't tell. */
        final CompletableFuture<long[]> found = new CompletableFuture<>();

        private final UnifiedLog log;
        private final Optional<Integer> epoch;
        private final List<ClockStep> steps;
        private final long lastMs;

        Search(UnifiedLog log, List<ClockStep> steps) {
            this.log = log;
            this.steps = steps;
            epoch = log.latestEpoch();
            lastMs = steps.stream().mapToLong(ClockStep::getUntilMs).max().orElseThrow();
        }

        boolean isSameAs(Search other) {
            return log.equals(other.log) && epoch.equals(other.epoch) && steps.equals(other.steps);
        }

        boolean hasOnlyBefore(StreamRecord write, long timeMs) {
            long[] entries = found.resultNow();
            long hash = hash(write);
            int place = Arrays.binarySearch(entries, hash);
            int newest = place < 0 ? -place - 1 : place;
            if (newest == entries.length || (entries[newest] & ~SECONDS_MASK) != hash) {
                return false;
            }
            return lastMs - ((entries[newest] & SECONDS_MASK) + 1) * 1000 < timeMs;
        }

        void run() {
            try {
                found.complete(find());
            } catch (IOException | RuntimeException failure) {
                found.completeExceptionally(failure);
                if (isWanted()) {
                    LOG.warn(
                            "{} takes no ids until 10 minutes after the step of the log's time: {}",
                            log.topicPartition(),
                            failure.toString());
                }
            }
        }

        private boolean isWanted() {
            return equals(searches.get(log.topicPartition()));
        }

        private long[] find() throws IOException {
            RangeSet<Long> early = TreeRangeSet.create();
            RangeSet<Long> places = TreeRangeSet.create();
            long keptFromMs = log.logStartOffset() == 0
                    ? 0
                    : firstFrom(0).map(first -> first.timestamp).orElse(Long.MAX_VALUE);
            for (ClockStep step : steps) {
                Range<Long> stamps = Range.closed(step.getFromMs(), step.getUntilMs() + STEP_SLACK_MS);
                // A leader that was behind has put its records among those that others stamped rightly.
                long rightFromMs = step.getFromMs() + step.getToMs() - step.getUntilMs();
                if (outrunsTrims(step) && (stamps.contains(keptFromMs) || keptFromMs > rightFromMs)) {
                    throw new IOException("The stream has been trimmed past the writes before it");
                }
                early.add(stamps);
                places.add(stamps);
                places.add(Range.closed(rightFromMs, step.getToMs() + STEP_SLACK_MS));
            }
            long room =
                    maxIds - searches.values().stream().mapToLong(Search::size).sum();
            LongStream.Builder entries = LongStream.builder();
            long count = 0;
            for (Range<Long> place : places.asRanges()) {
                count += read(place, early::contains, entries, room - count);
            }
            long[] sorted = entries.build().toArray();
            Arrays.sort(sorted);
            return sorted;
        }

        /** Returns how many entries it has added. */
        private long read(Range<Long> place, Predicate<Long> early, LongStream.Builder entries, long room)
                throws IOException {
            long end = log.logEndOffset();
            long offset =
                    firstFrom(place.lowerEndpoint()).map(first -> first.offset).orElse(end);
            long count = 0;
            while (offset < end && isWanted()) {
                long from = offset;
                for (RecordBatch batch : log.read(from, READ_BYTES, FetchIsolation.LOG_END, true)
                        .records
                        .batches()) {
                    long savedMs = batch.maxTimestamp();
                    if (savedMs > place.upperEndpoint()) {
                        return count;
                    }
                    for (StreamRecord write : early.test(savedMs) ? withIds(batch) : List.<StreamRecord>of()) {
                        if (AppendWindows.admit(write, savedMs)) {
                            entries.add(hash(write) | Math.clamp((lastMs - savedMs) / 1000, 0, SECONDS_MASK));
                            count++;
                        }
                    }
                    offset = batch.nextOffset();
                }
                if (count > room) {
                    throw new IOException("The recent ids take more than an eighth of the heap");
                }
                if (offset <= from) {
                    throw new IOException("Offset " + from + " can't be read");
                }
            }
            if (offset < end) {
                throw new IOException("A later search has taken its place");
            }
            return count;
        }

        private Optional<TimestampAndOffset> firstFrom(long timeMs) {
            // Kafka gives negative times other meanings.
            return log.fetchOffsetByTimestamp(Math.max(0, timeMs), Optional.empty())
                    .timestampAndOffsetOpt();
        }

        private long size() {
            return found.state() == CompletableFuture.State.SUCCESS ? found.resultNow().length : 0;
        }
    }
}
