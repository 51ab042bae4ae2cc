package dev.tarn.simulation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.FetchStream;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StreamRecord;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.stream.StreamChunk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps every stream's records, and holds each feed chunk to its limits in bytes. */
final class StreamAudit {
    /** For the headers of an entry or a chunk, and a time to live's clock. */
    private static final int OVERHEAD_BYTES = 200;

    private final Scheduler scheduler;
    private final Sizes sizes;
    private final Map<Stream, List<byte[]>> streams = new HashMap<>();
    private final ListMultimap<Stream, Long> appendTimesMs = ArrayListMultimap.create();
    private int largestRecordBytes;

    private record Stream(long datasetId, int partition) {}

    StreamAudit(Scheduler scheduler, Sizes sizes) {
        this.scheduler = scheduler;
        this.sizes = sizes;
    }

    void saved(Topic topic, int partition, byte[] record, long appendTimeMs) {
        if (topic.kind() == Topic.Kind.STREAM) {
            records(topic.datasetId(), partition).add(record);
            appendTimesMs.put(new Stream(topic.datasetId(), partition), appendTimeMs);
            largestRecordBytes = Math.max(largestRecordBytes, record.length);
        }
    }

    List<byte[]> records(long datasetId, int partition) {
        return streams.computeIfAbsent(new Stream(datasetId, partition), _ -> new ArrayList<>());
    }

    long appendTimeMs(long datasetId, int partition, int offset) {
        return appendTimesMs.get(new Stream(datasetId, partition)).get(offset);
    }

    void check(Call call, Reply reply) {
        check(call.getFetchStream(), reply.getStreamReply().getChunk());
        List<Reply> polled = reply.getStreamReplies().getRepliesList();
        for (int i = 0; i < polled.size(); i++) {
            check(
                    call.getPollStreams().getStreams(i),
                    polled.get(i).getStreamReply().getChunk());
        }
    }

    /** An erasure has entries for each of its keys. */
    private static int keysOf(byte[] record) {
        try {
            return Math.max(1, StreamRecord.parseFrom(record).getErased().getPrintsCount());
        } catch (InvalidProtocolBufferException malformed) {
            return 1;
        }
    }

    /** A reply may hold what was asked for and one more stored chunk, which is as large and one more write. */
    private void check(FetchStream fetch, ByteString encoded) {
        if (encoded.isEmpty()) {
            return;
        }
        StreamChunk chunk = StreamChunk.parse(encoded);
        long limit = 2L * (Math.max(sizes.liveChunk(), sizes.bulkChunk()) + largestRecordBytes + 4 * OVERHEAD_BYTES);
        scheduler.check(
                encoded.size() <= limit, () -> "A stream chunk has " + encoded.size() + " bytes, over " + limit);
        if (scheduler.datasetsWithLosses.contains(fetch.getDatasetId())) {
            // Its positions no longer count its records.
            return;
        }
        long own = OVERHEAD_BYTES
                + records(fetch.getDatasetId(), fetch.getPartition())
                        .subList((int) chunk.from(), (int) chunk.to())
                        .stream()
                        .mapToLong(record -> record.length + (long) OVERHEAD_BYTES * keysOf(record))
                        .sum();
        scheduler.check(
                encoded.size() <= own,
                () -> "Writes that may cost " + own + " bytes take " + encoded.size() + " in the feed");
    }
}
