package dev.tarn.log;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.KeyPrints;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.Coding;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The erasures that follow the rows in each partition of a rewrite's batch log. A loss that spares the rewrite thus spares the reason why it lacks
 * those rows. They lie past the manifest's end, so no reader of rows meets them.
 */
public final class RewrittenErasures {
    private static final long ATTEMPT = 0x6572_6173_7572_6573L;

    private RewrittenErasures() {}

    public static byte[] block(List<KeyPrint> prints) {
        BlockBuilder block = new BlockBuilder(ATTEMPT);
        block.add(
                new byte[0], KeyPrints.newBuilder().addAllPrints(prints).build().toByteArray());
        return block.finish();
    }

    /** Gives those between two offsets to the action, on any thread. */
    public static CompletableFuture<Void> read(
            Log log, Topic rewrite, int partition, long from, long to, Consumer<KeyPrint> action) {
        return Ledger.readRecords(log, rewrite, partition, from, to, records -> {
            records.stream()
                    .map(record -> Block.parse(record.value()))
                    .filter(block -> block.attempt() == ATTEMPT)
                    .forEach(block -> block.forEach((key, value) -> parse(value).forEach(action)));
            return CompletableFuture.completedFuture(true);
        });
    }

    /** Whether the partition, which must have a record, starts with a compressed push's dictionary instead. */
    public static CompletableFuture<Boolean> startsWithDictionary(Log log, Topic rewrite, int partition) {
        AtomicBoolean found = new AtomicBoolean();
        return Ledger.readRecords(log, rewrite, partition, 0, 1, records -> {
                    found.set(!Coding.of(Block.parse(records.get(0).value())).equals(Coding.PLAIN));
                    return CompletableFuture.completedFuture(false);
                })
                .thenApply(unused -> found.get());
    }

    /** Whether a batch log's partition has a value below that offset which only the push's coding can explain. */
    public static CompletableFuture<Boolean> hasFrames(Log log, Topic push, int partition, long end) {
        AtomicBoolean found = new AtomicBoolean();
        return Ledger.readRecords(log, push, partition, 0, end, records -> {
                    records.forEach(record -> Block.parse(record.value())
                            .forEach((key, value) -> found.compareAndSet(false, Coding.mayBeCompressed(value))));
                    return CompletableFuture.completedFuture(!found.get());
                })
                .thenApply(unused -> found.get());
    }

    private static List<KeyPrint> parse(byte[] value) {
        try {
            return KeyPrints.parseFrom(value).getPrintsList();
        } catch (InvalidProtocolBufferException e) {
            throw new TarnException(ErrorCode.CORRUPT, "A rewrite has a malformed list of erasures", e);
        }
    }
}
