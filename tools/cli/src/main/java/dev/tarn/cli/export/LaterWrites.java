package dev.tarn.cli.export;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Origin;
import dev.tarn.records.StreamRecords;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What the log has saved in a partition since it lost records, which a halted replica lacks. That is only the writes of
 * the few seconds before the halt was known.
 */
final class LaterWrites {
    /** The rows that were put. */
    final Map<ByteString, byte[]> rows = new HashMap<>();

    /** The keys that were put or deleted, whose earlier rows no longer count. */
    final Set<ByteString> replaced = new HashSet<>();

    /** The keys of writes whose effect depends on what came before, which only a replica can work out. */
    final Set<ByteString> unapplied = new HashSet<>();

    /** @param held a page from the halted replica */
    static LaterWrites read(Log log, Dataset dataset, int partition, RowPage held, long end) {
        LogRange stream = new LogRange(log, Topic.stream(dataset.getId()), partition);
        long from = stream.firstAfter(held.getEpoch(), dataset.getTrim(partition), Math.min(held.getPosition(), end));
        LaterWrites writes = new LaterWrites();
        stream.read(from, end, record -> writes.take(dataset, record));
        return writes;
    }

    private void take(Dataset dataset, LogRecord logged) {
        StreamRecord record;
        try {
            record = StreamRecord.parseFrom(logged.value());
        } catch (InvalidProtocolBufferException skippedByAllReplicas) {
            return;
        }
        if (record.hasHeartbeat()
                || record.getChangeCase() == StreamRecord.ChangeCase.CHANGE_NOT_SET
                || !AppendWindows.admit(record, logged.appendTimeMs())) {
            return;
        }
        ByteString key = record.getKey();
        if (!standsAlone(dataset, record)) {
            unapplied.add(key);
            return;
        }
        unapplied.remove(key);
        replaced.add(key);
        if (record.hasDelete()) {
            rows.remove(key);
        } else {
            byte[] put = record.getPut().toByteArray();
            rows.put(key, record.getPacked() ? PackedValues.unpack(put) : put);
        }
    }

    private static boolean standsAlone(Dataset dataset, StreamRecord record) {
        try {
            StreamRecords.validate(record, DatasetCodec.of(dataset), Origin.SAVED);
        } catch (TarnException unsound) {
            return false;
        }
        return (record.hasPut() || record.hasDelete())
                && record.getId().isEmpty()
                && dataset.getSpec().getOrderBy().isEmpty()
                && dataset.getSpec().getTtlMs() == 0;
    }
}
