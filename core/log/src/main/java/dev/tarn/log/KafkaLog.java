package dev.tarn.log;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.tarn.log.span.SpanCursor;
import dev.tarn.proto.Members;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The log on Kafka. It starts no thread and opens no connection until it is used. Futures complete on threads that
 * all callers share, so a callback must not block.
 */
public final class KafkaLog implements Log {
    /** A broker takes one request at a time from a connection, and a push's requests go to one region's brokers. */
    private static final int FEWEST_BULK_CONNECTIONS = 4;

    private static final boolean UNLIMITED = Boolean.parseBoolean(System.getenv(Limits.UNLIMITED_BUDGETS));

    private static final Producing STREAMING = new Producing(TrafficClass.LIVE, 0);

    private final ClusterConfig cluster;
    /** Only a connection that halts has one. */
    private final @Nullable KafkaLog parent;

    private final Set<KafkaLog> halting = ConcurrentHashMap.newKeySet();
    private final Set<String> patientTopics = ConcurrentHashMap.newKeySet();
    private final SpareAppenders spares = new SpareAppenders();
    private final KafkaClients clients;
    private final WriterClock clock;
    private final KeySharing sharing;
    private final String region;
    private final LoadingCache<Topic, String> names;
    private final int bulkProducers;
    private final Map<Producing, Appender> appenders = new HashMap<>();
    private final Map<TrafficClass, List<SharedFetcher>> readers = new EnumMap<>(TrafficClass.class);
    private boolean closed;

    private record Producing(TrafficClass lane, int number) {}

