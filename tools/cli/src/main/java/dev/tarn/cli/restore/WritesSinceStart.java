package dev.tarn.cli.restore;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.input.BackupFile;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.write.StreamScan;
import dev.tarn.records.StreamRecords;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * The writes that were saved while a restore read its backup, before its feeds were set back and its ids were in the stream.
 *
 * @param fed those of feeds that are set back, which can't stay on top of the backup
 * @param others those that nobody sends again unasked, be they of such a feed
 * @param hasRetry whether the backup has one of those already, by its id
 */
record WritesSinceStart(long fed, long others, boolean hasRetry) {
    private static final double FALSE_RETRIES = 1e-15;

    /** Blocks. */
    static WritesSinceStart read(
            TarnClient client, Dataset dataset, Cut start, List<Long> ends, boolean feedsGoBack, BackupFile backup) {
        long records = IntStream.range(0, ends.size())
                .mapToLong(partition ->
                        Math.max(0, ends.get(partition) - start.offsets().get(partition)))
                .sum();
        BloomFilter<byte[]> ids = BloomFilter.create(Funnels.byteArrayFunnel(), records + 1_000, FALSE_RETRIES);
        LongAdder fed = new LongAdder();
        LongAdder others = new LongAdder();
        AtomicBoolean hasIds = new AtomicBoolean();
        StreamScan.forEachPartition(
                dataset,
                partition -> StreamScan.read(
                        client, dataset, partition, start.offsets().get(partition), ends.get(partition), (write, _) -> {
                            if (isWrite(write)) {
                                boolean goesBack = feedsGoBack && write.getMarksCount() > 0;
                                fed.add(goesBack ? 1 : 0);
                                others.add(goesBack && isSentAgain(dataset, write) ? 0 : 1);
                                if (!write.getIdBytes().isEmpty()) {
                                    ids.put(named(write.getKey(), StreamRecords.identity(write)));
                                    hasIds.set(true);
                                }
                            }
                            return true;
                        }));
        AtomicBoolean hasRetry = new AtomicBoolean();
        if (hasIds.get() && fed.sum() == 0) {
            backup.readWhile(item -> {
                if (item.hasWriteId() && ids.mightContain(named(item.getKey(), item.getWriteId()))) {
                    hasRetry.set(true);
                }
                return !hasRetry.get();
            });
        }
        return new WritesSinceStart(fed.sum(), others.sum(), hasRetry.get());
    }

    /** Whether there are any, and none would count twice on top of the backup. */
    boolean shouldCount() {
        return others > 0 && fed == 0 && !hasRetry;
    }

    /** The manual has users run their named inputs again, and Spark can't read a batch twice. */
    private static boolean isSentAgain(Dataset dataset, StreamRecord write) {
        Feed feed = FeedRules.at(dataset, write.getMarks(0).getFeed());
        return !FeedRules.isUnnamed(feed) && !feed.getName().startsWith(FeedRules.SPARK_PREFIX);
    }

    private static boolean isWrite(StreamRecord record) {
        return record.hasPut() || record.hasDelete() || record.hasSet() || record.hasAdd() || record.hasAppend();
    }

    private static byte[] named(ByteString key, ByteString id) {
        return key.concat(id).toByteArray();
    }
}
