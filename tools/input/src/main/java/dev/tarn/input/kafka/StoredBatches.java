package dev.tarn.input.kafka;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Looks at a partition's batches as they are stored. A consumer hides transactions' markers and aborted messages. */
final class StoredBatches implements AutoCloseable {
    private static final int TIMEOUT_MS = 15_000;
    private static final int FETCH_BYTES = 1 << 20;
    private static final short LAST_VERSION_WITH_NAMES = 12;

    private final Metrics metrics = new Metrics();
    private final NetworkClient client;

    StoredBatches(ConsumerConfig settings) {
        client = ClientUtils.createNetworkClient(
                settings,
                settings.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG),
                settings.getString(ConsumerConfig.CLIENT_ID_CONFIG),
                metrics,
                "holes",
                new LogContext(),
                new ApiVersions(),
                Time.SYSTEM,
                1,
                TIMEOUT_MS,
                null,
                new ManualMetadataUpdater(List.of()),
                new DefaultHostResolver(),
                null,
                null);
    }

    /** Whether every offset in {@code [from, to)} still has its record. Throws {@link TimeoutException} if it must be asked again. */
    boolean hasAll(Node leader, Uuid topicId, TopicPartition source, long from, long to) {
        long next = from;
        while (next < to) {
            long reached;
            try {
                reached = wholeUntil(fetch(leader, topicId, source, next), next);
            } catch (IOException | RetriableException e) {
                client.close(leader.idString());
                throw new TimeoutException(e.getMessage(), e);
            }
            if (reached == next) {
                return false;
            }
            next = reached;
        }
        return true;
    }

    /** Compaction drops whole batches, or keeps a batch's range of offsets with fewer records. */
    static long wholeUntil(Records records, long from) {
        long next = from;
        for (RecordBatch batch : records.batches()) {
            int count = Objects.requireNonNullElse(batch.countOrNull(), 0);
            if (batch.baseOffset() > next || count != batch.nextOffset() - batch.baseOffset()) {
                break;
            }
            next = Math.max(next, batch.nextOffset());
        }
        return next;
    }

    private Records fetch(Node leader, Uuid topicId, TopicPartition source, long offset) throws IOException {
        if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, TIMEOUT_MS)) {
            throw new IOException("No connection to " + leader);
        }
        var wanted = new FetchRequest.PartitionData(
                topicId, offset, FetchRequest.INVALID_LOG_START_OFFSET, FETCH_BYTES, Optional.empty());
        short version = topicId.equals(Uuid.ZERO_UUID) ? LAST_VERSION_WITH_NAMES : ApiKeys.FETCH.latestVersion();
        ClientRequest request = client.newClientRequest(
                leader.idString(),
                FetchRequest.Builder.forConsumer(version, 0, 0, Map.of(source, wanted)),
                Time.SYSTEM.milliseconds(),
                true);
        FetchResponse response = (FetchResponse)
                NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
        response.error().maybeThrow();
        // A broker that throttles answers with no partition.
        var partition = response.data().responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .findFirst()
                .orElseThrow(() -> new IOException(leader + " left " + source + " out of its answer"));
        Errors.forCode(partition.errorCode()).maybeThrow();
        Records records = FetchResponse.recordsOrFail(partition);
        if (records.sizeInBytes() == 0 && partition.highWatermark() <= offset) {
            throw new IOException(leader + " has yet to reach offset " + offset + " of " + source);
        }
        return records;
    }

    @Override
    public void close() {
        client.close();
        metrics.close();
    }
}