    public KafkaLog(ClusterConfig cluster, String region) {
        this(
                cluster,
                new KafkaClients(cluster),
                region,
                new WriterClock(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())),
                null);
    }

    private KafkaLog(
            ClusterConfig cluster, KafkaClients clients, String region, WriterClock clock, @Nullable KafkaLog parent) {
        this.clock = clock;
        this.cluster = cluster;
        this.parent = parent;
        sharing = parent == null ? new KeySharing() : parent.sharing;
        this.clients = clients;
        this.region = region;
        int brokers = cluster.nodes(Role.LOG, region).size();
        int wanted = Math.min(FEWEST_BULK_CONNECTIONS, Runtime.getRuntime().availableProcessors());
        bulkProducers = brokers == 0 ? 1 : Math.max(1, wanted / brokers);
        this.names =
                CacheBuilder.newBuilder().maximumSize(4096).build(CacheLoader.from(new KafkaLayout(cluster)::name));
    }

    @Override
    public CompletableFuture<Long> append(Topic topic, int partition, byte[] value) {
        return append(topic, partition, value, RecordMetadata::offset);
    }

    @Override
    public CompletableFuture<Saved> appendTimed(Topic topic, int partition, byte[] value) {
        return append(topic, partition, value, saved -> new Saved(saved.offset(), saved.timestamp()));
    }

    @Override
    public synchronized Log haltingOnFailure() {
        KafkaLog connection = new KafkaLog(cluster, clients, region, clock, this);
        halting.add(connection);
        if (closed) {
            connection.close();
        }
        return connection;
    }

    @Override
    public void tellTime(long logMs, long withinMs) {
        clock.told(logMs, withinMs);
    }

    @Override
    public void bePatientWith(Topic stream) {
        patientTopics.add(names.getUnchecked(stream));
    }

    @Override
    public void useNodesOf(Members recorded) {
        clients.logNodes().follow(recorded);
    }

    private <T> CompletableFuture<T> append(
            Topic topic, int partition, byte[] value, Function<RecordMetadata, T> outcome) {
        try {
            check(partition, value);
            TrafficClass lane = TrafficClass.of(topic);
            CompletableFuture<RecordMetadata> appended =
                    appender(lane, partition).append(names.getUnchecked(topic), topic.identity(), partition, value);
            CompletableFuture<T> result = appended.thenApply(outcome);
            if (lane == TrafficClass.BULK) {
                // Unless the caller has cancelled the result, the append has ended already.
                result.whenComplete((saved, failure) -> appended.cancel(false));
            }
            return result;
        } catch (TarnException refused) {
            return CompletableFuture.failedFuture(refused);
        }
    }

    @Override
    public void appendAll(Topic topic, int[] partitions, IntFunction<byte[]> values, Ends ends) {
        String name = names.getUnchecked(topic);
        for (int i = 0; i < partitions.length; i++) {
            byte[] value = values.apply(i);
            Appender appender;
            try {
                check(partitions[i], value);
                appender = appender(TrafficClass.of(topic), partitions[i]);
            } catch (TarnException refused) {
                ends.ended(i, -1, refused);
                continue;
            }
            appender.append(name, topic.identity(), partitions[i], value, ends, i);
        }
    }

    private static void check(int partition, byte[] value) {
        Limits.check("A log record's size in bytes", value.length, Limits.LOG_RECORD_BYTES);
        if (partition < 0) {
            throw new TarnException(ErrorCode.INVALID, "There is no partition " + partition);
        }
    }

    private synchronized Appender appender(TrafficClass lane, int partition) {
        checkOpen();
        Appender appender = appenders.computeIfAbsent(
                new Producing(lane, lane == TrafficClass.BULK ? partition % bulkProducers : 0),
                producing -> Optional.ofNullable(parent)
                        .filter(owner -> producing.equals(STREAMING))
                        .flatMap(owner -> owner.spares.take())
                        .orElseGet(() -> newAppender(lane)));
        appender.announce();
        return appender;
    }

    private Appender newAppender(TrafficClass lane) {
        return new Appender(
                lane,
                hooks -> clients.producer(lane, hooks),
                lane == TrafficClass.LIVE || (lane == TrafficClass.BULK && !UNLIMITED),
                lane == TrafficClass.LIVE ? clock : null,
                parent != null,
                sharing,
                patientTopics);
    }

    @Override
    public Cursor open(Topic topic, int partition, long from, int lastEpoch) {
        Cursor cursor = openRaw(topic, partition, from, lastEpoch);
        return topic.kind() == Topic.Kind.STREAM
                ? new SpanCursor(cursor, start -> openRaw(topic, partition, start, LogRecord.NO_EPOCH))
                : cursor;
    }

    private synchronized Cursor openRaw(Topic topic, int partition, long from, int lastEpoch) {
        checkOpen();
        if (partition < 0 || from < 0) {
            throw new TarnException(ErrorCode.INVALID, "There is no offset " + from + " in partition " + partition);
        }
        TrafficClass lane = TrafficClass.of(topic);
        TopicPartition target = new TopicPartition(names.getUnchecked(topic), partition);
        List<SharedFetcher> candidates = readers.computeIfAbsent(lane, unused -> new ArrayList<>());
        for (SharedFetcher reader : candidates) {
            Optional<Cursor> cursor = reader.open(target, from, lastEpoch);
            if (cursor.isPresent()) {
                return cursor.get();
            }
        }
        SharedFetcher reader = new SharedFetcher(lane, () -> clients.fetcher(lane, region));
        candidates.add(reader);
        return reader.open(target, from, lastEpoch).orElseThrow();
    }

    private void checkOpen() {
        if (closed) {
            throw closedError();
        }
    }

    static TarnException closedError() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The connection to the log is closed");
    }

    /**
     * Waits until each write with a deadline is answered or can't land, also those of its halting connections. Other appends
     * get a second to finish, and then fail.
     */
    @Override
    public void close() {
        beginClose();
        halting.forEach(KafkaLog::close);
        appenders.values().forEach(Appender::close);
        spares.close();
        readers.values().forEach(lane -> lane.forEach(SharedFetcher::close));
        if (parent != null) {
            parent.halting.remove(this);
        }
    }

    private synchronized void beginClose() {
        Appender streaming = appenders.get(STREAMING);
        if (!closed && parent != null && streaming != null && parent.spares.offer(streaming)) {
            appenders.remove(STREAMING);
        }
        closed = true;
        appenders.values().forEach(Appender::beginClose);
        halting.forEach(KafkaLog::beginClose);
    }

    @Override
    public void closeSoon() {
        beginClose();
        LogThreads.daemon("tarn-log-close", this::close).start();
    }
}
