package dev.tarn.log;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.CarriedId;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.FeedRules;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The records of a stream that have feeds' marks or carried ids, and no write. */
public final class MarkRecords {
    private static final int FORMAT = 4;
    private static final int CARRYING_FORMAT = 5;

    private MarkRecords() {}

    /** Moves marks past messages that had nothing for the partition. */
    public static byte[] passing(Dataset dataset, List<Mark> marks) {
        return StreamMarks.mark(dataset)
                .setFormat(FORMAT)
                .addAllMarks(marks)
                .build()
                .toByteArray();
    }

    /**
     * Has a backup's marks. Throws if they are past the limits, since replicas would skip the record.
     *
     * @param ahead those that only some of the backup's partitions have reached, each below its origin
     */
    public static byte[] restoring(Dataset dataset, List<Mark> marks, List<Marks> ahead) {
        StreamRecord record = StreamMarks.mark(dataset)
                .setFormat(ahead.isEmpty() ? FORMAT : CARRYING_FORMAT)
                .addAllMarks(marks)
                .addAllLostMarks(ahead)
                .build();
        MarkTable.validate(record);
        return record.toByteArray();
    }

    /** Keeps the marks of a stretch that is about to be trimmed. */
    public static byte[] note(Dataset dataset, Marks marks) {
        return StreamMarks.mark(dataset)
                .setFormat(FORMAT)
                .setNotedMarks(marks)
                .build()
                .toByteArray();
    }

    /**
     * Renews the note after a loss, and moves the marks up to those that every layer has.
     *
     * @param lost see {@link Marks#getLostList}
     */
    public static StreamRecord handingOver(Dataset dataset, Marks note, Marks common, List<Marks> lost) {
        return StreamMarks.mark(dataset)
                .setFormat(lost.isEmpty() ? FORMAT : CARRYING_FORMAT)
                .setNotedMarks(note)
                .addAllMarks(common.getMarksList())
                .addAllLostMarks(lost)
                .build();
    }

    public static byte[] carrying(Dataset dataset, List<CarriedId> ids) {
        return StreamMarks.mark(dataset)
                .setFormat(CARRYING_FORMAT)
                .addAllCarriedIds(ids)
                .build()
                .toByteArray();
    }

    /** What stands in for a note that the log has lost. */
    public static Marks lost(long below) {
        return Marks.newBuilder().setBelow(below).setPartial(true).build();
    }

    /** Completes with the marks below the dataset's trim, however long that takes. Cancel it to give up. */
    public static CompletableFuture<Marks> readNote(Log log, Dataset dataset, int partition) {
        long trim = dataset.getTrim(partition);
        long offset = FeedRules.noteOffset(dataset, partition);
        if (offset == 0) {
            return CompletableFuture.completedFuture(
                    Marks.newBuilder().setBelow(trim).build());
        }
        Log.Cursor cursor = log.open(Topic.stream(dataset), partition, offset, LogRecord.NO_EPOCH);
        CompletableFuture<Marks> note = cursor.next()
                .thenApply(records -> parse(records.get(0), trim))
                .exceptionallyCompose(
                        failure -> TarnException.from(failure).code() == ErrorCode.NOT_FOUND && dataset.hasLogFault()
                                ? CompletableFuture.completedFuture(lost(trim))
                                : CompletableFuture.failedFuture(failure));
        var unused = note.whenComplete((marks, failure) -> cursor.close());
        return note;
    }

    private static Marks parse(LogRecord logged, long trim) {
        try {
            Marks marks = StreamRecord.parseFrom(logged.value()).getNotedMarks();
            return marks.getBelow() == trim ? marks : lost(trim);
        } catch (InvalidProtocolBufferException e) {
            return lost(trim);
        }
    }
}
