package dev.tarn.log;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.proto.LedgerRecord;
import dev.tarn.protocol.ErasedKeys;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/** A dataset's erasures, in the order in which they were saved. No method blocks. */
public record Ledger(Log log, Topic topic) {
    private static final int FORMAT = 1;
    private static final long PATIENCE_S = 60;

    /** A record with its number, which is its offset plus one. */
    public record Entry(long number, LedgerRecord record) {}

    public static Ledger of(Log log, Dataset dataset) {
        return new Ledger(
                log,
                Topic.ledger(dataset.getId()).withIdentity(dataset.getLedger().getTopicId()));
    }

    /** Completes with the record's number. */
    public CompletableFuture<Long> append(LedgerRecord.Builder record) {
        return log.append(topic, 0, record.setFormat(FORMAT).build().toByteArray())
                .thenApply(offset -> offset + 1);
    }

    /** No saved erasure has a higher number. Only an append can tell, as a deposed broker still answers questions. */
    public CompletableFuture<Long> end() {
        return append(LedgerRecord.newBuilder());
    }

    /** The keys of the erasures up to a number. */
    public CompletableFuture<ErasedKeys> keys(long through) {
        return keys(through, print -> true);
    }

    public CompletableFuture<ErasedKeys> keys(long through, Predicate<KeyPrint> wanted) {
        ErasedKeys.Builder keys = new ErasedKeys.Builder();
        return read(0, through, entries -> {
                    entries.stream()
                            .flatMap(entry -> entry.record().getErasure().getPrintsList().stream())
                            .filter(wanted)
                            .forEach(keys::add);
                    return CompletableFuture.completedFuture(true);
                })
                .thenApply(unused -> keys.build());
    }

    /** Hands over the records after one number and up to another, some at a time, for as long as the action gives true. */
    public CompletableFuture<Void> read(
            long after, long through, Function<List<Entry>, CompletableFuture<Boolean>> action) {
        return readRecords(
                log,
                topic,
                0,
                after,
                through,
                records -> action.apply(records.stream().map(Ledger::parse).toList()));
    }

    /** The same for any partition's records between two offsets. */
    static CompletableFuture<Void> readRecords(
            Log log,
            Topic topic,
            int partition,
            long after,
            long through,
            Function<List<LogRecord>, CompletableFuture<Boolean>> action) {
        if (after >= through) {
            return CompletableFuture.completedFuture(null);
        }
        Log.Cursor cursor = log.open(topic, partition, after, LogRecord.NO_EPOCH);
        return readOn(cursor, through, action).whenComplete((unused, failure) -> cursor.close());
    }

    private static CompletableFuture<Void> readOn(
            Log.Cursor cursor, long through, Function<List<LogRecord>, CompletableFuture<Boolean>> action) {
        return cursor.next()
                .completeOnTimeout(List.of(), PATIENCE_S, TimeUnit.SECONDS)
                .thenCompose(records -> {
                    if (records.isEmpty()) {
                        throw new TarnException(ErrorCode.UNAVAILABLE, "The log doesn't give the dataset's erasures");
                    }
                    List<LogRecord> wanted = records.stream()
                            .filter(record -> record.offset() < through)
                            .toList();
                    boolean last = records.get(records.size() - 1).offset() + 1 >= through;
                    return action.apply(wanted)
                            .thenCompose(more -> more && !last
                                    ? readOn(cursor, through, action)
                                    : CompletableFuture.completedFuture(null));
                });
    }

    private static Entry parse(LogRecord logged) {
        try {
            LedgerRecord record = LedgerRecord.parseFrom(logged.value());
            Formats.refuseNewer("The ledger of erasures", record.getFormat(), FORMAT);
            return new Entry(logged.offset() + 1, record);
        } catch (InvalidProtocolBufferException e) {
            throw new TarnException(ErrorCode.CORRUPT, "The ledger of erasures has a malformed record", e);
        }
    }
}
