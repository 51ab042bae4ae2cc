package dev.tarn.log;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.RequestCompletionHandler;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches for many cursors, with one request under way to each broker. It stands on the layer below Kafka's consumer,
 * which can't pick another copy when one is damaged, hides the markers of transactions, and unpacks without a limit.
 * One thread owns it.
 */
final class Fetcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);
    private static final Duration AFTER_ERROR = Duration.ofMillis(50);
    private static final Duration RETRY = Duration.ofSeconds(1);

    /** A fetch that follows an empty one waits this long, and returns with the first record. */
    private static final int IDLE_WAIT_MS = 1_000;

    /** A cursor that isn't in a fetch waits for its end, so while one is about to join, only a bulk fetch is longer than this. */
    private static final int UNSETTLED_WAIT_MS = 100;

    /** The copy and the metadata disagree about a new partition or leader. It may still be the right copy. */
    private static final Set<Errors> PASSING = Set.of(
            Errors.FENCED_LEADER_EPOCH,
            Errors.UNKNOWN_LEADER_EPOCH,
            Errors.UNKNOWN_TOPIC_ID,
            Errors.UNKNOWN_TOPIC_OR_PARTITION,
            Errors.NOT_LEADER_OR_FOLLOWER);

    /** A cursor that got more may have to leave the next fetch, and could rejoin an idle one only by ending it. */
    private static final int TRICKLE_BYTES = 128 << 10;

    private static final int WAIT_MS_PER_CURSOR_OF_A_CORE = 16;
    private static final int CORES = Runtime.getRuntime().availableProcessors();

    private final ConsumerConfig settings;
    private final boolean bulk;
    private final Metrics metrics = new Metrics();
    private final CursorMetadata metadata;
    private final FetchClient connections;
    private final NetworkClient client;
    private final Map<Integer, FetchSessionHandler> sessions = new HashMap<>();
    private final Map<Integer, Fetch> running = new HashMap<>();
    private final Map<KafkaCursor, Node> askedFor = new HashMap<>();
    private final Set<Integer> quietBrokers = new HashSet<>();
    private volatile boolean askedForAll;
    private int openCursors;
    private boolean fetchEnded;
    /** Kafka's client would swallow what its callbacks throw. */
    private final List<Runnable> answers = new ArrayList<>();

    private record Fetch(Node broker, List<KafkaCursor> cursors, boolean idle, long sentMs, long timeoutAtMs) {}

    Fetcher(ConsumerConfig settings, TrafficClass lane) {
        bulk = lane == TrafficClass.BULK;
        this.settings = settings;
        LogContext context = new LogContext();
        metadata = new CursorMetadata(settings, context, bulk);
        List<String> brokers = settings.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG);
        ClientUtils.maybeBootstrapMetadataSynchronously(settings, brokers, metadata);
        connections = FetchClient.of(settings, metadata, metrics, context, lane);
        client = connections.client();
    }

    /** Now, and whenever it reaches no broker that it knows. */
    void startFrom(Bootstraps brokers) {
        metadata.bootstrap(brokers);
    }

    /** Asks for the wanted cursors' next records, and hands out what arrives within the time, or later if all are asked for. */
    void poll(List<KafkaCursor> open, List<KafkaCursor> wanted, Duration time) {
        openCursors = open.size();
        Set<TopicPartition> read = new HashSet<>();
        open.forEach(cursor -> read.add(cursor.partition));
        if (metadata.follow(read)) {
            // The question would queue behind them.
            List.copyOf(running.values()).forEach(fetch -> endIfIdle(fetch.broker()));
        }

        // While metadata is due, Kafka's client sends no fetch, and so asks on the connection that has just become
        // free.
        metadata.setConnectionsBusy(!fetchEnded && !running.isEmpty());
        fetchEnded = false;
        Set<KafkaCursor> inLine = fetchAll(open, wanted);
        askedForAll = Sets.union(askedFor.keySet(), inLine).containsAll(open);
        long nowMs = Time.SYSTEM.milliseconds();
        client.poll(askedForAll ? untilTimeoutMs(nowMs) : time.toMillis(), nowMs);
        askedForAll = false;
        List<Runnable> arrived = List.copyOf(answers);
        answers.clear();
        arrived.forEach(Runnable::run);
        connections.recycleResponses();
        try {
            metadata.maybeThrowAnyException();
        } catch (TopicAuthorizationException denied) {
            open.stream()
                    .filter(cursor -> denied.unauthorizedTopics().contains(cursor.partition.topic()))
                    .forEach(Fetcher::failAsForbidden);
        }
    }

    /** Returns those that can do nothing until a fetch ends. */
    private Set<KafkaCursor> fetchAll(List<KafkaCursor> open, List<KafkaCursor> wanted) {
        Cluster cluster = metadata.fetch();
        long nowNanos = System.nanoTime();
        Map<Node, List<KafkaCursor>> byBroker = new LinkedHashMap<>();
        for (KafkaCursor cursor : wanted) {
            if (!askedFor.containsKey(cursor)) {
                choose(cluster, cursor, nowNanos)
                        .ifPresent(broker -> byBroker.computeIfAbsent(broker, unused -> new ArrayList<>())
                                .add(cursor));
            }
        }
        // Some of a large topic's cursors are always on their way. They wait their turn, and hurry no others.
        boolean settled = metadata.isLarge() || countSettled(byBroker) >= open.size();
        Set<KafkaCursor> inLine = new HashSet<>();
        byBroker.forEach((broker, cursors) -> {
            fetch(cluster, broker, cursors, settled);
            if (metadata.isLarge() && running.containsKey(broker.id())) {
                inLine.addAll(cursors);
            }
        });
        return inLine;
    }

    /** The cursors that are, or are about to be, in a fetch from the broker that served them last. */
    private int countSettled(Map<Node, List<KafkaCursor>> unasked) {
        int settled = 0;
        for (Map.Entry<KafkaCursor, Node> asked : askedFor.entrySet()) {
            settled += asked.getKey().servedBy == asked.getValue().id() ? 1 : 0;
        }
        for (Map.Entry<Node, List<KafkaCursor>> next : unasked.entrySet()) {
            for (KafkaCursor cursor : next.getValue()) {
                settled += cursor.servedBy == next.getKey().id() ? 1 : 0;
            }
        }
        return settled;
    }

    /** Kafka's client notices a timeout, or a connection that has fallen silent, only between two polls. */
    private long untilTimeoutMs(long nowMs) {
        long firstMs =
                running.values().stream().mapToLong(Fetch::timeoutAtMs).min().orElse(nowMs + IDLE_WAIT_MS);
        return Longs.constrainToRange(firstMs - nowMs, 0, bulk ? IDLE_WAIT_MS : idleWaitMs()) + AFTER_ERROR.toMillis();
    }

    /** If so, a cursor that wants more need not wake it. Any thread may call. */
    boolean hasAskedForAll() {
        return askedForAll;
    }

    /** A broker takes one request at a time from a connection, so only a new connection gets past a fetch that waits. */
    private void endIfIdle(Node broker) {
        Fetch fetch = running.get(broker.id());
        if (fetch != null && fetch.idle()) {
            client.close(broker.idString());
            forget(fetch);
            session(broker).handleError(Errors.NETWORK_EXCEPTION.exception());
        }
    }

    private void forget(Fetch fetch) {
        running.remove(fetch.broker().id());
        fetch.cursors().forEach(askedFor::remove);
    }

    private FetchSessionHandler session(Node broker) {
        return sessions.computeIfAbsent(broker.id(), id -> new FetchSessionHandler(new LogContext(), id));
    }

    /** Any thread may call. */
    void wakeUp() {
        client.wakeup();
    }

    private Optional<Node> choose(Cluster cluster, KafkaCursor cursor, long nowNanos) {
        PartitionInfo partition = cluster.partition(cursor.partition);
        if (partition != null && metadata.isLarge()) {
            cursor.route.preferRack(partition, settings.getString(ConsumerConfig.CLIENT_RACK_CONFIG), bulk, nowNanos);
        }
        Optional<Node> broker = partition == null ? Optional.empty() : cursor.route.choose(partition, nowNanos);
        if (broker.isEmpty()) {
            metadata.requestUpdate(false);
        } else if (!cursor.position.belongsTo(cluster.topicId(cursor.partition.topic()))) {
            failAsLost(cursor);
            return Optional.empty();
        }
        return broker;
    }

    private void fetch(Cluster cluster, Node broker, List<KafkaCursor> cursors, boolean settled) {
        if (!metadata.isLarge() || cursors.stream().anyMatch(cursor -> cursor.servedBy == broker.id())) {
            endIfIdle(broker);
        }
        if (running.containsKey(broker.id())) {
            return;
        }
        if (!client.ready(broker, Time.SYSTEM.milliseconds())) {
            if (NetworkClientUtils.isUnavailable(client, broker, Time.SYSTEM)) {
                NetworkClientUtils.maybeThrowAuthFailure(client, broker);
                cursors.forEach(cursor -> retryElsewhere(cursor, broker));
            }
            return;
        }
        FetchSessionHandler session = session(broker);
        FetchSessionHandler.Builder next = session.newBuilder(cursors.size(), false);
        for (KafkaCursor cursor : cursors) {
            next.add(cursor.partition, describe(cluster.topicId(cursor.partition.topic()), cursor));
        }
        FetchSessionHandler.FetchRequestData changes = next.build();
        boolean detour = cursors.stream().anyMatch(cursor -> cursor.route.isDetour());
        boolean idle = settled && quietBrokers.contains(broker.id());
        int gatherMs = gatherMs();
        FetchRequest.Builder request = FetchRequest.Builder.forConsumer(
                        ApiKeys.FETCH.latestVersion(),
                        idle
                                ? idleWaitMs()
                                : Math.max(
                                        shortestWaitMs(),
                                        settled || bulk ? gatherMs : Math.min(gatherMs, UNSETTLED_WAIT_MS)),
                        idle ? 1 : settings.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG),
                        changes.toSend())
                .setMaxBytes(settings.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG))
                .metadata(changes.metadata())
                .removed(changes.toForget())
                .replaced(changes.toReplace())
                .rackId(detour ? "" : settings.getString(ConsumerConfig.CLIENT_RACK_CONFIG));
        int timeoutMs = timeoutMs() + (idle ? idleWaitMs() - IDLE_WAIT_MS / 2 : 0);
        long nowMs = Time.SYSTEM.milliseconds();
        Fetch fetch = new Fetch(broker, cursors, idle, nowMs, nowMs + timeoutMs);
        running.put(broker.id(), fetch);
        cursors.forEach(cursor -> askedFor.put(cursor, broker));
        quietBrokers.remove(broker.id());
        send(broker, request, timeoutMs, response -> {
            forget(fetch);
            fetchEnded |= response.hasResponse();
            fetched(fetch, session, response);
        });
    }

    /** With the last epoch, the broker says so if its log doesn't continue what the cursor has read. */
    private FetchRequest.PartitionData describe(Uuid topicId, KafkaCursor cursor) {
        return new FetchRequest.PartitionData(
                topicId,
                cursor.position.offset(),
                FetchRequest.INVALID_LOG_START_OFFSET,
                settings.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG),
                metadata.currentLeader(cursor.partition).epoch,
                Optional.of(cursor.position.lastEpoch()).filter(epoch -> epoch != LogRecord.NO_EPOCH));
    }

    /** Most errors last until there is new metadata. */
    private Duration afterError() {
        return Duration.ofMillis(
                Longs.constrainToRange(metadata.gapMs() / 2, AFTER_ERROR.toMillis(), RETRY.toMillis()));
    }

    /** Each fetch costs its broker and this thread some work for every partition, so the more there are, the fewer are sent. */
    private int shortestWaitMs() {
        return Math.min(openCursors * WAIT_MS_PER_CURSOR_OF_A_CORE / CORES, IDLE_WAIT_MS / 2);
    }

    private int idleWaitMs() {
        return metadata.isLarge() ? 2 * IDLE_WAIT_MS : IDLE_WAIT_MS;
    }

    private int timeoutMs() {
        return settings.getInt(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG);
    }

    private void send(Node broker, AbstractRequest.Builder<?> request, int timeoutMs, RequestCompletionHandler then) {
        long nowMs = Time.SYSTEM.milliseconds();

        RequestCompletionHandler later = response -> answers.add(() -> then.onComplete(response));
        client.send(client.newClientRequest(broker.idString(), request, nowMs, true, timeoutMs, later), nowMs);
    }

    private void fetched(Fetch fetch, FetchSessionHandler session, ClientResponse answer) {
        Node broker = fetch.broker();
        List<KafkaCursor> cursors = fetch.cursors();
        if (!(answer.responseBody() instanceof FetchResponse response)) {
            session.handleError(Errors.NETWORK_EXCEPTION.exception());
            cursors.forEach(cursor -> retryElsewhere(cursor, broker));
            return;
        }
        short version = answer.requestHeader().apiVersion();
        if (!session.handleResponse(response, version)) {
            metadata.requestUpdate(false);
            cursors.forEach(cursor -> cursor.route.rest(afterError()));
            return;
        }
        Map<TopicPartition, FetchResponseData.PartitionData> parts =
                response.responseData(session.sessionTopicNames(), version);
        int bytes = parts.values().stream().mapToInt(FetchResponse::recordsSize).sum();
        boolean hadRoom = bytes == 0;
        if (hadRoom || isTrickle(fetch, bytes) || settings.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG) == 1) {
            quietBrokers.add(broker.id());
        }
        long room = KafkaLayout.MAX_BATCH_BYTES;
        for (KafkaCursor cursor : cursors) {
            FetchResponseData.PartitionData part = parts.get(cursor.partition);
            if (part != null && isServed(cursor, broker, part)) {
                cursor.servedBy = broker.id();

                ReadPosition.Decoded decoded =
                        cursor.position.advance((MemoryRecords) FetchResponse.recordsOrFail(part), room);
                room -= decoded.unpackedBytes();
                // A wrong length can hide the rest of a segment from its own broker.
                boolean withheld = hadRoom && part.highWatermark() > cursor.position.offset();
                if (decoded.fault() != ReadPosition.Fault.NONE || withheld) {
                    readAnotherCopy(cursor, broker, decoded.fault() == ReadPosition.Fault.GAP);
                } else if (!decoded.records().isEmpty()) {

                    cursor.deliver(decoded.records());
                }
            }
        }
    }

    /** Whether records come so seldom that a fetch which gathers would most likely return none. */
    private boolean isTrickle(Fetch fetch, int bytes) {
        return fetch.idle()
                && bytes < TRICKLE_BYTES
                && Time.SYSTEM.milliseconds() - fetch.sentMs() > Math.max(shortestWaitMs(), gatherMs());
    }

    private int gatherMs() {
        return settings.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG);
    }

    /** Deals with every answer but records. */
    private boolean isServed(KafkaCursor cursor, Node broker, FetchResponseData.PartitionData part) {
        Errors error = Errors.forCode(part.errorCode());
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            failAsForbidden(cursor);
        } else if (error == Errors.CORRUPT_MESSAGE || error == Errors.UNKNOWN_SERVER_ERROR) {
            readAnotherCopy(cursor, broker, false);
        } else if (error == Errors.OFFSET_OUT_OF_RANGE && leads(broker, cursor)) {
            askForStart(cursor, broker);
        } else if (FetchResponse.isDivergingEpoch(part) && leads(broker, cursor)) {
            failAsLost(cursor);
        } else if (error != Errors.NONE || FetchResponse.isDivergingEpoch(part)) {
            metadata.requestUpdate(false);
            if (!metadata.isLarge() || !PASSING.contains(error)) {
                cursor.route.askLeader(broker.id());
            }
            cursor.route.rest(
                    bulk ? Comparators.max(afterError(), cursor.route.backOff(System.nanoTime())) : afterError());
        } else if (FetchResponse.isPreferredReplica(part)) {
            cursor.route.follow(part.preferredReadReplica());
            if (metadata.fetch().nodeById(part.preferredReadReplica()) == null) {
                metadata.requestUpdate(false);
                cursor.route.rest(afterError());
            }
        } else {
            cursor.route.served();
            return true;
        }
        cursor.servedBy = -1;
        return false;
    }

    private boolean leads(Node broker, KafkaCursor cursor) {
        return metadata.currentLeader(cursor.partition)
                .leader
                .filter(leader -> leader.id() == broker.id())
                .isPresent();
    }

    private void retryElsewhere(KafkaCursor cursor, Node unreachable) {
        metadata.requestUpdate(false);
        if (leads(unreachable, cursor)) {
            cursor.route.rest(afterError());
        } else {
            cursor.route.avoid(unreachable.id());
        }
    }

    /** One copy with a gap is damaged. If most have it, the records are gone. */
    private void readAnotherCopy(KafkaCursor cursor, Node broker, boolean gap) {
        PartitionInfo partition = metadata.fetch().partition(cursor.partition);
        if (gap && partition != null && cursor.position.gapIn(broker.id()) > partition.replicas().length / 2) {
            failAsLost(cursor);
            return;
        }
        if (cursor.position.isFirstComplaint()) {
            LOG.warn(
                    "The copy of {} on {} is damaged at offset {}, so another is read",
                    cursor.partition,
                    broker,
                    cursor.position.offset());
        }
        cursor.route.avoid(broker.id());
    }

    private void askForStart(KafkaCursor cursor, Node leader) {
        cursor.route.rest(RETRY);
        if (!client.ready(leader, Time.SYSTEM.milliseconds())) {
            return;
        }
        ListOffsetsTopic topic = new ListOffsetsTopic()
                .setName(cursor.partition.topic())
                .setPartitions(List.of(new ListOffsetsPartition()
                        .setPartitionIndex(cursor.partition.partition())
                        .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP)));
        ListOffsetsRequest.Builder request = ListOffsetsRequest.Builder.forConsumer(
                        false, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(List.of(topic));
        send(leader, request, timeoutMs(), answer -> {
            if (answer.responseBody() instanceof ListOffsetsResponse offsets) {
                explainOutOfRange(
                        cursor, offsets.topics().get(0).partitions().get(0).offset());
            }
        });
    }

    private void explainOutOfRange(KafkaCursor cursor, long start) {
        long offset = cursor.position.offset();
        if (offset < start) {
            cursor.fail(new TarnException(
                    ErrorCode.NOT_FOUND, "Offset " + offset + " has been trimmed from " + cursor.partition));
            return;
        }
        // This may be a deposed leader, which has not heard of the latest records.
        metadata.requestUpdate(false);
        if (cursor.position.isFirstComplaint()) {
            LOG.warn(
                    "Waiting for {} to reach offset {}, which has been read before. If this lasts, the log has lost records",
                    cursor.partition,
                    offset);
        }
    }

    private static void failAsForbidden(KafkaCursor cursor) {
        cursor.fail(new TarnException(ErrorCode.FORBIDDEN, "The user lacks the read right on the dataset"));
    }

    private static void failAsLost(KafkaCursor cursor) {
        String message = "The log " + cursor.partition + " no longer holds what was read from it up to offset "
                + cursor.position.offset();
        LOG.error(message);
        cursor.fail(new TarnException(ErrorCode.CORRUPT, message));
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
