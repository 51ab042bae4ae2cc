package dev.tarn.cli.restore;

import static dev.tarn.client.TarnClient.await;

import com.google.protobuf.ByteString;
import dev.tarn.client.Cut;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.push.write.StreamScan;
import dev.tarn.records.StreamRecords;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Checks the writes that were saved between a restore's cut and the arrival of its backup's notes. Replicas judged those without knowing the
 * backup's ids, and log nodes perhaps without knowing its feeds. For one thread.
 */
final class LateNotes {
    private final LongStream.Builder ids = LongStream.builder();

    /** Takes any note of the backup. */
    void add(KeptKey note) {
        if (note.hasWriteId()) {
            ids.add(hash(note.getKey(), note.getWriteId()));
        }
    }

    /**
     * Call it once, when the notes are in force. Throws if a write since the cut would count wrongly over the backup. Blocks.
     *
     * @param closedLate whether the notes have shown a feed, for which other writes should have waited
     */
    void requireHarmless(TarnClient client, Dataset dataset, Cut cut, boolean closedLate) {
        long[] saved = ids.build().sorted().toArray();
        if (saved.length == 0 && !closedLate) {
            return;
        }
        String name = dataset.getSpec().getName();
        List<Long> ends = await(Cut.take(client, name, Duration.ZERO)).offsets();
        StreamScan.forEachPartition(
                dataset,
                partition -> StreamScan.read(
                        client, dataset, partition, cut.offsets().get(partition), ends.get(partition), (record, _) -> {
                            if (closedLate && ResendRules.isPlainWrite(record)) {
                                throw stop(name, "the backup's feeds would send older messages on top of it");
                            }
                            if (isAmong(saved, record)) {
                                throw stop(name, "the backup has a write with its id, so it would count twice");
                            }
                            return true;
                        }));
    }

    private static boolean isAmong(long[] saved, StreamRecord record) {
        return !record.getIdBytes().isEmpty()
                && Arrays.binarySearch(saved, hash(record.getKey(), StreamRecords.identity(record))) >= 0;
    }

    private static long hash(ByteString key, ByteString id) {
        return 31 * KeyHash.of(key.toByteArray()) + KeyHash.of(id.toByteArray());
    }

    private static TarnException stop(String name, String harm) {
        return new TarnException(
                ErrorCode.CONFLICT,
                name + " saved a write while the backup was being read, and " + harm
                        + ". Nothing is restored, and the rows are unchanged. Run the restore again, which also discards the writes of this attempt's time. Pause the writers if this recurs");
    }
}
