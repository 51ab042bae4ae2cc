package dev.tarn.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A batch of writes as log records. Making one checks them all. */
final class EncodedWrites {
    /** So that tiny writes, which cost nearly as much as small ones, can't queue in millions. */
    private static final int OVERHEAD_BYTES = 128;

    final Dataset dataset;
    final List<Write> writes;
    final byte[][] records;
    final int[] partitions;

    private final DatasetCodec codec;
    private final Map<Integer, Long> fingerprints = new HashMap<>();

    EncodedWrites(Dataset dataset, List<Write> writes) {
        Limits.check("The number of writes in a request", writes.size(), Limits.KEYS_PER_REQUEST);
        this.dataset = dataset;
        this.writes = List.copyOf(writes);
        codec = DatasetCodec.of(dataset);
        records = new byte[writes.size()][];
        partitions = new int[writes.size()];
        long bytes = 0;
        int index = 0;
        for (Write write : writes) {
            byte[] key = write.record().getKey().toByteArray();
            Limits.checkKey(key);
            partitions[index] =
                    KeyHash.partition(KeyHash.of(key), dataset.getSpec().getPartitions());
            records[index++] = checked(write.record()).toByteArray();
            bytes += key.length + valueBytes(write.record());
            Limits.check("The size in bytes of a request's writes", bytes, Limits.REQUEST_BYTES);
        }
    }

    /** What a write counts for in a queue. */
    long bytes(int index) {
        return (long) records[index].length + OVERHEAD_BYTES;
    }

    long bytes() {
        return IntStream.range(0, records.length).mapToLong(this::bytes).sum();
    }

    private static int valueBytes(StreamRecord record) {
        return record.hasSet()
                ? record.getSet().getSerializedSize()
                : record.getPut().size();
    }

    /** Bytes that would be corrupt in a store are merely invalid as input. */
    private StreamRecord checked(StreamRecord record) {
        try {
            return validated(record);
        } catch (TarnException e) {
            throw e.code() == ErrorCode.CORRUPT ? new TarnException(ErrorCode.INVALID, e.getMessage(), e) : e;
        }
    }

    private StreamRecord validated(StreamRecord record) {
        Limits.check("A value's size in bytes", valueBytes(record), Limits.VALUE_BYTES);
        if (record.hasSet()) {
            if (codec.isBytes()) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "Dataset " + dataset.getSpec().getName() + " holds opaque bytes, which have no fields to set");
            }
            codec.updates().validate(record.getSet());
            return withFingerprint(record, record.getSet().getSchemaId());
        }
        if (record.hasPut() && !codec.isBytes()) {
            codec.values().validate(record.getPut().asReadOnlyByteBuffer());
            return withFingerprint(record, ValueCodec.schemaId(record.getPut().asReadOnlyByteBuffer()));
        }
        return record;
    }

    private StreamRecord withFingerprint(StreamRecord record, int schemaId) {
        long fingerprint = fingerprints.computeIfAbsent(
                schemaId, id -> KeyHash.of(dataset.getSchemas(id - 1).getBytes(UTF_8)));
        return record.toBuilder().setSchemaFingerprint(fingerprint).build();
    }
}
