package dev.tarn.broker.kafka;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The keys that a batch of a stream writes, as short hashes. Two keys that share one count as the same. */
final class BatchKeys {
    private static final int ADDS = 1;

    /** Sorted. The lowest bit marks an addition. */
    private final int[] hashes;

    private BatchKeys(int[] hashes) {
        this.hashes = hashes;
        Arrays.sort(hashes);
    }

    /** It passes over what no writer of Tarn sends. */
    static BatchKeys of(RecordBatch batch) {
        IntStream.Builder hashes = IntStream.builder();
        try {
            if (!batch.isCompressed()) {
                for (Record record : batch) {
                    if (record.hasValue()) {
                        hash(record.value(), hashes);
                    }
                }
            }
            return new BatchKeys(hashes.build().toArray());
        } catch (KafkaException | IOException malformed) {
            return new BatchKeys(new int[0]);
        }
    }

    private static void hash(ByteBuffer record, IntConsumer hashes) throws IOException {
        CodedInputStream in = CodedInputStream.newInstance(record);
        int hash = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case StreamRecord.KEY_FIELD_NUMBER -> hash = Long.hashCode(KeyHash.of(in.readByteArray())) & ~ADDS;
                case StreamRecord.PUT_FIELD_NUMBER,
                        StreamRecord.DELETE_FIELD_NUMBER,
                        StreamRecord.SET_FIELD_NUMBER,
                        StreamRecord.APPEND_FIELD_NUMBER -> {
                    hashes.accept(hash);
                    return;
                }
                case StreamRecord.ADD_FIELD_NUMBER -> {
                    hashes.accept(hash | ADDS);
                    return;
                }
                default -> in.skipField(tag);
            }
        }
    }

    boolean isEmpty() {
        return hashes.length == 0;
    }

    /** Whether the order of the two batches matters: they share a key, and not just by adding to it. */
    boolean meet(BatchKeys other) {
        if (other.hashes.length < hashes.length) {
            return other.meet(this);
        }
        for (int hash : hashes) {
            if (other.has(hash & ~ADDS) || ((hash & ADDS) == 0 && other.has(hash | ADDS))) {
                return true;
            }
        }
        return false;
    }

    private boolean has(int hash) {
        return Arrays.binarySearch(hashes, hash) >= 0;
    }
}
